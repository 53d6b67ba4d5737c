//! Finds a node for a plea. Each is tapped in turn, and dialled if no tap is answered at once, since UDP may be blocked.
//!
//! Only the nearest is asked to shake hands. But if none at home answers, a new client has no time for a trip
//! that only chooses one, so it *hurries*: the hellos follow the taps.
//!
//! Invariant: the client's own lag starts no hello, dial or query. They would add to it, and the answer is probably there.

use std::time::Duration;

use kedge_core::{
    beacon::MAX_NODES, error::Code, frames::datagram::opening::Fitness, timing::LONGEST_ROUND_TRIP,
};
use kedge_sockets::look_up;
use tokio::{
    net::TcpStream,
    time::{Instant, sleep_until, timeout},
};

use super::{
    hearing::{Hearing, LAG, Reached, Tapped},
    nearest::{Answer, Nearest},
};
use crate::{
    Error,
    driver::{HEAD_START, LoginCredit, Progress, SILENCE, explain, open_tcp},
};

/// Of so many nodes, one is probably at home.
const AT_ONCE: usize = 3;
/// Before the next so many are tapped: the shortest round trip inside a region.
const NEARBY: Duration = Duration::from_millis(2);
/// A busy node at home has answered by the first. Hellos after the second would be too late anyway.
const HURRY: (Duration, Duration) = (Duration::from_millis(15), Duration::from_millis(50));
/// A busy node's kernel takes a dial sooner than the node answers a tap, and the client would shake hands twice.
const FIRST_DIAL: Duration = Duration::from_millis(20);
/// An answer passes through so many tasks, each of which lags too.
const LAGS: u32 = 4;

/// With its round trip.
type Found = (String, Result<(Reached, Duration), Error>);

pub(super) struct Ways {
    hearing: Hearing,
    known: Vec<String>,
    /// Each spends credit.
    taps: Nearest<Box<Tapped>>,
    /// Those that have been tapped, and have not answered that.
    dials: Nearest<TcpStream>,
    /// Some node takes no opening.
    has_refusal: bool,
    /// From when it hurries, if it still may.
    hurry_at: Option<Instant>,
    /// Once it has woken late: until when that excuses the nodes.
    pub lags_until: Option<Instant>,
    /// Those that the driver knows to have hellos.
    hurried: Vec<String>,
    /// The first that has said that it is cut off, and when it is asked all the same. Only its handshake can say why a login fails.
    last_resort: Option<(Found, Instant)>,
}

impl Ways {
    pub fn new(addresses: Vec<String>, hearing: Hearing, hurries: bool) -> Self {
        let now = Instant::now();
        let mut ways = Self {
            hearing,
            known: Vec::new(),
            taps: Nearest::new(now),
            dials: Nearest::new(now + FIRST_DIAL),
            hurry_at: hurries.then_some(now + HURRY.0),
            lags_until: None,
            has_refusal: false,
            hurried: Vec::new(),
            last_resort: None,
        };
        ways.prefer(addresses);
        ways
    }

    /// Those that are new to it go next.
    pub fn prefer(&mut self, addresses: Vec<String>) {
        for address in addresses.into_iter().rev() {
            if !self.known.contains(&address) {
                self.known.push(address.clone());
                self.taps.waiting.push_front(address);
                self.taps.next_at = Instant::now();
            }
        }
    }

    /// It takes no opening.
    pub fn dial(&mut self, address: String) {
        if !self.dials.racing.contains(&address) {
            self.dials.waiting.retain(|it| *it != address);
            self.dials.waiting.push_front(address);
            (self.dials.next_at, self.has_refusal) = (Instant::now(), true);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.taps.is_empty() && self.dials.is_empty() && self.last_resort.is_none()
    }

    /// Dropping the future loses nothing.
    pub async fn next(&mut self, credit: &mut LoginCredit, may_dial: bool) -> Found {
        loop {
            let now = Instant::now();
            self.start_taps(credit, now);
            if may_dial && self.dial_at(credit, now).is_some_and(|at| at <= now) {
                self.start_dial(credit, now);
            }
            let is_over = self.taps.racing.is_empty();
            if let Some((found, _)) = self.last_resort.take_if(|it| is_over || it.1 <= now) {
                return found;
            }
            let dial_at = self.dial_at(credit, now).filter(|_| may_dial);
            let due = [
                self.taps.due(),
                dial_at,
                self.last_resort.as_ref().map(|it| it.1),
                self.hurry_at.filter(|at| *at > now),
            ];
            let due = due.into_iter().flatten().min().map(|at| at.max(now));
            tokio::select! {
                biased;
                Some(answer) = self.taps.answer() => {
                    self.note_lag(due);
                    if let Some(found) = self.take_tap(answer, credit) {
                        return found;
                    }
                }
                Some((address, dialled)) = self.dials.answer(), if may_dial => {
                    self.dials.next_at = Instant::now();
                    self.note_lag(due);
                    match &dialled {
                        Ok(_) => drop(self.dials.call_off()),
                        Err(error) => credit.dial_failed(error),
                    }
                    let dialled = dialled.map_err(|error| explain(&address, &error));
                    return (address, dialled.map(|(tcp, took)| (Reached::Dialled(tcp), took)));
                }
                () = sleep_until(due.unwrap_or(now)), if due.is_some() => self.note_lag(due),
                else => std::future::pending().await,
            }
        }
    }

    /// The others get their credit back, and wait for another race.
    pub fn call_off_all_but(&mut self, winner: &str, credit: &mut LoginCredit) {
        let mut losers = self.taps.call_off();
        self.last_resort.take().inspect(|_| credit.refund());
        drop(self.dials.call_off());
        for address in self.dials.waiting.drain(..).filter(|it| it != winner) {
            credit.refund();
            if !self.taps.waiting.contains(&address) {
                self.taps.waiting.push_back(address);
            }
        }
        self.taps.waiting.retain(|it| it != winner);
        if self.hurry_at.take().is_some_and(|at| at <= Instant::now()) {
            tokio::spawn(timeout(SILENCE, async move {
                while let Some(Ok((_, tapped))) = losers.join_next().await {
                    tapped.into_iter().for_each(|(it, _)| it.leave());
                }
            }));
        }
    }

    /// For a wake that was `due` then at the latest. It counts only once, since UDP may be blocked all the same.
    fn note_lag(&mut self, due: Option<Instant>) {
        let now = Instant::now();
        let lag = now - due.unwrap_or(now);
        if lag >= LAG && self.lags_until.is_none() {
            let until = now + (LAGS * lag).min(SILENCE);
            self.lags_until = Some(until);
            self.dials.next_at = self.dials.next_at.max(until);
            self.taps.next_at = self.taps.next_at.max(now + lag.min(SILENCE));
        }
    }

    fn hurry_at(&self, now: Instant) -> Option<Instant> {
        let is_in_time = |at: &Instant| now + HURRY.0 < *at + HURRY.1;
        (self.hurry_at).filter(|at| is_in_time(at) && self.lags_until.is_none())
    }

    fn start_taps(&mut self, credit: &mut LoginCredit, now: Instant) {
        while self.taps.due().is_some_and(|at| at <= now) {
            if let Err(later) = credit.spend(now) {
                self.taps.next_at = later;
                break;
            }
            // The beacon vouches for only so many.
            let hurry_at = (self.hurry_at(now)).filter(|_| self.taps.racing.len() < MAX_NODES);
            let hurry_at = hurry_at.map(|at| at.max(now));
            if self.dials.is_empty() {
                self.dials.next_at = self.dials.next_at.max(now + FIRST_DIAL);
            }
            self.dials
                .waiting
                .extend(self.taps.waiting.front().cloned());
            self.taps
                .start_next(|address| self.hearing.clone().tap(address, hurry_at));
            if self.taps.racing.len().is_multiple_of(AT_ONCE) {
                self.taps.next_at = (now + NEARBY).min(hurry_at.unwrap_or(now + NEARBY));
            }
        }
        let racing = self.taps.racing.iter().take(MAX_NODES);
        let hurries = self.hurry_at(now).is_some_and(|at| at <= now);
        if hurries && racing.clone().any(|it| !self.hurried.contains(it)) {
            self.hurried = racing.cloned().collect();
            self.hearing.report(Progress::Far(self.hurried.clone()));
        }
    }

    /// Once a replica has answered, UDP passes, and silent nodes are likelier behind a full network. There each dial costs several packets.
    fn dial_at(&self, credit: &LoginCredit, now: Instant) -> Option<Instant> {
        let is_silent = self.dials.racing.len() >= AT_ONCE || credit.is_ignored(now);
        let is_wary = credit.has_heard_replica && is_silent && !self.has_refusal;
        Some((credit.dial_at).max(self.dials.due()? + SILENCE * u32::from(is_wary)))
    }

    fn start_dial(&mut self, credit: &mut LoginCredit, now: Instant) {
        let (source, repeats) = (
            self.hearing.source,
            self.dials.racing.is_empty() && !credit.is_ignored(now),
        );
        credit.dialled(now);
        self.dials.next_at = now + HEAD_START;
        self.dials.start_next(|address| async move {
            let (found, began) = (look_up(&address).await?, Instant::now());
            Ok((open_tcp(found, source, repeats).await?, began.elapsed()))
        });
    }

    fn take_tap(
        &mut self,
        (address, tapped): Answer<Box<Tapped>>,
        credit: &mut LoginCredit,
    ) -> Option<Found> {
        let now = Instant::now();
        self.taps.next_at = now;
        let Ok((tapped, round_trip)) = tapped else {
            // Unless its dial has ended already.
            if self.dials.waiting.contains(&address) {
                self.dial(address);
            }
            return None;
        };
        self.dials.next_at = now + SILENCE;
        let (fitness, found) = (tapped.fitness, Ok((Reached::Tapped(tapped), round_trip)));
        if fitness == Fitness::Well {
            self.call_off_all_but(&address, credit);
            self.dials.next_at = now;
            return Some((address, found));
        }
        self.dials.waiting.retain(|it| *it != address);
        match self.last_resort {
            _ if fitness == Fitness::Full => {
                let full = Error::new(
                    Code::Unavailable,
                    format!("{address:?}: its network is full"),
                );
                return Some((address, Err(full)));
            }
            Some(_) => credit.refund(),
            None => self.last_resort = Some(((address, found), now + 2 * LONGEST_ROUND_TRIP)),
        }
        None
    }
}

#[cfg(test)]
mod tests;
