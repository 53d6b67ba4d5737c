//! Sets of nodes as bitmaps, so that naming 200 of them takes 25 bytes.

use serde::{Deserialize, Serialize};

/// A slot's small number in the view. A freed seat is given out again, so a seat names a process
/// only together with an epoch: see [`crate::view::View::seated_since`].
pub type Seat = u16;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seats(Vec<u8>);

impl Seats {
    pub fn insert(&mut self, seat: Seat) {
        let byte = usize::from(seat / 8);
        if self.0.len() <= byte {
            self.0.resize(byte + 1, 0);
        }
        self.0[byte] |= 1 << (seat % 8);
    }

    pub fn contains(&self, seat: Seat) -> bool {
        self.0
            .get(usize::from(seat / 8))
            .is_some_and(|byte| byte >> (seat % 8) & 1 == 1)
    }

    pub fn iter(&self) -> impl Iterator<Item = Seat> + '_ {
        (0..=Seat::MAX)
            .take(self.0.len() * 8)
            .filter(|&seat| self.contains(seat))
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(|byte| byte.count_ones() as usize).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }
}

impl Extend<Seat> for Seats {
    fn extend<I: IntoIterator<Item = Seat>>(&mut self, seats: I) {
        seats.into_iter().for_each(|seat| self.insert(seat));
    }
}

impl FromIterator<Seat> for Seats {
    fn from_iter<I: IntoIterator<Item = Seat>>(seats: I) -> Self {
        let mut set = Self::default();
        set.extend(seats);
        set
    }
}
