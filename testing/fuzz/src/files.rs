//! Parsers that read a file themselves.

use std::{fs, io::Write, path::Path};

use kedge_audit::{Event, Folder, Name, Record, Sealer};
use kedge_client::Profile;
use kedge_core::{
    attest::PlatformCredential,
    audit::AuditKey,
    crypto::SecretKey,
    ids::{NodeId, Nonce},
    trust::TrustRoot,
    wire,
};
use kedge_server::{
    config::{AuthorityConfig, ConfigFile, NodeConfig, ReplicaConfig},
    files::Stored,
};
use tempfile::NamedTempFile;

use crate::{registry::KEYS, seeds::texts};

const NODE: NodeId = NodeId([1; 16]);
const RECORD: Record<'static> = Record {
    time_ms: 5,
    app: "pay",
    instance: "web",
    request_id: "",
    event: Event::Derives { keys: 1 },
};

/// The input is a file, in which only authentic records may be found, and then a batch's records.
pub fn audit(input: &[u8]) {
    assert_eq!(count_chains(input, |record| assert!(record == RECORD)), 1);
    // An authentic record may name the chain that this one follows.
    assert!(count_chains(&sealer().seal(input, 2, 0).1, |_| {}) >= 1);
}

pub fn audit_seeds() -> Vec<Vec<u8>> {
    let (mut sealer, records) = (sealer(), wire::encode(&RECORD).repeat(2));
    let batches = [0, 3, 0].map(|dropped| sealer.seal(&records, 2, dropped).1);
    vec![batches.concat(), records]
}

fn count_chains(file: &[u8], check: impl Fn(Record<'_>)) -> usize {
    let (place, mut folder) = (tempfile::tempdir().unwrap(), Folder::default());
    let name = Name::of(&sealer().seal(&[], 0, 0).0).to_string();
    fs::write(place.path().join(name), file).unwrap();
    folder.add(place.path()).unwrap();
    let chains = folder.read(NODE, &[audit_key()], &[], |entry| check(entry.record));
    chains.unwrap().len()
}

fn sealer() -> Sealer {
    Sealer::new(NODE, &audit_key(), Nonce::default())
}

fn audit_key() -> AuditKey {
    AuditKey {
        generation: 0,
        key: SecretKey::from_bytes([1; 32]),
    }
}

pub fn profile(input: &[u8]) {
    if let Ok(profile) = with_file(input, |path| Profile::load(path)) {
        let saved = profile.to_toml();
        let again = with_file(saved.as_bytes(), |path| Profile::load(path));
        assert_eq!(again.unwrap().to_toml(), saved);
    }
    if let Ok(text) = str::from_utf8(input) {
        let _ = kedge_client::Credential::from_pem(text);
    }
}

pub fn profile_seeds() -> Vec<Vec<u8>> {
    let profile = Profile {
        credential: Some("-----BEGIN CERTIFICATE-----\nAA==\n-----END CERTIFICATE-----\n".into()),
        region: Some("a".into()),
        ..Profile::new(vec!["node:7400".into()], KEYS.trust.clone())
    };
    vec![profile.to_toml().into()]
}

/// A server's configuration, and the key files that it names.
pub fn config(input: &[u8]) {
    with_file(input, |path| {
        let _ = AuthorityConfig::load(path);
        let _ = ReplicaConfig::load(path);
        let _ = NodeConfig::load(path);
        let _ = kedge_server::config::WitnessConfig::load(path);
        let _ = TrustRoot::read(path);
        let _ = PlatformCredential::read(path);
    });
}

pub fn config_seeds() -> Vec<Vec<u8>> {
    let server = "trust_root = 'a'\ncredential = 'b'\nreleases = 'c'\ndata = '/d'\n\
                  authorities = ['host:1']\nregistry = ['[::1]:2']\nthreads = 2\n";
    texts(&[
        "trust_root = 'a'\nkey = 'b'\nlisten = '0.0.0.0:1'\nmetrics = '[::]:2'\n",
        &format!("{server}sealed_root = 'e'\nlisten = '0.0.0.0:1'\n"),
        &format!(
            "{server}names = ['lb']\n[peer]\nlisten = '127.0.0.1:1'\n\
             [client]\nlisten = '0.0.0.0:2'\nadvertise = 'host:2'\n"
        ),
        &KEYS.trust.to_text(),
    ])
}

fn with_file<T>(bytes: &[u8], read: impl FnOnce(&Path) -> T) -> T {
    let mut file = NamedTempFile::new().unwrap();
    file.write_all(bytes).unwrap();
    read(file.path())
}
