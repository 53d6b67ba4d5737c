//! A caller that stays after its login is held to all that a handshake would have checked.

use kedge_core::{
    crypto::UnsealKey,
    error::Code,
    login::{self, Envelope, PetitionKey, Plea, Proof, Ruling, Stay, Verdict, WELCOME},
};
use socket2::{Domain, Socket, Type};

use super::*;

type Stream = StreamOwned<ClientConnection, TcpStream>;

const NONCE: Nonce = Nonce([7; 16]);

fn plea(token: String) -> Plea {
    Plea::LogIn {
        issuer: "ci".parse().unwrap(),
        token,
        key: Vec::new(),
        secret: None,
        app: None,
        role: None,
    }
}

/// Its lease is asked for before the registry has ruled.
fn welcomed(port: &mut Port) -> Stream {
    let (mut stream, rng) = (port.connect(vec![login::ALPN.into()]), &mut rand::rng());
    let plea = plea(String::new());
    let key = PetitionKey(UnsealKey::from_seed(&script::key(3)).public());
    let envelope = Envelope::new(rng);
    let petition = login::framed(&envelope.seal_plea(&plea, &key, rng).unwrap());
    let stay = login::framed(&Stay(Hello::new(Some(NONCE), Need::Only).protocols()));
    stream.write_all(&[petition, stay].concat()).unwrap();
    for request in [port.next_request(), port.next_request()] {
        match request {
            Request::Petition(id, _) => {
                let ruling = envelope.seal_verdict(&Ok(Verdict::Listed), None, rng);
                port.front.ruled(id, ruling);
            }
            Request::Confirm { nonces, .. } if nonces == Some(nonce_leaf(&NONCE)) => {
                port.grant(request);
            }
            _ => panic!("a login asks for a ruling and a lease"),
        }
    }
    let mut length = [0; 4];
    stream.read_exact(&mut length).unwrap();
    let mut rest = vec![0; u32::from_be_bytes(length) as usize + 1];
    stream.read_exact(&mut rest).unwrap();
    assert_eq!(rest.last(), Some(&WELCOME));
    stream
}

/// A large petition from each of these hosts, and no ruling. Returns how many left for the registry, and how many were refused.
fn carried_and_refused(hosts: &[u8]) -> (usize, usize) {
    let port = Port::start();
    let connect = |&host: &u8| {
        let (from, to) = (SocketAddr::from(([127, 0, 0, host], 0)), port.address);
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        socket.bind(&from.into()).unwrap();
        socket.connect(&to.into()).unwrap();
        let tls = port.tls(vec![login::ALPN.into()]);
        let mut stream = StreamOwned::new(tls, TcpStream::from(socket));
        stream.conn.complete_io(&mut stream.sock).unwrap();
        stream
    };
    let (key, rng) = (UnsealKey::from_seed(&script::key(3)), &mut rand::rng());
    // It takes half of an address's places.
    let plea = plea("t".repeat(61 << 10));
    let petition = Envelope::new(rng).seal_plea(&plea, &PetitionKey(key.public()), rng);
    let petition = login::framed(&petition.unwrap());
    let mut streams = Vec::from_iter(hosts.iter().map(connect));
    for stream in &mut streams {
        stream.write_all(&petition).unwrap();
    }
    let is_refused = |mut stream: Stream| {
        let mut answer = Vec::new();
        stream.read_to_end(&mut answer).unwrap();
        let ruling = wire::decode(&answer[4..]);
        matches!(ruling, Ok(Ruling::Unheard(error)) if error.code == Code::Overloaded)
    };
    let refused = streams.into_iter().map(is_refused).filter(|it| *it).count();
    (port.requests.try_iter().count(), refused)
}

#[test]
fn a_petition_that_finds_no_place_in_time_is_refused_and_costs_the_registry_nothing() {
    assert_eq!(carried_and_refused(&[1; 4]), (2, 2));
    assert_eq!(carried_and_refused(&Vec::from_iter(1..=10)), (8, 2));
}

fn proof(credential: &CertifiedKey, on: &Stream) -> Proof {
    let export =
        |bytes, label, context| (on.conn).export_keying_material(bytes, label, Some(context));
    let signed = Proof::to_sign(&credential.cert[0], export).unwrap();
    let schemes = (default_provider().signature_verification_algorithms).supported_schemes();
    let signer = credential.key.choose_scheme(&schemes).unwrap();
    Proof {
        certificate: credential.cert[0].to_vec(),
        scheme: signer.scheme().into(),
        signature: signer.sign(&signed).unwrap(),
    }
}

fn is_served(proof: &Proof, mut stream: Stream) -> bool {
    let (id, epoch, request) = (1, 0, frames::Request::Ping);
    let mut bytes = login::framed(proof);
    frames::encode(&frames::RequestFrame::new(id, epoch, request), &mut bytes);
    stream.write_all(&bytes).unwrap();
    stream.read_exact(&mut [0]).is_ok()
}

#[test]
fn only_the_holder_of_a_good_certificate_stays_and_its_proof_serves_once() {
    let mut port = Port::start();
    let stream = welcomed(&mut port);
    let good = proof(&port.credential, &stream);
    assert!(is_served(&good, stream));
    assert!(!is_served(&good, welcomed(&mut port)));

    let mut keyless = port.credential.clone();
    keyless.key = signer(&KeyPair::generate().unwrap());
    for credential in [keyless, issue(&new_ca("known"), 1)] {
        let stream = welcomed(&mut port);
        assert!(!is_served(&proof(&credential, &stream), stream));
    }
}
