//! Sums of a checkpoint's frames, from which one that is damaged is made again.
//!
//! Nodes save much the same index, so damage to one place can take the same records from all.

use std::collections::BTreeMap;

use kedge_core::wire;

use crate::{
    file::DataFile,
    frame::{Frame, Sum},
};

/// Neighbours go into different sums, since damage does not stop at a frame's end.
const SUMS: usize = 4;
const FRAMES_A_SUM: usize = 8;

pub struct Parity {
    sector_bytes: usize,
    sums: [Sum; SUMS],
    count: usize,
}

impl Sum {
    fn mix(&mut self, frame: &[u8]) {
        self.bytes.resize(self.bytes.len().max(frame.len()), 0);
        (self.bytes.iter_mut().zip(frame)).for_each(|(sum, byte)| *sum ^= byte);
    }

    /// The one frame that is not among those `seen`, with its offset.
    fn solve(mut self, seen: &mut BTreeMap<u64, Vec<u8>>) -> Option<(u64, Frame)> {
        let mut lacking = Vec::new();
        for (offset, len) in std::mem::take(&mut self.frames) {
            match seen.remove(&offset) {
                Some(frame) => self.mix(&frame),
                None => lacking.push((offset, len)),
            }
        }
        let [(offset, len)] = lacking[..] else {
            return None;
        };
        Some((offset, wire::decode(self.bytes.get(..len)?).ok()?))
    }
}

impl Parity {
    pub fn new(sector_bytes: u64) -> Self {
        Self {
            sector_bytes: sector_bytes as usize,
            sums: Default::default(),
            count: 0,
        }
    }

    /// Appends a frame, and the sums if their turn has come.
    pub fn append(&mut self, file: &DataFile, frame: &Frame, is_last: bool) {
        let (unsealed, sum) = (frame.alone(), &mut self.sums[self.count % SUMS]);
        let [encoded, ..] = unsealed.frame();
        sum.frames.push((file.size(), encoded.len()));
        sum.mix(encoded);
        file.append(unsealed);
        self.count += 1;
        if is_last || self.count == SUMS * FRAMES_A_SUM {
            // A sum of nothing keeps the others off the sector of their last frames.
            let (frames, bytes) = (Vec::new(), vec![0; self.sector_bytes]);
            file.append(Frame::Parity(Sum { frames, bytes }).alone());
            self.count = 0;
            let sums = std::mem::take(&mut self.sums).into_iter();
            for sum in sums.filter(|it| !it.frames.is_empty()) {
                file.append(Frame::Parity(sum).alone());
            }
        }
    }
}

/// The frames that can't be read and can be made again, by their offsets. It reads the whole file.
pub fn rebuild(file: &DataFile) -> BTreeMap<u64, Frame> {
    let (mut seen, mut rebuilt) = (BTreeMap::new(), BTreeMap::new());
    file.read_stretch(0..file.durable(), |found| match found.frame {
        Frame::Parity(sum) => rebuilt.extend(sum.solve(&mut seen)),
        frame => {
            seen.insert(found.offset, wire::encode(&frame));
            // A checkpoint of an older format has no sums.
            if seen.len() > 2 * SUMS * FRAMES_A_SUM {
                seen.pop_first();
            }
        }
    });
    rebuilt
}
