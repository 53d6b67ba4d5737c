//! Sessions that [open in datagrams](kedge_core::frames::datagram::opening).
//!
//! The reader only gathers their flights. The handshakes wait at a thread's door with those of connections.

use std::{
    io,
    sync::{Arc, OnceLock, atomic::Ordering::Relaxed},
    time::Duration,
};

use kedge_core::{
    crypto::SecretKey,
    frames::datagram::{
        opening::{Heard, Lobby, Visitor},
        pacer::Arrival,
        sieve::{self, Sieve},
    },
    limits::DEADLINE,
};
use kedge_service::Client;
use parking_lot::Mutex;
use tokio::time::timeout;

use super::{Datagrams, Port, answer, socket::Route};
use crate::{
    connections::Connections,
    tls::{Finished, Welcomed},
};

/// What a caller is told if the door turns it away.
const WAIT_FOR_TIME: Duration = Duration::from_secs(1);

pub(super) struct Openings {
    lobby: Mutex<Lobby<(Greeter, Box<Welcomed>)>>,
    greeters: OnceLock<Vec<Greeter>>,
}

/// A thread that shakes hands.
#[derive(Clone)]
struct Greeter {
    connections: Arc<Connections>,
    datagrams: Arc<Datagrams>,
}

impl Openings {
    pub fn new() -> Self {
        Self {
            lobby: Mutex::new(Lobby::new(SecretKey::random(&mut rand::rng()))),
            greeters: OnceLock::new(),
        }
    }
}

impl Port {
    /// With each thread's parts. The last reads first, so it shakes hands only if it is alone.
    pub fn take_openings(&self, connections: &[Arc<Connections>], datagrams: &[Arc<Datagrams>]) {
        let greeters = std::iter::zip(connections.iter().cloned(), datagrams.iter().cloned());
        let greeters = greeters.map(|(connections, datagrams)| Greeter {
            connections,
            datagrams,
        });
        let count = (connections.len() - 1).max(1);
        _ = self.openings.greeters.set(greeters.take(count).collect());
    }

    pub(super) fn expire_openings(&self) {
        self.openings.lobby.lock().expire(self.now());
    }
}

impl Datagrams {
    pub(super) fn take_opening(
        &self,
        datagram: &[u8],
        route: Route,
        waited: Duration,
        sieve: &Sieve,
    ) -> Option<()> {
        self.port.junk.lock().note(self.lane.seconds());
        // Anyone can send these, so a reader that is far behind spends nothing on them.
        let greeters = (self.port.openings.greeters.get()).filter(|_| waited < sieve::QUEUE)?;
        let (from, now) = (route.to.ip().to_canonical(), self.port.now());
        let heard = self.port.openings.lobby.lock().hear(datagram, from, now);
        match heard {
            None => {}
            Some(Heard::Reply(reply)) => route.send(&reply),
            // A new session would hold up its stop.
            Some(Heard::Hello(visitor, _)) if self.lane.service.is_draining() => {
                route.send(&visitor.decline())
            }
            Some(Heard::Hello(visitor, hello)) => {
                let greeter = &greeters[visitor.id as usize % greeters.len()];
                let welcome = greeter.clone().welcome(visitor, hello, route);
                greeter.datagrams.lane.strangers.spawn(welcome).detach();
            }
            Some(Heard::Finish(visitor, (greeter, welcomed), finish)) => {
                let arrival = Arrival::new(waited, Duration::ZERO, sieve);
                let line = greeter.datagrams.lane.strangers.clone();
                let finish = async move {
                    let meters = &greeter.datagrams.lane.meters;
                    let finished = welcomed.finish(&finish);
                    match finished.and_then(|it| greeter.let_in(it, route.clone(), arrival)) {
                        Some(()) => meters.handshakes.fetch_add(1, Relaxed),
                        None => {
                            route.send(&visitor.decline());
                            meters.handshakes_failed.fetch_add(1, Relaxed)
                        }
                    };
                };
                line.spawn(finish).detach();
            }
        }
        Some(())
    }
}

impl Greeter {
    async fn welcome(self, visitor: Visitor, hello: Vec<u8>, route: Route) {
        let (connections, port) = (self.connections.clone(), self.datagrams.port.clone());
        let turn = async |hello| connections.turn_at_the_door(visitor.address, hello).await;
        let welcome = connections.tls.welcome(&hello, turn, &connections.lane);
        let Ok(welcome) = timeout(DEADLINE, welcome).await else {
            return;
        };
        let mut lobby = port.openings.lobby.lock();
        let reply = match welcome {
            Ok((welcome, welcomed)) => lobby.welcome(visitor, &welcome, (self, welcomed)),
            Err(error) if error.kind() == io::ErrorKind::ResourceBusy => {
                lobby.put_off(visitor, WAIT_FOR_TIME)
            }
            Err(_) => visitor.decline(),
        };
        drop(lobby);
        route.send(&reply);
    }

    /// The finish had the address's token, so the session needs no other.
    fn let_in(&self, finished: Finished, route: Route, arrival: Arrival) -> Option<()> {
        let Finished {
            session,
            caller,
            greeting,
            frames,
        } = finished;
        let Datagrams {
            lane, port, beats, ..
        } = &*self.datagrams;
        let client = Client::new(lane.clone(), caller, greeting.hello.format)?;
        let client = client.for_session(lane.clone())?;
        let held = client.hold_unsent(frames.len())?;
        let remote = port.sessions.add(session, client.clone(), Some(route))?;
        let shared = (port.clone(), beats.clone());
        let answer = answer(
            remote,
            (frames, held),
            Some(greeting.into()),
            arrival,
            shared,
        );
        client.spawn(answer).detach();
        Some(())
    }
}
