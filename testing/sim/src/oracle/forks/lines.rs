//! Which admins a view must obey, and that no others add a key node.

use kedge_core::{attest::PlatformCertificate, ids::Hash, trust::Succession, view::View};

use super::Forks;
use crate::{
    oracle::require,
    violation::Checked,
    world::{MachineId, Pid, World, keys::measurement},
};

/// The hashes of the `admin set`s that lead from the trust root to some admins.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Line(Vec<Hash>);

impl Line {
    pub fn of(successions: &[Succession]) -> Self {
        Self(successions.iter().map(|it| it.admins.hash()).collect())
    }

    pub fn in_office(view: &View) -> Self {
        Self::of(&view.policy.successions)
    }

    pub fn includes(&self, other: &Self) -> bool {
        self.0.starts_with(&other.0)
    }

    pub fn succeeds(&self, other: &Self) -> bool {
        self.includes(other) && self != other
    }
}

impl Forks {
    /// The admins sign an `admin set`, in sight of this view.
    pub fn admins_are_named(&mut self, set: Hash, view: &View) {
        self.named_under.insert(set, view.founding());
    }

    pub fn has_taken_office(&self, line: &Line) -> bool {
        self.took_office.contains(line)
    }

    /// Whether they are its admins, or heirs who have been in office, and whom no founding has given up.
    pub fn must_obey(&self, view: &View, line: &Line) -> bool {
        let present = Line::in_office(view);
        let first_unknown = line.0.get(present.0.len());
        line.includes(&present)
            && (first_unknown.is_none() || self.has_taken_office(line))
            && first_unknown.is_none_or(|it| self.named_under[it] >= view.founding())
    }
}

impl World {
    /// Whoever certified it may be a former admin, and could make up any objection. So it can't be heard.
    pub(crate) fn is_turned_away(&self, machine: MachineId, view: &View) -> bool {
        let forks = self.known_forks();
        let is_new = |pid: &Pid| {
            !(view.policy.releases).contains_key(&measurement(self.processes[*pid].release))
        };
        let has_false_release = self.machines[machine].running.iter().any(is_new)
            && !forks.must_obey(view, &forks.nodes[&machine].release_signers);
        has_false_release || self.has_false_credential(machine, view)
    }

    fn has_false_credential(&self, machine: MachineId, view: &View) -> bool {
        let host = &self.machines[machine];
        let certifiers = Line::of(match &host.credential.certificate {
            PlatformCertificate::ByAdmins(platform) => &platform.successions,
            PlatformCertificate::ByIssuer { issuer, .. } => &issuer.successions,
        });
        !self.known_forks().must_obey(view, &certifiers) && view.seat_of_node(&host.node).is_none()
    }

    /// One leader has had both views, and no recovery lies between them.
    pub(super) fn only_admins_add_nodes(&self, old: &View, new: &View) -> Checked {
        let line = Line::in_office(old);
        for machine in self
            .nodes()
            .filter(|it| line == Line::in_office(new) && self.has_false_credential(*it, old))
        {
            let node = self.machines[machine].node;
            // The admins in office may restore a former member, whoever certified it.
            let is_restored = self.known_forks().restored.contains(&(node, line.clone()));
            let mut former = self.known_forks().may_return.iter();
            let returns = former.any(|&(it, epoch)| it == node && old.has_been_through(epoch));
            require!(
                P3Sealed,
                is_restored || returns || new.seat_of_node(&node).is_none(),
                "admins out of office add a node: machine {machine} gets a slot"
            );
        }
        Ok(())
    }
}
