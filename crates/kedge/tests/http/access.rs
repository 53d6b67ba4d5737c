//! Who gets in, and what they can reach.

use std::{fs, path::PathBuf};

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair, SanType};
use rustls::HandshakeKind;
use serde_json::json;
use tokio::io::{AsyncReadExt as _, AsyncWriteExt as _};

use crate::{
    common::{Cluster, page, wait_for, wait_until},
    http::plain::{self, HTTP_1, HTTP_2, Plain, block_on},
};

pub fn issue(cluster: &Cluster, instance: &str, more: &[&str]) -> PathBuf {
    let out = format!("{instance}.toml");
    cluster
        .admin(
            &[
                &[
                    "app",
                    "issue",
                    "demo",
                    "--instance",
                    instance,
                    "--out",
                    &out,
                ],
                more,
            ]
            .concat(),
        )
        .ok();
    cluster.path(&format!("{instance}.pem"))
}

/// In TLS 1.3 a client learns that its certificate was refused only when it reads.
pub fn is_turned_away(cluster: &Cluster, pem: Option<&std::path::Path>) -> bool {
    let client = Plain::connect(cluster, pem, 0, HTTP_1);
    client.map_or(true, |mut client| {
        client.try_ask("GET", "/v1/status", &[], "").is_err()
    })
}

#[test]
fn an_app_reaches_only_its_own_and_a_reader_cannot_write() {
    let cluster = Cluster::start();
    let (mut demo, mut other) = (
        Plain::new(&cluster, "demo", 0),
        Plain::new(&cluster, "other", 0),
    );
    let mut watcher = Plain::new(&cluster, "other", 1);
    let mut events = watcher.watch("", &[]).unwrap();
    demo.put("shared-name", "demo's").ok();
    assert_ne!(demo.derive("k").json(), other.derive("k").json());
    other.get("shared-name").fails(404, "not_found");
    other.delete("shared-name", &[]).fails(404, "not_found");
    assert_eq!(other.list("")["secrets"], json!([]));
    let version = other.put("shared-name", "other's").version();
    assert_eq!(events.changes(1), [("shared-name".into(), version, false)]);

    let pem = issue(&cluster, "reader", &[]);
    let mut reader = Plain::connect(&cluster, Some(&pem), 2, HTTP_2).unwrap();
    reader.put("shared-name", "changed").fails(403, "forbidden");
    reader.delete("shared-name", &[]).fails(403, "forbidden");
    assert_eq!(reader.get("shared-name").ok(), b"demo's");
    assert_eq!(reader.derive("k").json(), demo.derive("k").json());

    let metrics = page(&cluster.manifest.nodes[0], "/metrics");
    assert!(
        metrics.contains(r#"kedge_requests_total{op="get",result="not_found"} 1"#),
        "{metrics}"
    );
    assert!(!metrics.contains("shared-name") && !metrics.contains("demo"));
}

#[test]
fn a_revoked_or_expired_client_is_refused_and_then_cut_off() {
    let cluster = Cluster::start();
    let revoked = issue(&cluster, "revoked", &["--write"]);
    let connect = |pem, protocol| Plain::connect(&cluster, Some(pem), 0, protocol).unwrap();
    let (mut asking, silent, mut watching) = (
        connect(&revoked, HTTP_1),
        connect(&revoked, HTTP_2),
        connect(&revoked, HTTP_1),
    );
    let events = watching.watch("", &[]).unwrap();
    asking.put("a", "before").ok();
    cluster
        .admin(&["app", "revoke", "demo", "--instance", "revoked"])
        .ok();
    if let Ok(answer) = asking.try_ask("GET", "/v1/secrets/a", &[], "") {
        answer.fails(403, "forbidden");
    }
    let mut allowed = Plain::new(&cluster, "demo", 0);
    allowed.put("later", "after").ok();
    assert!(events.into_iter().all(|(_, data)| data["name"] != "later"));
    wait_until("its connections to close", || {
        asking.is_closed() && silent.is_closed()
    });
    connect(&revoked, HTTP_1)
        .derive("k")
        .fails(403, "forbidden");
    connect(&revoked, HTTP_1)
        .put("a", "after")
        .fails(403, "forbidden");
    connect(&revoked, HTTP_1)
        .ask("GET", "/v1/status", &[], "")
        .fails(403, "forbidden");

    let brief = issue(&cluster, "brief", &["--lifetime", "8s"]);
    let mut expiring = connect(&brief, HTTP_1);
    expiring.derive("k").ok();
    wait_until("the expired client's connection to close", || {
        expiring.is_closed()
    });
    assert!(is_turned_away(&cluster, Some(&brief)));
    assert_eq!(allowed.get("a").ok(), b"before");
}

#[test]
fn a_revoked_node_answers_nobody_and_closes_its_connections() {
    let cluster = Cluster::with(&["--nodes", "4"]);
    let mut client = Plain::new(&cluster, "demo", 3);
    client.derive("k").ok();
    cluster
        .admin(&["node", "revoke", &cluster.manifest.nodes[3].id])
        .ok();
    if let Ok(answer) = client.try_ask("POST", "/v1/derive", &[], r#"{"path": "k"}"#) {
        answer.fails(503, "unavailable");
    }
    wait_until("the connection to close", || client.is_closed());
    let status = Plain::new(&cluster, "demo", 3)
        .ask("GET", "/v1/status", &[], "")
        .json();
    assert_eq!(
        (&status["state"], &status["reason"]),
        (&json!("refusing"), &json!("it has been revoked"))
    );
}

#[test]
fn a_users_ca_admits_only_the_uris_that_it_maps() {
    let cluster = Cluster::start();
    let authority = |name| {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, name);
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        (params, KeyPair::generate().unwrap())
    };
    let self_signed = |(params, key)| CertifiedIssuer::self_signed(params, key).unwrap();
    let (root, impostor, (params, key)) = (
        self_signed(authority("root")),
        self_signed(authority("root")),
        authority("team"),
    );
    let team = CertifiedIssuer::signed_by(params, key, &root).unwrap();
    let leaf = |issuer: &CertifiedIssuer<KeyPair>, uris: &[&str], years: (i32, i32)| {
        let (mut params, key) = (CertificateParams::default(), KeyPair::generate().unwrap());
        params.subject_alt_names = uris
            .iter()
            .map(|uri| SanType::URI((*uri).try_into().unwrap()))
            .collect();
        (params.not_before, params.not_after) = (
            rcgen::date_time_ymd(years.0, 1, 1),
            rcgen::date_time_ymd(years.1, 1, 1),
        );
        let path = cluster.path(&format!("{}.pem", rand::random::<u64>()));
        fs::write(
            &path,
            params.signed_by(&key, issuer).unwrap().pem() + &issuer.pem() + &key.serialize_pem(),
        )
        .unwrap();
        path
    };
    let (reader, writer, now) = (
        "spiffe://corp/ns/demo/sa/web",
        "spiffe://corp/ns/ops/sa/rotator",
        (2000, 3000),
    );
    let good = leaf(&team, &[reader], now);
    assert!(is_turned_away(&cluster, None) && is_turned_away(&cluster, Some(&good)));

    fs::write(cluster.path("root.pem"), root.pem()).unwrap();
    let mapping = format!("{writer},app=demo,write");
    cluster
        .admin(&[
            "ca",
            "add",
            "root.pem",
            "--map",
            &mapping,
            "--map",
            "spiffe://corp/ns/{app}/sa/*",
        ])
        .ok();
    let key = Plain::new(&cluster, "demo", 0).derive("k").json();
    let connect = |pem| Plain::connect(&cluster, Some(pem), 0, HTTP_2).unwrap();
    let (mut client, rotator) = (connect(&good), leaf(&root, &[writer], now));
    assert_eq!(client.derive("k").json(), key);
    client.put("a", "1").fails(403, "forbidden");
    connect(&rotator).put("a", "1").ok();

    let bad = [
        leaf(&impostor, &[reader], now),
        leaf(&root, &["kedge://demo/web/write"], now),
        leaf(&root, &["spiffe://corp/ns/demo/sa/web/more"], now),
        leaf(&root, &[], now),
        leaf(&root, &[reader, writer], now),
        leaf(&root, &[reader], (2000, 2001)),
        leaf(&root, &[reader], (2999, 3000)),
    ];
    for (case, pem) in bad.iter().enumerate() {
        assert!(is_turned_away(&cluster, Some(pem)), "case {case}");
    }

    let mut writing = connect(&rotator);
    writing.put("a", "2").ok();
    let mapping = "spiffe://corp/ns/{app}/sa/*";
    cluster
        .admin(&["ca", "add", "root.pem", "--map", mapping])
        .ok();
    wait_until("the remapped client to be cut off", || {
        writing.try_ask("GET", "/v1/status", &[], "").is_err()
    });
    client.derive("k").ok();

    let id = kedge_core::ids::Hash::of_bytes(root.der()).to_string();
    cluster.admin(&["ca", "revoke", &id]).ok();
    wait_for("its clients to be cut off", || {
        client.is_closed().then_some(())
    });
    assert!(is_turned_away(&cluster, Some(&good)));
}

#[test]
fn a_client_that_would_resume_must_show_its_certificate_again() {
    let cluster = Cluster::start();
    let config = plain::tls_config(&cluster, Some(&cluster.manifest.apps["demo"].pem), HTTP_1);
    for _ in 0..2 {
        let mut stream = plain::handshake(plain::address(&cluster, 0), config.clone()).unwrap();
        let mut answer = String::new();
        block_on(
            stream
                .write_all(b"GET /v1/status HTTP/1.1\r\nHost: kedge\r\nConnection: close\r\n\r\n"),
        )
        .unwrap();
        block_on(stream.read_to_string(&mut answer)).unwrap();
        assert!(answer.contains(r#""state":"serving""#), "{answer}");
        assert_eq!(
            stream.get_ref().1.handshake_kind(),
            Some(HandshakeKind::Full)
        );
    }
}
