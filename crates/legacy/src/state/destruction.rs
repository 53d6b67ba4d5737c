//! Destroying an app: two orders of the threshold, with a wait between them.

use kedge_core::{
    ids::{AppName, Hash},
    policy::{Fate, PolicyChange},
};

use super::{State, orders::require};
use kedge_registry::admin::Destruction;

/// Too short to be wise, but the threshold is trusted, and a rehearsal should not take a day.
const MIN_WAIT_MS: u64 = 5000;

impl State {
    /// `this` is the hash of the order in hand.
    pub(super) fn destroy(
        &mut self,
        name: AppName,
        step: Destruction,
        this: Hash,
    ) -> Result<(), String> {
        let app = self.view.policy.apps.get(&name);
        let app = app.ok_or_else(|| format!("there is no app {name}: check its name"))?;
        let fate = match (step, app.fate) {
            (_, Fate::Destroyed) => return Err(format!("app {name} was destroyed")),
            (Destruction::Announce { wait_ms, clock_ms }, Fate::Kept) => {
                require(
                    app.revoked,
                    format!("app {name} is in use: revoke it first, and see who misses it"),
                )?;
                require(wait_ms >= MIN_WAIT_MS, "the wait is at least 5 s")?;
                Fate::Doomed {
                    order: this,
                    from_ms: clock_ms.max(self.time_ms).saturating_add(wait_ms),
                }
            }
            (Destruction::Announce { .. }, Fate::Doomed { .. }) => {
                return Err(format!("the destruction of {name} is announced already"));
            }
            (Destruction::CallOff, Fate::Doomed { .. }) => Fate::Kept,
            (
                Destruction::Confirm { order, clock_ms },
                Fate::Doomed {
                    order: announced,
                    from_ms,
                },
            ) if order == announced => {
                let left_ms = from_ms.saturating_sub(clock_ms.min(self.time_ms));
                let seconds = left_ms.div_ceil(1000);
                require(
                    left_ms == 0,
                    format!("the wait is not over: confirm it again in {seconds} s"),
                )?;
                Fate::Destroyed
            }
            (Destruction::CallOff | Destruction::Confirm { .. }, _) => {
                return Err(format!("no such destruction of {name} is announced"));
            }
        };
        self.set(PolicyChange::Fate(name, fate));
        Ok(())
    }
}
