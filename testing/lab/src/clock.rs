//! Measures one machine's clock against another's, so that their records can be put on one time line.

use std::net::{SocketAddr, UdpSocket};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::record::{self, Micros, SECOND};

/// What must be added to a machine's clock to get the common one, through a run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Offsets(Vec<Sample>);

/// At `at` on the machine's own clock, the offset was between `least` and `most`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Sample {
    at: Micros,
    least: i64,
    most: i64,
}

/// Measures in the background until it is dropped.
pub struct Gauge(Arc<Mutex<Offsets>>);

/// Beside the records that it is for.
pub const FILE: &str = "clock.json";
const PAUSE: Duration = Duration::from_millis(50);
/// Only the quickest exchange in each of these is kept.
const WINDOW: Micros = 4 * SECOND;
/// Each direction is taken to need at least this much of the round trip that the workload states.
const ONE_WAY_SHARE: f64 = 0.45;

impl Offsets {
    /// Empty if the folder has none.
    pub fn read(folder: &Path) -> Result<Self> {
        let path = folder.join(FILE);
        let read = || anyhow::Ok(serde_json::from_slice(&std::fs::read(&path)?)?);
        match path.exists() {
            true => read().with_context(|| format!("cannot use {}", path.display())),
            false => Ok(Self::default()),
        }
    }

    /// The offset at this time, and the most by which that may be wrong. Both samples around it are
    /// allowed for in full, so a drift or a step between them is covered.
    pub fn at(&self, time: Micros) -> (i64, Micros) {
        let next = self.0.partition_point(|sample| sample.at < time);
        let around = &self.0[next.saturating_sub(1)..self.0.len().min(next + 1)];
        let least = around.iter().map(|it| it.least).min().unwrap_or(0);
        let most = around.iter().map(|it| it.most).max().unwrap_or(0);
        (least.midpoint(most), most.abs_diff(least).div_ceil(2))
    }

    pub fn to_common(&self, own: Micros) -> Micros {
        own.saturating_add_signed(self.at(own).0)
    }

    pub fn to_own(&self, common: Micros) -> Micros {
        common.saturating_add_signed(-self.at(common).0)
    }

    /// An exchange left at `sent`, read `theirs` on the common clock, and was back at `back`.
    pub(crate) fn add(&mut self, [sent, theirs, back]: [Micros; 3], stated_round_trip: Micros) {
        let Some(round_trip) = back.checked_sub(sent) else {
            return;
        };
        let one_way = (stated_round_trip as f64 * ONE_WAY_SHARE) as Micros;
        let one_way = if 2 * one_way <= round_trip {
            one_way
        } else {
            0
        };
        let sample = Sample {
            at: sent,
            least: theirs as i64 - (back - one_way) as i64,
            most: theirs as i64 - (sent + one_way) as i64,
        };
        match self
            .0
            .last_mut()
            .filter(|last| last.at / WINDOW >= sent / WINDOW)
        {
            Some(last) if last.most - last.least <= sample.most - sample.least => {}
            Some(last) => *last = sample,
            None => self.0.push(sample),
        }
    }
}

impl Gauge {
    /// `common` runs [`tell_time`].
    pub fn start(common: SocketAddr, stated_round_trip: Micros) -> Result<Self> {
        let socket = UdpSocket::bind("0.0.0.0:0")?;
        socket.set_read_timeout(Some(Duration::from_secs(1)))?;
        let offsets = Arc::<Mutex<Offsets>>::default();
        let wanted = Arc::downgrade(&offsets);
        std::thread::spawn(move || {
            while let Some(offsets) = wanted.upgrade() {
                let mut words = [record::now().to_be_bytes(), [0; 8]];
                // A reply carries its own question's time, so a stray one is only a slow exchange.
                if socket.send_to(words.as_flattened(), common).is_ok()
                    && socket.recv(words.as_flattened_mut()).is_ok()
                {
                    let [sent, theirs] = words.map(Micros::from_be_bytes);
                    offsets
                        .lock()
                        .add([sent, theirs, record::now()], stated_round_trip);
                }
                std::thread::sleep(PAUSE);
            }
        });
        Ok(Self(offsets))
    }

    /// Fails if no exchange has been answered lately.
    pub fn offsets(&self) -> Result<Offsets> {
        crate::wait::for_ok("the checking machine tells its time over UDP", || {
            let offsets = self.0.lock();
            let is_fresh = |last: &&Sample| last.at + 2 * WINDOW > record::now();
            offsets.0.last().filter(is_fresh).context("it did not")?;
            Ok(offsets.clone())
        })
    }
}

/// Answers every [`Gauge`] with this machine's time, for as long as the process runs.
pub fn tell_time(socket: UdpSocket) {
    std::thread::spawn(move || {
        let mut words = [[0; 8]; 2];
        loop {
            if let Ok((16, asker)) = socket.recv_from(words.as_flattened_mut()) {
                words[1] = record::now().to_be_bytes();
                _ = socket.send_to(words.as_flattened(), asker);
            }
        }
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_quickest_exchanges_bound_a_drifting_clock() {
        let mut offsets = Offsets::default();
        // This clock is 20 ms behind, and later 26 ms. The way there takes 40 ms, and the way back more.
        for (sent, behind, back) in [(0, 20, 90), (1000, 20, 41), (2000, 20, 70), (9000, 26, 42)] {
            let times = [sent, sent + 40 + behind, sent + 40 + back];
            offsets.add(times.map(|ms| ms * 1000), 80_000);
        }
        assert_eq!(offsets.at(0), (19_500, 4500));
        assert_eq!(offsets.at(5 * SECOND), (22_500, 7500));
        assert_eq!(offsets.at(20 * SECOND), (25_000, 5000));
    }

    #[test]
    fn a_round_trip_below_the_stated_one_earns_no_trust() {
        let mut offsets = Offsets::default();
        offsets.add([0, 500, 2000], 80_000);
        assert_eq!(offsets.at(0), (-500, 1000));
    }
}
