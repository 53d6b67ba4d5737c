//! Whether a node's certificate is about to end by this host's clock, as after a step of every machine's clock.
//!
//! The hourly renewal goes by cluster time and uptime, which such a step does not move.

use std::time::Duration;

use kedge_core::clock::Clock;

/// Half of a certificate's lifetime.
const MARGIN_MS: u64 = 24 * 3_600_000;
/// The other servers' clocks may step later than this one, or never. So each pause is a small part of the wait so far.
const PAUSES_A_WAIT: u32 = 16;
const FIRST_PAUSE: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Expiry {
    pub ends_ms: Option<u64>,
    next_try: Duration,
    near_since: Option<Duration>,
}

impl Expiry {
    pub fn note(&mut self, certificate: &[u8]) {
        let parsed = x509_parser::parse_x509_certificate(certificate).ok();
        self.ends_ms = parsed.map(|it| it.1.validity().not_after.timestamp().max(0) as u64 * 1000);
    }

    /// Whether to ask for a new one now.
    pub fn is_due(&mut self, clock: Clock) -> bool {
        let is_near =
            (self.ends_ms).is_some_and(|it| it <= clock.unix_ms.saturating_add(MARGIN_MS));
        let now = clock.since_boot;
        self.near_since = is_near.then(|| self.near_since.unwrap_or(now));
        let Some(waited) = self.near_since.map(|it| now.saturating_sub(it)) else {
            self.next_try = self.next_try.min(now + FIRST_PAUSE);
            return false;
        };
        let is_due = now >= self.next_try;
        if is_due {
            self.next_try = now + (waited / PAUSES_A_WAIT).clamp(FIRST_PAUSE, LONGEST_PAUSE);
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use kedge_core::trust::RegistryRoot;

    use super::*;
    use crate::x509::Ca;

    #[test]
    fn a_step_of_the_clock_asks_for_certificates_until_one_is_good() {
        let (ca, mut expiry) = (
            Ca::for_nodes(&RegistryRoot::random(&mut rand::rng())),
            Expiry::default(),
        );
        let key = kedge_net::BootKey::generate().spki();
        let until = |day| ca.issue_node(&key, &[], Some(day * MARGIN_MS)).unwrap();
        let at = |day, seconds| Clock {
            since_boot: Duration::from_secs(seconds),
            unix_ms: day * MARGIN_MS,
        };
        expiry.note(&until(20_002));
        assert!(!expiry.is_due(at(20_000, 0)));
        assert_eq!(
            [1, 1, 2].map(|it| expiry.is_due(at(20_003, it))),
            [true, false, true]
        );
        let tries = Vec::from_iter((3..3600).filter(|it| expiry.is_due(at(20_003, *it))));
        assert!(tries.windows(2).all(|it| it[1] - it[0] <= 1 + it[0] / 10));
        assert!((25..=31).contains(&tries.iter().filter(|it| **it > 1800).count()));
        expiry.note(&until(20_005));
        assert!(!expiry.is_due(at(20_003, 3600)));
        assert!(expiry.is_due(at(20_006, 3601)));
    }
}
