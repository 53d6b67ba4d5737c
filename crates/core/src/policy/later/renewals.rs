//! The renewed certificates that another policy has ended.

use std::sync::Arc;

use super::Age;
use crate::policy::Policy;

impl Policy {
    pub(super) fn end_renewals_as(&mut self, other: &Self, age: Age) -> Vec<String> {
        let (own, theirs, mut taken) = (self.custody.edit(), &other.custody, Vec::new());
        let off = theirs.renewals.filter(|it| it.revoked);
        // † An older mark would bring back the certificates that the backup has ended.
        let has_ended = off.max(theirs.renewals_ended) > own.renewals.max(own.renewals_ended);
        if has_ended {
            (own.renewal_mark, own.renewals) = (theirs.renewal_mark, off.or(own.renewals));
            own.renewals_ended = off.max(theirs.renewals_ended);
        }
        for (hash, own) in self.client_cas.iter_mut().filter(|it| it.1.renews()) {
            let is_off = match other.client_cas.get(hash) {
                Some(theirs) if age == Age::Later => !theirs.renews(),
                _ => has_ended && off.is_some(),
            };
            if has_ended || is_off {
                taken.push(format!("the ended renewals of client CA {hash}"));
                Arc::make_mut(own).renewers.retain(|_| !is_off);
            }
        }
        taken
    }

    pub(super) fn retire_roots_as(&mut self, other: &Self, age: Age) -> Vec<String> {
        let (own, theirs) = (&self.custody.roots, &other.custody.roots);
        let is_among = |policy: &Self, der: &Vec<u8>| policy.renewers().any(|it| it == der);
        let has_same_renewals =
            other.renews() && self.custody.renewal_mark == other.custody.renewal_mark;
        let has_ended = |der: &&Vec<u8>| match age {
            // † A restored cluster numbers its own roots, and has left out those that were retired.
            Age::Later => theirs.has_retired(der) || (has_same_renewals && !is_among(other, der)),
            Age::Unknown => {
                theirs.later.iter().any(|it| it.node_ca == **der) && theirs.has_retired(der)
            }
        };
        let number = |der: &Vec<u8>| {
            let root = own.later.iter().find(|it| it.node_ca == *der);
            root.map_or(0, |it| it.number)
        };
        let below = self.renewers().filter(has_ended).map(|it| number(it) + 1);
        let Some(below) = (below.max()).filter(|it| *it > own.retired_below && self.renews())
        else {
            return Vec::new();
        };
        self.custody.edit().roots.retired_below = below;
        vec![format!("the renewals by the roots before number {below}")]
    }

    /// The CAs that have signed renewed certificates.
    fn renewers(&self) -> impl Iterator<Item = &Vec<u8>> {
        let cas = self.client_cas.values().chain(self.revoked_cas.values());
        let later = self.custody.roots.later.iter().map(|it| &it.node_ca);
        cas.flat_map(|it| &it.renewers).chain(later)
    }
}
