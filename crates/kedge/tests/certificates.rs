//! Issuing and renewing clients' certificates, and using them as they are mounted.

use std::{fs, path::Path, process::Command};

use crate::common::{Cluster, Ran, Run};
use kedge_server::x509::Certified;

fn issue(cluster: &Cluster, line: &str) -> Ran {
    let line = format!("app issue {line}");
    cluster.admin(&line.split(' ').collect::<Vec<_>>())
}

fn derive(profile: &Path) -> Ran {
    let mut command = Command::new(crate::common::KEDGE);
    command
        .arg("--profile")
        .arg(profile)
        .args(["derive", "k"])
        .run()
}

fn request(cluster: &Cluster, name: &str, options: &str) {
    let mut openssl = Command::new("openssl");
    let line = format!("req -new -nodes -subj /CN=x -keyout {name}.key -out {name}.csr {options}");
    openssl
        .current_dir(cluster.path("."))
        .args(line.split(' '))
        .run()
        .ok();
}

#[test]
fn a_request_gives_a_certificate_that_works_or_the_reason_why_not() {
    let cluster = Cluster::start();
    let curve = |name, hash| format!("-newkey ec -pkeyopt ec_paramgen_curve:{name} -{hash}");
    let cases = [
        (curve("P-256", "sha384"), None),
        (curve("P-384", "sha256"), None),
        ("-newkey ed25519".into(), None),
        (
            "-newkey rsa:2048 -sha512 -addext nameConstraints=permitted;DNS:x".into(),
            None,
        ),
        (curve("P-256", "sha512"), Some("algorithm is not supported")),
        (
            curve("secp256k1", "sha256"),
            Some("key type is not supported"),
        ),
        (
            "-newkey rsa:1024 -sha1".into(),
            Some("key type is not supported"),
        ),
    ];
    for (name, (options, refusal)) in ('a'..).zip(cases) {
        request(&cluster, &name.to_string(), &options);
        let ran = issue(
            &cluster,
            &format!("demo --csr {name}.csr --out {name}.toml"),
        );
        let profile = cluster.path(&format!("{name}.toml"));
        if let Some(why) = refusal {
            ran.fails(1, why);
            assert!(!profile.with_extension("pem").exists());
            continue;
        }
        ran.ok();
        let text = fs::read_to_string(&profile).unwrap();
        fs::write(&profile, format!("{text}key = \"{name}.key\"\n")).unwrap();
        derive(&profile).ok();
        // The renewal is for the key that stayed with the client.
        issue(&cluster, &format!("demo --renew --out {name}.toml")).ok();
        derive(&profile).ok();
    }
}

#[test]
fn a_renewal_keeps_what_is_not_given() {
    let cluster = Cluster::start();
    let grant = || {
        let pem = fs::read_to_string(cluster.path("till.pem")).unwrap();
        let grant = Certified::from_pem(&pem).unwrap().grant;
        (grant.instance, grant.may_write, grant.lifetime.as_secs())
    };
    issue(
        &cluster,
        "demo --instance till-1 --write --lifetime 2h --out till.toml",
    )
    .ok();
    issue(&cluster, "demo --renew --out till.toml").ok();
    assert_eq!(grant(), ("till-1".into(), true, 7200));
    issue(&cluster, "demo --renew --read-only --out till.toml").ok();
    assert_eq!(grant(), ("till-1".into(), false, 7200));

    issue(&cluster, "other --renew --out till.toml").fails(1, "is for the app demo");
    issue(&cluster, "demo --renew --out typo.toml").fails(1, "no certificate to renew");
    issue(&cluster, "demo --renew").fails(1, "no certificate to renew");
    derive(&cluster.path("till.toml")).ok();
}
