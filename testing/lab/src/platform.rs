//! A real platform's policy, and the admin who keeps changing it.

use std::fs;

use anyhow::{Context, Result, ensure};
use toml::{Table, Value, toml};

use crate::{issuer, layout::Operator};

/// The first few apps share a prefix with this many others, and every app with two.
const WIDE_SHARES: (usize, usize) = (4, 1000);

/// Gives each of the workload's apps three roles and some shares, and with `log_in` a mapping to its role `service`.
pub fn apply_policy(operator: &Operator) -> Result<()> {
    edit_policy(operator, |policy, names| {
        for (at, name) in names.iter().enumerate() {
            let roles = toml! {
                service = { write = [""], list = [""], watch = [""], derive = [""] }
                batch = { read = ["reports/", "db/replica/"], derive = ["reports/"] }
                deploy = { write = ["config/0/"], list = ["config/"] }
            };
            let count = if at < WIDE_SHARES.0 { WIDE_SHARES.1 } else { 2 };
            let readers = names
                .iter()
                .cycle()
                .skip(at + 1)
                .take(count.min(names.len() - 1));
            let shares = Table::from_iter(readers.map(|it| (it.clone(), vec!["public/"].into())));
            let app = policy["apps"][name]
                .as_table_mut()
                .expect("an app is a table");
            app.extend([
                ("roles".into(), roles.into()),
                ("shares".into(), shares.into()),
            ]);
        }
        if let Some(mappings) = mappings_in(policy) {
            *mappings = names.iter().map(|app| mapping(app, app)).collect();
        }
    })
}

pub fn turn_leased_derives_off(operator: &Operator) -> Result<()> {
    edit_policy(operator, |policy, names| {
        for name in names {
            let app = policy["apps"][name].as_table_mut();
            (app.expect("an app is a table")).insert("leased_derives".into(), false.into());
        }
    })
}

/// After [`apply_policy`]: changes a role of every app, maps one more service, and revokes `clients` that never connect.
pub fn administer(operator: &Operator, round: usize, clients: usize) -> Result<()> {
    let mut list = String::new();
    edit_policy(operator, |policy, names| {
        for name in names {
            let deploy = &mut policy["apps"][name]["roles"]["deploy"];
            deploy["write"] = vec![format!("config/{round}/")].into();
        }
        if let Some(mappings) = mappings_in(policy) {
            mappings.push(mapping(&format!("new-{round}"), &names[0]));
        }
        let lost = names.iter().cycle().take(clients).enumerate();
        list.extend(lost.map(|(at, app)| format!("kedge://{app}/lost-{round}-{at}/write\n")));
    })?;
    let app = list
        .split('/')
        .nth(2)
        .context("it has no client to revoke")?;
    with_file(operator, &["app", "revoke", app, "--from-file"], &list)
}

/// As an admin would: exports it, edits the file, and applies that.
fn edit_policy(operator: &Operator, edit: impl FnOnce(&mut Table, &[String])) -> Result<()> {
    let mut policy: Table = operator.run(&["policy", "export"])?.parse()?;
    let apps = policy.get("apps").and_then(Value::as_table).into_iter();
    let names = apps
        .flat_map(Table::keys)
        .filter(|it| it.starts_with("app-"));
    let names = Vec::from_iter(names.cloned());
    ensure!(!names.is_empty(), "the workload's apps do not exist");
    edit(&mut policy, &names);
    with_file(operator, &["policy", "apply", "--yes"], &policy.to_string())
}

fn with_file(operator: &Operator, command: &[&str], text: &str) -> Result<()> {
    let file = tempfile::NamedTempFile::new()?;
    fs::write(&file, text)?;
    let path = file.path().to_string_lossy();
    operator.run(&[command, &[&path]].concat()).map(drop)
}

fn mappings_in(policy: &mut Table) -> Option<&mut Vec<Value>> {
    let issuer = policy.get_mut("cas")?.get_mut(issuer::NAME)?;
    issuer.get_mut("mappings")?.as_array_mut()
}

fn mapping(service: &str, app: &str) -> Value {
    format!("oidc://{}/{service}/*,app={app},role=service", issuer::NAME).into()
}
