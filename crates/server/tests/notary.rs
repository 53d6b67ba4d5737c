//! What a replica makes of a plea that no honest client would send, or that comes while the time is wrong.

use std::time::{Duration, SystemTime};

use kedge_core::{
    clock::Span,
    crypto::SecretKey,
    custody::CustodyChange,
    error::Code,
    format::Format,
    ids::{Hash, PublicKey},
    login::{Envelope, Petition, Plea, Ruling, Verdict, Wish},
    policy::{ClientCa, PolicyChange, Quota, UriScheme},
    trust::{RegistryRoot, TrustRoot},
    view::{Change, SecretState, View},
};
use kedge_front::identity::identify;
use kedge_registry::admin::Certify;
use kedge_server::{
    notary::{Facts, Notary, anchors::certificates},
    x509::{Ca, ClientGrant, ClientKey},
};
use rcgen::{KeyPair, SigningKey};
use rustls::crypto::aws_lc_rs;

const ECDSA_P256_SHA256: u16 = 0x0403;

const DAY_MS: u64 = 86_400_000;

/// A cluster that renews certificates, and a client with one for 30 days.
struct Scene {
    notary: Notary,
    view: View,
    certificate: Vec<u8>,
    key: KeyPair,
    time_ms: u64,
    now: Option<Span>,
}

impl Scene {
    fn new() -> Self {
        let rng = &mut rand::rng();
        let (root, ca) = (
            RegistryRoot::random(rng),
            Ca::for_clients(&SecretKey::random(rng)),
        );
        let trust = TrustRoot {
            registry: root.signing_key().public(),
            node_ca: Ca::for_nodes(&root).certificate().unwrap(),
            client_ca: ca.certificate().unwrap(),
            ..TrustRoot::empty(Format::NEWEST)
        };
        let grant = ClientGrant {
            app: "pay".parse().unwrap(),
            instance: "a".into(),
            may_write: false,
            role: None,
            lifetime: Duration::from_millis(30 * DAY_MS),
            secret: None,
            is_renewable: true,
        };
        let (mut view, mut listed) = (
            View::first(&trust),
            ClientCa::new(trust.client_ca.clone(), UriScheme::Native),
        );
        listed.renewers = vec![trust.node_ca.clone()];
        view.advance(&[
            Change::Secret(SecretState::Anchored {
                generation: 0,
                hash: Hash::default(),
            }),
            Change::Policy(PolicyChange::App(grant.app.clone(), Quota::default())),
            Change::Policy(PolicyChange::AddClientCa(listed)),
        ]);

        let issued = ca.issue_client(&grant).unwrap();
        Self {
            notary: Notary::new(&root, &trust),
            view,
            certificate: certificates(&issued.certificate).unwrap().remove(0),
            key: KeyPair::from_pem(&issued.key).unwrap(),
            time_ms: SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64,
            now: None,
        }
    }

    fn renew(&self) -> Result<Vec<u8>, Code> {
        self.renew_with(&self.key, true)
    }

    fn renew_with(&self, signer: &KeyPair, is_same_envelope: bool) -> Result<Vec<u8>, Code> {
        let (
            rng,
            Self {
                view, time_ms, now, ..
            },
        ) = (&mut rand::rng(), self);
        let facts = Facts {
            view,
            time_ms: *time_ms,
            now: *now,
            awaits_witnesses: false,
            keepers_heard: &Default::default(),
        };
        let (Ruling::Key(key), _) = self.notary.rule(&Petition::Key, facts) else {
            panic!("no key");
        };
        let envelopes = [(); 2].map(|()| Envelope::new(rng));
        let signed = Wish::Renew.to_sign(&envelopes[usize::from(is_same_envelope)]);
        let plea = Plea::Signed {
            signature: signer.sign(&signed).unwrap(),
            wish: Wish::Renew,
            chain: vec![self.certificate.clone().into()],
            scheme: ECDSA_P256_SHA256,
        };
        let petition = envelopes[1].seal_plea(&plea, key.unverified(), rng);
        let (Ruling::Sealed { salt, verdict, .. }, _) = self.notary.rule(&petition.unwrap(), facts)
        else {
            panic!("no verdict");
        };
        match envelopes[1].open_verdict(&salt, &verdict).unwrap() {
            Ok(Verdict::Certificate(der)) => Ok(der.into()),
            Ok(other) => panic!("{other:?}"),
            Err(error) => Err(error.code),
        }
    }
}

#[test]
fn a_signature_serves_only_its_own_petition_and_certificate() {
    let scene = Scene::new();
    let other = KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap();
    assert!(scene.renew().is_ok());
    assert_eq!(scene.renew_with(&scene.key, false), Err(Code::Forbidden));
    assert_eq!(scene.renew_with(&other, true), Err(Code::Forbidden));
}

#[test]
fn a_certificate_that_was_renewed_while_time_was_ahead_is_good_after_the_correction() {
    let mut scene = Scene::new();
    scene.time_ms += 20 * DAY_MS;
    scene.certificate = scene.renew().unwrap();
    scene.time_ms -= 20 * DAY_MS;
    assert!(scene.renew().is_ok());
}

#[test]
fn a_certificate_that_may_have_expired_is_neither_renewed_nor_refused() {
    let mut scene = Scene::new();
    scene.time_ms += 28 * DAY_MS;
    for (days, verdict) in [(1, None), (3, Some(Code::Unavailable))] {
        scene.now = Some(Span {
            earliest_ms: scene.time_ms,
            latest_ms: scene.time_ms + days * DAY_MS,
        });
        assert_eq!(scene.renew().err(), verdict);
    }
}

#[test]
fn a_certificate_is_refused_once_its_certifiers_grace_is_over() {
    let (mut scene, ca) = (
        Scene::new(),
        Ca::for_clients(&SecretKey::random(&mut rand::rng())),
    );
    let order = Certify {
        app: "pay".parse().unwrap(),
        instance: "a".into(),
        may_write: false,
        role: None,
        from_s: scene.time_ms / 1000,
        lifetime_s: 9999 * DAY_MS / 1000,
        is_renewable: false,
        certifier: PublicKey([7; 32]),
        key: ClientKey::generate().unwrap().0.spki(),
    };
    let leaf = certificates(&ca.obey(&order, None).unwrap())
        .unwrap()
        .remove(0);
    let (key, end_ms) = (order.certifier, scene.time_ms + DAY_MS);
    let listed = ClientCa::new(ca.certificate().unwrap(), UriScheme::Native);
    scene
        .view
        .apply(Change::Policy(PolicyChange::AddClientCa(listed)));
    let algorithms = aws_lc_rs::default_provider().signature_verification_algorithms;
    let cas = (&*scene.view.policy, &[][..]);
    // Its connection is older than the dismissal.
    let caller = identify(cas, &leaf.into(), &[], scene.time_ms, algorithms.all).unwrap();
    for change in [
        CustodyChange::Grace(key, None, end_ms),
        CustodyChange::Dismiss(key),
    ] {
        scene
            .view
            .apply(Change::Policy(PolicyChange::Custody(change)));
    }
    let is_served = |time_ms| scene.view.authorize(&caller, time_ms).is_ok();
    assert_eq!([end_ms, end_ms + 1].map(is_served), [true, false]);
}
