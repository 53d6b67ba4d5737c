//! The client's connections: which to open, which to use, and which to close.
//!
//! At rest there are three: one in use and a warm spare in the home region, and a refuge in the next
//! nearest. More are opened only when a request has run out of nodes to ask, and closed when they fall idle.

mod search;
mod seeds;
mod upkeep;

use std::{
    net::IpAddr,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use kedge_core::{
    error::Code,
    frames::MAX_DIRECTIONS,
    ids::{IncarnationId, NodeId},
    lease::Roster,
};
use rustls::ClientConfig;
use tokio::time::Instant;

use self::seeds::Seeds;
pub(crate) use self::seeds::replicas_among;
use super::{
    atlas::Atlas,
    beacon::Beacon,
    budget::Budget,
    connection::{Connection, explain},
    jittered,
    lease::Challenge,
    link::{Health, Link, LinkId, Pace},
};
use crate::{Config, Credential, Error, Trust};

/// Bounds what a fleet costs the nodes in an outage, when every client looks for more.
const MAX_LINKS: usize = 5;
/// A node that leaves a ping unanswered for this long is taken for dead.
const SILENCE: Duration = Duration::from_secs(3);
/// How long a slow or refusing node rests between pings.
const PROBATION: Duration = Duration::from_secs(1);
/// A little over a confirm across regions. A node that was slow to shake hands gets longer, so that a
/// rush of new clients does not dial more.
const FIRST_LEASE_PATIENCE: Duration = Duration::from_millis(110);
/// The most that a derive waits for a node, beyond its distance. Two such nodes then leave time for
/// another region, whatever an earlier stall has taught the client to expect.
const NEAR_PATIENCE: Duration = Duration::from_millis(40);
/// A node that closes a spare unanswered is crowded. A fleet that dialled on would swamp it with handshakes.
const TURNED_AWAY: Duration = Duration::from_secs(40);
const UPKEEP_BUSY: Duration = Duration::from_millis(250);
/// Long enough that a fleet's cold start is over first, and that a dead region is seldom dialled.
const REFUGE_INTERVAL: Duration = Duration::from_secs(8);
/// A failure doubles the back-off, but failed dials to the roster's nodes take this many to do so: after
/// a scale-in, most of the roster is gone while the rest is well.
const STEPS_A_DOUBLING: u32 = 4;

pub(super) struct Pool {
    pub links: Vec<Link>,
    /// Why the last connection failed.
    pub trouble: Option<Error>,
    pub budget: Budget,
    dials: Vec<Dial>,
    atlas: Atlas,
    trust: Arc<Trust>,
    tls: Arc<ClientConfig>,
    source: Option<IpAddr>,
    seeds: Seeds,
    /// While there is no lease, and the first node has not given one.
    beacon: Option<Beacon>,
    vouched: Vec<(IncarnationId, NodeId)>,
    /// The first that a node gave. They are followed once, so that no node can keep the client from its seeds.
    directions: Option<Vec<String>>,
    last_id: LinkId,
    /// Connections that have failed since a node last answered a ping, in steps of the back-off.
    failures: u32,
    /// Dials to the home region that have hung or found a node that refuses, since one there last served.
    fruitless_at_home: u32,
    /// Links given up for others, since a node last served.
    swaps: u32,
    swap_at: Instant,
    /// Whether the dials being made are for a request that waits.
    is_searching: bool,
    /// No spare is dialled before this, while some node serves.
    spares_at: Instant,
    /// Dials that have not been polled yet.
    unpolled: bool,
    reach_at: Instant,
    upkeep_at: Instant,
    warm_up_at: Option<Instant>,
    survey_at: Instant,
    refuge_at: Instant,
    /// When all links were last found silent together.
    deaf_at: Instant,
}

struct Dial {
    address: String,
    /// The node that should be there, and its region. Unknown for a seed.
    target: Option<(IncarnationId, usize)>,
    offered: Option<Challenge>,
    began: Instant,
    future: Pin<Box<dyn Future<Output = Result<Box<Connection>, Error>> + Send>>,
}

impl Pool {
    pub fn new(config: Config, now: Instant) -> Self {
        Self {
            links: Vec::new(),
            trouble: None,
            dials: Vec::new(),
            atlas: Atlas::new(config.region),
            tls: config.trust.tls(&config.credential),
            trust: config.trust,
            source: config.source,
            budget: Budget::new(now),
            beacon: None,
            vouched: Vec::new(),
            deaf_at: now,
            directions: None,
            seeds: Seeds::new(config.seeds),
            last_id: 0,
            failures: 0,
            fruitless_at_home: 0,
            swaps: 0,
            swap_at: now,
            is_searching: false,
            spares_at: now,
            unpolled: false,
            reach_at: now,
            upkeep_at: now + UPKEEP_BUSY,
            warm_up_at: Some(now),
            survey_at: now,
            refuge_at: now + jittered(REFUGE_INTERVAL),
        }
    }

    /// The best link that `untried` allows, and how long to wait for it before trying another.
    pub fn choose(
        &mut self,
        pace: Pace,
        now: Instant,
        untried: impl Fn(LinkId) -> bool,
        waiting: &[LinkId],
    ) -> Option<(&mut Link, Duration)> {
        let usable = || (self.links.iter().enumerate()).filter(|(_, link)| link.can_take(pace));
        let usable = || usable().filter(|(_, link)| untried(link.id));
        // A region fails as one, so its third link is a poor bet. For what waits on the registry
        // anyway, the trip abroad is short beside a second wait at home.
        let enough = if pace == Pace::Instant { 2 } else { 1 };
        let is_crowded = |link: &Link| {
            let region = |link: &Link| link.member.map(|member| member.region);
            let alike =
                |other: &&Link| waiting.contains(&other.id) && region(other) == region(link);
            waiting.len() >= enough && self.links.iter().filter(alike).count() >= enough
        };
        let rank = |link: &Link| {
            let is_poor_bet = link.health >= Health::Refusing || is_crowded(link);
            (
                is_poor_bet && !waiting.is_empty(),
                link.preference(pace, now),
            )
        };
        let (index, best) = usable().min_by_key(|(_, link)| rank(link))?;
        // Judged by its peers too: one slow node is hedged early, but a busy cluster is not.
        let peers = usable().filter(|(_, link)| link.health <= best.health);
        let usual = peers.filter_map(|(_, link)| link.usual_wait(pace)).min();
        let (least, mut most) = pace.patience();
        if pace == Pace::Instant {
            most = most.min(NEAR_PATIENCE.saturating_add(best.quickest.saturating_mul(2)));
        }
        let patience = match self.atlas.is_blank() && pace == Pace::Lease {
            true => (FIRST_LEASE_PATIENCE + 2 * best.connection.handshake).min(most),
            false => usual.unwrap_or(most / 2).clamp(least, most),
        };
        Some((&mut self.links[index], patience))
    }

    /// Whether some node is fetching a first lease that it has not been asked for.
    pub fn has_offer(&self) -> bool {
        let mut usable = self.links.iter().filter(|link| link.can_take(Pace::Lease));
        usable.any(|link| link.offered.is_some())
    }

    pub fn directed(&mut self, mut addresses: Vec<String>) {
        addresses.truncate(MAX_DIRECTIONS);
        if self.atlas.is_blank() && !addresses.is_empty() {
            self.directions.get_or_insert(addresses);
        }
    }

    pub fn index_of(&self, id: LinkId) -> Option<usize> {
        self.links.iter().position(|link| link.id == id)
    }

    pub fn set_vouched(&mut self, members: Vec<(IncarnationId, NodeId)>) {
        self.vouched = members;
        self.rank_links();
    }

    /// Links to nodes that are not in the roster are closed.
    pub fn set_roster(&mut self, roster: Arc<Roster>, now: Instant) {
        (self.directions, self.beacon) = (None, None);
        self.vouched = Vec::new();
        self.seeds.forget_listed();
        self.budget.restore();
        self.links.iter_mut().for_each(|link| link.offered = None);
        if self.atlas.set_roster(roster) {
            self.rank_links();
            self.upkeep_by(now + jittered(UPKEEP_BUSY));
            for index in 0..self.links.len() {
                self.note_distance(index);
            }
        }
        for link in self.links.iter_mut().filter(|link| link.member.is_none()) {
            let why = format!("{:?}: it is not a member of the cluster", link.address);
            link.broken
                .get_or_insert(Error::new(Code::Unavailable, why));
        }
    }

    pub fn set_credential(&mut self, credential: &Credential, now: Instant) {
        self.tls = self.trust.tls(credential);
        self.dials.clear();
        self.links.iter_mut().for_each(|link| link.outdated = true);
        (self.reach_at, self.warm_up_at) = (now, Some(now));
        self.upkeep_by(now);
    }

    pub fn ponged(&mut self, index: usize, serves: bool, now: Instant) {
        let link = &mut self.links[index];
        link.awaits_pong = false;
        link.quickest = link.quickest.min(now - link.pinged);
        match serves {
            false => link.set_health(Health::Refusing, now),
            // A pong that was held up by the same pause proves nothing.
            true if link.health == Health::Slow && link.pinged < link.since => {}
            true => link.set_health(Health::Sound, now),
        }
        if link.health == Health::Sound {
            self.budget.restore();
            self.atlas.forgive(link.connection.incarnation);
            (self.failures, self.swaps) = (0, 0);
            if link.is_home() {
                self.fruitless_at_home = 0;
            }
        }
        self.note_distance(index);
    }

    pub fn blame(&mut self, index: usize, pace: Pace, health: Health, now: Instant) {
        self.links[index].blame(pace, health, now);
        self.upkeep_by(now + PROBATION);
    }

    pub fn going_away(&mut self, index: usize, now: Instant) {
        let link = &mut self.links[index];
        link.set_health(Health::Leaving, now);
        self.atlas.shun(link.connection.incarnation, now);
        self.upkeep_by(now);
    }

    /// Returns whether any dial has ended, well or badly.
    pub fn poll_dials(&mut self, cx: &mut Context<'_>, epoch: u64) -> bool {
        self.unpolled = false;
        let before = self.dials.len();
        for index in (0..before).rev() {
            let Poll::Ready(result) = self.dials[index].future.as_mut().poll(cx) else {
                continue;
            };
            let (dial, now) = (self.dials.swap_remove(index), Instant::now());
            let found = result.as_ref().ok().map(|found| found.incarnation);
            if let Some((expected, _)) = dial.target.filter(|target| Some(target.0) != found) {
                self.atlas.shun(expected, now);
            }
            if dial
                .target
                .is_some_and(|(_, region)| Some(region) == self.atlas.home())
            {
                self.fruitless_at_home += u32::from(found.is_none() && now - dial.began > SILENCE);
            }
            match result {
                Ok(connection) => self.add_link(dial, connection, epoch, now),
                Err(error) if dial.target.is_some() => self.failed(error, 1, now),
                Err(error) => self.failed(error, STEPS_A_DOUBLING, now),
            }
        }
        self.dials.len() < before
    }

    /// Returns whether the driver must poll again at once.
    pub fn flush(&mut self, cx: &mut Context<'_>) -> bool {
        for link in self.links.iter_mut().filter(|link| link.broken.is_none()) {
            if let Poll::Ready(Err(error)) = link.connection.poll_flush(cx) {
                link.broken = Some(explain(&link.address, &error));
            }
        }
        self.unpolled || self.links.iter().any(|link| link.broken.is_some())
    }

    pub fn take_broken(&mut self) -> Option<(LinkId, Error)> {
        let index = self.links.iter().position(|link| link.broken.is_some())?;
        let (link, now) = (self.links.swap_remove(index), Instant::now());
        let error = link.broken?;
        if !link.retired {
            if link.heard == link.opened && !link.was_needed {
                self.spares_at = now + jittered(TURNED_AWAY);
            }
            self.atlas.shun(link.connection.incarnation, now);
            let was_warned = link.health == Health::Leaving;
            self.failed(
                error.clone(),
                if was_warned { 0 } else { STEPS_A_DOUBLING },
                now,
            );
        }
        Some((link.id, error))
    }

    pub fn upkeep_at(&self) -> Instant {
        self.upkeep_at
    }

    fn upkeep_by(&mut self, at: Instant) {
        self.upkeep_at = self.upkeep_at.min(at);
    }

    fn presence(&self, region: usize) -> usize {
        let links = self
            .links
            .iter()
            .filter_map(|link| Some(link.member?.region));
        let dials = self.dials.iter().filter_map(|dial| Some(dial.target?.1));
        links.chain(dials).filter(|&its| its == region).count()
    }

    fn has(&self, node: IncarnationId) -> bool {
        let mut targets = self.dials.iter().filter_map(|dial| dial.target);
        targets.any(|target| target.0 == node)
            || self.links.iter().any(|link| link.is_current_to(node))
    }

    fn next_in(&self, region: usize, now: Instant) -> Option<IncarnationId> {
        let candidates = self.atlas.candidates(region, now);
        candidates
            .map(|entry| entry.incarnation)
            .find(|&node| !self.has(node))
    }

    fn dial_in(&mut self, region: usize, now: Instant) {
        if let Some(node) = self.next_in(region, now) {
            self.dial_node(node);
        }
    }

    fn dial_node(&mut self, node: IncarnationId) {
        if let Some((entry, region)) = self.atlas.entry(node).filter(|_| !self.has(node)) {
            self.dial(entry.address.clone(), Some((node, region)));
        }
    }

    fn dial(&mut self, address: String, target: Option<(IncarnationId, usize)>) {
        // The nonce also tells a crowded node that this is no spare.
        let offered = (self.atlas.is_blank() || self.is_searching).then(Challenge::new);
        let nonce = offered.map(|offered| offered.nonce);
        let future = Connection::dial(address.clone(), self.source, self.tls.clone(), nonce);
        self.dials.push(Dial {
            address,
            target,
            offered,
            began: Instant::now(),
            future: Box::pin(future),
        });
        self.unpolled = true;
    }

    fn add_link(&mut self, dial: Dial, connection: Box<Connection>, epoch: u64, now: Instant) {
        let node = connection.incarnation;
        match self.links.iter_mut().find(|link| link.is_current_to(node)) {
            Some(old) if old.silence(now) > SILENCE => old.retire(),
            Some(_) => return,
            None => {}
        }
        self.last_id = self.last_id.wrapping_add(1);
        let mut link = Link::new(self.last_id, dial.address, connection, now);
        link.was_needed = dial.offered.is_some();
        link.offered = dial.offered.filter(|_| self.atlas.is_blank());
        link.ping(epoch, now);
        self.links.push(link);
        self.budget.restore();
        self.rank_links();
        // If this node refuses at once, the next need not wait for a dial that has already ended.
        if self.dials.is_empty() || !self.atlas.is_blank() {
            self.reach_at = self.reach_at.min(now + self.backoff());
        }
    }

    fn failed(&mut self, error: Error, steps: u32, now: Instant) {
        tracing::debug!("a connection failed: {error}");
        self.trouble = Some(error);
        self.failures = self.failures.saturating_add(steps);
        self.reach_at = now + self.backoff();
        self.upkeep_by(match self.is_being_left() {
            true => self.reach_at,
            false => now + jittered(UPKEEP_BUSY),
        });
    }

    /// Whether the home nodes in use are all going away, so that another is needed before they close.
    fn is_being_left(&self) -> bool {
        let mut home = self.links.iter().filter(|link| link.is_home()).peekable();
        home.peek().is_some() && home.all(|link| link.health == Health::Leaving)
    }

    fn doublings(&self) -> u32 {
        self.failures / STEPS_A_DOUBLING
    }

    fn backoff(&self) -> Duration {
        jittered(Duration::from_millis((1 << self.doublings().min(9)) - 1))
    }

    fn note_distance(&mut self, index: usize) {
        let link = &self.links[index];
        let member = link.member.filter(|_| link.quickest < Duration::MAX);
        if member.is_some_and(|member| self.atlas.measured(member.region, link.quickest)) {
            self.rank_links();
        }
    }

    fn rank_links(&mut self) {
        for link in &mut self.links {
            let key = link.connection.incarnation;
            link.member = self.atlas.member(key);
            link.vouched = self.vouched.iter().find(|it| it.0 == key).map(|it| it.1);
        }
    }
}
