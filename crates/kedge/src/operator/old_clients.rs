//! The agents and libraries from before release 0.6.0, which format 7 does not serve.
//!
//! The command asks the key nodes itself, since at format 6 their reports must be readable by release 0.6.0.

use std::{collections::BTreeMap, thread, time::Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use kedge_core::{
    format::Format, ids::AppName, timing::CLIENT_HEARD_WITHIN, usage::OldClient, wire,
};
use kedge_registry::admin::{Action, Members};
use kedge_server::errand::Errand;
use serde_json::json;

use super::{Operator, Registry};
use crate::report::{Report, count, one_line, table};

/// How often the raise listens, while key nodes restart under it.
const ATTEMPTS: usize = 3;
/// The most apps in one error.
const MOST_NAMED: usize = 20;

#[derive(Args, Clone, Default)]
pub struct CutOff {
    // None by default, since those clients stop working. Use it for a stray that nobody can upgrade or stop.
    // See journal/old-clients.md.
    /// Raise the format although this app still has clients from before 0.6.0. They then get only errors
    #[arg(long = "cut-off", value_name = "APP")]
    apps: Vec<AppName>,
}

/// `kedge format clients`
pub fn list(operator: &Operator) -> Result<Report> {
    let registry = Registry::connect(operator)?;
    let heard = ask(operator, &registry, &upgraded_members(&registry)?)?;
    let row = |it: &OldClient| {
        let ago = format!("{} s ago", it.silence.as_secs());
        [it.app.to_string(), one_line(&it.instance), release(it), ago]
    };
    let describe = |it: &OldClient| json!({"app": it.app, "instance": it.instance, "release": release(it), "seconds_ago": it.silence.as_secs()});
    let text = match heard.is_empty() {
        true => "No key node has heard a client from before 0.6.0 since it started.".into(),
        false => table(
            ["APP", "INSTANCE", "RELEASE", "HEARD"],
            heard.iter().map(row),
        ),
    };
    let clients = Vec::from_iter(heard.iter().map(describe));
    Ok(Report::new(text, json!({"clients": clients})))
}

/// Fails if the raise to format 7 would stop a running client of an app that is not to be cut off.
pub fn check_none_run(operator: &Operator, cut_off: &CutOff) -> Result<()> {
    let registry = Registry::connect(operator)?;
    if registry.members()?.format >= Format::V7 {
        return Ok(());
    }
    let mut running = listen(operator, &registry)?;
    running.retain(|it| !cut_off.apps.contains(&it.app));
    let name = |it: &OldClient| {
        let instance = one_line(&it.instance);
        format!("{} (instance {instance}, {})", it.app, release(it))
    };
    let mut named = Vec::from_iter(running.iter().take(MOST_NAMED).map(name));
    named.extend((running.len() > MOST_NAMED).then(|| "and more".into()));
    ensure!(
        running.is_empty(),
        "the format is not raised, since clients from before 0.6.0 still run in {}: {}. Upgrade or stop them, and run this again. \
         `kedge format clients` lists them. To go on without an app's, add `--cut-off APP`",
        count(running.len(), "app"),
        named.join(", ")
    );
    Ok(())
}

/// Those that ask from now on. What a node heard earlier proves nothing: it may just have started, or its clients may be on their way from one that has gone.
fn listen(operator: &Operator, registry: &Registry) -> Result<Vec<OldClient>> {
    let processes =
        |members: &Members| Vec::from_iter(members.nodes.iter().map(|it| it.process.id));
    for _ in 0..ATTEMPTS {
        let (before, began) = (upgraded_members(registry)?, Instant::now());
        let seconds = CLIENT_HEARD_WITHIN.as_secs();
        eprintln!("kedge: listening for {seconds} s for clients from before 0.6.0.");
        thread::sleep(CLIENT_HEARD_WITHIN);
        let mut members = upgraded_members(registry)?;
        // † A node that restarts forgets whom it has heard.
        if (processes(&before).iter()).all(|it| processes(&members).contains(it)) {
            // So does one that has died meanwhile.
            let has_served = |node| before.nodes.iter().any(|it| it.node == node && it.serves);
            (members.nodes.iter_mut()).for_each(|it| it.serves |= has_served(it.node));
            let listened = began.elapsed();
            let mut heard = ask(operator, registry, &members)?;
            heard.retain(|it| it.silence <= listened);
            return Ok(heard);
        }
    }
    bail!(
        "the format is not raised, since key nodes keep restarting or leaving; see `kedge status`, and run this again"
    )
}

/// Fails unless all servers read format 7.
fn upgraded_members(registry: &Registry) -> Result<Members> {
    let members = registry.members()?;
    // A node of release 0.6.0 can't read the question.
    if let Some(why) = registry
        .foresee(&Action::RaiseFormat(Format::NEWEST))?
        .refusal
    {
        bail!("not every server is upgraded: {why}");
    }
    Ok(members)
}

/// Each app's latest.
fn ask(operator: &Operator, registry: &Registry, members: &Members) -> Result<Vec<OldClient>> {
    let answers = registry.short_errands(operator, members, &Errand::OldClients)?;
    let mut apps = BTreeMap::<AppName, OldClient>::new();
    for (member, (node, answer)) in members.nodes.iter().zip(answers) {
        // One that is down has no clients.
        if answer.is_err() && !member.serves {
            continue;
        }
        let answer = answer.with_context(|| {
            format!("node {node} does not say which clients it has; check that this machine reaches its peer port, and run this again")
        })?;
        for client in wire::decode::<Vec<OldClient>>(&answer)? {
            if (apps.get(&client.app)).is_none_or(|it| client.silence < it.silence) {
                apps.insert(client.app.clone(), client);
            }
        }
    }
    Ok(apps.into_values().collect())
}

fn release(client: &OldClient) -> String {
    match client.format {
        Format::V5 => "0.5.0".into(),
        _ => "0.4.0 or earlier".into(),
    }
}
