//! Requests that follow a finish so closely that their session has yet to begin. A reset would cost each a round trip.
//!
//! Invariants: only a finish that had its address's token gets a place. What is kept there gets no answer unless it
//! opens with that session's keys.

use std::{collections::hash_map::Entry, net::SocketAddr, sync::Arc};

use kedge_core::frames::datagram::{DATAGRAM_BYTES, SessionId, session_of};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

/// Finishes that wait for their check, or for the registry.
const PLACES: usize = 4096;
const DATAGRAMS_IN_A_PLACE: usize = 4;

#[derive(Default)]
pub(super) struct Early(Mutex<FxHashMap<Label, Vec<Vec<u8>>>>);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Label {
    /// Until the finish has been checked, since only that gives the session's id.
    Sender(SocketAddr),
    Session(SessionId),
}

/// One finish's. Dropping it drops what was kept.
pub(super) struct Place {
    early: Arc<Early>,
    /// None if there was no room, or another finish had it.
    label: Option<Label>,
}

impl Early {
    /// Call it before the next datagram is read.
    pub fn reserve(self: &Arc<Self>, sender: SocketAddr) -> Place {
        let mut place = Place {
            early: self.clone(),
            label: None,
        };
        place.move_to(Label::Sender(sender), |_| true);
        place
    }

    /// Returns whether it was kept. If not, its sender needs a reset, and then repeats it.
    pub fn keep(&self, id: SessionId, sender: SocketAddr, datagram: &[u8]) -> bool {
        let mut places = self.0.lock();
        let label = match places.contains_key(&Label::Session(id)) {
            true => Label::Session(id),
            false => Label::Sender(sender),
        };
        (places.get_mut(&label))
            .filter(|kept| kept.len() < DATAGRAMS_IN_A_PLACE && datagram.len() <= DATAGRAM_BYTES)
            .map(|kept| kept.push(datagram.into()))
            .is_some()
    }
}

impl Place {
    /// From now on it keeps only this session's datagrams, from any address. Fails if there is no room.
    pub fn narrow_to(&mut self, id: SessionId) -> Option<()> {
        self.move_to(Label::Session(id), |it| session_of(it) == Some(id));
        self.label.map(drop)
    }

    /// The reader waits for `begin`, so each datagram either is among these or finds the session.
    pub fn leave<T>(mut self, begin: impl FnOnce(Vec<Vec<u8>>) -> T) -> T {
        let label = self.label.take();
        let mut places = self.early.0.lock();
        begin((label.and_then(|it| places.remove(&it))).unwrap_or_default())
    }

    fn move_to(&mut self, label: Label, stays: impl Fn(&[u8]) -> bool) {
        let mut places = self.early.0.lock();
        let mut kept = (self.label.take().and_then(|it| places.remove(&it))).unwrap_or_default();
        kept.retain(|it| stays(it));
        if places.len() < PLACES
            && let Entry::Vacant(place) = places.entry(label)
        {
            place.insert(kept);
            self.label = Some(label);
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        if let Some(label) = self.label {
            self.early.0.lock().remove(&label);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sender(port: u16) -> SocketAddr {
        ([10, 0, 0, 1], port).into()
    }

    fn datagram(id: SessionId, bytes: usize) -> Vec<u8> {
        let mut datagram = id.to_le_bytes().to_vec();
        datagram.resize(bytes, 0);
        datagram
    }

    fn keep(early: &Early, id: SessionId, port: u16) -> bool {
        early.keep(id, sender(port), &datagram(id, 100))
    }

    #[test]
    fn a_place_keeps_its_senders_datagrams_and_then_only_its_sessions() {
        let early = Arc::<Early>::default();
        assert!(!keep(&early, 7, 1));
        let mut place = early.reserve(sender(1));
        assert!(keep(&early, 7, 1) && keep(&early, 8, 1) && !keep(&early, 7, 2));
        place.narrow_to(7).unwrap();
        assert!(keep(&early, 7, 2) && !keep(&early, 8, 1));
        assert_eq!(place.leave(|it| it), vec![datagram(7, 100); 2]);
        assert!(early.0.lock().is_empty());
    }

    #[test]
    fn what_does_not_fit_is_not_taken_for_kept() {
        let early = Arc::<Early>::default();
        let _place = early.reserve(sender(1));
        assert!(!early.keep(7, sender(1), &datagram(7, DATAGRAM_BYTES + 1)));
        let kept = (0..100).filter(|_| keep(&early, 7, 1));
        assert_eq!(kept.count(), DATAGRAMS_IN_A_PLACE);
    }

    #[test]
    fn a_second_finish_from_one_sender_leaves_the_firsts_place_alone() {
        let early = Arc::<Early>::default();
        let mut first = early.reserve(sender(1));
        assert!(keep(&early, 7, 1));
        let mut second = early.reserve(sender(1));
        second.narrow_to(8).unwrap();
        drop((second, early.reserve(sender(1))));
        first.narrow_to(7).unwrap();
        assert_eq!(first.leave(|it| it), [datagram(7, 100)]);
    }

    #[test]
    fn places_are_few_and_come_back_however_a_finish_ends() {
        let early = Arc::<Early>::default();
        let mut places = Vec::from_iter((0..PLACES as u16).map(|it| early.reserve(sender(it))));
        let mut last = early.reserve(sender(u16::MAX));
        assert!(!keep(&early, 7, u16::MAX) && last.narrow_to(7).is_none());
        assert!(places[0].narrow_to(8).is_some());
        drop(places);
        assert!(early.0.lock().is_empty());
    }
}
