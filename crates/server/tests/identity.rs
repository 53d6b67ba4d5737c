//! From published roots and keys, and a client's chain or token, to who it is and whether it is revoked.

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use kedge_core::{
    custody::CustodyChange,
    format::Format,
    ids::Hash,
    policy::{
        Anchors, Caller, ClientCa, ClientId, Expiry, Moment, Named, Policy, PolicyChange, Quota,
        Scope, Standing, Subject, Tokens, UriMapping, UriScheme,
    },
    roots::{Root, RootChange},
    trust::{RegistryRoot, TrustRoot},
};
use kedge_front::identity::{Grounds, identify};
use kedge_server::{
    notary::{anchors, tokens},
    x509::{Ca, ClientKey, Online},
};
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, CustomExtension, DnType, IsCa, KeyPair,
    SanType, SigningKey,
};
use rustls::{CertificateError, pki_types::CertificateDer};
use serde_json::json;

const NOW_MS: u64 = 1 << 40;

type Issuer = CertifiedIssuer<'static, KeyPair>;

fn params(name: &str) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, name);
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    params
}

fn new_key() -> KeyPair {
    KeyPair::generate().unwrap()
}

fn root(name: &str) -> Issuer {
    CertifiedIssuer::self_signed(params(name), new_key()).unwrap()
}

fn client_of(issuer: &Issuer) -> CertificateDer<'static> {
    let mut params = CertificateParams::default();
    params.subject_alt_names = vec![SanType::URI("spiffe://corp/api".try_into().unwrap())];
    params.signed_by(&new_key(), issuer).unwrap().der().clone()
}

fn to(app: &str) -> Vec<UriMapping> {
    vec![UriMapping {
        is_choice: false,
        pattern: "spiffe://corp/*".into(),
        app: app.parse().ok(),
        may_write: false,
        role: None,
    }]
}

fn named(name: &str, anchors: Anchors) -> Named {
    Named {
        twins: Default::default(),
        presumed_twins: Default::default(),
        is_separate: false,
        bond: None,
        name: name.parse().unwrap(),
        anchors,
        as_of_ms: 0,
        keeper: None,
        tokens: None,
    }
}

fn bundle(name: &str, pem: &str) -> ClientCa {
    ClientCa::named(
        named(name, anchors::of_bundle(pem).unwrap().anchors),
        to("pay"),
    )
}

fn plain(root: &Issuer, app: &str) -> ClientCa {
    ClientCa::new(root.der().to_vec(), UriScheme::Mapped(to(app).into()))
}

fn policy(cas: impl IntoIterator<Item = ClientCa>) -> Policy {
    let mut policy = Policy::first(&TrustRoot::empty(Format::NEWEST));
    for app in ["pay", "ops"] {
        policy.apply(PolicyChange::App(app.parse().unwrap(), Quota::default()));
    }
    (cas.into_iter()).for_each(|ca| policy.apply(PolicyChange::AddClientCa(ca)));
    policy
}

fn connect(policy: &Policy, chain: &[CertificateDer<'_>]) -> Result<Caller, CertificateError> {
    let provider = rustls::crypto::aws_lc_rs::default_provider();
    let algorithms = provider.signature_verification_algorithms.all;
    identify((policy, &[]), &chain[0], &chain[1..], NOW_MS, algorithms)
}

fn is_served(policy: &Policy, chain: &[CertificateDer<'_>]) -> bool {
    connect(policy, chain).is_ok_and(|it| policy.authorize(&it, NOW_MS).is_ok())
}

#[test]
fn a_named_intermediate_decides_for_its_clients_and_is_revoked_with_them() {
    let root = root("root");
    let team = CertifiedIssuer::signed_by(params("team"), new_key(), &root).unwrap();
    let (chain, mut policy) = (
        [client_of(&team), team.der().clone()],
        policy([plain(&root, "pay")]),
    );
    let early = connect(&policy, &chain).unwrap();
    let listed = bundle("team", &team.pem());
    let subject = Subject::ClientCa(Hash::of_bytes(&listed.der));
    policy.apply(PolicyChange::AddClientCa(listed));
    assert!(policy.authorize(&early, NOW_MS).is_err() && is_served(&policy, &chain));

    let (at, revoked) = (Moment::default(), true);
    policy.apply(PolicyChange::Standing(subject, Standing { at, revoked }));
    assert!(!is_served(&policy, &chain) && is_served(&policy, &[client_of(&root)]));
}

#[test]
fn a_serial_number_stays_revoked_in_another_app_and_after_its_entry_is_pruned() {
    let root = root("root");
    let chain = [client_of(&root)];
    for scope in [
        Scope::Uris,
        Scope::App("ops".parse::<kedge_core::ids::AppName>().unwrap().id()),
    ] {
        let mut policy = policy([plain(&root, "ops")]);
        let caller = connect(&policy, &chain).unwrap();
        let (ids, end) = (
            vec![caller.chain.serial.unwrap()],
            Expiry::after(caller.expires_ms),
        );
        policy.apply(PolicyChange::Clients(
            scope,
            ids,
            Moment::default(),
            Some(end),
            None,
        ));
        assert!(!is_served(&policy, &chain));
        policy.apply(PolicyChange::Lapse(end));
        assert!(!is_served(&policy, &chain));
    }
}

#[test]
fn a_serial_number_that_only_its_first_app_lists_stays_revoked_under_a_new_mapping() {
    let root = root("root");
    let (chain, mut policy) = ([client_of(&root)], policy([plain(&root, "pay")]));
    let caller = connect(&policy, &chain).unwrap();
    let (scope, ids) = (
        Scope::App(caller.app.id()),
        vec![caller.chain.serial.unwrap()],
    );
    policy.apply(PolicyChange::Clients(
        scope,
        ids,
        Moment::default(),
        Some(Expiry::NEVER),
        None,
    ));
    policy.apply(PolicyChange::AddClientCa(plain(&root, "ops")));
    assert!(!is_served(&policy, &chain) && is_served(&policy, &[client_of(&root)]));
}

#[test]
fn a_damaged_copy_of_a_root_in_another_bundle_locks_nobody_out() {
    let (root, mut damaged) = (root("root"), params("root"));
    let key_usage = CustomExtension::from_oid_content(&[2, 5, 29, 15], vec![5, 0]);
    damaged.custom_extensions.push(key_usage);
    let damaged = damaged.self_signed(root.key()).unwrap().der().to_vec();
    let anchors = Anchors::from([(ClientId::of_ca(&damaged).unwrap(), damaged)]);
    // CAs are tried in the order of their hashes.
    for [own, other] in [["a", "b"], ["b", "a"]] {
        let other = ClientCa::named(named(other, anchors.clone()), Vec::new());
        let policy = policy([bundle(own, &root.pem()), other]);
        assert!(is_served(&policy, &[client_of(&root)]));
    }
}

#[test]
fn a_bundle_keeps_a_root_under_each_of_its_names() {
    let old = root("old");
    let same_key = KeyPair::from_pem(&old.key().serialize_pem()).unwrap();
    let new = CertifiedIssuer::self_signed(params("new"), same_key).unwrap();
    let mut policy = policy([bundle("corp", &(old.pem() + &new.pem()))]);
    assert!(is_served(&policy, &[client_of(&old)]));
    let callers = [&old, &new].map(|it| connect(&policy, &[client_of(it)]).unwrap());
    for (caller, root) in callers.iter().zip([&old, &new]) {
        policy.apply(PolicyChange::AddClientCa(bundle("corp", &root.pem())));
        assert!(policy.authorize(caller, NOW_MS).is_ok());
    }
}

#[test]
fn a_chain_with_many_certificates_of_one_name_is_not_searched() {
    let root = root("root");
    let policy = policy([plain(&root, "pay")]);
    let chain = |count| {
        let spares = (0..count).map(|_| self::root("spare").der().clone());
        Vec::from_iter([client_of(&root)].into_iter().chain(spares))
    };
    assert_eq!(
        [3, 4].map(|count| is_served(&policy, &chain(count))),
        [true, false]
    );
}

/// For a client of the CA `own`, without a mark.
fn renewed_by(root: &Ca) -> Vec<u8> {
    let online = Online {
        has_leeway: false,
        is_app_named: false,
        aliases: Vec::new(),
        app: "pay".parse().unwrap(),
        uri: "kedge://pay/api/read".into(),
        key: ClientKey::generate().unwrap().0,
        grounds: Grounds::Renewal(Hash::of_bytes(b"own"), None),
        serial: None,
        certifier: None,
        lifetime: std::time::Duration::from_secs(600),
    };
    root.issue_online(&online, NOW_MS).unwrap()
}

#[test]
fn the_newest_root_renews_for_a_ca_that_does_not_list_it() {
    let newest = Ca::for_nodes(&RegistryRoot::random(&mut rand::rng()));
    let chain = [renewed_by(&newest).into()];
    let served = [vec![b"an earlier root".to_vec()], Vec::new()].map(|renewers| {
        let mut own = ClientCa::new(b"own".into(), UriScheme::Native);
        own.renewers = renewers;
        let mut policy = policy([own]);
        policy.apply(PolicyChange::Custody(CustodyChange::Roots(
            RootChange::Add(Root {
                number: 1,
                node_ca: newest.certificate().unwrap(),
                client_ca: Vec::new(),
                copies: Default::default(),
            }),
        )));
        is_served(&policy, &chain)
    });
    assert_eq!(served, [true, false]);
}

#[test]
fn the_first_root_renews_only_for_a_ca_that_lists_it() {
    let registry = Ca::for_nodes(&RegistryRoot::random(&mut rand::rng()));
    let (root, leaf) = (
        registry.certificate().unwrap(),
        renewed_by(&registry).into(),
    );
    let provider = rustls::crypto::aws_lc_rs::default_provider();
    let algorithms = provider.signature_verification_algorithms.all;
    let served = [vec![root.clone()], Vec::new()].map(|renewers| {
        let mut own = ClientCa::new(b"own".into(), UriScheme::Native);
        own.renewers = renewers;
        identify((&policy([own]), &root), &leaf, &[], NOW_MS, algorithms).is_ok()
    });
    assert_eq!(served, [true, false]);
}

/// The URI that a token with this subject gets, if the issuer's key is listed in these forms.
fn log_in(front: &[u8], algorithms: &[&str], subject: &str) -> Result<String, String> {
    let key = KeyPair::generate_for(&rcgen::PKCS_RSA_SHA256).unwrap();
    let encode = |bytes: &[u8]| BASE64_URL_SAFE_NO_PAD.encode(bytes);
    // An RSAPublicKey of 2,048 bits, whose exponent takes the last five bytes.
    let public = key.public_key_raw();
    let n = encode(&[front, &public[public.len() - 261..][..256]].concat());
    let keys = algorithms
        .iter()
        .map(|alg| json!({"kty": "RSA", "alg": alg, "n": n, "e": "AQAB"}));
    let listed = anchors::of_issuer(&json!({"keys": Vec::from_iter(keys)}).to_string());
    let claims = format!(r#"{{"iss":"i","aud":"a","exp":1e12,"sub":{subject}}}"#);
    let signed = format!(
        "{}.{}",
        encode(br#"{"alg":"RS256"}"#),
        encode(claims.as_bytes())
    );
    let token = format!("{signed}.{}", encode(&key.sign(signed.as_bytes()).unwrap()));
    let terms = Tokens {
        issuer: "i".into(),
        audience: "a".into(),
        claims: vec!["sub".into()],
        lifetime_seconds: 600,
    };
    tokens::verify(
        &token,
        &named("ci", listed.unwrap().anchors),
        &terms,
        NOW_MS,
    )
    .map(|it| it.0.join(" "))
}

#[test]
fn an_issuers_key_counts_in_each_form_that_it_is_listed_in() {
    assert_eq!(log_in(&[0], &["RS256"], "7").unwrap(), "oidc://ci/7");
    assert_eq!(
        log_in(&[], &["RS256", "PS256"], "7").unwrap(),
        "oidc://ci/7"
    );
    let short = json!({"keys": [{"kty": "RSA", "n": "AQAB", "e": "AQAB"}]});
    assert!(anchors::of_issuer(&short.to_string()).is_err());
}

#[test]
fn a_claim_that_would_be_rounded_names_nobody() {
    let log_in = |subject| log_in(&[], &["RS256"], subject);
    assert_eq!(
        log_in("18446744073709551615").unwrap(),
        "oidc://ci/18446744073709551615"
    );
    assert!(
        log_in("108204268033311374519")
            .unwrap_err()
            .contains("no whole number")
    );
}
