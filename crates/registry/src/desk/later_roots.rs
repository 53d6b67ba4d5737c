//! The keys to the audit trails, the admin log and proofs that come from [later roots](kedge_core::roots).
//!
//! Former admins and replicas have had the first root, and each earlier one.

use kedge_core::{audit::AuditKey, crypto::SigningKey, roots::Root, trust::RegistryRoot};

use crate::Registry;

pub(super) const AWAITS_ROOT: &str = "this replica has yet to get one of the registry's roots from the others: see `kedge root list`";

/// Unseals this replica's copy of a root, if it has one.
pub(super) type Opener = Box<dyn Fn(&Root) -> Option<RegistryRoot> + Send>;

impl Registry {
    /// Only the driver has the platform's key.
    pub fn open_roots_with(
        &mut self,
        opener: impl Fn(&Root) -> Option<RegistryRoot> + Send + 'static,
    ) {
        self.desk.open_root = Box::new(opener);
    }

    /// Those that it can open, oldest first.
    pub(super) fn later_roots(&self) -> Vec<RegistryRoot> {
        let roots = self.view().policy.custody.roots.later.iter();
        roots.filter_map(&self.desk.open_root).collect()
    }

    /// The first root's key and that of each later one that it can open, by their numbers.
    pub(crate) fn signing_roots(&self) -> Vec<(u32, SigningKey)> {
        let open = |it: &Root| Some((it.number, (self.desk.open_root)(it)?.signing_key()));
        let later = self.view().policy.custody.roots.later.iter();
        let first = [(0, self.publisher.key().clone())].into_iter();
        first.chain(later.filter_map(open)).collect()
    }

    /// For all nodes. The last is for new records.
    pub(crate) fn later_audit_keys(&self) -> Vec<AuditKey> {
        let (roots, newest) = (self.later_roots(), self.view().key_generation);
        roots.iter().flat_map(|it| it.audit_keys(newest)).collect()
    }

    /// Whether another replica has one that this one lacks.
    pub(super) fn awaits_root(&self) -> bool {
        let replicas = &self.view().policy.replicas;
        self.view().policy.custody.roots.later.iter().any(|root| {
            !root.copies.contains_key(&self.me.node)
                && replicas.iter().any(|it| root.copies.contains_key(it))
        })
    }
}
