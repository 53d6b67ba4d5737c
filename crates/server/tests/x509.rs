//! The certificates of the client port, as a TLS library sees them.

use std::{sync::Arc, time::Duration};

use kedge_core::{crypto::SecretKey, trust::RegistryRoot};
use kedge_net::BootKey;
use kedge_server::x509::{Ca, ClientGrant};
use rustls::{
    RootCertStore,
    client::{WebPkiServerVerifier, danger::ServerCertVerifier},
    crypto::aws_lc_rs::default_provider,
    pki_types::{CertificateDer, UnixTime, pem::PemObject},
    server::WebPkiClientVerifier,
};

fn trusting(ca: &Ca) -> Arc<RootCertStore> {
    let mut roots = RootCertStore::empty();
    roots.add(ca.certificate().unwrap().into()).unwrap();
    Arc::new(roots)
}

#[test]
fn any_holder_of_the_root_certifies_a_node_for_its_names_alone() {
    let root = RegistryRoot::random(&mut rand::rng());
    let verifier = WebPkiServerVerifier::builder_with_provider(
        trusting(&Ca::for_nodes(&root)),
        default_provider().into(),
    )
    .build()
    .unwrap();
    let names = ["10.0.0.9", "::1", "keys.example", "zone.example."].map(String::from);
    let certificate = Ca::for_nodes(&root)
        .issue_node(&BootKey::generate().spki(), &names, None)
        .unwrap()
        .into();
    let is_for = |name: &str| {
        let name = name.try_into().unwrap();
        verifier
            .verify_server_cert(&certificate, &[], &name, &[], UnixTime::now())
            .is_ok()
    };
    assert!(names.iter().all(|name| is_for(name)));
    assert!(is_for("zone.example") && !is_for("other.example"));
}

#[test]
fn a_client_gets_a_p256_key_and_a_certificate_that_expires() {
    let ca = Ca::for_clients(&SecretKey::from_bytes([3; 32]));
    let lifetime = Duration::from_secs(3600);
    let mut grant = ClientGrant {
        is_renewable: false,
        secret: None,
        app: "demo".parse().unwrap(),
        instance: "web-1".into(),
        may_write: false,
        role: None,
        lifetime,
    };
    let credential = ca.issue_client(&grant).unwrap();
    let key = rcgen::KeyPair::from_pem(&credential.key).unwrap();
    assert_eq!(key.algorithm(), &rcgen::PKCS_ECDSA_P256_SHA256);

    let verifier =
        WebPkiClientVerifier::builder_with_provider(trusting(&ca), default_provider().into())
            .build()
            .unwrap();
    let certificate = CertificateDer::from_pem_slice(credential.certificate.as_bytes()).unwrap();
    let is_valid_in = |wait: Duration| {
        let time = Duration::from_secs(UnixTime::now().as_secs()) + wait;
        verifier
            .verify_client_cert(&certificate, &[], UnixTime::since_unix_epoch(time))
            .is_ok()
    };
    assert!(is_valid_in(Duration::ZERO));
    assert!(!is_valid_in(2 * lifetime));

    grant.instance = "web-1/write".into();
    assert!(ca.issue_client(&grant).is_err());
}
