//! The step into format 4: by an order in the log, by a recovery that adopts such a view, or by the migration.

use std::collections::{BTreeMap, VecDeque};

use kedge_core::{
    branches::{Mark, Version},
    custody::{CustodyChange, Duty, GRACE_MS},
    format::Format,
    ids::{NodeId, PublicKey},
    log::Head,
    policy::{Policy, PolicyChange, RevokedClients, Subject},
    view::{Change, View},
};
use serde::{Deserialize, Serialize};

use super::{SignedOrder, State};

/// Format 4's record of where a history comes from. A field of `()` is still empty after the step.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Descent {
    group: Option<u64>,
    version: Version,
    term_ends: VecDeque<(u64, Head)>,
    proven: Option<()>,
    heirs: Option<()>,
    unproven_ends: Vec<()>,
    words: Vec<()>,
    has_adopted: bool,
    pub objections: BTreeMap<NodeId, Mark>,
}

/// How many entries each admin has added to each list of what is revoked, by its place in [`list_lengths`].
pub(super) type Shares = BTreeMap<(PublicKey, u32), usize>;

impl State {
    /// Whether the admins have ordered the migration, with an order that has neither lapsed nor been withdrawn.
    pub fn check_migration(&self, signed: &SignedOrder) -> Result<(), String> {
        signed.check_signers(&self.view.policy)?;
        let order = &signed.order;
        // It may have been made from another replica's log, which is ahead of this one.
        let is_ahead = (order.era, order.after) > (self.view.era, self.action_count());
        if !is_ahead && !self.is_fresh(order) {
            return Err("this order has lapsed: make and sign it again".into());
        }
        self.check_proposal(order, &signed.signers)
    }

    /// Goes to format 4 with every server stopped. The result depends on the state alone, so equal logs stay equal.
    pub fn migrate(&mut self) {
        if self.blank && self.view.format == Format::V1 {
            (self.said_meanwhile).extend(self.view.policy.revocations_of_format_1());
        }
        self.raise(Format::V4);
        self.close_batch();
        if let Some(recovery) = &mut self.recovery {
            std::sync::Arc::make_mut(&mut recovery.own_view).apply(Change::Format(Format::V4));
        }
        // The hosts chose these disks. With an earlier group named, the next one begins on probation, as after any cold start.
        self.descent.group = Some(0);
        self.descent.version = Version::AtLeast(self.stored_version.unwrap_or(0));
    }

    pub(super) fn raise(&mut self, format: Format) {
        let had_admins_the_root = self.view.format < Format::V3;
        self.change(Change::Format(format));
        if had_admins_the_root {
            self.order_root();
        }
        if format >= Format::V4 {
            if let Some(guard) = self.view.guard() {
                self.set(PolicyChange::Custody(CustodyChange::Guard(guard)));
            }
            self.date_dismissals();
        }
    }

    /// Sets an end for what each dismissed key has certified.
    fn date_dismissals(&mut self) {
        let custody = self.view.policy.custody.clone();
        let end_ms = self.time_ms.saturating_add(GRACE_MS);
        for &key in &custody.dismissed {
            let duties = custody.delegates.get(&key).into_iter().flatten();
            let certified = duties.filter_map(|duty| match duty {
                Duty::Certify(app) => Some(app),
                _ => None,
            });
            let upheld = custody.upheld.iter().filter(|it| it.0 == key);
            let apps = certified.chain(upheld.map(|it| &it.1)).cloned();
            for app in apps.map(Some).chain([None]) {
                let grace = CustodyChange::Grace(key, app, end_ms);
                self.set(PolicyChange::Custody(grace));
            }
        }
    }

    /// A raise from format 1 moves revoked clients into a list, and they count for its signers.
    pub(super) fn count_first_shares(&mut self, before: &Policy, signers: &[PublicKey]) {
        let policy = &self.view.policy;
        let lengths = list_lengths(before).into_iter().zip(list_lengths(policy));
        for (list, (had, has)) in (0..).zip(lengths).filter(|(_, (had, has))| has > had) {
            let admins = signers.iter().filter(|it| policy.admins.keys.contains(it));
            (self.shares).extend(admins.map(|&admin| ((admin, list), has - had)));
        }
    }

    /// Returns what the admins have revoked and restored during the recovery, for the adopted `view`.
    pub(super) fn adopt_format_4(&mut self, view: &mut View, own: &View) -> Vec<PolicyChange> {
        self.descent.has_adopted = true;
        let mut changes = self.said_meanwhile.clone();
        changes.retain(|it| revokes(it) || own.policy.admins == view.policy.admins);
        let revokes_release =
            |it| matches!(it, &PolicyChange::Standing(Subject::Release(_), _)) && revokes(it);
        let rotations = u32::from(changes.iter().any(revokes_release));
        view.key_generation = (view.key_generation + rotations).max(self.view.key_generation);
        changes
    }

    pub(super) fn note_term_end(&mut self) {
        if self.view.format >= Format::V4 {
            (self.descent.term_ends).push_back((self.head_term, self.head));
        }
    }
}

fn list_lengths(policy: &Policy) -> [usize; 4] {
    [
        (policy.revoked_clients.values().map(RevokedClients::count)).sum(),
        policy.banned_platforms.len(),
        policy.revoked_issuers.len(),
        policy.releases.len(),
    ]
}

fn revokes(change: &PolicyChange) -> bool {
    match change {
        PolicyChange::Standing(_, standing) => standing.revoked,
        PolicyChange::Clients(.., until, _) => until.is_some(),
        _ => false,
    }
}
