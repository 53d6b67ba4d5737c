//! Text that people write.

use kedge_agent::document;
use kedge_client::files::decode_text;
use kedge_import::{Entry, dotenv, json, policy::PolicyFile};
use kedge_lab::{
    layout::Sites,
    workload::{Overrides, Workload},
};
use serde_json::Value;

use crate::seeds::texts;

pub fn import(input: &[u8]) {
    let Some(text) = decode_text(input) else {
        return;
    };
    for entry in dotenv::parse(&text).unwrap_or_default() {
        assert!(!entry.name.is_empty() && text.contains(&entry.name));
    }
    if let (Ok(entries), Ok(Value::Object(mut fields))) =
        (json::parse(&text), serde_json::from_str(&text))
    {
        // Of a name that is given twice, the map has the last.
        for Entry { name, value } in entries.into_iter().rev() {
            match fields.remove(&name) {
                Some(Value::String(text)) => assert_eq!(value, text),
                Some(other) => assert_eq!(serde_json::from_slice::<Value>(&value).unwrap(), other),
                None => {}
            }
        }
        assert!(fields.is_empty());
    }
}

pub fn import_seeds() -> Vec<Vec<u8>> {
    texts(&[
        "\u{feff}# note\r\nexport A=b # c\nB='$d'\nC = \"e\\n\\\"é\nf\" # g\n",
        r#"{"a": "b\u00e9", "c": {"d e": [1.5, "\\\" f"]}, "g": true}"#,
    ])
}

/// The input is a stored value, then a line with a patch for it.
pub fn vault_document(input: &[u8]) {
    let mut lines = input.splitn(2, |&byte| byte == b'\n');
    let mut next = || document::from_value(lines.next().unwrap_or_default());
    if let Some(merged) = document::merge(next(), &next()) {
        let value = document::to_value(&merged);
        assert_eq!(document::to_value(&document::from_value(&value)), value);
        assert!(document::is_same(&merged, &document::from_value(&value)));
        let shape = document::shape(&merged, u64::MAX);
        assert_eq!(shape.as_object().map(|it| it.len()), Some(merged.len()));
    }
}

pub fn document_seeds() -> Vec<Vec<u8>> {
    texts(&["{\"a\":{\"b\":1,\"c\":2},\"d\":3}\n{\"a\":{\"b\":null,\"e\":[null]},\"d\":null}"])
}

pub fn policy_file(input: &[u8]) {
    let Some(text) = decode_text(input) else {
        return;
    };
    match PolicyFile::parse(&text) {
        Err(mistake) => assert!(mistake.at <= text.len()),
        Ok(file) => {
            let written = toml::to_string(&file).unwrap();
            let again = PolicyFile::parse(&written).unwrap();
            assert_eq!(serde_json::json!(again), serde_json::json!(file));
        }
    }
}

pub fn policy_seeds() -> Vec<Vec<u8>> {
    texts(&[
        "[apps.shop]\r\nversions = 5\nkeep_deleted = '7d'\nrates = { reads = 9 }\nshares.b = [\"é/\"]\n[apps.shop.roles.api]\nread = ['a/', '']\n",
        "apps.a.leased_decrypts = ['k']\napps.a.max_bytes = 9\n[cas.own]\nmappings = ['spiffe://one/{app}']",
    ])
}

pub fn workload(input: &[u8]) {
    let Ok(text) = str::from_utf8(input) else {
        return;
    };
    let _ = Sites::parse(text);
    if let Ok(workload) = Workload::parse(text).and_then(|it| it.resized(&Overrides::default())) {
        assert!(workload.seconds().is_finite() && workload.peak_per_s().is_finite());
        workload.round_trips().unwrap();
    }
}

pub fn workload_seeds() -> Vec<Vec<u8>> {
    texts(&[
        include_str!("../../workloads/smoke.toml"),
        include_str!("../../workloads/every-fault.toml"),
        include_str!("../../workloads/soak.toml"),
        "authority a host:1\nregistry a host:2 # note\nnode b [::1]:3\n",
    ])
}

/// A mount on each line. Each that is accepted is the one that its own paths lead to.
pub fn vault_mounts(input: &[u8]) {
    let text = String::from_utf8_lossy(input);
    let Ok(mounts) = kedge_agent::Mounts::new(text.lines().flat_map(str::parse).collect()) else {
        return;
    };
    for mount in mounts.all() {
        assert_eq!(
            mounts.find(&format!("{}{text}", mount.path)),
            Some((mount, &text[..]))
        );
    }
}

pub fn mount_seeds() -> Vec<Vec<u8>> {
    texts(&["kv=kv1", "team/a=kv2:a\nteam/b=kv1:b/é\nkeys=transit"])
}

/// A secret's metadata in Vault. What is accepted gives valid writes, which bring every version.
pub fn vault_history(input: &[u8]) {
    use kedge_core::{
        revise::Revise,
        write::{Action, Condition, Write},
    };
    let Ok(mut secret) = serde_json::from_slice::<kedge_import::vault_history::Secret>(input)
    else {
        return;
    };
    for (number, version) in secret.versions.iter_mut().filter(|it| !it.1.destroyed) {
        version.value = Some([7; 1 << 16][..1 << (number % 17)].into());
    }
    if secret.check().is_err() {
        return;
    }
    let mut brought = 0;
    for write in secret.writes(0) {
        brought += write.copied.as_ref().unwrap().revisions.len();
        let action = Action::Revise(Revise::Amend(write.into()));
        Write::new("a", action, Condition::Always).check().unwrap();
    }
    assert_eq!(brought, secret.versions.len());
}

pub fn history_seeds() -> Vec<Vec<u8>> {
    let time = "2018-03-22T02:24:06.945319214Z";
    let version =
        serde_json::json!({"created_time": time, "deletion_time": "", "destroyed": false});
    let versions = (1..=16)
        .chain([33, 50, 67])
        .map(|it: u32| (it.to_string(), version.clone()));
    let secret = serde_json::json!({
        "max_versions": 0, "cas_required": false, "created_time": time, "updated_time": time,
        "custom_metadata": {"team": "pay"}, "versions": serde_json::Map::from_iter(versions),
    });
    texts(&[&secret.to_string()])
}
