//! Imports of histories that meet what release 0.5.0 has left.

use crate::common::{Cluster, Ran};
use kedge_client::{Action, Client, Condition, Profile, Revise, Write};
use kedge_core::revise::{Amendment, Copied, CopiedRevision};
use serde_json::{Value, json};

const TIME: &str = "2020-01-01T00:00:00Z";
const TIME_S: u32 = 1_577_836_800;

/// Stores version 1 as an import does, but with no note.
fn copy_first(cluster: &Cluster) {
    let first = CopiedRevision {
        number: 1,
        created_s: TIME_S,
        deleted_s: None,
        is_destroyed: false,
    };
    let copied = Copied {
        revisions: vec![first],
        created_s: TIME_S,
        updated_s: TIME_S,
        ..Copied::default()
    };
    let amendment = Amendment {
        values: vec![r#"{"a":1}"#.into()],
        copied: Some(copied),
        ..Amendment::default()
    };
    let write = Write::new(
        "db",
        Action::Revise(Revise::Amend(amendment.into())),
        Condition::Always,
    );
    let mut config = Profile::load(&cluster.manifest.apps["demo"].profile)
        .unwrap()
        .config()
        .unwrap();
    config.timeout = crate::common::PATIENCE;
    let written = async { Client::new(config).write(write).await };
    tokio::runtime::Runtime::new()
        .unwrap()
        .block_on(written)
        .unwrap();
}

fn import(cluster: &Cluster, are_destroyed: &'static [bool]) -> Ran {
    let version = |(number, it): (u32, &bool)| {
        (
            number.to_string(),
            json!({"created_time": TIME, "deletion_time": "", "destroyed": it}),
        )
    };
    crate::common::vault::from_vault(cluster, "old --history --overwrite", move |target| {
        let data = match target {
            "metadata/?list=true" => json!({"keys": ["db"]}),
            "config" | "metadata/db" => json!({
                "max_versions": 0, "cas_required": false, "created_time": TIME, "updated_time": TIME,
                "versions": Value::from_iter((1..).zip(are_destroyed).map(version)),
            }),
            _ => json!({"data": {"a": 1}, "metadata": {"deletion_time": ""}}),
        };
        ("200 OK", data)
    })
}

#[test]
fn a_copy_without_a_note_or_a_value_to_compare_is_a_conflict() {
    let cluster = Cluster::start();
    copy_first(&cluster);
    assert_eq!(import(&cluster, &[true]).code, Some(4));
}
