//! Derived keys can never change.

use std::process::Command;

use kedge_core::{
    crypto::SecretKey,
    derive::{DeriveRequest, MasterSecret},
    view::SecretState,
};
use serde::Deserialize;

const DOCS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/reference");

#[derive(Deserialize)]
struct Vector {
    secret: String,
    app: String,
    path: String,
    context: String,
    length: usize,
    key: String,
}

fn vectors() -> Vec<Vector> {
    serde_json::from_slice(&std::fs::read(format!("{DOCS}/derivation-vectors.json")).unwrap())
        .unwrap()
}

#[test]
fn kedge_gives_the_published_vectors() {
    assert!(vectors().len() >= 10);
    for vector in vectors() {
        let secret = MasterSecret::from_key(SecretKey::from_bytes(
            hex::decode(&vector.secret).unwrap().try_into().unwrap(),
        ));
        let deriver = secret
            .prove(&SecretState::Anchored {
                generation: 0,
                hash: secret.hash(),
            })
            .unwrap();
        let request = DeriveRequest {
            path: &vector.path,
            context: &vector.context,
            length: vector.length,
            generation: 0,
        };
        let mut key = Vec::new();
        deriver
            .derive(&vector.app.parse().unwrap(), &request, &mut key)
            .unwrap();
        assert_eq!(hex::encode(key), vector.key, "{:?}", vector.path);
    }
}

#[test]
fn the_python_in_the_docs_gives_the_published_vectors() {
    let page = std::fs::read_to_string(format!("{DOCS}/derivation.md")).unwrap();
    let code = page
        .split("```python")
        .nth(1)
        .unwrap()
        .split("```")
        .next()
        .unwrap();
    let driver = "import json, sys\nfor v in json.load(open(sys.argv[1])):\n    print(derive(bytes.fromhex(v['secret']), v['app'], v['path'], v['context'], v['length']).hex())";
    let output = Command::new("python3")
        .args([
            "-c",
            &format!("{code}\n{driver}"),
            &format!("{DOCS}/derivation-vectors.json"),
        ])
        .output()
        .unwrap();
    let expected: Vec<_> = vectors().into_iter().map(|vector| vector.key).collect();
    assert_eq!(
        String::from_utf8(output.stdout)
            .unwrap()
            .lines()
            .collect::<Vec<_>>(),
        expected
    );
}

#[test]
fn only_the_anchored_secret_derives() {
    let [secret, other] =
        [1, 2].map(|byte| MasterSecret::from_key(SecretKey::from_bytes([byte; 32])));
    assert!(secret.prove(&SecretState::Unclaimed).is_none());
    assert!(secret.prove(&SecretState::Claimed(secret.hash())).is_none());
    assert!(
        secret
            .prove(&SecretState::Anchored {
                generation: 0,
                hash: other.hash()
            })
            .is_none()
    );
}
