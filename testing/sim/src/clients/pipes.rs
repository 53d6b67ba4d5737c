//! The nodes' ends of the library's connections and sessions. Each frame becomes one attempt at that node.

use std::{
    collections::BTreeSet,
    pin::pin,
    task::{Context, Poll, Waker},
    time::Duration,
};

use kedge_core::{
    error::{Code, Error},
    format::Format,
    frames::{self, Listed, Reply, ReplyFrame, Request, RequestFrame, RosterUpdate},
    lease::LEASE_LIFETIME,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};

use super::{
    datagrams::Datagrams,
    operation::{ClientEvent, Frame, Kind, LIBRARY_CLIENT, Served},
};
use crate::world::{Event, Pid, World};

const HEARTBEAT: Duration = Duration::from_millis(400);

pub(super) struct Pipe {
    node: Pid,
    stream: DuplexStream,
    datagrams: Datagrams,
    inbox: Vec<u8>,
    cancelled: BTreeSet<u64>,
}

impl Pipe {
    pub fn new(node: Pid, stream: DuplexStream, datagrams: Datagrams) -> Self {
        Self {
            node,
            stream,
            datagrams,
            inbox: Vec::new(),
            cancelled: BTreeSet::new(),
        }
    }

    /// Returns whether it is still open.
    fn fill(&mut self) -> bool {
        loop {
            match at_once(self.stream.read_buf(&mut self.inbox)) {
                Some(Ok(1..)) => {}
                read => return read.is_none(),
            }
        }
    }
}

impl World {
    pub(super) fn read_pipes(&mut self) {
        let numbers: Vec<_> = self.pipes().keys().copied().collect();
        for number in numbers {
            let node = self.pipes()[&number].node;
            let is_stormy = self.now < self.network.weather.until;
            let breaks = is_stormy && self.one_in(300);
            let is_up = self.processes[node].gate().is_some() && !breaks;
            let now = self.now;
            let pipe = self.pipes().get_mut(&number).expect("it was listed");
            let datagrams = pipe.datagrams.read(now, is_stormy);
            let is_open = (pipe.fill() || pipe.datagrams.is_open) && is_up;
            let streamed = [((std::mem::take(&mut pipe.inbox), now), false)];
            let posted = datagrams.into_iter().map(|it| (it, true));
            for ((bytes, sent_at), is_datagram) in streamed.into_iter().chain(posted) {
                let mut rest = &bytes[..];
                while let Some((frame, length)) =
                    frames::decode(rest).expect("the library wrote it")
                {
                    self.clients.datagram_requests += u64::from(is_datagram);
                    self.take_frame((number, is_datagram), node, sent_at, frame);
                    rest = &rest[length..];
                }
                assert!(rest.is_empty(), "the library writes whole frames");
            }
            if !is_open {
                self.pipes().remove(&number);
            }
        }
    }

    fn take_frame(
        &mut self,
        (pipe, is_datagram): (usize, bool),
        node: Pid,
        sent_at: Duration,
        RequestFrame {
            id, epoch, request, ..
        }: RequestFrame,
    ) {
        let (request, clock_ms) = request.undated();
        let (frame, mut write_id) = (
            Frame {
                pipe,
                id,
                epoch,
                is_datagram,
                clock_ms,
                has_roster: matches!(
                    request,
                    Request::Lease {
                        roster: Some(_),
                        ..
                    }
                ),
                seen: match request {
                    Request::Lease { seen, .. } => seen.unwrap_or_default(),
                    _ => Default::default(),
                },
            },
            None,
        );
        let known = |prefix: &str| if prefix.is_empty() { "" } else { "hot/" };
        let kind = match request {
            Request::Derive(derive) => Kind::Derive(derive.path.into()),
            Request::Lease { nonce, .. } => Kind::Lease(nonce),
            Request::Get { name, .. } => Kind::Get(name.into()),
            Request::List { prefix, .. } => Kind::List(known(prefix)),
            Request::Watch { prefix, after } => Kind::Watch(known(prefix), after.unwrap_or(0)),
            Request::Write { id, write } => {
                write_id = Some(id);
                Kind::Write(write)
            }
            Request::Cancel => {
                let pipe = self.pipes().get_mut(&pipe).expect("it was just read");
                pipe.cancelled.insert(id);
                return;
            }
            Request::Clock { .. } => return,
            Request::Ping => {
                let (process, client) =
                    (&mut self.processes[node], &self.clients.all[LIBRARY_CLIENT]);
                if process.gate().is_some() && process.backlog.is_none() {
                    let serves = process.port().serving.ping((*client.caller).clone());
                    self.reply(
                        frame,
                        serves.map_or_else(Reply::Error, |()| Reply::Pong),
                        None,
                    );
                }
                return;
            }
            _ => unreachable!("no simulated caller asks for it"),
        };
        let number = self.operation(LIBRARY_CLIENT, kind);
        let operation = &mut self.clients.operations[number];
        (operation.frame, operation.id) = (Some(frame), write_id);
        // All that is known of the lease is that it must still have been good when the frame was sent.
        let vouched_after = match operation.kind {
            Kind::Derive(_) | Kind::Write(_) => sent_at.saturating_sub(LEASE_LIFETIME),
            _ => self.now,
        };
        self.send_attempt(number, node, Some(epoch), vouched_after);
    }

    /// The next reply of a watch.
    pub(super) fn go_on_watching(&mut self, frame: Frame, prefix: &str, after: u64) {
        let pipe = self.pipes().get(&frame.pipe);
        if let Some(pipe) = pipe.filter(|it| !it.cancelled.contains(&frame.id)) {
            let (Frame { id, epoch, .. }, after, node) = (frame, Some(after), pipe.node);
            let request = Request::Watch { prefix, after };
            self.take_frame(
                (frame.pipe, false),
                node,
                self.now,
                RequestFrame::new(id, epoch, request),
            );
        }
    }

    pub(super) fn answer_frame(
        &mut self,
        frame: Frame,
        kind: &Kind,
        answer: Result<Served, Error>,
        reached: Option<u64>,
    ) {
        let reply = match &answer {
            Err(error) => Reply::Error(error.clone()),
            Ok(Served::Lease(leased)) => Reply::Leased {
                format: self
                    .oracle
                    .view()
                    .map_or(Format::OLDEST, |view| view.format),
                lease: leased.0.clone(),
                roster: RosterUpdate::Whole((*leased.1).clone()),
                branch: leased.2,
            },
            Ok(Served::Key(key)) => Reply::Keys(key),
            Ok(Served::Value(Some((version, value)))) => Reply::Secret {
                version: *version,
                value,
            },
            Ok(Served::Value(None)) => Reply::Error(Error::new(Code::NotFound, "no such secret")),
            Ok(Served::Page(page)) => Reply::Page(frames::Page {
                secrets: (page.secrets.iter().cloned())
                    .map(|(name, version)| Listed { name, version })
                    .collect(),
                next: page.next.clone(),
                version: page.version,
            }),
            Ok(Served::Written(outcome)) => Reply::Written(*outcome),
            Ok(Served::Changes(told)) => {
                if let Kind::Watch(prefix, _) = kind {
                    let next = ClientEvent::Watch(frame, prefix, told.through);
                    self.after(HEARTBEAT, Event::Client(next));
                }
                Reply::Changes {
                    changes: told.changes.clone(),
                    through: told.through,
                }
            }
        };
        self.reply(frame, reply, reached);
    }

    fn reply(
        &mut self,
        Frame {
            pipe,
            id,
            is_datagram,
            ..
        }: Frame,
        reply: Reply<'_>,
        reached: Option<u64>,
    ) {
        if let Some(pipe) = self.pipes().get_mut(&pipe) {
            let mut bytes = Vec::new();
            let ahead = reached.map(|version| (0, Reply::Reached(version)));
            for (id, reply) in ahead.into_iter().chain([(id, reply)]) {
                frames::encode(
                    &ReplyFrame { id, reply }.for_client(Format::NEWEST),
                    &mut bytes,
                );
            }
            match is_datagram {
                true => pipe.datagrams.write(&bytes),
                false => drop(at_once(pipe.stream.write_all(&bytes))),
            }
        }
    }

    fn pipes(&mut self) -> &mut std::collections::BTreeMap<usize, Pipe> {
        &mut self.clients.library.as_mut().expect("it runs").pipes
    }
}

pub(crate) fn at_once<T>(future: impl Future<Output = T>) -> Option<T> {
    match pin!(future).poll(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(result) => Some(result),
        Poll::Pending => None,
    }
}
