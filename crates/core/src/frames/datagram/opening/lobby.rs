//! A node's unfinished openings. Its caller has the socket, and does TLS's work when and where it has time.
//!
//! Invariants: an address gets no more bytes than came from it. Hellos from addresses that have not shown that they hear
//! cause at most [`MOST_UNPROVEN`] handshakes in any [`LIFETIME`], besides those whose sender then shows it.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
    time::Duration,
};

use super::{Content, Fitness, Flight, Gathering, Label, OpeningId, Piece, parse};
use crate::{crypto::SecretKey, frames::datagram::reset, limits::DEADLINE};

/// A client has given up by then.
pub(super) const LIFETIME: Duration = DEADLINE;
/// A true one lasts a round trip, so this is 1,800 a second from the farthest region.
pub(super) const MOST_UNPROVEN: usize = 256;
/// Each holds a handshake's state, and up to 24 KB of flights.
pub(super) const PLACES: usize = 4096;
/// What a client is told if there is no place for it.
const WAIT_FOR_A_PLACE: Duration = Duration::from_secs(1);

/// `T` is what the caller keeps of a handshake between its welcome and its finish. Times are on any one clock.
pub struct Lobby<T> {
    token_key: SecretKey,
    openings: BTreeMap<Visitor, Opening<T>>,
    by_age: BTreeSet<(Duration, Visitor)>,
    by_address: BTreeMap<IpAddr, usize>,
    unproven: usize,
}

/// It has the address, so that what one address has sent pays for no welcome to another.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Visitor {
    pub id: OpeningId,
    /// Without the port, which a NAT may change at any time.
    pub address: IpAddr,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Heard<T> {
    /// Datagrams for the sender, end to end.
    Reply(Vec<u8>),
    /// Answer with [`Lobby::here`] or [`Visitor::decline`].
    Tap(Visitor),
    /// Answer with [`Lobby::welcome`], [`Lobby::put_off`] or [`Visitor::decline`].
    Hello(Visitor, Vec<u8>),
    /// The lobby has forgotten this opening.
    Finish(Visitor, T, Vec<u8>),
}

struct Opening<T> {
    began: Duration,
    is_proven: bool,
    /// The bytes that have come, less those sent.
    credit: usize,
    stage: Stage<T>,
}

enum Stage<T> {
    Hello(Gathering),
    /// One that fails stays so, and keeps its place. Else forged hellos that fail late would have no bound.
    AtWork,
    Welcomed {
        datagrams: Vec<u8>,
        handshake: T,
        finish: Gathering,
    },
}

impl Visitor {
    pub fn decline(&self) -> Vec<u8> {
        reset(self.id).into()
    }
}

impl<T> Lobby<T> {
    pub fn new(token_key: SecretKey) -> Self {
        Self {
            token_key,
            openings: BTreeMap::new(),
            by_age: BTreeSet::new(),
            by_address: BTreeMap::new(),
            unproven: 0,
        }
    }

    pub fn hear(&mut self, datagram: &[u8], address: IpAddr, now: Duration) -> Option<Heard<T>> {
        let (Label { id, token }, content) = parse(datagram)?;
        self.expire(now);
        let visitor = Visitor { id, address };
        let label = self.label(visitor);
        let is_proven = token == label.token;
        match content {
            Content::Tap => Some(Heard::Tap(visitor)),
            Content::Piece(piece) if piece.flight == Flight::Hello => {
                match self.admit(visitor, is_proven, now) {
                    Ok(opening) => opening.hear_hello(&piece, datagram.len(), visitor, label),
                    Err(wait) => (piece.place == 0).then(|| Heard::Reply(label.again(wait))),
                }
            }
            // † Else a forger could free the places of its hellos. This also proves the session's address.
            _ if !is_proven => None,
            Content::Piece(piece) if piece.flight == Flight::Finish => {
                self.hear_finish(&piece, visitor)
            }
            Content::Leave => self.remove(visitor).and(None),
            Content::Piece(_) | Content::Again(_) | Content::Here(_) => None,
        }
    }

    /// Returns the datagrams to send, end to end.
    pub fn welcome(&mut self, visitor: Visitor, welcome: &[u8], handshake: T) -> Vec<u8> {
        let label = self.label(visitor);
        match self.openings.get_mut(&visitor) {
            Some(opening) if Flight::Welcome.fits(welcome.len()) => {
                opening.stage = Stage::Welcomed {
                    datagrams: label.cut(Flight::Welcome, welcome),
                    handshake,
                    finish: Gathering::default(),
                };
                opening.reply(label).unwrap_or_default()
            }
            _ => visitor.decline(),
        }
    }

    pub fn here(&self, visitor: Visitor, fitness: Fitness) -> Vec<u8> {
        self.label(visitor).here(fitness)
    }

    /// The datagram for a visitor for whom the node has no time. Its hello has caused no handshake, so it leaves its place.
    pub fn put_off(&mut self, visitor: Visitor, wait: Duration) -> Vec<u8> {
        self.remove(visitor);
        self.label(visitor).again(wait)
    }

    /// Also while nothing comes, so that no handshake's keys stay in memory.
    pub fn expire(&mut self, now: Duration) {
        while let Some(&(began, visitor)) = self.by_age.first()
            && now >= began + LIFETIME
        {
            self.remove(visitor);
        }
    }

    /// Fails with how long the client is to wait.
    fn admit(
        &mut self,
        visitor: Visitor,
        is_proven: bool,
        now: Duration,
    ) -> Result<&mut Opening<T>, Duration> {
        if !self.openings.contains_key(&visitor) {
            // † Forged hellos never finish, so they soon hold these places, and then cost only a token each.
            if !is_proven && self.unproven >= MOST_UNPROVEN {
                return Err(Duration::ZERO);
            }
            // An address holds no more places than it leaves free.
            let held = self.by_address.get(&visitor.address).copied().unwrap_or(0);
            if held >= PLACES - self.openings.len() {
                return Err(WAIT_FOR_A_PLACE);
            }
            self.by_address.insert(visitor.address, held + 1);
            self.by_age.insert((now, visitor));
            self.unproven += usize::from(!is_proven);
        }
        Ok(self.openings.entry(visitor).or_insert(Opening {
            began: now,
            is_proven,
            credit: 0,
            stage: Stage::Hello(Gathering::default()),
        }))
    }

    fn hear_finish(&mut self, piece: &Piece<'_>, visitor: Visitor) -> Option<Heard<T>> {
        let Stage::Welcomed { finish, .. } = &mut self.openings.get_mut(&visitor)?.stage else {
            return None;
        };
        let finish = finish.add(piece)?;
        match self.remove(visitor)? {
            Stage::Welcomed { handshake, .. } => Some(Heard::Finish(visitor, handshake, finish)),
            Stage::Hello(_) | Stage::AtWork => None,
        }
    }

    fn remove(&mut self, visitor: Visitor) -> Option<Stage<T>> {
        let opening = self.openings.remove(&visitor)?;
        self.by_age.remove(&(opening.began, visitor));
        self.unproven -= usize::from(!opening.is_proven);
        if let Some(held @ 2..) = self.by_address.remove(&visitor.address) {
            self.by_address.insert(visitor.address, held - 1);
        }
        Some(opening.stage)
    }

    fn label(&self, Visitor { id, address }: Visitor) -> Label {
        let token = super::super::token(&self.token_key, id, address);
        Label { id, token }
    }
}

impl<T> Opening<T> {
    fn hear_hello(
        &mut self,
        piece: &Piece<'_>,
        datagram_bytes: usize,
        visitor: Visitor,
        label: Label,
    ) -> Option<Heard<T>> {
        self.credit = self.credit.saturating_add(datagram_bytes);
        let Stage::Hello(hello) = &mut self.stage else {
            let is_last = piece.place * super::PIECE_BYTES + piece.body.len() == piece.flight_bytes;
            return is_last.then(|| self.reply(label).map(Heard::Reply))?;
        };
        let hello = hello.add(piece)?;
        self.stage = Stage::AtWork;
        Some(Heard::Hello(visitor, hello))
    }

    /// The same welcome each time, since a second handshake's pieces would not fit the first's.
    fn reply(&mut self, label: Label) -> Option<Vec<u8>> {
        let reply = match &self.stage {
            // † Else a forged hello would aim more bytes at an address than it has itself.
            Stage::Welcomed { datagrams, .. } if datagrams.len() <= self.credit => {
                datagrams.clone()
            }
            Stage::Welcomed { .. } => label.again(Duration::ZERO),
            Stage::Hello(_) | Stage::AtWork => label.here(Fitness::Well),
        };
        self.credit = self.credit.checked_sub(reply.len())?;
        Some(reply)
    }
}
