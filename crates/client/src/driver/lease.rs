//! The lease: which nodes may serve this client, and until when on the client's own clock.

use std::{sync::Arc, time::Duration};

use kedge_core::{
    beacon::Vouched,
    branches::{BranchId, Extent, LEAPS, Seen, are_near},
    error::Code,
    format::Format,
    frames::{Reply, Request, RosterUpdate},
    lease::{LEASE_LIFETIME, LEASE_RENEWAL, Lease, LeaseTerms, Roster},
    log::ERA_SHIFT,
    query::Found,
    timing::RENEWAL_BEAT,
};
use rand::RngExt;
use tokio::time::Instant;

use super::{
    challenge::Challenge,
    link::{Link, LinkId},
};
use crate::{
    Error, Trust,
    surroundings::{jittered, random, unix_ms, uptime},
};

/// From the start of a renewal that fails at every node to the next. One that timed out has waited enough.
const RETRY: Duration = Duration::from_millis(500);

/// The most by which a renewal is brought forward, to save a packet.
const EARLY: Duration = Duration::from_millis(500);

pub(super) struct Leaseholder {
    trust: Arc<Trust>,
    held: Option<Held>,
    /// The least that the cluster has, as a member last said with a lease. Until then its first will do, if that is served.
    pub format: Option<Format>,
    /// The lease's, as a member has named it.
    branch: Option<BranchId>,
    /// Stands in for the first lease.
    vouched: Option<(Vouched, Duration)>,
    good: bool,
    /// `None` while a renewal is under way.
    renew_at: Option<Instant>,
    began: Instant,
    /// That renewal's nonces. Each attempt has its own, so a late success is still a long lease.
    asked: Vec<(LinkId, Challenge)>,
    /// The highest version that this client has been given.
    seen: u64,
    /// See [`Seen::earlier`].
    earlier: Option<Extent>,
    /// Whether the next lease is from a new branch of the registry, which must have that version.
    is_in_doubt: bool,
    /// Whether a caller has been answered since the last lease.
    was_used: bool,
    /// Why the last attempt failed.
    pub trouble: Option<Error>,
}

struct Held {
    terms: LeaseTerms,
    roster: Arc<Roster>,
    ends: Duration,
}

impl Leaseholder {
    pub fn new(trust: Arc<Trust>, now: Instant) -> Self {
        Self {
            format: Some(trust.first_format).filter(|it| *it >= Format::OLDEST),
            trust,
            held: None,
            branch: None,
            vouched: None,
            good: false,
            renew_at: Some(now),
            began: now,
            asked: Vec::new(),
            seen: 0,
            earlier: None,
            is_in_doubt: false,
            was_used: false,
            trouble: None,
        }
    }

    /// Looks at the clock. Call it after reading replies, and before sending requests.
    pub fn check(&mut self) {
        let ends = self.held.as_ref().map(|held| held.ends);
        let ends = ends.or(self.vouched.as_ref().map(|(_, ends)| *ends));
        self.good = ends.is_some_and(|ends| uptime() < ends);
    }

    pub fn is_good(&self) -> bool {
        self.good
    }

    /// Whether it is good, and a whole lease.
    pub fn is_held(&self) -> bool {
        self.good && self.held.is_some()
    }

    /// What is left of the lease, unless the next is needed at once.
    pub fn time_to_spare(&self) -> Duration {
        let held = self.held.as_ref().filter(|_| !self.is_in_doubt);
        held.map_or(Duration::ZERO, |it| it.ends.saturating_sub(uptime()))
    }

    /// Whether the lease that it holds was asked for at this uptime or later.
    pub fn is_from(&self, since: Duration) -> bool {
        (self.held.as_ref()).is_some_and(|held| held.ends >= since + LEASE_LIFETIME)
    }

    pub fn epoch(&self) -> u64 {
        let vouched = self.vouched.as_ref().map_or(0, |(it, _)| it.epoch);
        self.held.as_ref().map_or(vouched, |held| held.terms.epoch)
    }

    pub fn height(&self) -> u64 {
        let vouched = self.vouched.as_ref().map_or(0, |(it, _)| it.height);
        self.held.as_ref().map_or(vouched, |held| held.terms.height)
    }

    /// † The beacon's height will not do: its replicas may hold anchors that they have not applied.
    pub fn confirmed_height(&self) -> Option<u64> {
        self.held.as_ref().map(|held| held.terms.height)
    }

    /// Returns whether its members now replace those vouched for before.
    pub fn accept_vouched(&mut self, challenge: Challenge, vouched: &Vouched) -> bool {
        let ends = challenge.made + LEASE_LIFETIME;
        let is_newer = |(old, old_ends): &(Vouched, _)| {
            // Only a node can say whether another branch has what this client has seen.
            let may_follow = self.seen == 0 || are_near(vouched.epoch, old.epoch);
            ends > *old_ends && vouched.epoch >= old.epoch && may_follow
        };
        let is_taken = self.held.is_none() && self.vouched.as_ref().is_none_or(is_newer);
        if is_taken {
            self.vouched = Some((vouched.clone(), ends));
            self.check();
        }
        is_taken
    }

    /// One that `can_wait` is put off for a while, so that it can share the next request's datagram.
    pub fn renew_at(&self, can_wait: bool) -> Option<Instant> {
        let is_routine = can_wait && self.is_held() && !self.is_in_doubt;
        Some(self.renew_at? + LEASE_RENEWAL * u32::from(is_routine))
    }

    /// Whether a renewal should start now. It `has_a_ride` in a datagram that is leaving anyway.
    pub fn begin_renewal(&mut self, can_wait: bool, has_a_ride: bool, now: Instant) -> bool {
        let lead = EARLY * u32::from(has_a_ride && self.is_held() && self.trouble.is_none());
        let is_due = self.renew_at(can_wait).is_some_and(|at| at <= now + lead);
        if is_due {
            (self.renew_at, self.began) = (None, now);
        }
        is_due
    }

    pub fn retry_now(&mut self, now: Instant) {
        self.renew_at = self.renew_at.map(|_| now);
    }

    pub fn note(&mut self, reply: &Reply<'_>) {
        let version = version_in(reply);
        // † Only the present branch can vouch for a higher one.
        self.earlier.take_if(|_| version > Some(self.seen));
        self.seen = self.seen.max(version.unwrap_or(0));
        self.was_used |= version.is_some() || matches!(reply, Reply::Keys(_) | Reply::Found(_));
    }

    pub fn on_new_branch(&mut self, now: Instant) {
        self.is_in_doubt = true;
        self.retry_now(now);
    }

    pub fn renewal_failed(&mut self, now: Instant) {
        self.asked.clear();
        self.renew_at = Some(now.max(self.began + jittered(RETRY)));
    }

    pub fn request(&mut self, link: &mut Link) -> Request<'static> {
        let challenge = link.offered.take().unwrap_or_else(Challenge::new);
        self.asked.retain(|(asked, _)| *asked != link.id);
        self.asked.push((link.id, challenge));
        let nonce = challenge.nonce;
        let roster = self.held.as_ref().map(|held| held.terms.roster);
        let seen = self.is_in_doubt.then(|| Seen {
            version: self.seen,
            height: self.confirmed_height().unwrap_or(0),
            branch: self.branch,
            earlier: self.earlier,
        });
        let signer = self.trust.signer;
        Request::Lease {
            nonce,
            roster,
            signer,
            seen,
        }
    }

    /// † What it was given before its first lease counts too.
    fn place(&self) -> Option<Place> {
        let leased = self.held.as_ref().map(|Held { terms, .. }| Place {
            era: terms.era,
            epoch: terms.epoch,
            height: terms.height,
        });
        let vouched = self.vouched.as_ref().filter(|_| self.seen > 0);
        leased.or(vouched.map(|(it, _)| Place {
            era: (self.seen >> ERA_SHIFT) as u32,
            epoch: it.epoch,
            // The beacon's may be ahead of a lease's.
            height: 0,
        }))
    }

    /// Returns the roster that now holds, or `None` for a new branch that must be asked about first.
    pub fn accept(
        &mut self,
        link: LinkId,
        (lease, branch): (&Lease, Option<BranchId>),
        update: &RosterUpdate,
        now: Instant,
    ) -> Result<Option<Arc<Roster>>, Error> {
        let refuse = |why: &str| Error::new(Code::Unavailable, why);
        let forged =
            || refuse("a node sent a lease that the registry did not sign for this client");
        let asked = self.asked.iter().find(|(asked, ..)| *asked == link);
        let &(_, Challenge { nonce, made }) = asked.ok_or_else(forged)?;
        let terms = lease.verify(&nonce, &self.trust.registry, &self.trust.cluster);
        let terms = terms.map_err(|_| forged())?.clone();
        let held = self.held.as_ref();
        let before = self.place();
        if before.is_some_and(|it| it.is_ahead_of(&terms)) {
            return Err(refuse(
                "the registry is behind what this client has seen. Run `kedge recover` if `kedge status` says so; \
                 otherwise bring back newer disks, or restart this client to accept the loss",
            ));
        }
        // † A leap from old disks can land among the epochs that they have lost.
        let is_renamed = self.branch.zip(branch).is_some_and(|(old, new)| old != new);
        // † Its epoch and height may have passed those that this client saw on another.
        if !self.is_in_doubt && (is_renamed || before.is_some_and(|it| it.has_leapt_to(&terms))) {
            return Ok(None);
        }
        let roster = match held {
            Some(held) if held.terms.roster == terms.roster => Some(held.roster.clone()),
            Some(held) => self
                .trust
                .roster(terms.roster, || update.apply(&held.roster)),
            None => (self.trust).roster(terms.roster, || update.apply(&Roster::default())),
        };
        let roster =
            roster.ok_or_else(|| refuse("a node sent a roster that is not the lease's"))?;

        // A little early, by chance, so that clients that started together drift apart.
        let interval = LEASE_RENEWAL.mul_f32(random(|rng| rng.random_range(0.9..1.0)));
        let mut wait = interval.saturating_sub(uptime().saturating_sub(made));
        if !std::mem::take(&mut self.was_used) {
            wait = until_just_before_a_beat(unix_ms().unwrap_or(0), wait);
        }
        self.renew_at = Some(now + wait);
        if let branch @ Some(_) = self.branch.take_if(|_| self.is_in_doubt) {
            let (epoch, height) = (self.epoch(), self.height());
            self.earlier.get_or_insert(Extent {
                epoch,
                height,
                branch,
            });
        }
        self.held = Some(Held {
            terms,
            roster: roster.clone(),
            ends: made + LEASE_LIFETIME,
        });
        self.asked.clear();
        (self.trouble, self.is_in_doubt) = (None, false);
        self.check();
        Ok(Some(roster))
    }

    /// With the lease that it has just accepted.
    pub fn on_members_word(&mut self, format: Format, branch: Option<BranchId>) {
        (self.format, self.branch) = (Some(format), branch.or(self.branch));
    }
}

/// Where the registry stood when this client last heard from it.
#[derive(Clone, Copy)]
struct Place {
    era: u32,
    epoch: u64,
    height: u64,
}

impl Place {
    /// Only a recovery, which raises the era, may lower the height.
    fn is_ahead_of(&self, new: &LeaseTerms) -> bool {
        new.epoch < self.epoch || (new.era, new.height) < (self.era, self.height)
    }

    /// Only a cold start or a recovery of the registry leaps so far.
    fn has_leapt_to(&self, new: &LeaseTerms) -> bool {
        match new.era == self.era {
            true => new.epoch - self.epoch >= LEAPS.start,
            false => new.epoch >> ERA_SHIFT > 0,
        }
    }
}

/// Idle clients' renewals wait at their node for its beat anyway. Sent together just before it, they wake the node once.
fn until_just_before_a_beat(now_ms: u64, at_most: Duration) -> Duration {
    const LEAD_MS: u64 = 8;
    let late_ms = (now_ms + at_most.as_millis() as u64 + LEAD_MS) % RENEWAL_BEAT.as_millis() as u64;
    at_most.saturating_sub(Duration::from_millis(late_ms))
}

fn version_in(reply: &Reply<'_>) -> Option<u64> {
    match reply {
        Reply::Secret { version, .. } | Reply::Reached(version) => Some(*version),
        Reply::Page(page) | Reply::Found(Found::Names(page)) => Some(page.version),
        Reply::Found(Found::Secrets(secrets)) => Some(secrets.version),
        Reply::Found(Found::History(history)) => history.as_ref().map(|it| it.version),
        Reply::Written(outcome) => outcome.into_result().ok(),
        Reply::Changes { changes, .. } => changes.last().map(|it| it.version),
        _ => None,
    }
}

#[test]
fn idle_clients_renew_together_and_never_later() {
    for now_ms in 6400..6600 {
        let wait = until_just_before_a_beat(now_ms, LEASE_RENEWAL);
        assert!(wait <= LEASE_RENEWAL && wait > LEASE_RENEWAL - RENEWAL_BEAT);
        assert_eq!((now_ms + wait.as_millis() as u64) % 64, 56);
    }
}
