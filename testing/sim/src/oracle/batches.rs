//! A write of several secrets applies whole or not at all, and nothing shows a part of it.

use kedge_core::{
    log::Block,
    write::{Action, Condition, Outcome, Write},
};

use super::{history::History, require};
use crate::{clients::Served, violation::Checked};

/// What a write asks of one name.
pub(super) struct Step<'a> {
    pub name: &'a str,
    pub is_put: bool,
    pub condition: Condition,
}

pub(super) fn steps(write: &Write) -> Vec<Step<'_>> {
    let step = |name, is_put, condition| Step {
        name,
        is_put,
        condition,
    };
    match &write.action {
        Action::Batch(parts) => (parts.iter())
            .map(|it| step(&*it.name, it.value.is_some(), it.condition))
            .collect(),
        action => vec![step(&write.name, !action.removes(), write.condition)],
    }
}

/// What an outcome says of the step in this place, as if that had been a write of its own.
pub(super) fn outcome_of(place: usize, outcome: Outcome) -> Option<Outcome> {
    match outcome {
        Outcome::BatchDone(versions) => Some(
            (versions.of(place)).map_or(Outcome::NotFound, |version| Outcome::Done { version }),
        ),
        Outcome::BatchMismatch { place: at, current } => {
            (place == usize::from(at)).then_some(Outcome::VersionMismatch { current })
        }
        other => Some(other),
    }
}

impl History {
    /// Backups and recoveries keep whole blocks, so they keep whole batches.
    pub(super) fn p2_a_batch_has_one_block(&mut self, block: &Block) -> Checked {
        for versions in block.receipts().iter().filter_map(|it| it.outcome.parts()) {
            let all = versions.all();
            if !all.is_empty() && self.batches.insert(*all.end(), *all.start()).is_none() {
                let is_here = |version| block.effects().iter().any(|it| it.version() == version);
                require!(
                    P2Saved,
                    all.clone().all(is_here),
                    "the batch {all:?} spans blocks"
                );
            }
        }
        Ok(())
    }

    /// The last version of the batch that has this one, or else itself.
    pub(super) fn end_of_write(&self, version: u64) -> u64 {
        let batch = self.batches.range(version..).next();
        (batch.filter(|(_, first)| **first <= version)).map_or(version, |(last, _)| *last)
    }

    pub(super) fn p2_no_answer_ends_in_a_batch(&self, served: &Served) -> Checked {
        let through = match served {
            Served::Page(page) => page.version,
            Served::Changes(told) => told.through,
            _ => return Ok(()),
        };
        let end = self.end_of_write(through);
        require!(
            P2Saved,
            end == through,
            "an answer ends at {through}, and its batch at {end}"
        );
        Ok(())
    }
}
