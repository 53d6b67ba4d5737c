//! The times in which one process of the load could not run its clients, for lack of a core or behind their own work.

use std::cell::RefCell;
use std::fs;
use std::path::Path;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::record::{self, Micros};

/// Each one's start and end, in order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stalls(pub Vec<(Micros, Micros)>);

/// So much of each stall can go unnoticed, and a shorter one is not noted.
const TICK: Micros = 10_000;
/// The file is beside the process's record.
const EXTENSION: &str = "stalls";

impl Stalls {
    /// Runs as one more task among the clients', so it waits as long for its turn as they do.
    pub async fn watch(stalls: Rc<RefCell<Self>>) {
        loop {
            let due = record::now() + TICK;
            tokio::time::sleep(Duration::from_micros(TICK)).await;
            let now = record::now();
            if now > due + TICK {
                stalls.borrow_mut().0.push((due, now));
            }
        }
    }

    pub fn write(&self, record: &Path) -> Result<()> {
        let path = record.with_extension(EXTENSION);
        fs::write(&path, serde_json::to_vec(self)?)
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// None if the record has no such file, so that all its late requests count against the cluster.
    pub fn read(record: &Path) -> Result<Self> {
        let path = record.with_extension(EXTENSION);
        let read = || anyhow::Ok(serde_json::from_slice(&fs::read(&path)?)?);
        match path.exists() {
            true => read().with_context(|| format!("cannot use {}", path.display())),
            false => Ok(Self::default()),
        }
    }

    /// How much of this time was stalled.
    pub fn between(&self, from: Micros, to: Micros) -> Micros {
        let later = &self.0[self.0.partition_point(|&(_, end)| end <= from)..];
        let within = later.iter().take_while(|&&(start, _)| start < to);
        within
            .map(|&(start, end)| end.min(to).saturating_sub(start.max(from)))
            .sum()
    }
}

#[tokio::test]
async fn a_blocked_thread_notes_its_stall() {
    let stalls = Rc::<RefCell<Stalls>>::default();
    let block = async {
        tokio::task::yield_now().await;
        let from = record::now();
        std::thread::sleep(Duration::from_millis(200));
        let to = record::now();
        tokio::time::sleep(Duration::from_millis(50)).await;
        (from, to)
    };
    let (from, to) = tokio::select! {
        biased;
        () = Stalls::watch(stalls.clone()) => unreachable!(),
        blocked = block => blocked,
    };
    assert!(stalls.borrow().between(from, to) >= to - from - TICK);
    assert_eq!(stalls.borrow().between(0, from - 60 * record::SECOND), 0);
}
