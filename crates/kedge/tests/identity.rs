//! What a revocation reports, what `app can` says and what the client gets must agree.

use std::{fs, process::Command};

use crate::common::{Cluster, Curl, Ran, Run, kedge};
use kedge_server::{files::Stored, genesis::Memo};

const MAP: &str = "--map spiffe://corp/{app}/*,write";

fn admin(cluster: &Cluster, line: &str) -> Ran {
    cluster.admin(&line.split(' ').collect::<Vec<_>>())
}

fn openssl(cluster: &Cluster, line: &str) -> String {
    let mut openssl = Command::new("openssl");
    let openssl = openssl.current_dir(cluster.path("")).args(line.split(' '));
    openssl.run().ok()
}

fn certify(cluster: &Cluster, name: &str, rest: &str) {
    let request = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 1";
    let files = format!("-subj /CN={name} -keyout {name}.key -out {name}.crt");
    openssl(cluster, format!("{request} {files} {rest}").trim_end());
}

fn client(cluster: &Cluster, name: &str, ca: &str, uri: &str) -> Curl {
    let leaf = format!("-addext basicConstraints=CA:FALSE -addext subjectAltName=URI:{uri}");
    certify(
        cluster,
        name,
        &format!("-CA {ca}.crt -CAkey {ca}.key {leaf}"),
    );
    let files = [
        format!("{name}.crt"),
        format!("{ca}.crt"),
        format!("{name}.key"),
    ];
    let texts = files.map(|it| fs::read_to_string(cluster.path(&it)).unwrap());
    let pem = cluster.path(&format!("{name}.pem"));
    fs::write(&pem, texts.concat()).unwrap();
    cluster.curl_with(&pem, 0)
}

fn add_ca(cluster: &Cluster, name: &str) -> String {
    let added = admin(cluster, &format!("ca add {name}.crt {MAP}")).ok();
    added.split(' ').nth(4).unwrap().into()
}

#[test]
fn a_revocation_cuts_off_the_client_that_was_meant_or_is_refused() {
    let cluster = Cluster::start();
    certify(&cluster, "ca", "");
    add_ca(&cluster, "ca");
    let secret =
        admin(&cluster, "--json app issue demo --out own.toml").json()["secret_hash"].take();
    let uri = format!("spiffe://corp/demo/a?secret={}", secret.as_str().unwrap());
    let (a, can) = (client(&cluster, "a", "ca", &uri), "app can demo write x");
    for (name, why) in [
        ("spiffe://corp/demo/a,stolen", "columns"),
        ("spiffe://corp/demo/a/", "no CA's mapping"),
        ("spiffe://CORP/demo/a", "no CA's mapping"),
        ("spiffe://corp/dmeo/a", "no CA's mapping"),
        ("a.crt", "--certificate"),
        ("own", "--certificate own.pem"),
    ] {
        admin(&cluster, &format!("app revoke demo --instance {name}")).fails(1, why);
    }
    let serial = openssl(&cluster, "x509 -in a.crt -noout -serial");
    let serial = format!("--serial {}", serial.trim());
    for how in [&format!("--instance {uri}"), "--certificate a.pem", &serial] {
        a.put("x", "1").ok();
        admin(&cluster, &format!("{can} --instance {uri}")).ok();
        let revoke = || admin(&cluster, &format!("app revoke demo {how}")).ok();
        assert!(revoke().starts_with("Done"));
        assert_eq!(a.derive("k").status, 403);
        admin(&cluster, &format!("{can} --certificate a.pem")).fails(7, "");
        assert!(revoke().starts_with("Nothing changed"));
        admin(&cluster, &format!("app restore demo {how}")).ok();
    }
}

#[test]
fn a_revoked_ca_has_no_other_way_in() {
    let cluster = Cluster::start();
    certify(&cluster, "root", "");
    certify(&cluster, "middle", "-CA root.crt -CAkey root.key");
    let (root, middle) = (add_ca(&cluster, "root"), add_ca(&cluster, "middle"));
    let below = client(&cluster, "below", "middle", "spiffe://corp/demo/below");
    let beside = client(&cluster, "beside", "root", "spiffe://corp/demo/beside");
    below.derive("k").ok();
    admin(&cluster, &format!("ca revoke {root}")).fails(1, &middle);
    admin(&cluster, &format!("ca revoke {middle}")).ok();
    assert_eq!(below.derive("k").status, 403);
    beside.derive("k").ok();
}

#[test]
fn a_cas_folder_remembers_the_master_secret() {
    let cluster = Cluster::start();
    certify(&cluster, "ca", "");
    add_ca(&cluster, "ca");
    let files = fs::read_dir(cluster.path("")).unwrap().flatten();
    let mut files = files.filter(|it| it.file_name().to_string_lossy().starts_with("genesis-"));
    let path = files.next().unwrap().path();
    // As if this cluster had been restored since, and made another.
    let mut memo = Memo::read(&path).unwrap();
    memo.secret.0[0] ^= 1;
    memo.write(&path).unwrap();
    admin(&cluster, &format!("ca add ca.crt {MAP}")).fails(1, "would get others");
}

#[test]
fn can_uses_the_rights_that_an_instance_has() {
    let cluster = Cluster::start();
    admin(&cluster, "app role demo db --read db/").ok();
    admin(&cluster, "app issue demo --instance one --role db").ok();
    certify(&cluster, "ca", "");
    admin(&cluster, "ca add ca.crt --map x://h/*,app=demo,role=db").ok();
    for who in ["one", "x://h/a"] {
        admin(
            &cluster,
            &format!("app can demo read db/a --instance {who}"),
        )
        .ok();
        admin(
            &cluster,
            &format!("app can demo read api/a --instance {who}"),
        )
        .fails(7, "");
    }
    admin(&cluster, "app can demo read a --instance other").fails(1, "--certificate");
}

#[test]
fn a_proposal_says_what_it_takes_and_ends_when_it_is_stale_or_withdrawn() {
    let cluster = Cluster::start();
    admin(&cluster, "app role demo db --read db/ --write logs/").ok();
    let new_key = |name| admin(&cluster, &format!("admin new --json --out {name}")).json();
    let [a, b] = ["a", "b"].map(|it| new_key(it)["key"].as_str().unwrap().to_owned());
    admin(&cluster, &format!("admin set {a} {b} --threshold 2")).ok();
    let run = |profile, line: &str| {
        let mut command = kedge(cluster.path(profile));
        let command = command.current_dir(cluster.path("")).args(line.split(' '));
        command.run()
    };
    let propose = || {
        let path = run("a", "app role demo db --read db/ --json").json()["proposal"].take();
        path.as_str()
            .unwrap()
            .rsplit('/')
            .next()
            .unwrap()
            .to_owned()
    };
    let [withdrawn, signed, stale] = [(); 3].map(|()| propose());
    let shown = run("b", &format!("proposal show {signed} --json")).json();
    assert_eq!(shown["proposer"], a);
    assert_eq!(shown["takes_away"][0], "role db's right to write \"logs/\"");
    assert!(shown["made"].as_str().unwrap().ends_with('Z'));

    run("b", &format!("proposal withdraw {withdrawn}")).fails(1, "has signed");
    run("a", &format!("proposal withdraw {withdrawn}")).ok();
    run("b", &format!("proposal sign {withdrawn}")).fails(1, "withdrawn");
    let sign = || run("b", &format!("proposal sign {signed}")).ok();
    assert!(sign().starts_with("Done") && sign().starts_with("Nothing changed"));
    run("b", &format!("proposal sign {stale}")).fails(1, "has changed since");

    let hopeless = run("a", "app restore demo --json").json()["proposal"].take();
    let name = hopeless.as_str().unwrap().rsplit('/').next().unwrap();
    let shown = run("b", &format!("proposal show {name}")).ok();
    assert!(
        shown.contains("would refuse it now: app demo is not revoked"),
        "{shown}"
    );
}
