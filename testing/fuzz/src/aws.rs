//! What a caller of the agent controls in AWS's protocols.

use std::time::UNIX_EPOCH;

use kedge_agent::{
    asn1::{from_asn1, to_asn1},
    aws::{Input, KeyId, Paging, Scope, Secret, SecretId, Signature, blob},
};
use kedge_client::{Action, History, Kept, Revise};

use crate::{http::request, seeds::texts};

pub fn aws_signature(input: &[u8]) {
    if let Some((head, ())) = request(input).map(|it| it.into_parts())
        && let Ok(signature) = Signature::parse(&head)
    {
        assert!(signature.check(b"{}", "unguessed", UNIX_EPOCH).is_err());
    }
}

pub fn signature_seeds() -> Vec<Vec<u8>> {
    texts(&[
        "POST /a/../b?c=%20&d\nhost:a\nx-amz-target:a.b\nx-amz-date:19700101T000000Z\n\
        authorization:AWS4-HMAC-SHA256 Credential=a/19700101/b/kms/aws4_request, \
        SignedHeaders=host;x-amz-date;x-amz-target, Signature=00",
    ])
}

/// Reads a field of each type. What is read is within its limits.
pub fn aws_input(input: &[u8]) {
    let Ok(mut input) = Input::parse(input) else {
        return;
    };
    let sizes = [
        input
            .text("t", 1..=3)
            .required()
            .map(|it| it.chars().count()),
        input.bytes("b", 1..=3).required().map(|it| it.len()),
        input.number("n", 1..=3).required(),
        input.texts("l", 1..=3, 0..=9).required().map(|it| it.len()),
        input.objects("o", 1..=3).required().map(|it| it.len()),
    ];
    assert!(sizes.iter().flatten().all(|it| (1..=3).contains(it)));
    if let Ok(context) = input.pairs("p").required() {
        assert_eq!(blob::bind(&context).is_empty(), context.is_empty());
    }
    let _ = input.finish();
}

pub fn input_seeds() -> Vec<Vec<u8>> {
    texts(&[r#"{"t": "é", "b": "YQ==", "n": 2, "l": ["a"], "o": [{}], "p": {"a": "b"}, "x": []}"#])
}

/// A blob, a signature, a key's or a secret's id, or a page's token. What parses is written back with the same meaning.
pub fn aws_names(input: &[u8]) {
    if let Some((key, ciphertext)) = blob::unwrap(input) {
        assert_eq!(blob::wrap(key, ciphertext), input);
    }
    for fixed in [32, 48].into_iter().filter_map(|it| from_asn1(input, it)) {
        assert_eq!(to_asn1(&fixed), input);
    }
    let text = String::from_utf8_lossy(input);
    if let Some(id) = KeyId::parse(&text, &Scope::default()) {
        assert_eq!(KeyId::parse(&id.arn(), &Scope::default()), Some(id));
    }
    let id = SecretId::parse(&text, &Scope::default());
    assert_eq!(SecretId::parse(&id.arn(), &Scope::default()), id);
    let _ = Paging::new(1, Some(text.into()), "");
}

pub fn name_seeds() -> Vec<Vec<u8>> {
    let mut seeds = texts(&[
        "arn:aws:kms:a:1:key/b%2Fc",
        "alias/a",
        "arn:aws:secretsmanager:a:1:secret:/b/../c-Kedge0",
        "YWZ0ZXIgYQ",
    ]);
    seeds.extend([blob::wrap("a/b", &[1; 50]), to_asn1(&[0x80; 64])]);
    seeds
}

/// The input is a secret's labels, which any of its writers can set. A new version is stored whatever they say.
pub fn aws_versions(input: &[u8]) {
    let revision = |number| Kept {
        number,
        version: number,
        value: Some("old".into()),
        ..Kept::default()
    };
    let mut secret = Secret::of(History {
        revisions: [2, 4, 5].map(revision).into(),
        labels: input.to_vec().into(),
        ..History::default()
    });
    if secret.has_used("new") {
        return;
    }
    secret.add("new", "new".into(), false, &["AWSPENDING".into()]);
    if let Ok(Action::Revise(Revise::Amend(amendment))) = secret.into_action() {
        assert_eq!(amendment.values[0], "new");
        assert!(amendment.spared.contains(&6));
    }
}

pub fn version_seeds() -> Vec<Vec<u8>> {
    let note = r#"{"newest":4,"versions":[{"id":"a","number":4,"is_binary":true,"stages":["AWSCURRENT"]}]}"#;
    texts(&[&serde_json::json!({"": note, "team": "a"}).to_string()])
}
