//! A key that is published either works or is refused, and a token needs all that vouches for it.

use std::process::Command;

use base64::{
    Engine,
    prelude::{BASE64_STANDARD, BASE64_URL_SAFE_NO_PAD},
};
use jsonwebtoken::{Algorithm, EncodingKey};
use kedge_core::{
    bearer::Signers,
    error::Code,
    format::Format,
    ids::Hash,
    login::{Envelope, Petition, Plea, Ruling, Verdict},
    mounts::Mounts,
    policy::{
        Caller, ClientCa, ClientId, ClientUri, Expiry, Named, PolicyChange, Role, Scope, Standing,
        Subject, Tokens, UriMapping, VaultTerms,
    },
    trust::{RegistryRoot, TrustRoot},
    view::{Change, SecretState, View},
    wire,
};
use kedge_front::identity::identify;
use kedge_server::{
    notary::{Facts, Notary, anchors, tokens},
    x509::{Ca, ClientKey},
};
use rcgen::KeyPair;
use serde_json::{Value, json};

const NOW_MS: u64 = 1_000_000_000_000;

fn encode(bytes: impl AsRef<[u8]>) -> String {
    BASE64_URL_SAFE_NO_PAD.encode(bytes)
}

fn list(keys: &[Value]) -> Result<anchors::Listing, String> {
    anchors::of_issuer(&json!({"keys": keys}).to_string()).map_err(|it| format!("{it:#}"))
}

fn token(key: &KeyPair, name: &str, claims: Value) -> String {
    let message = [json!({"alg": name}), claims].map(|it| encode(it.to_string()));
    let (message, der) = (message.join("."), key.serialize_der());
    let (key, algorithm) = match name {
        "ES256" => (EncodingKey::from_ec_der(&der), Algorithm::ES256),
        _ => (EncodingKey::from_ed_der(&der), Algorithm::EdDSA),
    };
    let signature = jsonwebtoken::crypto::sign(message.as_bytes(), &key, algorithm);
    format!("{message}.{}", signature.unwrap())
}

fn claims() -> Value {
    json!({"iss": "i", "aud": "a", "exp": 9, "sub": "job"})
}

fn issuer(key: Value) -> Result<Named, String> {
    Ok(Named {
        twins: Default::default(),
        presumed_twins: Default::default(),
        is_separate: false,
        bond: None,
        name: "ci".parse().unwrap(),
        anchors: list(&[key])?.anchors,
        as_of_ms: 0,
        keeper: None,
        tokens: Some(Tokens {
            issuer: "i".into(),
            audience: "a".into(),
            claims: vec!["sub".into()],
            lifetime_seconds: 600,
        }),
    })
}

fn log_in(key: Value, token: &str) -> Result<String, String> {
    let issuer = issuer(key)?;
    tokens::verify(token, &issuer, issuer.tokens.as_ref().unwrap(), 0).map(|it| it.0.join(" "))
}

/// A cluster with the apps `pay` and `ops`, whose port for Vault's clients is open.
struct Scene {
    trust: TrustRoot,
    notary: Notary,
    view: View,
    key: KeyPair,
}

impl Scene {
    fn new(mappings: Vec<UriMapping>) -> Self {
        let (root, (key, listed)) = (RegistryRoot::random(&mut rand::rng()), edwards());
        let trust = TrustRoot {
            registry: root.signing_key().public(),
            node_ca: Ca::for_nodes(&root).certificate().unwrap(),
            ..TrustRoot::empty(Format::NEWEST)
        };
        let mut view = View::first(&trust);
        view.apply(Change::Secret(SecretState::Anchored {
            generation: 0,
            hash: Hash::default(),
        }));
        let mut scene = Self {
            notary: Notary::new(&root, &trust),
            trust,
            view,
            key,
        };
        for app in ["pay", "ops"] {
            scene.change(PolicyChange::App(app.parse().unwrap(), Default::default()));
        }
        scene.change(PolicyChange::AddClientCa(ClientCa::named(
            issuer(listed).unwrap(),
            mappings,
        )));
        scene.change(PolicyChange::Vault(VaultTerms {
            lifetime_s: 900,
            mounts: Mounts::new(vec!["secret=kv1".parse().unwrap()]).unwrap(),
        }));
        scene.set_revoked(Subject::VaultPort, false);
        scene
    }

    fn change(&mut self, change: PolicyChange) {
        self.view.apply(Change::Policy(change));
    }

    fn set_revoked(&mut self, subject: Subject, revoked: bool) {
        let at = Default::default();
        self.change(PolicyChange::Standing(subject, Standing { at, revoked }));
    }

    fn rule(&self, petition: &Petition) -> Ruling {
        let facts = Facts {
            view: &self.view,
            time_ms: NOW_MS,
            now: None,
            awaits_witnesses: false,
            keepers_heard: &Default::default(),
        };
        self.notary.rule(petition, facts).0
    }

    fn token(&self, sub: impl Into<Value>) -> String {
        let claims = with(claims(), "exp", NOW_MS / 1000 + 9);
        token(&self.key, "EdDSA", with(claims, "sub", sub))
    }

    fn certificate(&self, sub: impl Into<Value>, app: &str, role: &str) -> Vec<u8> {
        let Ruling::Key(key) = self.rule(&Petition::Key) else {
            panic!("no key");
        };
        let plea = Plea::LogIn {
            issuer: "ci".parse().unwrap(),
            token: self.token(sub),
            key: ClientKey::generate().unwrap().0.spki(),
            secret: None,
            app: app.parse().ok(),
            role: role.parse().ok(),
        };
        let envelope = Envelope::new(&mut rand::rng());
        let petition = envelope.seal_plea(&plea, key.unverified(), &mut rand::rng());
        let Ruling::Sealed { salt, verdict, .. } = self.rule(&petition.unwrap()) else {
            panic!("no verdict");
        };
        match envelope.open_verdict(&salt, &verdict).unwrap() {
            Ok(Verdict::Certificate(der)) => der.into(),
            other => panic!("{other:?}"),
        }
    }

    fn identify(&self, certificate: Vec<u8>) -> Caller {
        let algorithms =
            rustls::crypto::aws_lc_rs::default_provider().signature_verification_algorithms;
        let cas = (&*self.view.policy, self.trust.ca_for_clients());
        identify(cas, &certificate.into(), &[], NOW_MS, algorithms.all).unwrap()
    }

    /// The app that the holder of a token with this `sub` becomes.
    fn log_in(&self, sub: impl Into<Value>, app: Option<&str>) -> Result<String, Code> {
        self.bearer(sub, app).map(|it| it.app.to_string())
    }

    fn bearer(&self, sub: impl Into<Value>, app: Option<&str>) -> Result<Caller, Code> {
        let petition = Petition::LogIn {
            issuer: "ci".parse().unwrap(),
            token: self.token(sub).into(),
            app: app.map(|it| it.parse().unwrap()),
        };
        let Ruling::LoggedIn(token, _) = self.rule(&petition) else {
            panic!("no answer");
        };
        let bearer =
            Signers::of(&self.trust).read(token.map_err(|it| it.code)?.expose(), &self.view);
        Ok(bearer.unwrap().caller(&self.view).unwrap())
    }
}

fn mapping(pattern: &str, app: &str) -> UriMapping {
    UriMapping {
        is_choice: false,
        pattern: format!("oidc://ci/{pattern}"),
        app: app.parse().ok(),
        may_write: false,
        role: None,
    }
}

fn edwards() -> (KeyPair, Value) {
    let key = KeyPair::generate_for(&rcgen::PKCS_ED25519).unwrap();
    let listed = json!({"kty": "OKP", "crv": "Ed25519", "x": encode(key.public_key_raw())});
    (key, listed)
}

fn with(mut object: Value, name: &str, value: impl Into<Value>) -> Value {
    object[name] = value.into();
    object
}

#[test]
fn a_curves_key_works_however_its_coordinates_are_spelt() {
    let mut keys =
        std::iter::repeat_with(|| KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap());
    let key = keys.find(|it| it.public_key_raw()[1] == 0).unwrap();
    let (x, y) = key.public_key_raw()[1..].split_at(32);
    let usual = json!({"kty": "EC", "crv": "P-256", "x": encode(x), "y": encode(y)});
    for (name, value) in [
        ("x", json!(encode(&x[1..]))),
        ("y", json!(encode([&[0], y].concat()))),
        ("y", json!(BASE64_STANDARD.encode(y))),
        ("d", Value::Null),
        ("use", Value::Null),
    ] {
        let spelt = with(usual.clone(), name, value);
        let uri = log_in(spelt.clone(), &token(&key, "ES256", claims()));
        assert_eq!(uri.as_deref(), Ok("oidc://ci/job"), "{spelt}");
        let [ours, its] = [spelt, usual.clone()].map(|it| list(&[it]).unwrap().anchors);
        assert_eq!(ours, its);
    }
}

#[test]
fn ed25519_goes_by_either_name() {
    let (key, listed) = edwards();
    for of_key in ["Ed25519", "EdDSA"] {
        for of_token in ["Ed25519", "EdDSA"] {
            let token = token(&key, of_token, claims());
            log_in(with(listed.clone(), "alg", of_key), &token).unwrap();
        }
    }
}

#[test]
fn a_key_that_could_verify_nothing_is_never_listed() {
    let (good, point) = (edwards().1, encode([7; 32]));
    let rsa = |n: &[u8], e: &str| json!({"kty": "RSA", "n": encode(n), "e": e});
    for damaged in [
        json!({"kty": "EC", "crv": "P-256", "x": point, "y": point}),
        with(good.clone(), "x", encode([7; 31])),
        rsa(&[255; 256], "Ag"),
        rsa(&[254; 256], "AQAB"),
    ] {
        let refusal = list(&[good.clone(), damaged.clone()]).err();
        assert!(
            refusal.is_some_and(|it| it.contains("key 2: it is damaged")),
            "{damaged}"
        );
    }
    for unusable in [
        with(edwards().1, "alg", "ES256"),
        with(rsa(&[255; 256], "AQAB"), "alg", "RS1"),
        rsa(&[127; 256], "AQAB"),
        json!({"kty": "EC", "crv": "P-521", "x": point, "y": point}),
    ] {
        let unusable = with(unusable, "kid", "next");
        let listing = list(&[good.clone(), unusable.clone()]).unwrap();
        assert_eq!((listing.anchors.len(), listing.left_out.len()), (1, 1));
        assert!(list(&[unusable]).is_err_and(|it| it.contains(r#"key "next""#)));
    }
}

#[test]
fn a_root_that_could_verify_nothing_is_never_listed() {
    let root = |key: &str| {
        let line = format!(
            "req -x509 -nodes -subj /CN=root -addext basicConstraints=CA:TRUE -keyout - -newkey {key}"
        );
        let made = Command::new("openssl").args(line.split(' ')).output();
        String::from_utf8(made.unwrap().stdout).unwrap()
    };
    let curve = |name| root(&format!("ec -pkeyopt ec_paramgen_curve:{name}"));
    let good = [
        root("rsa:2048"),
        root("ed25519"),
        curve("P-256"),
        curve("P-521"),
    ]
    .concat();
    for bad in [root("rsa:1024"), root("ed448"), curve("secp256k1")] {
        let listing = anchors::of_bundle(&(good.clone() + &bad)).unwrap();
        assert_eq!((listing.anchors.len(), listing.left_out.len()), (4, 1));
        assert!(anchors::of_bundle(&bad).is_err());
    }
}

#[test]
fn a_token_needs_its_signature_its_issuer_and_its_audience() {
    let (key, listed) = edwards();
    let of = |claims| log_in(listed.clone(), &token(&key, "EdDSA", claims));
    of(with(claims(), "aud", ["other", "a"])).unwrap();
    for name in ["iss", "aud"] {
        for value in [
            json!("other"),
            json!(["other"]),
            json!([]),
            json!(7),
            Value::Null,
        ] {
            assert!(
                of(with(claims(), name, value.clone())).is_err(),
                "{name}: {value}"
            );
        }
    }
    let forged = token(&edwards().0, "EdDSA", claims());
    assert!(
        log_in(listed, &forged)
            .unwrap_err()
            .contains("no listed key")
    );
}

#[test]
fn a_login_that_means_one_app_never_becomes_another() {
    let scene = Scene::new(vec![mapping("job", "pay")]);
    assert_eq!(scene.log_in("job", None), Ok("pay".into()));
    assert_eq!(scene.log_in("job", Some("pay")), Ok("pay".into()));
    assert_eq!(scene.log_in("job", Some("ops")), Err(Code::Forbidden));
}

#[test]
fn a_choice_gives_its_app_only_to_a_login_that_names_it_and_only_while_it_is_listed() {
    let choice = UriMapping {
        is_choice: true,
        ..mapping("job", "ops")
    };
    let mut scene = Scene::new(vec![choice, mapping("*", "pay")]);
    assert_eq!(scene.log_in("job", None), Ok("pay".into()));
    assert_eq!(scene.log_in("job", Some("ops")), Ok("ops".into()));
    assert_eq!(scene.log_in("web", Some("ops")), Err(Code::Forbidden));

    let certificate = scene.certificate("job", "ops", "").into();
    let app_at_a_node = |scene: &Scene| {
        let algorithms =
            rustls::crypto::aws_lc_rs::default_provider().signature_verification_algorithms;
        let cas = (&*scene.view.policy, scene.trust.ca_for_clients());
        let caller = identify(cas, &certificate, &[], NOW_MS, algorithms.all);
        caller.ok().map(|it| it.app.to_string())
    };
    assert_eq!(app_at_a_node(&scene), Some("ops".into()));
    let (_, listed) = scene.view.policy.ca_named(&"ci".parse().unwrap()).unwrap();
    let without = ClientCa::named(*listed.named.clone().unwrap(), vec![mapping("*", "pay")]);
    scene.change(PolicyChange::AddClientCa(without));
    assert_eq!(app_at_a_node(&scene), None);
}

#[test]
fn a_client_has_the_same_rights_in_its_app_whether_or_not_it_named_that() {
    let choice = UriMapping {
        is_choice: true,
        role: "few".parse().ok(),
        ..mapping("job", "pay")
    };
    let scene = Scene::new(vec![choice, mapping("*", "pay")]);
    let uri = ClientUri::parse("oidc://ci/job").unwrap();
    let callers = scene.view.policy.callers_with(uri);
    let roles = Vec::from_iter(callers.map(|it| it.access().to_string()));
    assert_eq!(roles, ["role=few"; 2]);
}

#[test]
fn a_revoked_client_does_not_come_back_by_another_element_of_a_list() {
    let mut scene = Scene::new(vec![mapping("a", "pay"), mapping("b", "pay")]);
    assert_eq!(scene.log_in(json!(["c", "b", "a"]), None), Ok("pay".into()));
    // Its other mapped group comes after more than a certificate has room for.
    let many = (0..1000)
        .map(|it| it.to_string())
        .chain(["a", "b"].map(String::from));
    let callers = [json!(Vec::from_iter(many)), json!(["a", "c"])].map(|groups| {
        let by_token = scene.bearer(groups.clone(), None).unwrap();
        let by_certificate = scene.identify(scene.certificate(groups, "", ""));
        let mut at_first_node = by_certificate.clone();
        at_first_node.chain.forward(scene.view.format);
        let at_sequencer = wire::decode(&wire::encode(&at_first_node)).unwrap();
        [by_token, by_certificate, at_first_node, at_sequencer]
    });
    let revoked = vec![ClientId::of("oidc://ci/b")];
    scene.change(PolicyChange::Clients(
        Scope::Uris,
        revoked,
        Default::default(),
        Some(Expiry::NEVER),
        None,
    ));
    assert_eq!(scene.log_in(json!(["a", "b"]), None), Err(Code::Forbidden));
    assert_eq!(scene.log_in(json!(["a", "c"]), None), Ok("pay".into()));
    let is_served = |it: Caller| scene.view.authorize(&it, NOW_MS).is_ok();
    assert_eq!(callers.map(|it| it.map(is_served)), [[false; 4], [true; 4]]);
}

#[test]
fn no_element_of_a_list_keeps_its_holder_from_what_another_gives() {
    let given = |group, may_write, role: &str| UriMapping {
        may_write,
        role: role.parse().ok(),
        ..mapping(group, "pay")
    };
    let mut scene = Scene::new(vec![
        given("gone", false, "gone"),
        given("a", false, "few"),
        given("b", false, "more"),
        given("c", false, ""),
        given("d", true, ""),
        mapping("e", "ops"),
    ]);
    for role in ["few", "more"] {
        let [app, role] = ["pay", role].map(|it| it.parse().unwrap());
        scene.change(PolicyChange::Role(
            app,
            role,
            Some(Role(Default::default())),
        ));
    }
    let access = |groups: Value, role| {
        let caller = scene.identify(scene.certificate(groups, "pay", role));
        caller.access().to_string()
    };
    assert_eq!(access(json!(["a", "c", "d", "e"]), ""), "write");
    assert_eq!(access(json!(["a", "c"]), ""), "read");
    assert_eq!(access(json!(["b", "a"]), ""), "role=few");
    assert_eq!(access(json!(["a", "b", "c"]), "more"), "role=more");
    assert_eq!(access(json!(["gone", "b"]), ""), "role=more");
    let odd = json!(["", null, 0.5, {}, ["d"], "x".repeat(3000), "c"]);
    assert_eq!(access(odd, ""), "read");
    assert_eq!(scene.log_in(json!(["", null]), None), Err(Code::Forbidden));
    assert_eq!(scene.log_in(json!(["gone", "e"]), None), Ok("ops".into()));
    assert_eq!(scene.log_in(json!(["a", "e"]), None), Err(Code::Forbidden));
    assert_eq!(
        scene.log_in(json!(["a", "e"]), Some("ops")),
        Ok("ops".into())
    );
    scene.set_revoked(Subject::App("pay".parse().unwrap()), true);
    assert_eq!(scene.log_in(json!(["a", "e"]), None), Ok("ops".into()));
}
