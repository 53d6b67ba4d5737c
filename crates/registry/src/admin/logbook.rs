//! What an admin remembers of the cluster, for when its servers have forgotten it.

use kedge_core::{
    format::Format,
    foundings::{extends, sets},
    ids::{Nonce, PublicKey},
    trust::{Endorsed, Succession, TrustRoot},
    view::View,
};
use serde::{Deserialize, Serialize};

use super::{
    Action, Call, Highest, Obstacle, Order, Receipts, Recover, Revocation, Rosters, Status,
    rosters::Shrinkage,
};

/// The first, and one more at each restart while it waits.
const GROUPS_OF_A_RECOVERY: u64 = 16;
/// Half of the largest order.
const MAX_ROSTER_BYTES: usize = 512 << 10;

/// It forgets only what a later state of the same history has replaced, since no registry can prove that it is the true one.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Logbook {
    highest: Highest,
    /// By rising founding, and within one by when each was last seen.
    lines: Vec<Line>,
    #[serde(with = "kedge_core::format::since_5")]
    rosters: Rosters,
    #[serde(with = "kedge_core::format::since_6")]
    pub receipts: Receipts,
}

/// The changes of admins that one history has had.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Line {
    /// The last founding under which it was seen.
    founding: u64,
    successions: Vec<Succession>,
}

impl Logbook {
    pub fn note(&mut self, status: &Status) {
        self.note_highest(Highest::of(&status.view));
        self.note_line(&status.view.policy.successions, status.view.founding());
        self.rosters.note(status);
        self.receipts.include(&status.receipts);
        if !status.forgotten_successions.is_empty() {
            self.note_line(&status.forgotten_successions, 0);
        }
    }

    /// Before it is signed, since the signer may never hear that it was carried out.
    pub fn note_order(&mut self, order: &Order) {
        // An empty registry takes revocations too, and knows no era.
        let era = order.era.max(self.highest.era);
        (self.rosters).note_order(era, order.after, shrinkages(&order.action));
    }

    /// From the other signers of a recovery. Don't save the result, since one admin could plant anything in it.
    pub fn note_rosters(&mut self, other: Rosters) {
        self.rosters.include(other);
    }

    /// For [`Call::Recover`], if the cluster's format has room for that.
    pub fn rosters(&self) -> Option<Rosters> {
        self.has_foundings().then(|| self.rosters.clone())
    }

    /// How to send a signed recovery.
    pub fn call_to_recover(&self, order: Endorsed<Order>) -> Call {
        // No amount of rosters may lock the admins out. With this flag they would only add a wait.
        let may_lose = matches!(&order.statement.action, Action::Recover(it) if it.accept_loss);
        let fits = |it: &Rosters| kedge_core::wire::encode(it).len() <= MAX_ROSTER_BYTES;
        match self.rosters().filter(|it| !may_lose || fits(it)) {
            Some(rosters) => Call::Recover(Box::new(order), rosters),
            None => Call::Order(Box::new(order)),
        }
    }

    pub fn highest(&self) -> Highest {
        self.highest
    }

    pub fn note_highest(&mut self, other: Highest) {
        self.highest = self.highest.max(other);
    }

    /// For admins who were in office under this founding, or at least under the one that named them.
    pub fn note_line(&mut self, successions: &[Succession], founding: u64) {
        let founding = sets(successions)
            .map(|it| it.founding)
            .fold(founding, u64::max);
        // Under one founding, a registry with fewer changes has only forgotten the rest.
        let has_it = |it: &Line| it.founding >= founding && extends(&it.successions, successions);
        let line = match self.lines.iter().rposition(has_it) {
            Some(known) => {
                let mut line = self.lines.remove(known);
                // The same sets, whose signatures may have lacked a receipt.
                line.successions[..successions.len()].clone_from_slice(successions);
                line
            }
            None => Line {
                founding,
                successions: successions.to_vec(),
            },
        };
        (self.lines).retain(|it| {
            it.founding > line.founding || !extends(&line.successions, &it.successions)
        });
        self.lines.push(line);
        self.lines.sort_by_key(|it| it.founding);
    }

    /// As [`Self::note_line`], for a line that may have been seen long ago.
    pub fn include(&mut self, successions: &[Succession]) {
        if !self.lines().any(|it| extends(it, successions)) {
            self.note_line(successions, 0);
        }
    }

    /// The likeliest to be in office is first.
    pub fn lines(&self) -> impl Iterator<Item = &[Succession]> {
        self.lines.iter().rev().map(|it| &it.successions[..])
    }

    /// Each line that has named this key, as far as the last set with it.
    pub fn lines_of<'a>(
        &'a self,
        trust: &'a TrustRoot,
        key: &'a PublicKey,
    ) -> impl Iterator<Item = &'a [Succession]> {
        self.lines().filter_map(move |successions| {
            let last = successions
                .iter()
                .rposition(|it| it.admins.keys.contains(key));
            let first = trust.admins.keys.contains(key).then_some(0);
            Some(&successions[..last.map(|it| it + 1).or(first)?])
        })
    }

    /// The line for which this key signs a recovery or a revocation: one that the registry obeys, if there is any.
    pub fn line_for(
        &self,
        trust: &TrustRoot,
        key: &PublicKey,
        registry: Option<&View>,
    ) -> Vec<Succession> {
        let is_obeyed =
            |line: &&[Succession]| registry.is_none_or(|it| it.policy.obeys(sets(line)));
        let line = self.lines_of(trust, key).find(is_obeyed);
        line.or(self.lines_of(trust, key).next())
            .unwrap_or_default()
            .to_vec()
    }

    /// Whether a recovery can say what is known here, and name a node to keep.
    pub fn has_foundings(&self) -> bool {
        self.highest.format >= Format::V5
    }

    /// Whether a recovery or a raise is known here that these terms leave out. Each cold start raises the group, so that does not count.
    pub fn knows_more_than(&self, terms: &Recover) -> bool {
        let (own, known) = (self.highest, terms.known);
        self.has_foundings()
            && (own.founding > known.founding || own.era > known.era || own.format > known.format)
    }

    /// Drafts a recovery with the flags of `terms`, for the replica that gave `status`. [Note](Self::note) that first.
    pub fn recovery(
        &mut self,
        terms: Recover,
        status: &Status,
        trust: &TrustRoot,
        key: &PublicKey,
        clock_ms: u64,
        nonce: Nonce,
    ) -> Endorsed<Order> {
        let recover = Recover {
            challenge: status.challenge,
            replaces: status.under_way,
            clock_ms,
            known: Some(self.highest)
                .filter(|_| self.has_foundings())
                .unwrap_or_default(),
            ..terms
        };
        // † Its group may form, and then last only on the disk of a replica that the next recovery does without.
        let group = self
            .highest
            .group
            .max(recover.group_by_clock().unwrap_or(0));
        self.highest.group = group.saturating_add(GROUPS_OF_A_RECOVERY);
        let order = Order::new(Action::Recover(recover), status, nonce);
        let mut line = self.line_for(trust, key, Some(&status.view));
        // The founding that put this line first may itself have been rolled back.
        if let Some(Obstacle::NewerAdmins { .. }) =
            status.recovery.as_ref().and_then(|it| it.obstacle())
        {
            let mut longer = self.lines_of(trust, key).filter(|it| it.len() > line.len());
            line = longer
                .find(|it| extends(it, &line))
                .unwrap_or(&line)
                .to_vec();
        }
        Endorsed::unsigned(order, line)
    }
}

fn shrinkages(action: &Action) -> Vec<Shrinkage> {
    match action {
        Action::Remove(nodes) | Action::RemoveWithLoss(nodes) => {
            nodes.iter().copied().map(Shrinkage::Node).collect()
        }
        Action::Revoke(Revocation::Node(node)) => vec![Shrinkage::Node(*node)],
        Action::Revoke(Revocation::Issuer(key)) => vec![Shrinkage::Issuer(*key)],
        Action::SetMinNodes(count) => vec![Shrinkage::Minimum((*count).into())],
        Action::DropSilentAbove(count) => vec![Shrinkage::DropFloor((*count).into())],
        _ => Vec::new(),
    }
}

#[cfg(test)]
mod tests {
    use kedge_core::trust::AdminSet;

    use super::*;

    #[test]
    fn a_draft_from_before_the_raise_has_no_room_for_what_a_signer_knows() {
        let (mut logbook, mut terms) = (Logbook::default(), Recover::default());
        terms.known.format = Format::V5;
        logbook.note_highest(terms.known);
        assert!(!logbook.knows_more_than(&terms));
        terms.known.format = Format::V4;
        assert!(logbook.knows_more_than(&terms));
    }

    fn line(admins: &[u8]) -> Vec<Succession> {
        let set = |&admin: &u8| Succession {
            admins: AdminSet {
                generation: 1,
                keys: vec![PublicKey([admin; 32])],
                threshold: 1,
                founding: 0,
                disowns: false,
                awaits_order: true,
            },
            signatures: Default::default(),
        };
        admins.iter().map(set).collect()
    }

    #[test]
    fn it_keeps_every_line_and_only_a_founding_puts_a_shorter_one_first() {
        let mut logbook = Logbook::default();
        for seen in [&[1, 2][..], &[3], &[1]] {
            logbook.note_line(&line(seen), 0);
        }
        assert!(logbook.lines().eq([line(&[1, 2]), line(&[3])]));
        logbook.note_line(&line(&[1]), 7);
        logbook.note_line(&line(&[3]), 0);
        assert!(logbook.lines().eq([line(&[1]), line(&[3]), line(&[1, 2])]));
    }

    #[test]
    fn an_admin_signs_for_a_line_that_has_her_and_that_the_registry_obeys() {
        let (trust, key) = (TrustRoot::empty(Format::NEWEST), PublicKey([1; 32]));
        let (mut logbook, mut view) = (Logbook::default(), View::first(&trust));
        logbook.note_line(&line(&[3, 1]), 0);
        logbook.note_line(&line(&[1, 2]), 0);
        assert_eq!(logbook.line_for(&trust, &key, Some(&view)), line(&[1]));
        std::sync::Arc::make_mut(&mut view.policy).successions = line(&[3]);
        assert_eq!(logbook.line_for(&trust, &key, Some(&view)), line(&[3, 1]));
    }
}
