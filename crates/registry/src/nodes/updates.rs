//! What a replica leaves out of its answers to confirms, so that its work does not grow with an outage.
//!
//! A node's confirms overlap, and pile up while the registry has no quorum. Each names the same old epoch.

use std::{collections::BTreeMap, time::Duration};

use kedge_core::{ids::IncarnationId, view::ViewUpdate};

use crate::{
    publisher::Publisher,
    rounds::{Ask, Question},
    state::State,
};

const LARGE_UPDATE_BYTES: usize = 8 << 10;
const SLOW_LINK_BYTES_A_SECOND: u64 = 4 << 20;
/// As many as a node starts in one round trip. It asks again for the leases of earlier ones.
const ROUNDS_IN_FLIGHT: u64 = 16;

/// The epoch of each node's last update, and until when that may be on its way.
#[derive(Default)]
pub(super) struct Updates(BTreeMap<IncarnationId, (u64, Duration)>);

impl Updates {
    /// What a node at `epoch` lacks, less what is on its way to it. A small update is sent again
    /// with the next batch of answers, since the node ignores an answer that another replica has overtaken.
    pub fn next(
        &mut self,
        (node, epoch): (IncarnationId, u64),
        publisher: &Publisher,
        state: &State,
        now: Duration,
    ) -> Option<ViewUpdate> {
        let sent = self.0.get(&node).filter(|(_, until)| now < *until);
        let after = sent.map_or(epoch, |&(sent, _)| sent.max(epoch));
        let (update, bytes) = publisher.update(state, after)?;
        if bytes >= LARGE_UPDATE_BYTES {
            let until = now + Duration::from_secs(1 + bytes as u64 / SLOW_LINK_BYTES_A_SECOND);
            self.0.insert(node, (state.view.epoch, until));
        }
        Some(update)
    }

    pub fn forget(&mut self, node: &IncarnationId) {
        self.0.remove(node);
    }
}

/// The answer to a node's newest confirm covers its earlier ones, except for their leases.
pub(super) fn drop_overtaken(questions: &mut Vec<Question>) {
    let mut newest = BTreeMap::new();
    for question in questions.iter() {
        if let Ask::Confirm { id, .. } = question.ask {
            let known = newest.entry(question.from).or_insert(id);
            *known = id.max(*known);
        }
    }
    questions.retain(|question| match question.ask {
        Ask::Confirm { id, nonces, .. } => {
            let behind = newest[&question.from] - id;
            behind == 0 || (nonces.is_some() && behind < ROUNDS_IN_FLIGHT)
        }
        _ => true,
    });
}
