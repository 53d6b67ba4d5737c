//! The step from format 4 or 5 to the oldest that is served, and what any raise does besides.

use kedge_core::{
    branches::Cause,
    custody::CustodyChange,
    format::Format,
    policy::{ClientCa, Policy, PolicyChange},
    roots::RootChange,
    view::{Change, View},
};

use super::{Leap, SignedOrder, State, orders::require, proposals::WITHDRAWN};

/// The group that a migration names, and that no cold start forms.
pub(crate) const MIGRATED_GROUP: Option<u64> = Some(0);

/// What takes `view` to `format`.
pub(crate) fn raising(view: &View, format: Format) -> impl Iterator<Item = Change> + use<> {
    let roots = &view.policy.custody.roots;
    // Release 0.6.0 does this at a raise to its own format, whatever that was before.
    let reaches_6 = format == Format::V6 || (view.format < Format::V6 && format > Format::V6);
    // † Before format 6, that number stood for plain HTTP clients too.
    let gave_ca = (reaches_6 && roots.ca_given == 0 && roots.moved > 0)
        .then_some(CustodyChange::Roots(RootChange::GaveCa(roots.moved)));
    let gave_ca = gave_ca.map(|it| Change::Policy(PolicyChange::Custody(it)));
    // † Or each CA and certifier that comes later could vouch for a keeper that was named before.
    let bound = Vec::from_iter((format >= Format::V8).then(|| bound_keepers(&view.policy)));
    ([Change::Format(format)].into_iter().chain(gave_ca)).chain(bound.into_iter().flatten())
}

fn bound_keepers(policy: &Policy) -> Vec<Change> {
    let bind = |listed: &ClientCa| {
        let (bond, mut ca) = (policy.bond_of(listed)?, listed.clone());
        let named = ca.named.as_mut().filter(|it| it.bond.is_none())?;
        named.bond = Some(bond);
        Some(Change::Policy(PolicyChange::AddClientCa(ca)))
    };
    policy
        .client_cas
        .values()
        .filter_map(|it| bind(it))
        .collect()
}

impl State {
    /// Whether nothing may be served until it is migrated. A blank state has no data, and its recovery raises the view.
    pub fn is_held(&self) -> bool {
        self.view.format < Format::OLDEST && !self.blank
    }

    /// Whether the admins have signed this raise, and it has neither lapsed nor been withdrawn.
    pub fn check_migration(&self, signed: &SignedOrder) -> Result<(), String> {
        let order = &signed.order;
        // † A migration ends the way back to the earlier release.
        signed.check_signers(&self.view.policy)?;
        // † Before format 6 the log ends only the copies that their withdrawer has signed.
        require(!self.is_withdrawn(&order.proposal()), WITHDRAWN)?;
        // It may have been made from another replica's log, which is ahead of this one.
        let is_ahead = (order.era, order.after) > (self.view.era, self.action_count());
        match is_ahead || self.is_fresh(order.era, order.after) {
            true => Ok(()),
            false => Err("this order has lapsed: make and sign it again".into()),
        }
    }

    pub(super) fn raise(&mut self, format: Format) {
        let had_no_past = self.view.format < Format::V8;
        raising(&self.view, format).for_each(|change| self.change(change));
        if had_no_past {
            self.begin_past_at_the_raise();
        }
        self.end_undated_trails();
    }

    /// Unlike an order, it waits for no probation or recovery: those need the key nodes, which are turned away until now.
    pub(super) fn migrate(&mut self, leap: Leap, cause: Cause) {
        if !self.is_held() {
            return;
        }
        // † The disks may have gone back, so the next epoch may be one that key nodes know for something else.
        self.with_new_numbers(|it| it.start_group(leap, cause));
        self.raise(Format::OLDEST);
        self.date_dismissals();
        self.is_migrated = true;
        // † One more branch follows, since only from this format does a cold start end what old disks excuse.
        self.descent.group = MIGRATED_GROUP;
    }
}

#[cfg(test)]
mod tests;
