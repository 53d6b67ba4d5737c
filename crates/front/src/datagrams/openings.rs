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
        MAX_MESSAGE_BYTES, Message, Session,
        opening::{Fitness, Heard, Lobby, Visitor},
        pacer::Arrival,
        sieve::{self, Sieve},
    },
    hello::{Hello, Need},
    limits::DEADLINE,
    policy::Caller,
    wire,
};
use kedge_service::Client;
use parking_lot::Mutex;
use tokio::time::timeout;

use super::{
    Datagrams, Port, answer,
    early::{Early, Place},
    sessions,
    socket::Route,
};
use crate::{
    connections::Connections,
    tls::{Finished, Greeting, Judged, Welcomed},
};

/// A tap or a hello that has waited longer came during a stall, and its client has probably gone.
const STALE: Duration = sieve::QUEUE.saturating_mul(4);
/// What a caller is told if the door turns it away.
const WAIT_FOR_TIME: Duration = Duration::from_secs(1);

pub(super) struct Openings {
    lobby: Mutex<Lobby<Begun>>,
    greeters: OnceLock<Vec<Greeter>>,
    pub early: Arc<Early>,
}

/// A thread that shakes hands.
#[derive(Clone)]
struct Greeter {
    connections: Arc<Connections>,
    datagrams: Arc<Datagrams>,
}

struct Begun {
    greeter: Greeter,
    handshake: Box<Welcomed>,
    welcomed_at: Duration,
}

/// How a finish came.
struct Visit {
    visitor: Visitor,
    route: Route,
    arrival: Arrival,
    /// When its welcome left, and when it arrived.
    trip: (Duration, Duration),
}

impl Openings {
    pub fn new() -> Self {
        Self {
            lobby: Mutex::new(Lobby::new(SecretKey::random(&mut rand::rng()))),
            greeters: OnceLock::new(),
            early: Arc::default(),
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
        let (
            Openings {
                lobby, greeters, ..
            },
            service,
        ) = (&self.port.openings, &self.lane.service);
        self.port.junk.lock().note(self.lane.seconds());
        let greeters = greeters.get()?;
        let (from, now) = (route.to.ip().to_canonical(), self.port.now());
        let heard = lobby.lock().hear(datagram, from, now);
        match heard {
            None => {}
            Some(Heard::Reply(reply)) => route.send(&reply),
            // A new session would hold up its stop.
            Some(Heard::Tap(visitor) | Heard::Hello(visitor, _)) if service.is_draining() => {
                route.send(&visitor.decline())
            }
            Some(Heard::Tap(_)) if waited > STALE => {}
            Some(Heard::Tap(visitor)) => {
                let fitness = match !service.gate.is_informed() || service.gate.is_cut_off() {
                    true => Fitness::CutOff,
                    false => Fitness::behind(self.port.pacer.lock().sounder.wait(), visitor.id),
                };
                let here = lobby.lock().here(visitor, fitness);
                route.send(&here);
            }
            Some(Heard::Hello(visitor, _)) if waited > STALE => {
                let again = lobby.lock().put_off(visitor, Duration::ZERO);
                route.send(&again);
            }
            Some(Heard::Hello(visitor, hello)) => {
                let greeter = &greeters[visitor.id as usize % greeters.len()];
                let welcome = greeter.clone().welcome(visitor, hello, route);
                greeter.datagrams.lane.strangers.spawn(welcome).detach();
            }
            Some(Heard::Finish(visitor, begun, finish)) => {
                let place = self.port.openings.early.reserve(route.to);
                let visit = Visit {
                    visitor,
                    route,
                    arrival: Arrival::new(waited, Duration::ZERO, sieve),
                    trip: (begun.welcomed_at, now.saturating_sub(waited)),
                };
                let line = begun.greeter.datagrams.lane.strangers.clone();
                let finish = (begun.greeter).finish(begun.handshake, finish, visit, place);
                line.spawn(finish).detach();
            }
        }
        Some(())
    }
}

impl Greeter {
    async fn welcome(self, visitor: Visitor, hello: Vec<u8>, route: Route) {
        let (connections, port) = (self.connections.clone(), self.datagrams.port.clone());
        let need = |hello: Option<Hello>| hello.map_or(Need::Only, |it| it.need);
        let turn = async |hello| {
            connections
                .turn_at_the_door(visitor.address, need(hello))
                .await
        };
        let welcome = (connections.tls).welcome((&hello, visitor.address), turn, &connections.lane);
        let Ok(welcome) = timeout(DEADLINE, welcome).await else {
            return;
        };
        let mut lobby = port.openings.lobby.lock();
        let reply = match welcome {
            Ok((welcome, handshake)) => {
                let begun = Begun {
                    greeter: self,
                    handshake,
                    welcomed_at: port.now(),
                };
                lobby.welcome(visitor, &welcome, begun)
            }
            Err(error) if error.kind() == io::ErrorKind::ResourceBusy => {
                lobby.put_off(visitor, WAIT_FOR_TIME)
            }
            Err(_) => visitor.decline(),
        };
        drop(lobby);
        route.send(&reply);
    }

    /// A caller that does not get in is declined. It then dials, and there hears why.
    async fn finish(self, handshake: Box<Welcomed>, flight: Vec<u8>, visit: Visit, place: Place) {
        let lane = &self.datagrams.lane;
        let (meters, finished) = (
            &lane.meters,
            handshake.finish((&flight, visit.visitor.address), lane),
        );
        drop(flight);
        let counter = match async { self.judge(finished?, &visit, place).await }.await {
            Some(()) => &meters.handshakes,
            None => {
                visit.route.send(&visit.visitor.decline());
                &meters.handshakes_failed
            }
        };
        counter.fetch_add(1, Relaxed);
    }

    async fn judge(&self, finished: Finished, visit: &Visit, mut place: Place) -> Option<()> {
        let Finished {
            mut session,
            mut frames,
            caller,
        } = finished;
        let Connections { tls, lane, .. } = &*self.connections;
        place.narrow_to(session.id)?;
        let Judged { ruling, caller } = tls.judge(caller, visit.visitor.address, lane).await;
        if let Some(ruling) = ruling {
            let ruling = Some(wire::encode(&ruling)).filter(|it| it.len() <= MAX_MESSAGE_BYTES)?;
            sessions::send(&mut session, &Message::Ruling(ruling.into()), &visit.route);
            if caller.is_none() {
                sessions::send(&mut session, &Message::Bye, &visit.route);
                return Some(());
            }
        }
        place.leave(|kept| {
            for mut datagram in kept {
                if let Ok(Message::First(more)) = session.open(&mut datagram) {
                    frames.extend_from_slice(&more);
                }
            }
            self.let_in(session, caller?, frames, visit)
        })
    }

    /// The finish had the address's token, so the session needs no other.
    fn let_in(
        &self,
        session: Session,
        (caller, greeting): (Caller, Greeting),
        frames: Vec<u8>,
        visit: &Visit,
    ) -> Option<()> {
        let Datagrams {
            lane, port, beats, ..
        } = &*self.datagrams;
        let client = Client::new(lane.clone(), caller, greeting.hello.format)?;
        let client = client.for_session(lane.clone())?;
        let held = client.hold_unsent(frames.len())?;
        let remote = (port.sessions).add(session, client.clone(), Some(visit.route.clone()))?;
        port.note_trip(&mut remote.lock(), visit.trip);
        let (greeting, shared) = (Some(greeting.into()), (port.clone(), beats.clone()));
        let answer = answer(remote, (frames, held), greeting, visit.arrival, shared);
        client.spawn(answer).detach();
        Some(())
    }
}
