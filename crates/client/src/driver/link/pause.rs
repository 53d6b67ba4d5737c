//! A pause that a node has asked for, and the best moment for the turn that follows it.
//!
//! A turn costs its node about the same whatever it carries, and after a long pause only its newest derives can be
//! on time. So the more of those there are, the sooner the pause ends.

use std::time::Duration;

use kedge_core::{frames::datagram::pacer::LONGEST_PAUSE, lease::LEASE_LIFETIME};
use rand::RngExt;
use tokio::time::Instant;

use crate::surroundings::{jittered, random};

/// A derive that has waited no longer can still be on time, at a node that has its usual queue.
const FRESH: Duration = Duration::from_millis(170);
/// The most by which two fresh requests bring a turn forward.
const LONGEST_LEAD: Duration = Duration::from_millis(1500);
/// The most that gathered requests wait beyond a pause for a fresh one.
const LONGEST_GRACE: Duration = Duration::from_secs(1);
/// What a renewal may take, at a node that is past capacity.
const RENEWAL_TIME: Duration = Duration::from_millis(750);

/// How many requests a turn that was taken now would bring on time.
#[derive(Clone, Copy)]
pub(in crate::driver) enum Fresh {
    None,
    One,
    Several,
}

/// Its end, for each [`Fresh`].
#[derive(Clone, Copy)]
pub(in crate::driver) struct Pause([Instant; 3]);

impl Fresh {
    /// For a new request, if the one before it has waited so long for a turn.
    pub fn beside(waited: Option<Duration>) -> Self {
        match waited {
            Some(waited) if waited <= FRESH => Self::Several,
            _ => Self::One,
        }
    }
}

impl Pause {
    pub fn new(asked: Duration, now: Instant) -> Self {
        let asked = asked.min(LONGEST_PAUSE);
        let ends = now + (asked + jittered(asked)) / 2;
        let (lead, grace) = (LONGEST_LEAD.min(asked / 2), LONGEST_GRACE.min(asked / 3));
        Self([ends + grace, ends, ends - lead])
    }

    /// For the client's next turn at any node.
    pub fn within_a_lease(self, lease_age: Duration, now: Instant) -> Self {
        let left = (LEASE_LIFETIME - RENEWAL_TIME).saturating_sub(lease_age);
        // Or a fleet that was told together would come back in waves.
        let latest = now + left.mul_f32(random(|rng| rng.random_range(0.5..1.0)));
        let excess = self.ends(Fresh::None).saturating_duration_since(latest);
        Self(self.0.map(|end| end - excess))
    }

    pub fn ends(self, fresh: Fresh) -> Instant {
        self.0[fresh as usize]
    }

    /// What is left of it.
    pub fn called_back(self, now: Instant) -> Option<Self> {
        let is_long = self.ends(Fresh::One) > now + LONGEST_GRACE;
        is_long.then_some(Self([now + LONGEST_GRACE, now, now]))
    }
}
