//! An opening in one round trip, from two contexts of HPKE (RFC 9180). It is a measure of cost, and has had no review.
//!
//! The first is in base mode, to an X25519 key that the lease would list. It carries a new X-Wing key, the client's
//! certificate, its signature over that context's export and that key, and the first request. The second is to that key,
//! with the first's export as its PSK, so only the listed process can make it. The session is its export.
//!
//! Left out: the memory of recent openings, without which a copy is answered, and the token that proves the address.

use std::net::UdpSocket;

use hpke::{
    Deserializable, Kem as _, OpModeR, OpModeS, PskBundle, Serializable,
    aead::{ChaCha20Poly1305, ExportOnlyAead},
    kdf::HkdfSha256,
    kem::{X25519HkdfSha256 as Listed, XWing},
};
use kedge_core::frames::datagram::{DATAGRAM_BYTES, Session, Side};
use rustls::{
    SignatureScheme,
    crypto::aws_lc_rs,
    pki_types::{CertificateDer, UnixTime},
};

use crate::rig::{
    Identity, REQUEST, expect_answer, measure, receive_until, send, send_answer, sockets,
};

const INFO: &[u8] = b"kedge opening";
const SCHEME: SignatureScheme = SignatureScheme::ECDSA_NISTP256_SHA256;
const X25519_BYTES: usize = 32;
const X_WING_KEY_BYTES: usize = 1216;

/// A message ends with its first short datagram.
fn receive(socket: &UdpSocket) -> Vec<u8> {
    let mut message = Vec::new();
    receive_until(socket, |it| {
        message.extend_from_slice(it);
        (it.len() < DATAGRAM_BYTES).then_some(())
    });
    message
}

fn exported<const N: usize, E: std::fmt::Debug>(
    export: impl FnOnce(&mut [u8]) -> Result<(), E>,
) -> [u8; N] {
    let mut bytes = [0; N];
    export(&mut bytes).unwrap();
    bytes
}

pub fn in_datagrams(identity: &Identity) {
    let ([near, far], provider) = (sockets(), aws_lc_rs::default_provider());
    let (private, listed) = Listed::gen_keypair_with_rng(&mut rand::rng());
    let signer = provider
        .key_provider
        .load_private_key(identity.key.clone_key());
    let signer = signer.unwrap().choose_scheme(&[SCHEME]).unwrap();
    let algorithms = provider.signature_verification_algorithms.mapping;
    let algorithm = algorithms.iter().find(|it| it.0 == SCHEME).unwrap().1[0];
    let serve = || {
        let message = receive(&far);
        let (sent, sealed) = message.split_at(X25519_BYTES);
        let sent = Deserializable::from_bytes(sent).unwrap();
        let first = hpke::setup_receiver::<ChaCha20Poly1305, HkdfSha256, Listed>;
        let mut first = first(&OpModeR::Base, &private, &sent, INFO).unwrap();
        let plain = first.open(sealed, &[]).unwrap();
        let (reply_key, rest) = plain.split_at(X_WING_KEY_BYTES);
        let (signature, rest) = rest[1..].split_at(rest[0].into());
        let leaf = CertificateDer::from(&rest[REQUEST.len()..]);
        (identity
            .verifier
            .verify_client_cert(&leaf, &[], UnixTime::now()))
        .unwrap();
        let binding: [u8; 32] = exported(|it| first.export(b"binding", it));
        let (holder, signed) = (
            webpki::EndEntityCert::try_from(&leaf),
            [INFO, &binding, reply_key].concat(),
        );
        holder
            .unwrap()
            .verify_signature(algorithm, &signed, signature)
            .unwrap();

        let psk: [u8; 32] = exported(|it| first.export(b"psk", it));
        let mode = OpModeS::Psk(PskBundle::new(&psk, INFO).unwrap());
        let reply_key = Deserializable::from_bytes(reply_key).unwrap();
        let (sent, second) = hpke::setup_sender_with_rng::<ExportOnlyAead, HkdfSha256, XWing>(
            &mode,
            &reply_key,
            INFO,
            &mut rand::rng(),
        )
        .unwrap();
        send(&far, &sent.to_bytes());
        send_answer(
            &far,
            Session::new(&exported(|it| second.export(b"session", it)), Side::Node),
        );
    };
    measure("HPKE in one trip", serve, || {
        let (own, reply_key) = XWing::gen_keypair_with_rng(&mut rand::rng());
        let (sent, mut first) =
            hpke::setup_sender_with_rng::<ChaCha20Poly1305, HkdfSha256, Listed>(
                &OpModeS::Base,
                &listed,
                INFO,
                &mut rand::rng(),
            )
            .unwrap();
        let binding: [u8; 32] = exported(|it| first.export(b"binding", it));
        let reply_key = &reply_key.to_bytes()[..];
        let signature = signer.sign(&[INFO, &binding, reply_key].concat()).unwrap();
        let plain = [
            reply_key,
            &[signature.len() as u8],
            &signature,
            &REQUEST,
            &identity.leaf,
        ];
        let sealed = first.seal(&plain.concat(), &[]).unwrap();
        send(&near, &[&sent.to_bytes()[..], &sealed].concat());

        let psk: [u8; 32] = exported(|it| first.export(b"psk", it));
        let mode = OpModeR::Psk(PskBundle::new(&psk, INFO).unwrap());
        let sent = Deserializable::from_bytes(&receive(&near)).unwrap();
        let second = hpke::setup_receiver::<ExportOnlyAead, HkdfSha256, XWing>;
        let second = second(&mode, &own, &sent, INFO).unwrap();
        expect_answer(
            &near,
            Session::new(&exported(|it| second.export(b"session", it)), Side::Client),
        );
    });
}
