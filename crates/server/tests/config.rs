//! Configuration and credential files, as people write and copy them.

use std::{fs, os::unix::fs::PermissionsExt, path::Path};

use kedge_core::crypto::SecretKey;
use kedge_server::{
    config::{ConfigFile, NodeConfig, host_of},
    files::{AuthorityKey, SealedRoot, Stored},
};
use tempfile::tempdir;

const NODE: &str = r#"trust_root = "trust-root.pem"
credential = "platform.key"
releases = "releases"
data = "/var/lib/kedge"
authorities = ["authority.example:7000"]
registry = ["10.0.0.1:7100", "[2001:db8::2]:7100", "registry-c.example:7100"]

[peer]
listen = "10.0.0.9:7202"

[client]
listen = "0.0.0.0:7200"
advertise = "node-9.example:7200"
"#;

fn load(folder: &Path, bytes: impl AsRef<[u8]>) -> Result<NodeConfig, String> {
    let path = folder.join("server.toml");
    fs::write(&path, bytes).unwrap();
    NodeConfig::load(&path).map_err(|error| format!("{error:#}"))
}

#[test]
fn paths_start_from_the_files_folder_and_a_saved_file_loads_again() {
    let folder = tempdir().unwrap();
    let config = load(folder.path(), NODE).unwrap();
    assert_eq!(config.credential, folder.path().join("platform.key"));
    assert_eq!(config.data, Path::new("/var/lib/kedge"));
    assert!(!config.leave_on_stop);

    let copy = folder.path().join("elsewhere/copy.toml");
    config.save(&copy).unwrap();
    assert_eq!(NodeConfig::load(&copy).unwrap(), config);
}

#[test]
fn an_editors_habits_change_nothing() {
    let folder = tempdir().unwrap();
    let plain = load(folder.path(), NODE).unwrap();
    for text in [
        NODE.replace('\n', "\r\n"),
        format!("\u{feff}{NODE}"),
        NODE.replace('\n', " \n\t"),
    ] {
        assert_eq!(load(folder.path(), text).unwrap(), plain);
    }
}

#[test]
fn each_mistake_is_named() {
    let folder = tempdir().unwrap();
    for (from, to, named) in [
        ("releases =", "release =", "unknown field `release`"),
        ("data = \"/var/lib/kedge\"", "", "missing field `data`"),
        (
            "\"/var/lib/kedge\"",
            "\".\"",
            "`credential` is inside `data`",
        ),
        (
            "\"/var/lib/kedge\"",
            "\"/var/lib/kedge\"\nthreads = 0",
            "threads",
        ),
        (
            "[\"authority.example:7000\"]",
            "[]",
            "`authorities` needs at least one",
        ),
        (
            "authority.example:7000",
            "authority.example",
            "is not HOST:PORT",
        ),
        (
            "authority.example:7000",
            "https://authority.example:7000",
            "is not HOST:PORT",
        ),
        (
            "10.0.0.1:7100",
            " 10.0.0.1:7100",
            "neither a host name nor an IP address",
        ),
        ("10.0.0.9:7202", "localhost:7202", "line 9"),
        (
            "advertise = \"node-9.example:7200\"",
            "",
            "nobody can dial 0.0.0.0:7200",
        ),
    ] {
        let error = load(folder.path(), NODE.replace(from, to)).unwrap_err();
        assert!(
            error.contains(named) && error.contains("server.toml"),
            "{error}"
        );
    }
    let utf16: Vec<u8> = format!("\u{feff}{NODE}")
        .encode_utf16()
        .flat_map(u16::to_le_bytes)
        .collect();
    assert_eq!(load(folder.path(), &utf16), load(folder.path(), NODE));
    let unmarked = load(folder.path(), &utf16[2..]);
    assert!(unmarked.unwrap_err().contains("UTF-8"));
    let endless = NodeConfig::load("/dev/zero".as_ref()).unwrap_err();
    assert!(format!("{endless:#}").contains("over 1 MiB"));
}

#[test]
fn addresses_split_into_hosts() {
    assert_eq!(host_of("[::1]:7").unwrap(), "::1");
    assert_eq!(host_of("a.example:7").unwrap(), "a.example");
    for bad in ["::1:7", "[a]:7", "a:0", "a:65536", ":7", "a b:7"] {
        assert!(host_of(bad).is_err(), "{bad}");
    }
}

#[test]
fn a_key_file_is_private_survives_pasting_and_names_its_kind() {
    let folder = tempdir().unwrap();
    let path = folder.path().join("authority.key");
    AuthorityKey(SecretKey::from_bytes([7; 32]))
        .write(&path)
        .unwrap();
    assert_eq!(
        fs::metadata(&path).unwrap().permissions().mode() & 0o777,
        0o600
    );

    let text = fs::read_to_string(&path).unwrap();
    for pasted in [
        text.replace('\n', "\r\n"),
        format!("\u{feff}{text}"),
        text.replace('\n', " \n  "),
        format!("a note\n{text}"),
    ] {
        assert_eq!(
            AuthorityKey::from_text(&pasted).unwrap().0.expose(),
            &[7; 32]
        );
    }
    let error = format!("{:#}", SealedRoot::read(&path).unwrap_err());
    assert!(
        error.contains("it holds \"KEDGE AUTHORITY KEY\""),
        "{error}"
    );
    assert!(AuthorityKey::from_text(&text[..text.len() / 2]).is_err());
}
