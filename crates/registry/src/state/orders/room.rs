//! The limits on the lists that only the admins' threshold adds to, from format 7.
//!
//! A list that is past its limit, as an earlier format let it grow, may stay as long or shrink. No revocation,
//! restoration or change of admins is refused for these.

use kedge_core::{format::Format, policy::Policy};

use super::{
    plan::{Planned, Planner, Step},
    signed::require,
};

type Measure = fn(&Policy) -> usize;

/// Every server holds them, and a whole view is one message.
const LIMITS: [(Measure, usize, &str); 4] = [
    (mappings, 100_000, TOO_MANY_MAPPINGS),
    (mapping_bytes, 8 << 20, TOO_MANY_MAPPINGS),
    (
        |it| it.client_cas.len() + it.revoked_cas.len(),
        1024,
        "a cluster lists at most 1,024 client CAs, revoked ones included: give a listed name the new roots or keys instead",
    ),
    (
        |it| it.releases.len(),
        4096,
        "a cluster lists at most 4,096 releases",
    ),
];

const TOO_MANY_MAPPINGS: &str = "all CAs, revoked ones included, have at most 100,000 mappings, whose patterns and names take 8 MiB: \
    drop some, or let one with {app} stand for many";

impl Planner<'_> {
    /// For a plan that only sets and says.
    pub(super) fn within_limits(&self, steps: Vec<Step>) -> Planned {
        let mut after = self.policy.clone();
        for step in &steps {
            if let Step::Set(change) | Step::Say(change) = step {
                after.apply(change.clone());
            }
        }
        self.check_limits(&after)?;
        Ok(steps)
    }

    pub(super) fn check_limits(&self, after: &Policy) -> Result<(), String> {
        // Replicas of 0.6.0 apply the same log.
        let mut limits = LIMITS.iter().filter(|_| self.view.format >= Format::V7);
        limits.try_for_each(|(size, most, why)| {
            require(size(after) <= size(self.policy).max(*most), *why)
        })
    }
}

fn mappings(policy: &Policy) -> usize {
    policy.all_cas().map(|it| it.uris.mappings().len()).sum()
}

fn mapping_bytes(policy: &Policy) -> usize {
    policy.all_cas().map(|it| it.uris.mappings().bytes()).sum()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use kedge_core::{
        custody::{CustodyChange, Duty},
        ids::{Hash, PublicKey},
        policy::{ClientCa, PolicyChange, ReleaseState, UriMapping, UriScheme},
        trust::TrustRoot,
        view::View,
    };

    use super::*;
    use crate::admin::{Action, Setting, Settings};

    fn ca(der: usize, count: usize, bytes: usize) -> ClientCa {
        let mapping = |it| UriMapping {
            pattern: format!("x://{it:0bytes$}/{{app}}"),
            app: None,
            may_write: false,
            is_choice: false,
            role: None,
        };
        let uris = UriScheme::Mapped((0..count).map(mapping).collect());
        ClientCa::new(der.to_be_bytes().into(), uris)
    }

    /// Whether it is refused for a limit, at formats 6 and 7.
    fn refusals(fill: impl Fn(&mut Policy), action: Action) -> [bool; 2] {
        [Format::V6, Format::V7].map(|format| {
            let mut view = View::first(&TrustRoot::empty(format));
            fill(Arc::make_mut(&mut view.policy));
            let refusal = action.outlook(&view).refusal;
            refusal
                .inspect(|why| assert!(why.contains("most"), "{why}"))
                .is_some()
        })
    }

    #[test]
    fn mappings_stop_at_their_limits_and_may_shrink_past_them() {
        let in_file = |it: ClientCa| {
            let setting = Setting::Mappings(Hash::of_bytes(&it.der), it.uris.mappings().clone());
            Action::ApplyPolicy(Settings::new(&[setting]))
        };
        for (most, bytes) in [(100_000, 1), (8192, 1014)] {
            for (had, wanted, is_refused) in [
                (1, most, false),
                (1, most + 1, true),
                (most + 9, most + 5, false),
                (most + 9, most + 10, true),
            ] {
                let fill = |it: &mut Policy| it.apply(PolicyChange::AddClientCa(ca(1, had, bytes)));
                for order in [in_file, Action::AddClientCa] {
                    assert_eq!(
                        refusals(fill, order(ca(1, wanted, bytes))),
                        [false, is_refused]
                    );
                }
            }
        }
    }

    #[test]
    fn cas_releases_and_delegates_stop_at_their_limits() {
        let hash = |it: usize| Hash::of_bytes(&it.to_be_bytes());
        for is_full in [false, true] {
            let (room, expected) = (usize::from(!is_full), [false, is_full]);
            let cas = |it: &mut Policy| {
                let revoked = (1 + room..1024).map(|it| (hash(it), Arc::new(ca(it, 0, 0))));
                it.revoked_cas.extend(revoked)
            };
            assert_eq!(refusals(cas, Action::AddClientCa(ca(0, 1, 1))), expected);
            let allowed = |it| (hash(it), ReleaseState::Allowed);
            let releases = |it: &mut Policy| it.releases.extend((room..4096).map(allowed));
            assert_eq!(
                refusals(releases, Action::AllowRelease(hash(5000))),
                expected
            );
            let keys = (room..200_000).map(|it| PublicKey(hash(it).0));
            let dismissed = |it: &mut Policy| it.custody.edit().dismissed.extend(keys.clone());
            let grant = CustodyChange::Grant(PublicKey([0; 32]), [Duty::Backup].into());
            assert_eq!(refusals(dismissed, Action::Custody(grant)), expected);
        }
    }

    #[test]
    fn the_ends_of_former_certifiers_stop_new_duties_until_one_is_removed_for_good() {
        let (mut view, old) = (
            View::first(&TrustRoot::empty(Format::V8)),
            PublicKey([1; 32]),
        );
        let ends = (0..=500_000).map(|it| (format!("a{it}").parse().ok(), 1));
        let custody = Arc::make_mut(&mut view.policy).custody.edit();
        custody.graces.insert(old, ends.collect());
        custody.dismissed.insert(old);
        let grant = Action::Custody(CustodyChange::Grant(
            PublicKey([0; 32]),
            [Duty::Backup].into(),
        ));
        let why = grant.outlook(&view).refusal.unwrap();
        assert!(why.contains(&format!("delegate remove {old}")), "{why}");
        assert_eq!(
            Action::Custody(CustodyChange::Disown(old))
                .outlook(&view)
                .refusal,
            None
        );
        Arc::make_mut(&mut view.policy).apply(PolicyChange::Custody(CustodyChange::Disown(old)));
        assert_eq!(grant.outlook(&view).refusal, None);
    }
}
