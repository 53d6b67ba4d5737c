//! Destroying an app: two orders of the threshold, with a wait between them.

use kedge_core::{
    format::Format,
    ids::AppName,
    policy::{Fate, PolicyChange, Subject},
};

use super::{
    plan::{Planned, Planner, Step},
    signed::require,
};
use crate::admin::Destruction;

/// Too short to be wise, but the threshold is trusted, and a rehearsal should not take a day.
const MIN_WAIT_MS: u64 = 5000;

impl Planner<'_> {
    /// † An announcement leaves the app's standing alone, yet must end older proposals to destroy or restore it.
    pub(super) fn about_fate(&mut self, name: &AppName) {
        if self.view.format >= Format::V6 {
            self.about(format!("fate {name}"));
        }
    }

    pub(super) fn destroy(&mut self, name: &AppName, step: &Destruction) -> Planned {
        self.rests_on(self.policy.standings.get(&Subject::App(name.clone())), true);
        self.about_fate(name);
        let (app, time_ms) = (self.app(name)?, self.state.time_ms);
        let fate = match (step.clone(), app.fate) {
            (_, Fate::Destroyed) => return Err(format!("app {name} was destroyed").into()),
            (Destruction::Announce { wait_ms, clock_ms }, Fate::Kept) => {
                require(
                    app.revoked,
                    format!("app {name} is in use: revoke it first, and see who misses it"),
                )?;
                require(wait_ms >= MIN_WAIT_MS, "the wait is at least 5 s")?;
                Fate::Doomed {
                    order: self.signed.order.hash(),
                    from_ms: clock_ms.max(time_ms).saturating_add(wait_ms),
                }
            }
            (Destruction::Announce { .. }, Fate::Doomed { order, .. }) => {
                // One admin's orders set no topic, so this must not come to life when that one is called off.
                if self.view.format >= Format::V6 {
                    self.rests_on(order, true);
                }
                return Err(format!("the destruction of {name} is announced already").into());
            }
            (Destruction::CallOff, Fate::Doomed { .. }) => Fate::Kept,
            // † A confirmation is for one announcement, and dies when that is called off.
            (
                Destruction::Confirm { order, clock_ms },
                Fate::Doomed {
                    order: announced,
                    from_ms,
                },
            ) if order == announced => {
                // † Hosts can hurry the cluster's clock, but not the admins'.
                let left_ms = from_ms.saturating_sub(clock_ms.min(time_ms));
                let seconds = left_ms.div_ceil(1000);
                require(
                    left_ms == 0,
                    format!("the wait is not over: confirm it again in {seconds} s"),
                )?;
                Fate::Destroyed
            }
            (Destruction::CallOff | Destruction::Confirm { .. }, _) => {
                return Err(format!("no such destruction of {name} is announced").into());
            }
        };
        Ok(vec![Step::Set(PolicyChange::Fate(name.clone(), fate))])
    }
}
