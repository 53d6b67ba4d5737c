//! Files of the records that were kept when others around them were removed.

use std::{
    fs::File,
    io::{self, Write as _},
    ops::Range,
};

use kedge_core::{
    audit::AuditKey,
    ids::{NodeId, Nonce},
    wire,
};
use kedge_folder::Folder;
use serde::{Deserialize, Serialize};

use crate::{
    Record,
    batch::Sealer,
    files::{Batch, Name, kept_key},
    reach::Reach,
};

/// A remnant that has reached this takes in no more of its neighbours.
const REMNANT_BYTES: usize = 1 << 20;
/// No reader takes it for part of the trail, and the next draft overwrites it.
const DRAFT: &str = "thinning.tmp";
/// The start of a run that never had a record, such as a node's first batch.
pub const UNDATED: u64 = u64::MAX;

pub fn first_known(earlier_ms: u64, later_ms: u64) -> u64 {
    match earlier_ms {
        UNDATED => later_ms,
        known => known,
    }
}

/// All that is left of an unbroken run of one chain's records.
pub struct Remnant<'a> {
    pub chain: Nonce,
    pub numbers: Range<u64>,
    pub closes: bool,
    /// The time of the run's first record, kept or not.
    pub from_ms: u64,
    /// Of the run's last batch.
    pub reach: Option<Reach>,
    pub records: Vec<(u64, Record<'a>)>,
}

/// Starts a batch, whose rest is the numbered records.
#[derive(Serialize, Deserialize)]
pub struct Run {
    pub chain: Nonce,
    numbers: Range<u64>,
    closes: bool,
    from_ms: u64,
    #[serde(with = "kedge_core::format::since_5")]
    pub reach: Option<Reach>,
}

/// A kept file in the making.
pub struct Draft<'a> {
    folder: &'a Folder,
    name: Name,
    file: File,
    sealer: Sealer,
    open: Option<(Run, Vec<u8>)>,
    pub bytes: u64,
}

impl Run {
    /// With the rest of the batch.
    pub fn of(batch: &Batch) -> Option<(Self, &[u8])> {
        wire::decode_prefix(&batch.plain).ok()
    }

    /// The number of its last record.
    pub fn last(&self) -> u64 {
        self.numbers.end.saturating_sub(1)
    }
}

impl<'a> Remnant<'a> {
    /// From a kept file's batch.
    pub fn of(batch: &'a Batch) -> Option<Self> {
        let (run, mut rest) = Run::of(batch)?;
        let mut records = Vec::new();
        while !rest.is_empty() {
            let numbered: (u64, _);
            (numbered, rest) = wire::decode_prefix(rest).ok()?;
            records.push(run.numbers.contains(&numbered.0).then_some(numbered)?);
        }
        (run.numbers.end > 0).then_some(Self {
            chain: run.chain,
            numbers: run.numbers,
            closes: run.closes,
            from_ms: run.from_ms,
            reach: run.reach,
            records,
        })
    }

    /// Returns whether it went beyond the record `last`.
    pub fn cut_after(&mut self, last: u64) -> bool {
        let end = last.saturating_add(1);
        let goes_beyond = self.numbers.end > end;
        if goes_beyond {
            (self.numbers.end, self.closes) = (end, false);
            self.records.retain(|(number, _)| *number <= last);
        }
        goes_beyond
    }

    /// From a batch of either kind of file.
    pub fn of_any(name: &Name, batch: &'a Batch) -> Option<Self> {
        if name.is_kept {
            return Self::of(batch);
        }
        let (records, reach) = batch.contents()?;
        Some(Self {
            chain: name.chain,
            numbers: batch.numbers(),
            closes: batch.header.closes,
            from_ms: records.first().map_or(UNDATED, |(_, it)| it.time_ms),
            reach,
            records,
        })
    }
}

impl<'a> Draft<'a> {
    pub fn new(folder: &'a Folder, node: NodeId, newest: &AuditKey) -> io::Result<Self> {
        let chain = Nonce::random(&mut rand::rng());
        Ok(Self {
            name: Name {
                node,
                is_kept: true,
                chain,
                first_batch: 0,
            },
            file: folder.create(DRAFT)?,
            folder,
            sealer: Sealer::new(node, &kept_key(newest), chain),
            open: None,
            bytes: 0,
        })
    }

    pub fn add(&mut self, remnant: Remnant<'_>) -> io::Result<()> {
        let follows = |(run, records): &(Run, Vec<u8>)| {
            (run.chain, run.numbers.end) == (remnant.chain, remnant.numbers.start)
                && records.len() < REMNANT_BYTES
        };
        if !self.open.as_ref().is_some_and(follows) {
            self.seal()?;
        }
        let (run, records) = self.open.get_or_insert_with(|| {
            let run = Run {
                chain: remnant.chain,
                numbers: remnant.numbers.clone(),
                closes: false,
                from_ms: remnant.from_ms,
                reach: None,
            };
            (run, Vec::new())
        });
        (run.numbers.end, run.closes) = (remnant.numbers.end, remnant.closes);
        run.from_ms = first_known(run.from_ms, remnant.from_ms);
        // The batch that closes a chain has neither records nor a reach.
        if !remnant.numbers.is_empty() {
            run.reach = remnant.reach;
        }
        for numbered in &remnant.records {
            *records = wire::encode_onto(numbered, std::mem::take(records));
        }
        Ok(())
    }

    /// Returns once the file is durable under its name.
    pub fn finish(mut self) -> io::Result<()> {
        self.seal()?;
        self.file.sync_all()?;
        self.folder.rename(DRAFT, &self.name.to_string())?;
        self.folder.sync()
    }

    fn seal(&mut self) -> io::Result<()> {
        let Some((run, records)) = self.open.take() else {
            return Ok(());
        };
        let (_, batch) = (self.sealer).seal(&[wire::encode(&run), records].concat(), 0, 0);
        self.bytes += batch.len() as u64;
        self.file.write_all(&batch)
    }
}
