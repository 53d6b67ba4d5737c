//! Named keys' formats, against `docs/reference/key-vectors.json`, which another implementation made.

use kedge_core::named::{KeyOp, KeyUse, Kind, Seed, Unlocked, from_vaults};
use proptest::prelude::*;
use serde_json::Value;

fn run(kind: Kind, seed: &[u8], asked: &KeyUse) -> Option<Vec<u8>> {
    let seeds = asked.versions().ok()?.map(|it| Seed::new(it?.max(1), seed));
    let used = Unlocked { kind, seeds }.run(asked, &mut rand::rng());
    Some(used.ok()?.data.into())
}

#[test]
fn the_published_vectors_hold() {
    let vectors: Vec<Value> =
        serde_json::from_str(include_str!("../../../docs/reference/key-vectors.json")).unwrap();
    assert!(vectors.len() > 2);
    for vector in vectors {
        let bytes = |field: &str| hex::decode(vector[field].as_str().unwrap()).unwrap();
        let (seed, message) = (bytes("seed"), bytes("message"));
        let run = |kind, op, data, extra| {
            run(
                kind,
                &seed,
                &KeyUse::new(op, "k", data, extra).at(op.is_check().into()),
            )
        };
        let opened = run(
            Kind::Aes256,
            KeyOp::Decrypt,
            bytes("ciphertext"),
            bytes("associated_data"),
        );
        assert_eq!(opened.as_ref(), Some(&message));
        assert_eq!(
            run(Kind::Aes256, KeyOp::Hmac, message.clone(), vec![]),
            Some(bytes("hmac"))
        );
        assert_eq!(
            run(Kind::Ed25519, KeyOp::Sign, message.clone(), vec![]),
            Some(bytes("ed25519_signature"))
        );
        assert!(run(Kind::P256, KeyOp::Verify, message, bytes("p256_signature")).is_some());
        for kind in [Kind::Ed25519, Kind::P256] {
            let public = Seed::new(1, &seed).unwrap().public_key(kind).unwrap();
            assert_eq!(public, bytes(&format!("{kind}_public_key")));
        }
    }
}

proptest! {
    #[test]
    fn nothing_but_the_very_ciphertext_key_and_associated_data_decrypt(seed: [u8; 32], message: Vec<u8>, associated: Vec<u8>, at: usize, flip in 1..=255u8) {
        let use_key = |op, seed: &[u8], data: &[u8], associated: &[u8]| {
            run(Kind::Aes256, seed, &KeyUse::new(op, "k", data.to_vec(), associated.to_vec()))
        };
        let sealed = use_key(KeyOp::Encrypt, &seed, &message, &associated).unwrap();
        prop_assert_ne!(Some(sealed.clone()), use_key(KeyOp::Encrypt, &seed, &message, &associated));
        let open = |seed: &[u8], sealed: &[u8], associated: &[u8]| use_key(KeyOp::Decrypt, seed, sealed, associated);
        prop_assert_eq!(open(&seed, &sealed, &associated), Some(message));
        let damaged = |bytes: &[u8]| {
            let mut bytes = bytes.to_vec();
            let at = at % bytes.len();
            bytes[at] ^= flip;
            bytes
        };
        prop_assert_eq!(open(&damaged(&seed), &sealed, &associated), None);
        prop_assert_eq!(open(&seed, &damaged(&sealed), &associated), None);
        prop_assert_eq!(open(&seed, &sealed[..at % sealed.len()], &associated), None);
        prop_assert_eq!(open(&seed, &sealed, &[&associated[..], &[flip]].concat()), None);
    }
}

/// Python's `cryptography` made the ciphertext.
#[test]
fn stored_material_opens_a_ciphertext_whose_nonce_looks_like_a_seeds_header() {
    let stored = [&[1, 0, 1, 16][..], &[7; 16], &[16], &[8; 16]].concat();
    let sealed = "01000000010909090909090980d6be5b91ace3a5bbb380e7fb8037da3bc7b9d11d4cbf0c1345a142dbcc93eb7df716765bb2e9b54e6aed96ed";
    let sealed = hex::decode(sealed).unwrap();
    assert_eq!(from_vaults(1, &sealed), sealed);
    let opened = run(
        Kind::Aes256,
        &stored,
        &KeyUse::new(KeyOp::Decrypt, "k", sealed, ""),
    );
    assert_eq!(opened.unwrap(), b"a message that is long enough");
}

#[test]
fn a_client_of_format_4_can_read_the_description_of_a_key_that_leases_decrypts() {
    use kedge_core::{
        format::Format,
        frames::{Reply, ReplyFrame},
        named::{KeyInfo, KeyState},
        query::Found,
    };
    for format in [Format::V4, Format::V5] {
        let state = KeyState {
            leases_decrypts: true,
            ..KeyState::default()
        };
        let reply = Reply::Found(Found::Key(KeyInfo {
            state,
            versions: Vec::new(),
        }));
        let sent = ReplyFrame { id: 1, reply }.for_client(format);
        assert_eq!(Format::needed_by(&sent) == Format::V5, format == Format::V5);
    }
}
