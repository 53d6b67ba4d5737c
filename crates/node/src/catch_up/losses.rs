//! Finding out that values or one app's records are lost, so that the node goes on without them.

use std::{collections::BTreeMap, time::Duration};

use kedge_core::{
    ids::IncarnationId,
    log::{ERA_LEAP, ERA_SHIFT},
    view::{Slot, SlotState, View},
};
use kedge_store::{CopyReply, Inquest};

use super::peers::Peers;
use crate::{context::Context, message::Ask, write::ledger::Ledger};

/// Refusals in a row, of which one says little.
const AFTER_FAILURES: u32 = 2;
/// For the other members, once a majority has answered, and between attempts.
const PAUSE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Losses {
    attempt: Option<Attempt>,
    retry_at: Duration,
}

struct Attempt {
    inquest: Inquest,
    /// The applied one, when it began.
    height: u64,
    /// The members that have yet to say that they lack them all.
    open: BTreeMap<IncarnationId, Inquest>,
    lacking: Vec<IncarnationId>,
    has_majority_since: Option<Duration>,
}

impl Losses {
    /// Up to the height `spent`, the registry carries no block that could bring a value back.
    pub fn advance(
        &mut self,
        ledger: &mut Ledger,
        (spent, has_pooled): (u64, bool),
        peers: &mut Peers,
        cx: &mut Context,
    ) {
        let store = &ledger.store;
        let has_records = store.has_all_records();
        let is_lacking = !has_records || (store.missing_values() > 0 && !store.has_lost_values());
        let Some(height) = ledger.height().filter(|_| is_lacking) else {
            return self.attempt = None;
        };
        self.attempt.take_if(|it| it.inquest.is_outdated(store));
        let asked = peers.asked().filter(|it| is_inquest(&it.ask));
        let asked = Vec::from_iter(asked.map(|it| it.peer));
        let members = members(&cx.view).filter_map(|it| Some(it.incarnation.as_ref()?.id));
        let members = Vec::from_iter(members);
        let is_proof = |lacking: &[_], view: &_| is_proof(lacking, ledger, view);
        let is_alone = is_proof(&[cx.me], &cx.view);
        if is_alone {
            peers.on_alone(cx.now);
        }
        let have_peers_failed = peers.failures >= AFTER_FAILURES && (has_records || has_pooled);
        if self.attempt.is_none()
            && asked.is_empty()
            && (have_peers_failed || is_alone)
            && cx.every(&mut self.retry_at, PAUSE)
            && let Some(inquest) = match has_records {
                true => Some(store.inquest()),
                #[expect(
                    clippy::disallowed_methods,
                    reason = "only when no peer has its lost records"
                )]
                false => store.inquest_into_records(cx.view.policy.apps.iter().map(|it| it.1.id)),
            }
        {
            let others = members.iter().filter(|it| **it != cx.me);
            self.attempt = Some(Attempt {
                open: others.map(|it| (*it, inquest.clone())).collect(),
                lacking: vec![cx.me],
                has_majority_since: None,
                inquest,
                height,
            });
        }
        let Some(attempt) = &mut self.attempt else {
            return;
        };
        attempt.open.retain(|peer, inquest| {
            let Some(seat) = cx.seat_of(peer) else {
                return false;
            };
            if asked.contains(peer) || !peers.has_room(0) {
                return true;
            }
            let Some(request) = inquest.request(store) else {
                attempt.lacking.push(*peer);
                return false;
            };
            peers.ask((seat, *peer), Ask::Piece { height, request }, cx);
            true
        });
        if !is_proof(&attempt.lacking, &cx.view) {
            self.attempt.take_if(|it| it.open.is_empty());
            return;
        }
        let since = *attempt.has_majority_since.get_or_insert(cx.now);
        // † An ack would let the registry drop what may be the last copy.
        let is_carried = attempt.height > spent;
        if !is_carried && (attempt.open.is_empty() || cx.due(since + PAUSE)) {
            tracing::error!(
                values = store.missing_values(),
                has_records,
                "most members lack data that this node lacks too, so it goes on without them: see `kedge status`"
            );
            ledger.store.write_off(&attempt.inquest);
            self.attempt = None;
        }
    }

    /// `None` if the peer has refused, or is silent.
    pub fn on_reply(&mut self, peer: IncarnationId, reply: Option<&CopyReply>) {
        let Some(Attempt { open, .. }) = &mut self.attempt else {
            return;
        };
        match open.get_mut(&peer).zip(reply) {
            Some((inquest, reply)) => {
                // The ordinary questions will come to this peer.
                if !inquest.take(reply) {
                    self.attempt = None;
                }
            }
            None => drop(open.remove(&peer)),
        }
    }
}

fn members(view: &View) -> impl Iterator<Item = &Slot> + Clone {
    let slots = view.slots.values().map(|it| &**it);
    slots.filter(|it| it.state == SlotState::Member)
}

/// Whether the word of these processes is enough to call a value lost.
fn is_proof(lacking: &[IncarnationId], ledger: &Ledger, view: &View) -> bool {
    let lacks =
        |slot: &&Slot| (slot.incarnation.as_ref()).is_some_and(|it| lacking.contains(&it.id));
    let is_given_up = |it: &Slot| {
        it.leaving
            && (it.accepts_loss || has_accepted_loss(ledger, view))
            && !ledger.lacks_anchored()
    };
    let counted = members(view).filter(|it| !is_given_up(it));
    // † A minority that is cut off must not call a value lost, and vouch for a state without it.
    2 * counted.clone().filter(lacks).count() > counted.count()
}

/// Whether the admins have given up what silent nodes have, since the newest block was made.
fn has_accepted_loss(ledger: &Ledger, view: &View) -> bool {
    let era = ledger.store.applied().version >> ERA_SHIFT;
    u64::from(view.era) > era + u64::from(ERA_LEAP)
}

pub(super) fn is_inquest(ask: &Ask) -> bool {
    matches!(ask, Ask::Piece { request, .. } if request.is_inquest())
}
