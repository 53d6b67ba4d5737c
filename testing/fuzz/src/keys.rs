//! Keys from elsewhere. Whatever is accepted as a key must then work as one.

use base64::{Engine, prelude::BASE64_STANDARD};
use kedge_core::{
    named::{
        Algorithm, KeyImport, KeyOp, KeyUse, Kind, Material, Seed, Unlocked, from_vaults,
        to_vaults, with_context,
    },
    wire,
};
use kedge_import::{
    key_file::{self, Encoding},
    vault_backup,
};

use crate::seeds::texts;

const ED25519: &str = "MC4CAQAwBQYDK2VwBCIEIAcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBwcH";
const P256: &str =
    "MEECAQAwEwYHKoZIzj0CAQYIKoZIzj0DAQcEJzAlAgEBBCAHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBw==";

pub fn key_file(input: &[u8]) {
    let symmetric = [Encoding::Hex, Encoding::Base64, Encoding::Raw]
        .map(|it| [key_file::aes(input, it), key_file::hmac(input, it)]);
    let all = (symmetric.into_iter().flatten())
        .chain([key_file::private_key(input), key_file::oaep_key(input)]);
    all.flatten().for_each(|it| assert_works(&it.into(), input));
}

pub fn file_seeds() -> Vec<Vec<u8>> {
    let pem = |it| format!("-----BEGIN PRIVATE KEY-----\n{it}\n-----END PRIVATE KEY-----\n");
    let mut seeds = texts(&[&"0a".repeat(16), &pem(ED25519), &pem(P256)]);
    seeds.extend([ED25519, P256].map(|it| BASE64_STANDARD.decode(it).unwrap()));
    seeds.extend(generated().map(|it| it.key.to_vec()));
    seeds
}

fn generated() -> [Material; 2] {
    [Kind::P384, Kind::Rsa2048].map(|it| Material::generate(it).unwrap())
}

/// The input is the JSON inside the base64.
pub fn key_backup(input: &[u8]) {
    if let Ok((_, import)) = vault_backup::parse(&BASE64_STANDARD.encode(input)) {
        assert_works(&import, input);
    }
}

pub fn backup_seeds() -> Vec<Vec<u8>> {
    let key = BASE64_STANDARD.encode([7; 32]);
    let rsa = serde_json::json!({"N": 77, "E": 7, "D": 13, "Primes": [7, 11]});
    let entry = serde_json::json!({"key": key, "hmac_key": key, "ec_d": 77, "rsa_key": rsa, "creation_time": 1});
    let backup = |key_type| {
        let json = serde_json::json!({"archived_keys": {"keys": [entry]}, "policy": {
            "name": "k", "type": key_type, "keys": {"3": entry}, "latest_version": 3,
            "min_decryption_version": 3, "min_available_version": 2, "derived": key_type == 5,
            "kdf": 1, "convergent_encryption": false, "deletion_allowed": false,
        }});
        let parsed = vault_backup::parse(&BASE64_STANDARD.encode(json.to_string()));
        // That RSA key is too short.
        assert_eq!(parsed.is_ok(), key_type != 3);
        json.to_string().into()
    };
    [0, 1, 3, 5, 6, 11].map(backup).into()
}

/// What a client sends a node.
pub fn key_import(input: &[u8]) {
    if let Ok(import) = wire::decode::<KeyImport>(input)
        && import.check().is_ok()
    {
        assert_works(&import, input);
    }
}

pub fn import_seeds() -> Vec<Vec<u8>> {
    let private = |it| key_file::private_key(&BASE64_STANDARD.decode(it).unwrap()).unwrap();
    let aes = Material::new(Algorithm::Aes128, &[7; 16]);
    let [p384, rsa] = generated();
    ([aes, private(ED25519), private(P256), p384, rsa].map(|it| wire::encode(&KeyImport::from(it))))
        .into()
}

fn assert_works(import: &KeyImport, message: &[u8]) {
    import.check().unwrap();
    assert_eq!(to_vaults(&from_vaults(1, message)), message);
    for version in &import.versions {
        let seed = Seed::new(version.number, &wire::encode(&version.material));
        let (kind, seeds) = (import.kind(), [seed.clone(), seed]);
        let unlocked = Unlocked { kind, seeds };
        let run = |op, data: &[u8], extra: &[u8]| {
            let asked = KeyUse::new(op, "k", data.to_vec(), extra.to_vec());
            unlocked.run(&asked, &mut rand::rng()).map(|it| it.data)
        };
        let (make, check) = match kind.signs() {
            true => (KeyOp::Sign, KeyOp::Verify),
            false => (KeyOp::Hmac, KeyOp::CheckHmac),
        };
        run(check, message, &run(make, message, &[]).unwrap()).unwrap();
        if kind.encrypts() {
            let message =
                &message[..message
                    .len()
                    .min(if kind.is_rsa() { 190 } else { usize::MAX })];
            let extra = with_context(b"context", message);
            let sealed = run(KeyOp::Encrypt, message, &extra).unwrap();
            assert_eq!(run(KeyOp::Decrypt, &sealed, &extra).unwrap(), message);
            assert!(run(KeyOp::Decrypt, message, &extra[..message.len() % 29]).is_err());
        }
    }
}
