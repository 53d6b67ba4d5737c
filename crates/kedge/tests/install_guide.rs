//! Follows docs/operate/install.md, with a loopback address for each machine and no ssh or systemd.

use std::{collections::BTreeMap, fs, path::Path, process::Command};

use crate::common::{KEDGE, Run, Running, kedge, wait_for, wait_until};
use rustix::process::Signal;

const GUIDE: &str = include_str!("../../../docs/operate/install.md");
const DOMAIN: &str = ".example.com";
/// Servers take the script's standard input, so they end with the test. Ann runs the guide, and Bob signs.
const PEOPLE_AND_MACHINES: &str = r#"
exec 3<&0
export HOME=$PWD/ann
for who in ann bob eve job; do declare "${who^^}=$(kedge key new $who/.kedge/admin.key)"; done
new_key() { kedge key new "machines/$2/$1.key"; }
kedge() {
  local code=0 said out HOME=$HOME
  [ "$1 $2" != "app issue" ] || HOME=$PWD/job
  said=$(command kedge "$@") || code=$?
  echo "$said"
  [ $code = 8 ] || return $code
  [ "${*: -2:1}" = --out ] && out="--out ${*: -1}" || out=
  HOME=$PWD/bob command kedge proposal sign "$(awk '/proposal show/ {print $4}' <<<"$said")" $out
  [ "$2" != delegate ] || sed -i "s,/etc/kedge,$(dirname "$PWD"/machines/*/issuer.key)," issuer/issuer.toml
}
deploy() {
  mv "$2" "machines/$1-$3"
  sed -i "s,/etc/kedge,$PWD/machines/$3," "machines/$1-$3/server.toml"
  "$(type -P kedge)" serve "$1" "machines/$1-$3/server.toml" --stop-with-stdin <&3 2>"machines/$1-$3.log" &
  echo $! >>"machines/$3.pids"
}
witness() {
  until [ -s "machines/witness-$1/data/id" ]; do sleep 0.1; done
  echo "$(cat "machines/witness-$1/data/id")@$1:7420"
}
"#;

#[test]
fn the_guide_makes_a_cluster_that_survives_the_loss_of_a_region() {
    let blocks = GUIDE.split("```sh\n").skip(1);
    let mut script: String = blocks.map(|it| it.split("```").next().unwrap()).collect();
    let hosts = script
        .split([' ', '\n', '=', ':', '/', ')'])
        .filter(|it| it.ends_with(DOMAIN));
    let hosts: BTreeMap<_, _> = hosts
        .map(|it| (it.to_owned(), crate::common::own_ip()))
        .collect();
    script = script.replace("/etc/kedge/", "machines/r1.east.example.com/");
    for (host, ip) in &hosts {
        script = script.replace(host, ip);
    }

    let folder = tempfile::tempdir().unwrap();
    let log = folder.path().join("guide.log");
    let path = format!(
        "{}:{}",
        Path::new(KEDGE).parent().unwrap().display(),
        std::env::var("PATH").unwrap()
    );
    let mut bash = Command::new("bash");
    bash.current_dir(&folder)
        .env("PATH", path)
        .env("NO_PROXY", "*");
    bash.args([
        "-euxc",
        &format!("{PEOPLE_AND_MACHINES}{script}touch finished; wait"),
    ]);
    let mut bash = Running::start(&mut bash, &log);
    let transcript = || fs::read_to_string(&log).unwrap();
    wait_until("the guide to end", || {
        assert!(bash.exit().is_none(), "{}", transcript());
        folder.path().join("finished").exists()
    });
    for said in [
        "\nSAFE",
        "it can wait for every member, unless all but 1 have kept running\n",
        "it needs two witnesses and a majority of the members\n",
    ] {
        assert!(transcript().contains(said), "{}", transcript());
    }

    let admin = folder.path().join("prod/admin.toml");
    let status = || {
        let mut command = kedge(&admin);
        command.env("HOME", folder.path().join("eve"));
        command.args(["status", "--json"]).run().json()
    };
    for who in ["ann", "bob", "eve"] {
        let alone = |line: &str| {
            let mut command = kedge(&admin);
            (command.current_dir(&folder)).env("HOME", folder.path().join(who));
            command.args(line.split(' ')).run()
        };
        alone("app issue payments").fails(1, "may not certify");
        let own = alone(&format!("key show {who}/.kedge/admin.key")).ok();
        let (own, made) = (own.trim(), alone(&format!("key new {who}/node.key")).ok());
        for line in [
            format!("delegate add {own} --certify payments"),
            format!("backup escrow {own} --threshold 1"),
            format!("admin set {own} --threshold 1"),
            "ca add prod/ca.pem --map spiffe://own/*,app=payments".into(),
            format!("platform delegate --cap 1 --key {} --out own", made.trim()),
            format!(
                "platform issue --region eu --address own:7443 --key {} --out own",
                made.trim()
            ),
            format!(
                "registry replace 0 --region east --key {} --out own",
                made.trim()
            ),
        ] {
            let ran = alone(&line);
            assert_eq!(ran.code, Some(8), "{line}: {}", ran.text());
        }
        alone(&format!("backup share first.backup --out {who}/share")).ok();
        alone(&format!("backup verify first.backup --share {who}/share")).fails(1, "share");
    }
    wait_until("the autoscaled node", || {
        status()["margin"]["members_storing"] == 7
    });

    for (_, ip) in hosts.iter().filter(|(host, _)| host.contains(".east.")) {
        let pids = fs::read_to_string(folder.path().join(format!("machines/{ip}.pids"))).unwrap();
        pids.lines()
            .for_each(|pid| crate::common::signal(pid.parse().unwrap(), Signal::KILL));
    }
    let service = |line: &str, input: &[u8]| {
        let mut command = kedge(folder.path().join("api-1.toml"));
        let ran = command.args(line.split(' ')).feed(input);
        (ran.code == Some(0)).then(|| ran.text())
    };
    wait_for("a write", || service("put later", b"value"));
    assert_eq!(service("get db/password", b"").unwrap(), "hunter2");
    wait_until("the loss to show", || {
        status()["regions"]["east"]["serving"] == 0
    });
    assert_eq!(status()["health"], "at_risk");
    assert_eq!(status()["guarantee"], "witnesses");
}
