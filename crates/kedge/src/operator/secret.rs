//! `kedge secret`: the master secret's generations.

use anyhow::Result;
use clap::{Args, Subcommand};
use kedge_core::{ids::AppName, view::View};
use kedge_registry::admin::Action;
use serde_json::json;

use super::{Operator, Registry, proposal};
use crate::report::{Report, table, timestamp};

#[derive(Subcommand)]
pub enum Command {
    /// Make a new generation, which no node that is revoked by now can know. No key changes
    Rotate,
    /// List the generations, and the apps for which each is retired
    List,
    /// Refuse an app the keys of one generation. Nothing is destroyed
    Retire(Which),
    /// Undo `retire`
    Restore(Which),
}

#[derive(Args)]
pub struct Which {
    generation: u32,
    #[arg(long, value_name = "NAME")]
    app: AppName,
}

impl Command {
    pub fn run(self, operator: &mut Operator) -> Result<Report> {
        let action = match self {
            Self::List => return Ok(list(&Registry::connect(operator)?.status(operator)?.view)),
            Self::Rotate => Action::Rotate,
            Self::Retire(it) => Action::Retire(it.app, it.generation, true),
            Self::Restore(it) => Action::Retire(it.app, it.generation, false),
        };
        proposal::order(operator, action)
    }
}

fn list(view: &View) -> Report {
    let generations = &view.policy.generations;
    let first = view.secret.anchored_hash().map(|hash| (0, hash, None));
    let later = generations
        .anchored
        .iter()
        .map(|(&number, it)| (number, it.hash, Some(timestamp(it.since_ms))));
    let (mut rows, mut all) = (Vec::new(), Vec::new());
    for (number, hash, since) in first.into_iter().chain(later) {
        let apps = generations
            .retired
            .iter()
            .filter(|it| it.1.contains(&number));
        let apps = Vec::from_iter(apps.map(|it| it.0.as_str()));
        all.push(json!({"generation": number, "hash": hash, "since": since, "retired_for": apps}));
        rows.push([
            number.to_string(),
            format!("{hash:.16}"),
            since.unwrap_or("-".into()),
            apps.join(","),
        ]);
    }
    let mut text = table(["GENERATION", "HASH", "SINCE", "RETIRED FOR"], rows);
    let pending = generations.pending(view.era).map(|it| it.number);
    text.extend(pending.map(|number| format!("Generation {number} is being made.")));
    Report::new(text, json!({"generations": all, "pending": pending}))
}
