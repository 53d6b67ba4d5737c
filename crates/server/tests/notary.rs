//! What a replica makes of a plea that no honest client would send.

use std::time::{Duration, SystemTime};

use kedge_core::{
    crypto::SecretKey,
    format::Format,
    ids::Hash,
    login::{Envelope, Petition, Plea, Ruling, Wish},
    policy::{ClientCa, PolicyChange, Quota, UriScheme},
    trust::{RegistryRoot, TrustRoot},
    view::{Change, SecretState, View},
};
use kedge_server::{
    notary::{Facts, Notary, Outcome, anchors::certificates},
    x509::{Ca, ClientGrant},
};
use rcgen::{KeyPair, SigningKey};

const ECDSA_P256_SHA256: u16 = 0x0403;

#[test]
fn a_signature_serves_only_its_own_petition_and_certificate() {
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
        lifetime: Duration::from_secs(600),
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
    let time_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let (notary, facts) = (
        Notary::new(&root, &trust),
        Facts {
            now: None,
            view: &view,
            time_ms,
        },
    );
    let (Ruling::Key(key), _) = notary.rule(&Petition::Key, facts) else {
        panic!("no key");
    };

    let issued = ca.issue_client(&grant).unwrap();
    let (own, other) = (
        KeyPair::from_pem(&issued.key).unwrap(),
        KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap(),
    );
    for (signer, is_same_envelope, is_renewed) in [
        (&own, true, true),
        (&own, false, false),
        (&other, true, false),
    ] {
        let envelopes = [(); 2].map(|()| Envelope::new(rng));
        let plea = Plea::Signed {
            signature: signer
                .sign(&Wish::Renew.to_sign(&envelopes[usize::from(is_same_envelope)]))
                .unwrap(),
            wish: Wish::Renew,
            chain: vec![certificates(&issued.certificate).unwrap().remove(0).into()],
            scheme: ECDSA_P256_SHA256,
        };
        let petition = envelopes[1]
            .seal_plea(&plea, key.unverified(), rng)
            .unwrap();
        assert_eq!(
            matches!(notary.rule(&petition, facts).1, Outcome::Certified),
            is_renewed
        );
    }
}
