//! Which new roots the registry takes, and who may renew certificates.

use kedge_core::{
    custody::CustodyChange,
    format::Format,
    ids::Hash,
    policy::{ClientCa, PolicyChange, UriScheme},
    roots::{Root, RootChange},
    trust::TrustRoot,
};

use super::{State, orders::require};
use crate::admin::Action;

impl State {
    /// Whether a replica's own proposal would change anything.
    pub fn takes(&self, change: &RootChange) -> bool {
        let policy = &self.view.policy;
        let roots = &policy.custody.roots;
        match change {
            // Two histories must not each make a root of one number.
            _ if self.is_on_probation() => false,
            // † One that was made before a replica left may be known to it.
            RootChange::Add(Root { number, copies, .. }) => {
                roots.is_due()
                    && *number == roots.ordered
                    && 2 * copies.len() > policy.replicas.len()
            }
            RootChange::Copy(number, platform, _) => (roots.later.iter())
                .any(|it| it.number == *number && !it.copies.contains_key(platform)),
            RootChange::Order
            | RootChange::Retire(_)
            | RootChange::Depart(_)
            | RootChange::Moved(_)
            | RootChange::GaveCa(_) => false,
        }
    }

    pub(super) fn change_roots(&mut self, change: RootChange) {
        if !self.takes(&change) {
            return;
        }
        if let RootChange::Add(root) = &change {
            let listed = self.view.policy.client_cas.values();
            let mut renewing =
                Vec::from_iter(listed.filter(|it| it.renews()).map(|it| (**it).clone()));
            let are_on = !renewing.is_empty()
                || (self.view.format >= Format::V6 && self.view.policy.renews());
            let own = ClientCa::new(root.client_ca.clone(), UriScheme::Native);
            self.set(PolicyChange::AddClientCa(own.clone()));
            renewing.extend(are_on.then_some(own));
            for mut ca in renewing {
                ca.renewers.push(root.node_ca.clone());
                self.set(PolicyChange::AddClientCa(ca));
            }
        }
        self.set(PolicyChange::Custody(CustodyChange::Roots(change)));
    }

    /// A certificate that no node takes would replace one that works.
    pub fn check_certifiable(&self, action: &Action, trust: &TrustRoot) -> Result<(), String> {
        let (Action::Certify(it), policy) = (action, &self.view.policy) else {
            return Ok(());
        };
        require(
            policy.client_cas.contains_key(&policy.own_ca(trust)) || policy.custody.roots.is_due(),
            "the registry's client CA is revoked: see `kedge ca list`",
        )?;
        require(
            !(policy.custody).has_ended(&it.certifier, &it.app, self.time_ms),
            format!(
                "this key was dismissed, so no node would take its certificate: `kedge delegate add KEY --certify {}` lets it certify, and brings its earlier clients back",
                it.app
            ),
        )
    }

    /// † A renewer can certify any of the CA's clients, and those who sign read only "with renewals".
    pub fn check_renewers(&self, action: &Action, trust: &TrustRoot) -> Result<(), String> {
        let Action::AddClientCa(ca) = action else {
            return Ok(());
        };
        let policy = &self.view.policy;
        let listed = policy.client_cas.get(&Hash::of_bytes(&ca.der));
        let is_known = |der: &Vec<u8>| {
            let mut roots = policy.custody.roots.all_node_cas(trust.ca_for_clients());
            roots.any(|it| it.1 == der) || listed.is_some_and(|it| it.renewers.contains(der))
        };
        require(
            ca.renewers.iter().all(is_known),
            "only the registry may renew certificates: make this order again",
        )
    }
}
