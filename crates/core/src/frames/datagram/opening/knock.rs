//! The client's end of an opening. Its caller has the TLS connection, the socket and the timer.

use std::time::Duration;

use super::{Content, Fitness, Flight, Gathering, LEAVE, Label, OpeningId, parse};
use crate::frames::datagram::reset;

/// One repeat returns a token, and one pays for a long welcome. The third is for an answer that came twice.
const MOST_REPEATS_ASKED: u8 = 3;

pub struct Knock {
    label: Label,
    /// The last that it made.
    flight: (Flight, Vec<u8>),
    /// `None` once it is whole.
    welcome: Option<Gathering>,
    repeats_asked: u8,
}

/// Only a welcome can be checked, by TLS. The rest is the word of anyone who sees the traffic.
#[derive(Debug, PartialEq, Eq)]
pub enum Told {
    /// The node hears.
    Here(Fitness),
    /// Send the datagrams again, at once.
    Repeat,
    /// Begin no new opening at this node for so long.
    Wait(Duration),
    /// Dial. If the node refuses this client, it says why there.
    Declined,
    Welcome(Vec<u8>),
}

impl Knock {
    pub fn new(id: OpeningId) -> Self {
        Self {
            label: Label { id, token: 0 },
            flight: (Flight::Hello, Vec::new()),
            welcome: Some(Gathering::default()),
            repeats_asked: 0,
        }
    }

    pub fn tap(&self) -> Vec<u8> {
        self.label.tap()
    }

    /// Frees the place of its hello, once the node has said anything.
    pub fn leave(&self) -> Vec<u8> {
        self.label.header([LEAVE, 0], 0)
    }

    /// Takes the hello, or after the welcome the finish. Returns whether it fits; if not, it needs a connection.
    #[must_use]
    pub fn load(&mut self, flight: Vec<u8>) -> bool {
        let kind = self
            .welcome
            .as_ref()
            .map_or(Flight::Finish, |_| Flight::Hello);
        let fits = kind.fits(flight.len());
        if fits {
            self.flight = (kind, flight);
        }
        fits
    }

    /// What to send now, and again if nothing comes, end to end.
    pub fn datagrams(&self) -> Vec<u8> {
        self.label.cut(self.flight.0, &self.flight.1)
    }

    pub fn hear(&mut self, datagram: &[u8]) -> Option<Told> {
        if datagram == reset(self.label.id) {
            return Some(Told::Declined);
        }
        let (label, content) = parse(datagram).filter(|it| it.0.id == self.label.id)?;
        let welcome = self.welcome.as_mut()?;
        let told = match content {
            Content::Again(Duration::ZERO) if self.repeats_asked == MOST_REPEATS_ASKED => {
                Told::Declined
            }
            Content::Again(Duration::ZERO) => {
                self.repeats_asked += 1;
                Told::Repeat
            }
            Content::Again(wait) => Told::Wait(wait),
            Content::Piece(piece) if piece.flight == Flight::Welcome => {
                let whole = welcome.add(&piece)?;
                self.welcome = None;
                Told::Welcome(whole)
            }
            Content::Here(fitness) => Told::Here(fitness),
            Content::Piece(_) | Content::Tap | Content::Leave => return None,
        };
        self.label = label;
        Some(told)
    }
}
