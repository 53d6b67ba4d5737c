//! What a stranger may send to the registry through a node, and the files that keepers publish.

use std::sync::LazyLock;

use kedge_core::{
    bearer::{Bearer, Signers, TokenText},
    format::Format,
    ids::Hash,
    login::{Envelope, Petition, Plea, Ruling, Wish},
    policy::{ClientId, Named, Tokens},
    trust::{RegistryRoot, TrustRoot},
    view::{SecretState, View},
    wire,
};
use kedge_server::notary::{self, Facts, Notary, Outcome};

use crate::seeds::texts;

const KEYS: &str = r#"{"keys": [{"kty": "OKP", "crv": "Ed25519", "x": "MTIzNDU2Nzg5MDEyMzQ1Njc4OTAxMjM0NTY3ODkwMTI"}]}"#;

static CLUSTER: LazyLock<(Notary, View)> = LazyLock::new(|| {
    let trust = TrustRoot::empty(Format::NEWEST);
    let mut view = View::first(&trust);
    view.secret = SecretState::Anchored {
        generation: 0,
        hash: Hash::default(),
    };
    (
        Notary::new(&RegistryRoot::random(&mut rand::rng()), &trust),
        view,
    )
});

/// The input is a petition, or the plea within one. Nobody here has a right to anything.
pub fn petition(input: &[u8]) {
    let (notary, view) = &*CLUSTER;
    let rule = |petition: &Petition| {
        notary.rule(
            petition,
            Facts {
                now: None,
                awaits_witnesses: false,
                keepers_heard: &Default::default(),
                view,
                time_ms: 1 << 40,
            },
        )
    };
    let (Ruling::Key(key), _) = rule(&Petition::Key) else {
        panic!("no key");
    };
    let seal =
        |plea| Envelope::new(&mut rand::rng()).seal_plea(&plea, key.unverified(), &mut rand::rng());
    let sealed = wire::decode(input).ok().and_then(|plea| seal(plea).ok());
    for petition in sealed.into_iter().chain(wire::decode(input)) {
        assert!(matches!(
            rule(&petition).1,
            Outcome::Asked | Outcome::Refused
        ));
    }
}

pub fn petition_seeds() -> Vec<Vec<u8>> {
    let (issuer, token) = ("ci".parse().unwrap(), "a.b.c".into());
    let chain = vec![vec![0x30, 0].into()];
    let pleas = [
        Plea::LogIn {
            issuer,
            token,
            key: vec![1],
            secret: None,
            app: None,
            role: None,
        },
        Plea::Signed {
            wish: Wish::Renew,
            chain,
            scheme: 0x0403,
            signature: vec![1],
        },
    ];
    pleas.iter().map(wire::encode).collect()
}

pub fn token(input: &[u8]) {
    let issuer = Named {
        twins: Default::default(),
        presumed_twins: Default::default(),
        is_separate: false,
        bond: None,
        name: "ci".parse().unwrap(),
        anchors: notary::anchors::of_issuer(KEYS).unwrap().anchors,
        as_of_ms: 0,
        keeper: None,
        tokens: None,
    };
    let terms = Tokens {
        issuer: "i".into(),
        audience: "a".into(),
        claims: vec!["sub".into()],
        lifetime_seconds: 9,
    };
    assert!(notary::tokens::verify(&String::from_utf8_lossy(input), &issuer, &terms, 0).is_err());
}

/// For the issuer and audience above, with the algorithms `none`, HS256 and EdDSA.
pub fn token_seeds() -> Vec<Vec<u8>> {
    let claims = "eyJpc3MiOiJpIiwiYXVkIjoiYSIsInN1YiI6InMiLCJleHAiOjl9";
    let headers = [
        "eyJhbGciOiJub25lIn0",
        "eyJhbGciOiJIUzI1NiJ9",
        "eyJhbGciOiJFZERTQSJ9",
    ];
    headers
        .map(|it| format!("{it}.{claims}.").into_bytes())
        .into()
}

pub fn bearer_token(input: &[u8]) {
    let (signers, view) = (Signers::of(&TrustRoot::empty(Format::NEWEST)), &CLUSTER.1);
    let signed = wire::decode(input).map(|it| TokenText::of(&it));
    let text = String::from_utf8_lossy(input);
    for text in signed.iter().map(TokenText::expose).chain([&*text]) {
        assert!(signers.read(text, view).is_err());
    }
}

/// As bytes and as text, by a key that is not the registry's.
pub fn bearer_seeds() -> Vec<Vec<u8>> {
    let bearer = Bearer {
        aliases: Vec::new(),
        id: [1; 8],
        series: [2; 8],
        root: 0,
        ca: Hash::default(),
        anchor: ClientId([3; 8]),
        uri: "oidc://ci/web".into(),
        app: "pay".parse().unwrap(),
        secret: None,
        issued_s: 4,
        ends_s: 5,
    };
    let signer = RegistryRoot::random(&mut rand::rng()).signing_key();
    let signed = signer.sign(&Default::default(), bearer);
    vec![
        wire::encode(&signed),
        TokenText::of(&signed).expose().into(),
    ]
}

pub fn anchors(input: &[u8]) {
    let text = String::from_utf8_lossy(input);
    let _ = (
        notary::anchors::of_issuer(&text),
        notary::anchors::of_bundle(&text),
    );
}

pub fn anchor_seeds() -> Vec<Vec<u8>> {
    texts(&[
        KEYS,
        r#"{"keys": [{"kty": "EC", "crv": "P-256", "alg": "ES256", "d": null, "x": "AAE=", "y": "+/8"}]}"#,
        r#"{"keys": [{"use": "x509-svid", "x5c": ["MAA="]}]}"#,
        "-----BEGIN CERTIFICATE-----\nMAA=\n-----END CERTIFICATE-----\n",
    ])
}
