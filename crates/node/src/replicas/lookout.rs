//! Telling a cut from an election, quickly, for clients that hold no lease and for load balancers.
//!
//! In both, confirms go unanswered. But in an election most replicas still answer pings, and no other
//! node would do better. The verdict only sends clients elsewhere: no promise rests on it.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use super::{Replicas, UNSTEADY_SLACK};
use crate::{context::Context, serve::rounds::Rounds};

/// Between pings, while someone wants the verdict. A stream of pongs stops as soon as a link is cut,
/// whereas a ping sent only on suspicion would first have to stay away for a round trip.
const LOOK_PERIOD: Duration = Duration::from_millis(40);
/// Longer than most probes' period.
const WANTED_FOR: Duration = Duration::from_secs(30);
/// How late a pong may be: what is left of a derive's time after asking elsewhere, which is at most this.
const MOST_SLACK: Duration = Duration::from_millis(200);
/// Where nothing is left: twice as late as any has lately been, within these bounds.
const STEADY_SLACK: Duration = Duration::from_millis(15);

#[derive(Default)]
pub(crate) struct Lookout {
    wanted_until: Duration,
    looked_at: Duration,
    /// After a pause of this process, pongs may have come unseen until then.
    unsure_until: Duration,
    is_cut_off: bool,
}

impl Lookout {
    pub fn is_cut_off(&self) -> bool {
        self.is_cut_off
    }

    /// Returns whether a round should start now, to settle a doubt.
    pub fn advance(&mut self, replicas: &mut Replicas, rounds: &Rounds, cx: &mut Context) -> bool {
        if cx.gate.is_verdict_wanted.load(Relaxed) && cx.now + WANTED_FOR / 2 >= self.wanted_until {
            cx.gate.is_verdict_wanted.store(false, Relaxed);
            self.wanted_until = cx.now + WANTED_FOR + WANTED_FOR / 2;
        }
        let slack = MOST_SLACK
            .saturating_sub(3 * rounds.usual())
            .max((2 * replicas.lateness).clamp(STEADY_SLACK, UNSTEADY_SLACK));
        let pause = cx.now - std::mem::replace(&mut self.looked_at, cx.now);
        if pause > STEADY_SLACK {
            self.unsure_until = (self.unsure_until).max(cx.now + UNSTEADY_SLACK.min(pause / 3));
        }
        let is_wanted = cx.now < self.wanted_until;
        // Once it has begun, a cut lasts until confirms keep up again or a quorum stands, whatever the pongs say.
        let mut is_cut_off = self.is_cut_off && rounds.is_overdue();
        if is_wanted && !is_cut_off {
            // A round that was answered says all that pings at its start would have.
            if cx.due(rounds.answered_from + LOOK_PERIOD) {
                replicas.ping_every(LOOK_PERIOD, cx);
            }
            is_cut_off = replicas.are_most_silent(slack, cx)
                && cx.due(self.unsure_until)
                && rounds.is_overdue();
        }
        // With a bare majority one late pong looks like a cut, and in an election no confirm would end that.
        is_cut_off = is_cut_off
            && (replicas.slots.iter()).all(|it| it.stood.is_none_or(|at| cx.due(at + slack)));
        if std::mem::replace(&mut self.is_cut_off, is_cut_off) != is_cut_off {
            cx.gate.is_cut_off.store(is_cut_off, Relaxed);
        }
        is_wanted && rounds.is_idle() && replicas.are_most_silent(slack / 2, cx)
    }
}
