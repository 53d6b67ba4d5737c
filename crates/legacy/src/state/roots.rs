//! When the registry needs a new root, which it takes, and how earlier ones are retired.

use kedge_core::{
    custody::CustodyChange,
    format::Format,
    ids::{Hash, NodeId},
    policy::{ClientCa, PolicyChange, Subject, UriScheme},
    roots::{Root, RootChange},
};

use super::{State, orders::require};

impl State {
    /// Whoever has just left, or was an admin before format 3, may know the present one.
    pub(super) fn order_root(&mut self) {
        if self.view.format >= Format::V3 {
            self.set_roots(RootChange::Order);
        }
    }

    pub(super) fn see_off_replica(&mut self, platform: NodeId) {
        if self.view.format >= Format::V3 {
            self.set_roots(RootChange::Depart(platform));
        }
        self.order_root();
    }

    pub(super) fn obey_on_roots(
        &mut self,
        change: &RootChange,
        first_ca: Option<Hash>,
    ) -> Result<(), String> {
        match change {
            RootChange::Order => Ok(()),
            RootChange::Retire(below) => self.retire_roots(*below, first_ca),
            _ => Err("only the registry makes and copies its roots".into()),
        }
    }

    fn retire_roots(&mut self, below: u32, first_ca: Option<Hash>) -> Result<(), String> {
        let policy = self.view.policy.clone();
        let roots = &policy.custody.roots;
        require(
            below > 0 && below == roots.newest() && !roots.is_due(),
            "the root has been replaced since this was made: see `kedge root list`",
        )?;
        roots.check_moved(roots.moved)?;
        for ca in policy.earlier_own_cas(first_ca) {
            self.pronounce(Subject::ClientCa(ca), true);
        }
        Ok(())
    }

    /// Whether a replica's own proposal would change anything.
    pub fn takes(&self, change: &RootChange) -> bool {
        let policy = &self.view.policy;
        let roots = &policy.custody.roots;
        match change {
            RootChange::Add(Root { number, copies, .. }) => {
                roots.is_due()
                    && *number == roots.ordered
                    && 2 * copies.len() > policy.replicas.len()
            }
            RootChange::Copy(number, platform, _) => (roots.later.iter())
                .any(|it| it.number == *number && !it.copies.contains_key(platform)),
            _ => false,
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
            let own = ClientCa::new(root.client_ca.clone(), UriScheme::Native);
            self.set(PolicyChange::AddClientCa(own.clone()));
            renewing.extend((!renewing.is_empty()).then_some(own));
            for mut ca in renewing {
                ca.renewers.push(root.node_ca.clone());
                self.set(PolicyChange::AddClientCa(ca));
            }
        }
        self.set_roots(change);
    }

    /// Renewals are on or off for all of the cluster's own CAs together.
    pub(super) fn match_renewals(&mut self, ordered: &ClientCa) {
        let is_own = |ca: &ClientCa| ca.uris == UriScheme::Native;
        let policy = self.view.policy.clone();
        for ca in policy.client_cas.values() {
            if is_own(ordered) && is_own(ca) && ca.renews() != ordered.renews() {
                let mut ca = ClientCa::clone(ca);
                ca.renewers.clone_from(&ordered.renewers);
                self.set(PolicyChange::AddClientCa(ca));
            }
        }
    }

    fn set_roots(&mut self, change: RootChange) {
        self.set(PolicyChange::Custody(CustodyChange::Roots(change)));
    }
}
