//! Whether a dial opens its session in datagrams, and how soon TCP follows.
//!
//! Invariant: that UDP passes to one region says nothing of another, nor of a node that has been silent to an opening.
//! So TCP is left out only where datagrams are known to pass, and never twice in a row for one node.

use std::sync::Arc;

use kedge_core::ids::IncarnationId;
use rustls::ClientConfig;
use tokio::time::Instant;

use super::{Pool, STALL};
use crate::driver::{connection::Means, link::Link};

/// What a dial is like, besides where it goes.
#[derive(Clone, Copy)]
pub(super) struct Manner {
    pub repeats: bool,
    /// It is hung up before a silence would let TCP follow.
    pub is_short: bool,
}

impl Pool {
    pub(super) fn means(
        &self,
        target: Option<(IncarnationId, usize)>,
        tls: &Arc<ClientConfig>,
        manner: Manner,
        now: Instant,
    ) -> Means {
        let rests = |link: &Link| link.connection.is_resting();
        let is_its = |link: &Link| target.is_some_and(|it| link.is_made_with(it.0, tls));
        if self.links.iter().any(is_its) || !self.lets_links_rest() {
            return Means::Stream;
        }
        let passes = |link: &Link| {
            let is_there = target.is_some_and(|it| link.region() == Some(it.1));
            is_there && rests(link) && link.unanswered_for(now) < STALL
        };
        let is_open = self.links.iter().any(passes);
        let is_doubted = self.unopened.iter().any(|&(node, region)| match target {
            Some(target) => node == target.0 || region == target.1 && !is_open,
            None => true,
        });
        // A new client that has been refused is where it began.
        let is_new = self.atlas.is_blank() && self.do_all_refuse();
        if !self.opens || is_new || is_doubted && manner.is_short {
            Means::Either
        } else if is_open && !is_doubted && !manner.repeats && self.links.iter().all(rests) {
            Means::Datagrams
        } else {
            Means::DatagramsFirst
        }
    }

    /// After a dial that could have opened its session in datagrams.
    pub(super) fn note_opening(
        &mut self,
        target: Option<(IncarnationId, usize)>,
        has_opened: bool,
    ) {
        let is_kept =
            |it: &(IncarnationId, usize)| Some(*it) != target && self.atlas.entry(it.0).is_some();
        self.unopened.retain(is_kept);
        self.unopened.extend(target.filter(|_| !has_opened));
    }
}
