//! This node's part in making the log.

use std::time::Duration;

use kedge_core::{ids::Nonce, log::Head, session::TermEnd};

use crate::write::sequencer::Sequencer;

#[derive(Default)]
pub(super) enum Role {
    /// Stores blocks, and passes them on.
    #[default]
    Follower,
    Sequencer(Box<Sequencer>),
    /// Has promised a recovery to acknowledge nothing, and to make no block.
    Fenced(Fence),
}

impl Role {
    pub fn sequencer(&self) -> Option<&Sequencer> {
        match self {
            Self::Sequencer(sequencer) => Some(sequencer),
            _ => None,
        }
    }

    pub fn sequencer_mut(&mut self) -> Option<&mut Sequencer> {
        match self {
            Self::Sequencer(sequencer) => Some(sequencer),
            _ => None,
        }
    }

    pub fn is_fenced(&self) -> bool {
        matches!(self, Self::Fenced(_))
    }

    /// A fence stays.
    pub fn step_down(&mut self) {
        self.step_down_if(|_| true);
    }

    pub fn step_down_if(&mut self, is_over: impl FnOnce(u64) -> bool) {
        if self.sequencer().is_some_and(|it| is_over(it.term)) {
            *self = Self::Follower;
        }
    }
}

pub(super) struct Fence {
    pub attempt: Nonce,
    pub keeps_all: bool,
    pub slot: u8,
    pub next_report: Duration,
    /// Whether the registry has given this node its keys during this recovery.
    pub has_keys: bool,
    /// With the tip that they were read for.
    pub term_ends: Option<(Head, Vec<TermEnd>)>,
}
