//! The one way in which acknowledged writes may go: the threshold is told which, and agrees.

use kedge_core::log::Block;
use kedge_registry::admin::Loss;

use super::require;
use crate::{
    clients::{Kind, PROBE_CLIENT},
    violation::Checked,
    world::World,
};

#[derive(Default)]
pub(crate) struct Losses {
    /// Set when the hosts have truly destroyed blocks, but none up to this height.
    pub may_lose_above: Option<u64>,
    agreed: Option<Loss>,
    resumes_from: Option<Loss>,
    pub taken: u64,
}

impl World {
    /// The admins sign for what the registry has named. That excuses only a loss that is real.
    pub(crate) fn agree_to(&mut self, loss: Loss) -> Checked {
        if let Some(height) = self.oracle.losses.may_lose_above {
            require!(
                NothingLost,
                loss.keeps.height >= height,
                "block {height} is on a disk, and the admins are asked to lose {loss}"
            );
            self.oracle.losses.agreed = Some(loss);
        }
        Ok(())
    }

    /// A recovery has ended.
    pub(crate) fn take_agreed_loss(&mut self) {
        let losses = &mut self.oracle.losses;
        if let Some(loss) = losses.agreed.take() {
            (losses.may_lose_above, losses.taken) = (None, losses.taken + 1);
            losses.resumes_from = Some(loss);
            self.cut_back(loss.keeps.height);
        }
    }

    /// The block that a recovery kept may be one that was never anchored.
    pub(crate) fn follow_kept_fork(&mut self, block: &Block) -> Checked {
        let (height, history) = (block.head().height, &self.oracle.history);
        let is_fork = |loss: &mut Loss| height <= loss.keeps.height && history.contradicts(block);
        if let Some(loss) = self.oracle.losses.resumes_from.take_if(is_fork) {
            let before = self.oracle.history.last_write();
            self.cut_back(height - 1);
            // Its highest version may be no secret's.
            let kept = self.oracle.history.version;
            require!(
                NothingLost,
                self.oracle.history.last_write() == before || kept >= loss.version,
                "the admins agreed to lose {loss}, and all after version {kept} is lost"
            );
        }
        Ok(())
    }

    pub(crate) fn cut_back(&mut self, height: u64) {
        self.oracle.history.cut_back(height);
        self.oracle.answers.is_closed = true;
        self.oracle.unacknowledged.clear();
        self.oracle.applied.retain(|(it, _)| *it <= height);
    }

    /// A list shows only versions, so this reads every value that the probe's app has ever had.
    pub(crate) fn read_everything(&mut self) -> Checked {
        let app = self.clients.all[PROBE_CLIENT].caller.app.id();
        let names = self.oracle.history.names_under(app, "");
        let mut names: Vec<_> = names.map(|(name, _)| name.clone()).collect();
        for _ in 0..10 {
            let pids: Vec<_> = self.in_service().collect();
            let read = |(name, pid): (&String, &_)| {
                self.begin(PROBE_CLIENT, Kind::Get(name.clone()), Some(*pid))
            };
            let numbers: Vec<_> = names.iter().zip(pids.iter().cycle()).map(read).collect();
            self.run_for(std::time::Duration::from_millis(500))?;
            let mut is_open = numbers
                .iter()
                .map(|&it| self.clients.operations[it].answer.is_none());
            names.retain(|_| is_open.next().unwrap_or(true));
            if names.is_empty() {
                break;
            }
        }
        require!(NothingLost, names.is_empty(), "no node gives {names:?}");
        Ok(())
    }
}
