//! The seeds that were read lately. Reading one from its file costs more than most uses of a key do.
//!
//! Invariant: only the index says whether a seed may be used, and where it lies. This holds what was found at a
//! place, which never changes, so nothing here can be out of date.

use std::sync::OnceLock;

use bytes::Bytes;
use parking_lot::Mutex;
use smallvec::SmallVec;

use crate::index::Placed;

/// About 1.5 MB, once a key has been used.
const SLOTS: usize = 1 << 14;
/// Longer ones are RSA keys, whose arithmetic dwarfs the read.
const MAX_BYTES: usize = 512;

#[derive(Default)]
pub struct Seeds(OnceLock<Box<[Slot]>>);

type Slot = Mutex<Option<(Placed, SmallVec<[u8; 32]>)>>;

impl Seeds {
    pub fn get(&self, placed: Placed) -> Option<Bytes> {
        let slot = self.0.get()?[slot_of(placed)].lock();
        let (_, seed) = slot.as_ref().filter(|(held, _)| *held == placed)?;
        Some(Bytes::copy_from_slice(seed))
    }

    pub fn keep(&self, placed: Placed, seed: &[u8]) {
        if seed.len() <= MAX_BYTES {
            let empty = || (0..SLOTS).map(|_| Slot::default()).collect();
            *self.0.get_or_init(empty)[slot_of(placed)].lock() = Some((placed, seed.into()));
        }
    }

    /// For when a segment goes, so that a destroyed seed stays here no longer than on the disk.
    pub fn clear(&self) {
        for slot in self.0.get().into_iter().flatten() {
            let mut slot = slot.lock();
            if let Some((_, seed)) = &mut *slot {
                seed.fill(0);
                // Or the compiler drops stores that nothing reads.
                std::hint::black_box(seed);
            }
            *slot = None;
        }
    }
}

fn slot_of(placed: Placed) -> usize {
    placed.value.version as usize % SLOTS
}

#[cfg(test)]
mod tests {
    use kedge_core::log::ValueRef;

    use super::*;
    use crate::index::Place;

    fn placed(version: usize, segment: u32) -> Placed {
        let (version, len, hash) = (version as u64, 4, [0; 16]);
        Placed {
            value: ValueRef { version, len, hash },
            place: Place { segment, offset: 9 },
        }
    }

    #[test]
    fn a_seed_is_given_only_for_its_own_version_and_place_until_it_is_cleared() {
        let seeds = Seeds::default();
        seeds.keep(placed(7, 1), b"seed");
        let asked = [placed(7, 1), placed(7 + SLOTS, 1), placed(7, 2)];
        assert_eq!(
            asked.map(|it| seeds.get(it)),
            [Some("seed".into()), None, None]
        );
        seeds.clear();
        assert_eq!(seeds.get(placed(7, 1)), None);
    }
}
