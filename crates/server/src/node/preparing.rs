//! Applies, hashes and indexes a new policy on another thread, while the protocol's goes on.
//!
//! The answers to confirms wait meanwhile, in their order, as they might have on a slow link.

use std::{collections::VecDeque, sync::Arc};

use kedge_core::{
    session::ToNode,
    view::{SignedView, View, ViewUpdate},
};
use kedge_net::Peer;
use kedge_node::{Event, Node};
use tokio::task::{JoinHandle, spawn_blocking};

use crate::discards::free_aside;

#[derive(Default)]
pub(super) struct Preparing {
    waiting: VecDeque<(Peer, Event)>,
    /// For the first of them.
    job: Option<JoinHandle<Prepared>>,
    done: Option<Prepared>,
}

/// The node's view, and the one that an update makes of it.
type Prepared = (Arc<View>, Option<SignedView>);

impl Preparing {
    /// Returns the event, unless it is to come from [`Self::next`].
    pub fn pass(&mut self, from: Peer, event: Event) -> Option<(Peer, Event)> {
        let waits = update_in(&event).is_some_and(|update| {
            !self.waiting.is_empty() || update.is_some_and(ViewUpdate::has_policy)
        });
        if !waits {
            return Some((from, event));
        }
        self.waiting.push_back((from, event));
        None
    }

    /// The next that need wait no longer. Give it to the node before calling this again.
    pub fn next(&mut self, node: &mut Node) -> Option<(Peer, Event)> {
        let (_, event) = self.waiting.front().filter(|_| self.job.is_none())?;
        let is_news = |it: &&ViewUpdate| it.seal().unverified().epoch > node.view().epoch;
        let update = update_in(event).flatten().filter(is_news);
        if let Some((base, next)) = self.done.take() {
            next.into_iter()
                .for_each(|it| node.take_prepared(base.clone(), it));
        } else if let Some(update) = update.filter(|it| it.has_policy()) {
            let (update, base) = (update.clone(), node.view().clone());
            self.job = Some(spawn_blocking(move || {
                let next = update.applied_to(&base);
                next.iter().for_each(|it| it.view.index());
                (base, next)
            }));
            return None;
        }
        if let Some(update) = update_in(event).flatten().filter(|it| it.has_policy()) {
            free_aside(node.view().policy.clone());
            match update {
                ViewUpdate::Whole(signed) => free_aside(signed.view.policy.clone()),
                ViewUpdate::Changes { batches, .. } => {
                    (batches.iter()).for_each(|it| free_aside(it.clone()))
                }
            }
        }
        self.waiting.pop_front()
    }

    /// Returns once [`Self::next`] has more.
    pub async fn until_done(&mut self) {
        let Some(job) = &mut self.job else {
            return std::future::pending().await;
        };
        self.done = Some(job.await.expect("a panic ends the process"));
        self.job = None;
    }
}

/// `None` unless it is the answer to a confirm.
fn update_in(event: &Event) -> Option<Option<&ViewUpdate>> {
    match event {
        Event::Registry {
            message: ToNode::Confirmed(confirmed),
            ..
        } => Some(confirmed.view.as_ref()),
        _ => None,
    }
}
