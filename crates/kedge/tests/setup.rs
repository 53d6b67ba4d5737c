//! The operators' commands that need no running cluster.

use std::{
    fs,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    process::Command,
};

use crate::common::{KEDGE, Ran, Run};
use tempfile::TempDir;

const INIT: &str = "init c --authority a.test:7000 --registry east=r.test:7010 --seed n.test:7020";
const ISSUE: &str = "platform issue --region east --address n.test:7020";

fn run(folder: &TempDir, line: &str) -> Ran {
    let mut command = Command::new(KEDGE);
    command
        .env_remove("KEDGE_PROFILE")
        .current_dir(folder)
        .args(line.split(' '))
        .run()
}

fn initialised(more: &str) -> TempDir {
    let folder = TempDir::new().unwrap();
    run(&folder, format!("{INIT} {more}").trim()).ok();
    folder
}

fn files_under(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        Ok(entries) => entries
            .flat_map(|it| files_under(&it.unwrap().path()))
            .collect(),
        Err(_) => vec![path.into()],
    }
}

#[test]
fn every_file_is_private_and_no_key_is_overwritten() {
    let folder = initialised("");
    let steps = [
        format!("--profile c/admin.toml {ISSUE} --out node"),
        "--profile c/admin.toml platform delegate --cap 2 --out issuer".into(),
        "--profile c/admin.toml app issue pay --out pay.toml".into(),
        "--profile c/admin.toml admin new --out new.toml".into(),
    ];
    for step in &steps {
        run(&folder, step).ok();
    }
    let snapshot = || -> Vec<_> {
        let files = files_under(folder.path()).into_iter();
        files.map(|file| (fs::read(&file).unwrap(), file)).collect()
    };
    let before = snapshot();
    for (_, file) in &before {
        let mode = file.metadata().unwrap().permissions().mode();
        assert_eq!(mode & 0o077, 0, "{file:?}");
    }
    for step in steps.iter().map(String::as_str).chain([INIT]) {
        run(&folder, step).fails(1, "choose a");
    }
    assert!(before == snapshot());
}

#[test]
fn a_cluster_that_could_not_work_is_refused_and_leaves_nothing() {
    let folder = TempDir::new().unwrap();
    for (more, code, saying) in [
        ("--threshold 2", 1, "add admins"),
        ("--registry west=w.test:7010", 1, "1, 3 or 5"),
        ("--authority r.test:7011", 1, "share a port"),
        ("--registry w.test:7010", 2, "REGION=HOST:PORT"),
        ("--seed 0.0.0.0:7020", 2, "nobody can dial"),
        ("--min-nodes 0", 2, "--min-nodes"),
    ] {
        run(&folder, &format!("{INIT} {more}")).fails(code, saying);
    }
    assert_eq!(fs::read_dir(&folder).unwrap().count(), 0);
}

#[test]
fn a_node_needs_as_many_different_admins_as_the_threshold() {
    let folder = initialised("--admins 3 --threshold 2");
    let proposed = run(
        &folder,
        &format!("--profile c/admin.toml --json {ISSUE} --out node"),
    );
    proposed.fails(8, "");
    let file = PathBuf::from(proposed.json()["proposal"].as_str().unwrap());
    let name = file.file_name().unwrap().display();
    let shown = run(
        &folder,
        &format!("--profile c/admin-3.toml proposal show {name}"),
    )
    .ok();
    assert!(shown.contains("as a key node in east"), "{shown}");

    let sign = |admin| {
        run(
            &folder,
            &format!("--profile {admin} proposal sign {name} --out node"),
        )
    };
    sign("c/admin.toml").fails(8, "");
    run(
        &folder,
        "--profile c/admin.toml admin new --out outsider.toml",
    )
    .ok();
    sign("outsider.toml").fails(1, "is not an admin's");
    assert!(!folder.path().join("node").exists());
    sign("c/admin-3.toml").ok();
    assert!(folder.path().join("node/server.toml").exists() && !file.exists());
}

#[test]
fn an_issuer_can_only_issue_nodes() {
    let folder = initialised("");
    run(
        &folder,
        "--profile c/admin.toml platform delegate --cap 2 --out i",
    )
    .ok();
    let issuer = |line: &str| run(&folder, &format!("--profile i/issuer.toml {line}"));
    issuer(&format!("{ISSUE} --out node")).ok();
    issuer("platform delegate --cap 9 --out more").fails(7, "not an admin's");
    issuer("node list").fails(7, "not an admin's");
    issuer("app issue pay").fails(1, "can't issue certificates");
}

#[test]
fn a_profile_works_as_an_editor_saves_it_but_not_if_others_can_read_it() {
    let folder = initialised("");
    let profile = folder.path().join("c/admin.toml");
    let text = fs::read_to_string(&profile)
        .unwrap()
        .replace('\n', "\r\n  ");
    fs::write(&profile, format!("\u{feff}{text}")).unwrap();
    run(
        &folder,
        &format!("--profile c/admin.toml {ISSUE} --out node"),
    )
    .ok();

    fs::set_permissions(&profile, fs::Permissions::from_mode(0o644)).unwrap();
    run(&folder, "--profile c/admin.toml app issue pay").fails(1, "chmod 600");
    run(&folder, "app issue pay --json").fails(1, r#"{"code":"failed","message":"no profile"#);
}

#[test]
fn completions_know_the_commands() {
    let script = run(&TempDir::new().unwrap(), "completions bash").ok();
    assert!(script.contains("--accept-loss"));
    Command::new("bash").arg("-n").feed(script.as_bytes()).ok();
}

#[test]
fn wrong_usage_is_told_as_plain_text_or_as_json() {
    let folder = initialised("");
    let mut command = Command::new(KEDGE);
    command.env("CLICOLOR_FORCE", "1");
    let ran = command.args(["app", "create", "a\x1b]0;title\x07"]).run();
    ran.fails(2, "an app's name");
    assert!(!ran.stderr.contains(['\x1b', '\x07']), "{:?}", ran.stderr);

    let ran = run(&folder, "get --json");
    ran.fails(2, "<NAME>");
    let error: serde_json::Value = serde_json::from_str(&ran.stderr).unwrap();
    assert_eq!(error["code"], "usage");
    assert!(run(&folder, "--json --help").ok().contains("Usage:"));
    run(&folder, "--profile c/ca.pem list").fails(1, "PEM, not TOML");
}
