//! The client's connections: which to open, which to use, and which to close.
//!
//! At rest there are three: one in use and a warm spare in the home region, and a refuge in the next
//! nearest. A [crowd](crowd) keeps a second refuge. More are opened only when all of those have failed a request, and closed when they fall idle.

mod apps;
mod crowd;
mod dials;
mod gate;
mod ignored;
mod login;
mod means;
mod rest;
mod roll_call;
mod scouts;
mod search;
mod seeds;
mod upkeep;

use std::{
    net::IpAddr,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use kedge_core::{
    error::Code,
    frames::MAX_DIRECTIONS,
    hello::Need,
    ids::{IncarnationId, NodeId},
    lease::{LEASE_RENEWAL, Roster},
};
use rustls::ClientConfig;
use tokio::time::Instant;

pub(crate) use self::seeds::replicas_among;
use self::{
    dials::{Dial, Search},
    seeds::Seeds,
};
use super::{
    atlas::Atlas,
    beacon::Beacon,
    connection::explain,
    credit::Credit,
    link::{Fresh, Health, Link, LinkId, Pace},
};
use crate::{Credential, Error, Trust, config::Setting, surroundings::jittered};

/// Bounds what a fleet costs the nodes in an outage, when every client looks for more.
const MAX_LINKS: usize = 5;
/// A node that leaves a ping unanswered for this long is taken for dead.
const SILENCE: Duration = Duration::from_secs(3);
/// How long a slow or refusing node rests between pings.
const PROBATION: Duration = Duration::from_secs(1);
/// A little over a confirm across regions. A node that was slow to shake hands gets longer, so that a
/// rush of new clients does not dial more.
const FIRST_LEASE_PATIENCE: Duration = Duration::from_millis(110);
/// While no node answers, none is to blame, and new links would only bring handshakes when they wake.
const STALL: Duration = Duration::from_secs(12);
const UPKEEP_BUSY: Duration = Duration::from_millis(250);
/// Until it has a refuge, the loss of its region makes a client late. But a short job needs none.
const FIRST_REFUGE: Duration = Duration::from_secs(1);
/// Long enough that a dead region is seldom dialled.
const REFUGE_INTERVAL: Duration = Duration::from_secs(8);

pub(super) struct Pool {
    pub links: Vec<Link>,
    /// Why the last connection failed.
    pub trouble: Option<Error>,
    pub credit: Credit,
    /// The one that the client now is.
    pub app: Option<Arc<str>>,
    search: Search,
    way: gate::Way,
    roll_call: Option<roll_call::RollCall>,
    dials: Vec<Dial>,
    scouts: scouts::Scouts,
    activity: rest::Activity,
    atlas: Atlas,
    trust: Arc<Trust>,
    tls: Arc<ClientConfig>,
    source: Option<IpAddr>,
    seeds: Seeds,
    login: Option<Box<login::Login>>,
    /// Whether the last dial that could open its session in datagrams did.
    opens: bool,
    /// The members whose last such dial did not, with their regions.
    unopened: Vec<(IncarnationId, usize)>,
    /// While there is no lease, and the first node has not given one.
    beacon: Option<Beacon>,
    vouched: Vec<(IncarnationId, NodeId)>,
    /// The first that a node gave. They are followed once, so that no node can keep the client from its seeds.
    directions: Option<Vec<String>>,
    last_id: LinkId,
    /// Dials that have not been polled yet.
    unpolled: bool,
    upkeep_at: Instant,
    warm_up_at: Option<Instant>,
    survey_at: Instant,
    refuge_at: Instant,
    has_sought_refuge: bool,
    /// When silence last had an excuse: all links were silent together, or some node was busy.
    deaf_at: Instant,
    /// When it last suspected that UDP is blocked.
    doubted: Option<Instant>,
    /// Twice as far off as the end of the last pause that came with a useful answer.
    paced_until: Instant,
    /// When the last request was made, unless a pause has ended since.
    requested: Option<Instant>,
    /// When the requests that are being gathered leave.
    gathered_at: Instant,
    /// While they wait for a deep queue to drain: since when there has seemed to be one.
    deep_since: Option<Instant>,
}

impl Pool {
    pub fn new(config: Setting, now: Instant) -> Self {
        Self {
            links: Vec::new(),
            trouble: None,
            app: None,
            dials: Vec::new(),
            scouts: scouts::Scouts::default(),
            activity: rest::Activity::new(now),
            atlas: Atlas::new(config.region),
            tls: config.tls,
            trust: config.trust,
            source: config.source,
            credit: Credit::new(now),
            beacon: None,
            vouched: Vec::new(),
            deaf_at: now,
            paced_until: now,
            requested: None,
            gathered_at: now,
            deep_since: None,
            doubted: None,
            directions: None,
            seeds: Seeds::new(config.seeds),
            login: None,
            opens: false,
            unopened: Vec::new(),
            last_id: 0,
            search: Search::new(now),
            way: gate::Way::default(),
            roll_call: None,
            unpolled: false,
            upkeep_at: now + UPKEEP_BUSY,
            warm_up_at: Some(now),
            survey_at: now,
            refuge_at: now + jittered(FIRST_REFUGE),
            has_sought_refuge: false,
        }
    }

    /// The index of the best link that `untried` allows, and how long to wait for it before trying another.
    pub fn choose(
        &self,
        pace: Pace,
        now: Instant,
        untried: impl Fn(&Link) -> bool,
        waiting: &[LinkId],
    ) -> Option<(usize, Duration)> {
        let usable = || (self.links.iter().enumerate()).filter(|(_, link)| link.can_take(pace));
        // A turn that will come is a better bet than a node that does not answer.
        let has_turn = self.awaits_pause(pace, &untried);
        let is_open = |link: &Link| !link.is_paused() && (!has_turn || link.answers(now));
        let usable = || usable().filter(|(_, link)| untried(link) && is_open(link));
        // A region fails as one, so its third link is a poor bet. For what waits on the registry
        // anyway, the trip abroad is short beside a second wait at home. But a crowd's derives have
        // had their last chances there, and more copies would fill the other regions' networks.
        let stays = self.credit.is_in_a_crowd() || self.links.iter().all(|it| it.check.is_zero());
        let enough = 1 + usize::from(pace == Pace::Instant && stays);
        let is_crowded = |link: &Link| {
            let alike = |it: &&Link| waiting.contains(&it.id) && it.region() == link.region();
            waiting.len() >= enough && self.links.iter().filter(alike).count() >= enough
        };
        let rank = |link: &Link| {
            let is_poor_bet = link.health >= Health::Refusing || is_crowded(link);
            (
                is_poor_bet && !waiting.is_empty(),
                pace == Pace::Lease && link.offered.is_none(),
                // Probes are few, so such links take turns.
                link.seems_down(now).then_some(link.used),
                link.preference(pace, now),
            )
        };
        let (index, best) = usable().min_by_key(|(_, link)| rank(link))?;
        // Judged by its peers too: one slow node is hedged early, but a busy cluster is not.
        let peers = usable().filter(|(_, link)| link.health <= best.health);
        let usual = peers.filter_map(|(_, link)| link.usual_wait(pace)).min();
        let ((mut least, mut most), mut check) = (pace.patience(), Duration::ZERO);
        if pace == Pace::Instant {
            let neighbours = self.links.iter().filter(|it| it.region() == best.region());
            check = neighbours.fold(best.check, |least, it| least.min(it.check));
            let nearest = self.best_timed(best);
            least = least.max(self.least_patience(nearest)).min(most);
            most = most.min(nearest.prompt()).max(least);
        } else if pace == Pace::Read {
            most = most.min(self.most_read_patience(best));
        }
        let patience = match self.atlas.is_blank() && pace == Pace::Lease {
            true => (FIRST_LEASE_PATIENCE + 2 * best.connection.handshake).min(most),
            false => usual.unwrap_or(most / 2).clamp(least, most),
        };
        Some((index, check + patience))
    }

    /// The link to go by, for this one's distance. A spare is seldom timed, and its neighbour all the time.
    pub fn best_timed<'a>(&'a self, link: &'a Link) -> &'a Link {
        let neighbours = self.links.iter().filter(|it| it.region() == link.region());
        neighbours.min_by_key(|it| it.quickest).unwrap_or(link)
    }

    /// Whether some link that `untried` allows will take a request once its pause is over.
    pub fn awaits_pause(&self, pace: Pace, untried: impl Fn(&Link) -> bool) -> bool {
        (self.links.iter()).any(|link| link.is_paused() && link.can_take(pace) && untried(link))
    }

    /// Whatever its nodes ask, some turn comes soon enough for the client to keep its lease.
    pub fn pause(&mut self, index: usize, pause: Duration, now: Instant) {
        self.links[index].pause_for(pause, now);
        let asker = self.links[index].id;
        let renewals = self.links.iter().map(|link| now - link.renewed);
        let lease_age = renewals.fold(LEASE_RENEWAL, Duration::min);
        let answering = (self.links.iter_mut()).filter(|it| it.id == asker || it.answers(now));
        if let Some(next) = answering.min_by_key(|link| link.paused_until()) {
            next.pause = next.pause.map(|pause| pause.within_a_lease(lease_age, now));
        }
    }

    /// Returns whether any has ended.
    pub fn end_pauses(&mut self, now: Instant, has_new_request: bool) -> bool {
        let fresh = match has_new_request {
            true => Fresh::beside(self.requested.replace(now).map(|at| now - at)),
            false => Fresh::None,
        };
        // One turn carries all that waits, so the other nodes' are kept for later.
        let has_ended = (self.links.iter_mut()).any(|link| link.end_pause_by(now, fresh));
        if has_ended {
            (self.requested, self.gathered_at) = (None, now);
        }
        has_ended
    }

    /// A node that has just started has few clients, and may get all the others'. So the most crowded decides.
    pub fn space(&mut self, index: usize, spacing: Duration) {
        self.links[index].spacing = spacing;
        let widest = self.links.iter().map(|link| link.spacing).max();
        self.credit.set_spacing(widest.unwrap_or(spacing));
    }

    /// `spent` is the credit that a request took, if it went to other nodes first or found this one silent.
    pub fn answered(&mut self, index: usize, pace: Pace, spent: Option<u8>, now: Instant) {
        let link = &mut self.links[index];
        link.served(pace, now);
        // A ping would show it too, but that needs a probe, and waiting requests may take them all.
        link.end_refusal(pace, now);
        // A pong does not count: a node may give one, and then hang up on every request.
        self.search.served();
        match link.paused_until() {
            Some(until) => self.paced_until = self.paced_until.max(until + (until - now)),
            None => self.credit.earn(pace == Pace::Lease),
        }
        if !link.is_busy(now) {
            // Or one long pause would forbid every dial for up to 40 s, although its node has room again.
            self.paced_until = now + self.paced_until.saturating_duration_since(now) / 2;
            self.search.ignored = None;
            spent.inspect(|&spent| self.credit.found(spent));
        }
        self.note_distance(index);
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

    /// Dials the members at these addresses, unless it has links to them, and returns who they are.
    pub fn reach(&mut self, addresses: &[String], now: Instant) -> Vec<IncarnationId> {
        let addresses = addresses.iter().take(MAX_DIRECTIONS);
        let nodes = Vec::from_iter(addresses.filter_map(|it| self.atlas.at(it)));
        (nodes.iter()).for_each(|&node| self.dial_node(node, Need::Extra, now));
        nodes
    }

    pub fn index_of(&self, id: LinkId) -> Option<usize> {
        self.links.iter().position(|link| link.id == id)
    }

    pub fn link(&self, id: LinkId) -> Option<&Link> {
        self.links.iter().find(|link| link.id == id)
    }

    /// Whether some node says that its requests queue.
    pub fn is_busy(&self, now: Instant) -> bool {
        self.is_paced(now) || self.links.iter().any(|link| link.is_busy(now))
    }

    /// Whether a node that serves it is past capacity. It then sends nothing that can wait.
    pub fn is_paced(&self, now: Instant) -> bool {
        now < self.paced_until && !self.links.is_empty()
    }

    pub fn set_vouched(&mut self, members: Vec<(IncarnationId, NodeId)>) {
        self.vouched = members;
        self.rank_links();
    }

    /// Links to nodes that are not in the roster are closed.
    pub fn set_roster(&mut self, roster: Arc<Roster>, now: Instant) {
        (self.directions, self.beacon) = (None, None);
        self.call_off_search();
        self.vouched = Vec::new();
        self.seeds.forget_listed();
        self.links.iter_mut().for_each(|link| link.offered = None);
        if self.atlas.set_roster(roster, now) {
            self.credit.restore_dials();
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
        (self.tls, self.login) = (self.trust.tls(credential), None);
        self.dials.clear();
        self.links.iter_mut().for_each(|link| link.outdated = true);
        self.credit.restore_dials();
        (self.search, self.warm_up_at) = (Search::new(now), Some(now));
        self.upkeep_by(now);
    }

    pub fn ponged(&mut self, index: usize, serves: bool, is_leased: bool, now: Instant) {
        let link = &mut self.links[index];
        link.awaits_pong = false;
        link.timed(now - link.pinged, now);
        let was_serving = matches!(link.health, Health::Sound | Health::Slow);
        match serves {
            false if is_leased => {
                link.blame(Pace::Instant, Health::InDoubt, now);
                link.blame(Pace::Read, Health::InDoubt, now);
            }
            false => link.set_health(Health::Refusing, now),
            // A pong that was held up by the same pause proves nothing.
            true if link.health == Health::Slow && link.pinged < link.since => {}
            true => link.set_health(Health::Sound, now),
        }
        if link.health == Health::Sound {
            link.served(Pace::Instant, now);
            if !was_serving {
                link.served(Pace::Read, now);
                link.served(Pace::Write, now);
            }
            self.credit.found(0);
            self.atlas.forgive(link.connection.incarnation);
            self.call_off_search();
        }
        self.note_distance(index);
    }

    pub fn blame(&mut self, index: usize, pace: Pace, health: Health, now: Instant) {
        self.links[index].blame(pace, health, now);
        // Other requests that wait there may now move for nothing.
        self.credit.found(0);
        self.upkeep_by(now + PROBATION);
    }

    pub fn going_away(&mut self, index: usize, now: Instant) {
        let link = &mut self.links[index];
        if link.health != Health::Leaving {
            self.credit.refund_dial();
        }
        link.set_health(Health::Leaving, now);
        self.atlas.shun(link.connection.incarnation, now);
        self.upkeep_by(now);
    }

    /// Returns whether the driver must poll again at once.
    pub fn flush(&mut self, cx: &mut Context<'_>) -> bool {
        for index in 0..self.links.len() {
            // Or the turn would last for a round trip, and bring the more datagrams the longer the queue is.
            if let Some(pause) = self.links[index].take_turn() {
                self.pause(index, pause, Instant::now());
                self.links[index].await_verdict();
            }
        }
        for link in self.links.iter_mut().filter(|link| link.broken.is_none()) {
            if let Poll::Ready(Err(error)) = link.connection.poll_flush(cx) {
                link.broken = Some(explain(&link.address, &error));
            }
        }
        self.reopen();
        self.unpolled || self.links.iter().any(|link| link.broken.is_some())
    }

    /// With the writes that it has taken and never sent.
    pub fn take_broken(&mut self) -> Option<(LinkId, Error, Vec<u64>)> {
        let index = self.links.iter().position(|link| link.broken.is_some())?;
        let (link, now) = (self.links.swap_remove(index), Instant::now());
        let error = link.broken?;
        if !link.retired {
            // A node that has started again ends the old sessions.
            self.search.ignored = None;
            self.atlas.shun(link.connection.incarnation, now);
            self.failed(error.clone(), now);
        }
        Some((link.id, error, link.connection.unsent_writes))
    }

    pub fn upkeep_at(&self) -> Instant {
        self.upkeep_at
    }

    /// When it must next be kept up, a pause ends, or its scouts leave.
    pub fn due(&self) -> Instant {
        let pauses = self.links.iter().filter_map(Link::paused_until);
        (pauses.chain(self.scouts_due())).fold(self.upkeep_at, Instant::min)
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

    /// Whether it has a link to this node, or is making one.
    pub fn has(&self, node: IncarnationId) -> bool {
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

    fn failed(&mut self, error: Error, now: Instant) {
        tracing::debug!("a connection failed: {error}");
        // The login knows better what has gone wrong.
        if self.login.is_none() {
            self.trouble = Some(error);
        }
        self.search.missed(now);
        self.upkeep_by(match self.is_being_left(now) {
            true => self.search.paused_until,
            false => now + jittered(UPKEEP_BUSY),
        });
    }

    /// Whether the home nodes in use are going away, but for silent ones, so that another is needed before they close.
    fn is_being_left(&self, now: Instant) -> bool {
        let is_leaving = |link: &Link| link.health == Health::Leaving;
        let mut home = self.links.iter().filter(|link| link.is_home());
        home.clone().any(is_leaving) && home.all(|it| is_leaving(it) || it.seems_down(now))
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
        self.learn_way();
    }
}
