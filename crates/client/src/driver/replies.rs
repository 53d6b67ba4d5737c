//! What the driver does with each reply, and with a link that breaks.

use std::{
    collections::hash_map::Entry,
    sync::atomic::Ordering::SeqCst,
    task::{Context, Poll},
    time::Duration,
};

use kedge_core::{
    error::{Code, Reason},
    format::Format,
    frames::{self, Change, Reply, ReplyFrame, Request},
    write::Outcome,
};
use tokio::{sync::mpsc, time::Instant};

use super::{
    Answer, Driver, Operation,
    asker::another_app,
    call::Call,
    connection::explain,
    link::{Arrival, Health, LinkId, PING_ID, Pace, Whose},
};
use crate::{Changes, Error, Written, surroundings::unix_ms};

/// A watcher that falls further behind is cut off, and resumes from its last version.
const WATCH_BACKLOG: usize = 256;
/// In between, a node counts a watch's date on by its own timer, which its host can slow.
const TELL_TIME_EVERY: Duration = Duration::from_secs(15);
/// How nodes of every release begin that refusal.
const HAS_EXPIRED: &str = "this certificate has expired";

impl Driver {
    /// Returns whether there may be more to read at once.
    pub(super) fn receive(&mut self, cx: &mut Context<'_>) -> bool {
        let mut more = false;
        for index in 0..self.pool.links.len() {
            let connection = &mut self.pool.links[index].connection;
            let before = connection.inbox.len();
            let read = connection.poll_read(cx);
            if connection.inbox.len() > before {
                self.read_frames(index);
            }
            more |= read.is_ready();
            if let Poll::Ready(Err(error)) = read {
                let link = &mut self.pool.links[index];
                link.broken = Some(explain(&link.address, &error));
            }
        }
        // After the replies, which may show a dial to be needless.
        if self.pool.poll_dials(cx, self.lease.epoch()) {
            self.wake_starved(Instant::now());
            more = true;
        }
        self.follow_app();
        self.close_former_links();
        // A node may have taken a datagram, and then have refused the certificate of a new stream.
        for link in self.pool.links.iter().filter(|it| it.broken.is_some()) {
            for (&id, call) in self.calls.iter_mut().filter(|it| it.1.awaits(link.id)) {
                call.in_doubt |= link.connection.may_have_lost(id).is_some();
            }
        }
        while let Some((link, error, unsent)) = self.pool.take_broken() {
            self.link_lost(link, &error, &unsent, Instant::now());
        }
        more
    }

    fn follow_app(&mut self) {
        if self.pool.links.iter().all(|it| it.whose != Whose::Anothers) {
            return;
        }
        let (now, former) = (Instant::now(), self.pool.app.clone());
        if !self.pool.follow_app(now) {
            return;
        }
        let mut learnt = self.learnt.app.lock();
        learnt.clone_from(&self.pool.app);
        self.learnt.app_changes.fetch_add(1, SeqCst);
        drop(learnt);
        let app = self.pool.app.as_deref();
        // † One write would otherwise apply in both apps.
        for call in self.calls.values_mut().filter(|it| it.is_a_sent_write()) {
            call.stranded = true;
            call.asker.settle_on(former.as_ref());
        }
        let ended = (self.calls.iter()).filter(|(_, it)| !it.stranded && !it.asker.may_be(app));
        for id in Vec::from_iter(ended.map(|it| *it.0)) {
            self.finish(id, Err(another_app()), now);
        }
        // No node serves under the next lease's epoch until it has heard of the new mapping.
        if former.is_some() {
            self.lease.retry_now(now);
        }
        self.wake_starved(now);
    }

    /// A write that ended as unknown would be repeated by its caller, in the new app.
    fn close_former_links(&mut self) {
        for link in self
            .pool
            .links
            .iter_mut()
            .filter(|it| it.whose == Whose::Former)
        {
            let is_awaited = self
                .calls
                .values()
                .any(|it| it.stranded && it.awaits(link.id));
            // A new stream may be the new app's.
            if !is_awaited || link.connection.wants_stream() {
                link.retire();
            }
        }
    }

    pub(super) fn finish(&mut self, id: u64, result: Result<Answer, Error>, now: Instant) {
        let Some(mut call) = self.calls.remove(&id) else {
            return;
        };
        call.asker.settle_on(self.pool.app.as_ref());
        match (call.caller.take(), result) {
            (Some(caller), Err(error)) if call.may_have_applied() => {
                let why = format!(
                    "the write may have been applied, so repeat it unchanged, before any other write to its names: {error}"
                );
                let _ = caller.send(Err(Error::new(Code::OutcomeUnknown, why)));
            }
            (Some(caller), result) => drop(caller.send(result)),
            (None, Ok(_)) => self.wake_starved(now),
            (None, Err(error)) => self.renewal_failed(error, now),
        }
    }

    fn read_frames(&mut self, index: usize) {
        let now = Instant::now();
        self.lease.check();
        let mut inbox = std::mem::take(&mut self.pool.links[index].connection.inbox);
        let mut done = 0;
        while self.pool.links[index].broken.is_none() {
            match frames::decode(&inbox[done..]) {
                Ok(Some((frame, length))) => {
                    done += length;
                    self.handle(index, ReplyFrame::normalized(frame), now);
                }
                Ok(None) => break,
                Err(error) => self.reject(index, &error.to_string()),
            }
        }
        inbox.drain(..done);
        let link = &mut self.pool.links[index];
        link.arrival = Arrival::of(&inbox, link.arrival.filter(|_| done == 0), now);
        link.connection.inbox = inbox;
        // It may be a copy of one that is coming already.
        if link.arrival.is_some_and(|it| it.began == now) {
            let is_hedged = |it: &&mut Call| it.awaits(link.id) && it.open().count() > 1;
            let calls = self
                .calls
                .values_mut()
                .filter(|it| it.operation.may_get_a_page());
            calls.filter(is_hedged).for_each(|it| it.due = now);
            self.wake_by(now);
        }
    }

    fn handle(&mut self, index: usize, ReplyFrame { id, reply }: ReplyFrame<'_>, now: Instant) {
        if let (0, Reply::Status(app)) = (id, &reply) {
            self.pool.links[index].app = Some((*app).into());
        }
        if self.pool.note_app(index) {
            self.follow_app();
            self.wake_starved(now);
        }
        let link = &mut self.pool.links[index];
        if let Reply::Queue { ms } = reply {
            return link.stated(Duration::from_millis(ms.into()), now);
        }
        if let Reply::Starved = reply {
            return link.starved(now);
        }
        match reply {
            Reply::Check { ms } => return link.told_check(Duration::from_millis(ms.into())),
            Reply::Keys(_) | Reply::Pong | Reply::Leased { .. } => link.take_check(),
            _ => {}
        }
        if let Reply::Spacing { ms } = reply {
            return self.pool.space(index, Duration::from_millis(ms.into()));
        }
        if let (0, Reply::Status(_)) = (id, &reply) {
            return;
        }
        if let Reply::Wait { ms } = reply {
            match ms {
                0 => self.called_back(index, now),
                _ => self
                    .pool
                    .pause(index, Duration::from_millis(ms.into()), now),
            }
            return self.pool.call_off_search();
        }
        let refused = matches!(&reply, Reply::Error(error) if is_refusal(error));
        if !refused && !link.answers(now) {
            self.pool.credit.found(0);
        }
        link.replied(id, !refused, now);
        if matches!(reply, Reply::Written(_)) {
            link.wrote = Some(now);
        }
        // Only a node in a roster that is leased now may answer.
        let member = match link.whose {
            Whose::Former if self.calls.get(&id).is_some_and(|it| it.stranded) => {
                link.member.map(|it| it.node)
            }
            _ => link.node(),
        };
        let member = member.filter(|_| self.lease.is_good());
        let link = link.id;
        if member.is_some() {
            self.lease.note(&reply);
        }
        let is_stale =
            matches!(&reply, Reply::Error(error) if error.reason == Some(Reason::StaleLease));
        if is_stale && member.is_some() {
            self.lease.on_new_branch(now);
        }
        match reply {
            Reply::GoingAway => return self.pool.going_away(index, now),
            Reply::Directions(addresses) => {
                return match self.calls.get_mut(&id).filter(|call| call.awaits(link)) {
                    Some(call) => call.follow(&addresses, &mut self.pool, now),
                    None => self.pool.directed(addresses),
                };
            }
            _ if id == PING_ID => {
                let is_relief = reply == Reply::Pong && self.pool.relieves_home(index, now);
                (self.pool).ponged(index, reply == Reply::Pong, self.lease.is_good(), now);
                if is_relief {
                    (self.calls.values_mut()).for_each(|call| call.leave_silent(&self.pool, now));
                    self.wake_starved(now);
                }
                return;
            }
            _ => {}
        }
        let Some(call) = self.calls.get_mut(&id).filter(|call| call.awaits(link)) else {
            return match reply {
                Reply::Changes { changes, through } => self.feed(index, id, changes, through),
                Reply::Error(error) => self.end_watch(link, id, error.into()),
                _ => {}
            };
        };
        let pace = call.operation.pace();
        if pace == Pace::Lease {
            return self.handle_lease(index, id, reply, now);
        }
        let Some(node) = member else {
            let lapsed = Error::new(
                Code::OutcomeUnknown,
                "the lease lapsed, or the app changed, before the answer",
            );
            self.attempt_failed(id, link, lapsed, now);
            return self.renumber_watch(id);
        };
        let result = match (reply, &mut call.operation) {
            (Reply::Error(error), _) => {
                if !refused {
                    call.won(link, &mut self.pool, now);
                } else if error.code != Code::Overloaded && !is_stale {
                    self.pool.blame(index, pace, Health::Refusing, now);
                }
                return self.attempt_failed(id, link, Error::from(error).by(node), now);
            }
            (Reply::Written(Outcome::IdTooOld), Operation::Write(_)) => {
                return self.write_too_old(id, link, now);
            }
            (Reply::Written(outcome), Operation::Write(_)) => {
                // A receipt binds every attempt with this id. Losing the right to write does not.
                call.decided = outcome != Outcome::Forbidden;
                let version = outcome
                    .into_result()
                    .map_err(|error| Error::from(error).by(node));
                let added = outcome.added();
                version.map(|version| {
                    Answer::Written(Written {
                        version,
                        added,
                        parts: outcome.parts().unwrap_or_default(),
                        node,
                    })
                })
            }
            (Reply::Changes { changes, through }, Operation::Watch { .. }) => {
                let (feed, rest) = mpsc::channel(WATCH_BACKLOG + 1);
                self.watches.insert((link, id), feed);
                let first = Changes {
                    changes,
                    through,
                    node,
                };
                let app = self.pool.links[index].app.clone();
                Ok(Answer::Watch(first, rest, app))
            }
            (reply, operation) => match operation.answer(reply, node) {
                Some(answer) => Ok(answer),
                None => return self.reject(index, "its reply does not fit the request"),
            },
        };
        call.won(link, &mut self.pool, now);
        self.finish(id, result, now);
    }

    fn called_back(&mut self, index: usize, now: Instant) {
        let link = &mut self.pool.links[index];
        link.called_back(now);
        self.pool.credit.called_back();
        for call in self.calls.values_mut().filter(|call| call.awaits(link.id)) {
            call.starved |= call.operation.pace().may_be_dropped();
        }
        self.pool.end_gathering(now);
        if !self.lease.is_good() {
            self.lease.retry_now(now);
        }
        self.wake_starved(now);
    }

    fn handle_lease(&mut self, index: usize, id: u64, reply: Reply<'_>, now: Instant) {
        let (link, had_lease) = (self.pool.links[index].id, self.lease.is_good());
        let accepted = match reply {
            // † With this lease, the client would send what such a cluster's nodes can't read.
            Reply::Leased { format, .. } if format < Format::OLDEST => {
                let why = format!(
                    "the cluster has format {format}, and this release needs {} or later; use release 0.6.0 until an admin has run `kedge format raise`",
                    Format::OLDEST
                );
                Err(Error::new(Code::Unavailable, why))
            }
            Reply::Leased {
                lease,
                roster,
                format,
                branch,
            } => {
                let roster = self.lease.accept(link, (&lease, branch), &roster, now);
                roster.map(|roster| roster.map(|it| (it, format, branch)))
            }
            Reply::Error(error) => Err(error.into()),
            _ => return self.reject(index, "its reply does not fit the request"),
        };
        match accepted {
            Ok(None) => {
                self.finish(id, Err(kedge_core::error::Error::stale_lease().into()), now);
                self.lease.on_new_branch(now);
            }
            Ok(Some((roster, format, branch))) => {
                if let Some(call) = self.calls.get_mut(&id) {
                    call.won(link, &mut self.pool, now);
                }
                // Its turn would otherwise bring nothing but the lease.
                if !had_lease {
                    self.pool.links[index].end_pause();
                }
                self.pool.set_roster(roster, now);
                // † The registry signs the lease but not the format or the branch, so only a member's word counts.
                let member = self.pool.links[index].member;
                match member {
                    Some(_) => self.lease.on_members_word(format, branch),
                    None => self.lease.retry_now(now),
                }
                *self.learnt.format.lock() = self.lease.format;
                self.learnt.epoch.store(self.lease.epoch(), SeqCst);
                self.finish(id, Ok(Answer::Nothing), now);
                if member.is_some() {
                    self.tell_format(now);
                }
            }
            Err(error) => {
                self.pool.blame(index, Pace::Lease, Health::Refusing, now);
                self.attempt_failed(id, link, error, now);
            }
        }
    }

    fn tell_format(&mut self, now: Instant) {
        let waiting = self
            .calls
            .iter()
            .filter_map(|(&id, call)| match call.operation {
                Operation::Format(since) => Some((id, since)),
                _ => None,
            });
        for (id, since) in Vec::from_iter(waiting) {
            // † A lease that was on its way already may be from before a raise.
            match self.lease.is_from(since) {
                true => self.finish(id, Ok(Answer::Nothing), now),
                false => self.lease.retry_now(now),
            }
        }
    }

    fn attempt_failed(&mut self, id: u64, link: LinkId, mut error: Error, now: Instant) {
        let Some(call) = self.calls.get_mut(&id) else {
            return;
        };
        let mut former = self.pool.links.iter_mut().filter(|it| it.outdated);
        // The end of a certificate that has been replaced says nothing of the present one.
        if error.message.starts_with(HAS_EXPIRED)
            && let Some(link) = former.find(|it| it.id == link)
        {
            link.retire();
            error = Error::new(Code::Unavailable, "it is moving to its new certificate");
        }
        if call.caller.is_none() {
            self.lease.trouble = Some(error.clone());
        }
        match call.failed(link, error, now) {
            Some(error) => self.finish(id, Err(error), now),
            None => self.wake_by(now),
        }
    }

    /// A new id is safe only if nothing can come of the old one.
    fn write_too_old(&mut self, id: u64, link: LinkId, now: Instant) {
        let error = Error::new(
            Code::Unavailable,
            "the write's id was too old to be checked",
        );
        self.attempt_failed(id, link, error.clone(), now);
        let Some(call) = self.calls.get_mut(&id) else {
            return;
        };
        if call.may_have_applied() {
            self.finish(id, Err(error), now);
        } else if let Operation::Write(write) = &mut call.operation {
            write.id = None;
            self.lease.retry_now(now);
        }
    }

    fn renewal_failed(&mut self, error: Error, now: Instant) {
        self.lease.renewal_failed(now);
        if error.code == Code::Forbidden {
            let waiting =
                (self.calls.iter()).filter(|it| !it.1.operation.may_go_under(&self.lease));
            for id in Vec::from_iter(waiting.map(|it| *it.0)) {
                self.finish(id, Err(error.clone()), now);
            }
        }
    }

    /// After any other error it resumes, and a node that agrees gives that error again.
    fn end_watch(&mut self, link: LinkId, id: u64, error: Error) {
        if let Some(feed) = self.watches.remove(&(link, id))
            && error.code == Code::TooOld
        {
            let _ = feed.try_send(Err(error));
        }
    }

    /// The node's watch goes on after the reply that was thrown away. Its next must not be taken for a retry's first.
    fn renumber_watch(&mut self, id: u64) {
        if let Entry::Occupied(call) = self.calls.entry(id)
            && matches!(call.get().operation, Operation::Watch { .. })
        {
            let mut call = call.remove();
            call.forget_attempts();
            self.last_id += 1;
            self.calls.insert(self.last_id, call);
        }
    }

    fn feed(&mut self, index: usize, id: u64, changes: Vec<Change>, through: u64) {
        let link = &mut self.pool.links[index];
        link.connection.keep_stream();
        let member = link.node().filter(|_| self.lease.is_good());
        let fed = self.watches.get(&(link.id, id)).zip(member);
        let fed = fed.is_some_and(|(feed, member)| {
            let changes = Changes {
                changes,
                through,
                node: member,
            };
            // The last place is for the error that may end it.
            feed.capacity() > 1 && feed.try_send(Ok(changes)).is_ok()
        });
        if !fed {
            self.watches.remove(&(link.id, id));
            link.send(id, self.lease.epoch(), Request::Cancel);
        } else if link.heard - link.told_time >= TELL_TIME_EVERY
            && let Some(clock_ms) = unix_ms()
        {
            link.told_time = link.heard;
            link.send(id, self.lease.epoch(), Request::clock(clock_ms));
        }
    }

    fn reject(&mut self, index: usize, why: &str) {
        let link = &mut self.pool.links[index];
        let why = format!("{:?}: {why}", link.address);
        link.broken = Some(Error::new(Code::Unavailable, why));
    }

    fn link_lost(&mut self, link: LinkId, error: &Error, unsent: &[u64], now: Instant) {
        self.watches.retain(|&(its, _), _| its != link);
        let lost = self.calls.iter_mut().filter(|(_, call)| call.awaits(link));
        let lost = lost.map(|(&id, call)| {
            // A node that refused the certificate has read nothing that came after it.
            call.in_doubt |= error.code != Code::Forbidden && !unsent.contains(&id);
            (id, call.caller.is_none())
        });
        let is_alone = (self.pool.links.iter()).all(|it| it.health == Health::Untried);
        for (id, is_lease) in lost.collect::<Vec<_>>() {
            // One link's refusal of a new certificate is no verdict on a call that others can serve.
            let code = if is_lease || is_alone {
                error.code
            } else {
                Code::Unavailable
            };
            self.attempt_failed(id, link, Error::new(code, &error.message), now);
        }
    }
}

/// Whether the node declined to answer, as opposed to answering "no".
fn is_refusal(error: &kedge_core::error::Error) -> bool {
    let declines = matches!(
        error.code,
        Code::Unavailable | Code::OutcomeUnknown | Code::Overloaded
    );
    declines && error.reason != Some(Reason::ClocksDisagree)
}
