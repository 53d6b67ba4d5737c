//! The room that copies share. Any may be the only one, so a piece is refused sooner than an unexported copy goes.

use std::{
    collections::BTreeMap,
    io,
    time::{Duration, SystemTime},
};

use kedge_core::{
    ids::NodeId,
    stewards::{Piece, Purpose},
};
use kedge_folder::Folder;

use crate::{
    deposits,
    listing::{Files, Listed, list, node_of},
};

/// The most of one trail.
pub const HANDED_BYTES: u64 = 4 << 30;
/// The whole trails of a third of the 140 nodes that a spike adds.
const MOST_BYTES: u64 = 64 << 30;
/// The store needs the rest of the room that they could have.
const SHARE_OF_DISK: u64 = 4;
/// A file counts for this part of the room at the least, which bounds their number.
const MOST_FILES: u64 = 1 << 16;
const LEAST_BYTES: u64 = 16 << 10;
/// Someone may have removed files.
const LISTED_FOR: Duration = Duration::from_secs(10);
/// An export is taken for over once another begins this much later. And a disk that is short for so long stays so.
const SETTLED_AFTER: Duration = Duration::from_secs(600);
/// If nobody exports.
const KEPT_FOR: Duration = Duration::from_secs(7 * 24 * 3600);

#[derive(Default)]
pub struct Shelf {
    files: Files,
    is_listed: bool,
    /// How many files each trail has, and their bytes.
    trails: BTreeMap<NodeId, Size>,
    all: Size,
    reviewed: Option<SystemTime>,
    crowded_since: Option<SystemTime>,
    /// When an export began that may still run, and one that is over.
    exporting: Option<SystemTime>,
    exported: Option<SystemTime>,
}

#[derive(Default, Clone, Copy)]
struct Size {
    files: u64,
    bytes: u64,
}

impl Size {
    fn within(self, room: u64) -> u64 {
        (self.bytes).max(self.files * LEAST_BYTES.max(room / MOST_FILES))
    }
}

impl Shelf {
    pub fn is_listed(&self) -> bool {
        self.is_listed
    }

    pub fn files(&self) -> &Files {
        &self.files
    }

    /// With their bytes.
    pub fn trails(&self) -> impl Iterator<Item = (NodeId, u64)> {
        self.trails.iter().map(|(node, it)| (*node, it.bytes))
    }

    pub fn set(&mut self, files: Files) {
        (self.files, self.trails, self.all) = Default::default();
        for (name, it) in files {
            self.note(&name, it.bytes, Some(it.written));
        }
        self.is_listed = true;
    }

    /// It no longer knows what the folder has.
    pub fn doubt(&mut self) {
        self.reviewed = None;
    }

    pub fn note_export(&mut self, now: SystemTime) {
        if (self.exporting).is_none_or(|it| is_over(it, SETTLED_AFTER, now)) {
            self.exported = self.exporting.replace(now);
        }
    }

    pub fn room(&self, free_bytes: Option<u64>) -> u64 {
        let shared = free_bytes.map(|free| free.saturating_add(self.all.bytes) / SHARE_OF_DISK);
        shared.unwrap_or(u64::MAX).min(MOST_BYTES)
    }

    /// If so, the piece's room is taken.
    pub fn admit(&mut self, node: NodeId, piece: &Piece, room: u64) -> bool {
        let held = self.files.get(&piece.name).map_or(0, |it| it.bytes);
        let end = piece.offset.saturating_add(piece.bytes.len() as u64);
        if piece.offset > held || end <= held {
            return true;
        }
        self.note(&piece.name, end, None);
        let (trail, used) = (self.trails[&node].within(room), self.all.within(room));
        let fits = match piece.purpose {
            // Or it would soon displace another that was exported, which would come again too.
            Purpose::Refill => used <= room / 4,
            // † No trail takes more than it leaves free, so there is room for a modest one beside any flood.
            _ => used + trail <= room,
        };
        let is_admitted = fits && self.trails[&node].bytes <= HANDED_BYTES;
        if !is_admitted {
            self.note(&piece.name, held, None);
        }
        is_admitted
    }

    /// Without a time, it keeps the one that it had.
    pub fn note(&mut self, name: &str, bytes: u64, written: Option<SystemTime>) {
        let Some(node) = node_of(name) else { return };
        let old = self.files.remove(name);
        for size in [self.trails.entry(node).or_default(), &mut self.all] {
            size.files = size.files + u64::from(bytes > 0) - u64::from(old.is_some());
            size.bytes = size.bytes + bytes - old.map_or(0, |it| it.bytes);
        }
        if bytes > 0 {
            let written = (written.or(old.map(|it| it.written))).unwrap_or_else(SystemTime::now);
            let listed = Listed {
                node,
                bytes,
                written,
            };
            self.files.insert(name.into(), listed);
        } else if self.trails[&node].files == 0 {
            self.trails.remove(&node);
        }
    }

    /// Now and then: frees half of the room, as far as the oldest files may go.
    pub fn review(
        &mut self,
        folder: &Folder,
        free_bytes: Option<u64>,
        now: SystemTime,
    ) -> io::Result<()> {
        let is_recent = |it| now.duration_since(it).is_ok_and(|it| it < LISTED_FOR);
        if self.reviewed.is_some_and(is_recent) {
            return Ok(());
        }
        self.set(list(folder)?);
        self.reviewed = Some(now);
        let room = self.room(free_bytes);
        let is_crowded = |shelf: &Self| shelf.all.within(room) > room / 2;
        if !is_crowded(self) {
            self.crowded_since = None;
            return Ok(());
        }
        let has_lasted = is_over(*self.crowded_since.get_or_insert(now), SETTLED_AFTER, now);
        for (written, _, name) in self.oldest_first() {
            // † Neither a flood nor a disk that is full for a moment may take a departed node's only copy.
            let may_go =
                Some(written) < self.exported || (has_lasted && is_over(written, KEPT_FOR, now));
            if !may_go || !is_crowded(self) {
                break;
            }
            folder.remove(&name)?;
            self.note(&name, 0, None);
        }
        Ok(())
    }

    /// A deposit goes after the last file that it may open.
    fn oldest_first(&self) -> Vec<(SystemTime, bool, String)> {
        let mut latest = BTreeMap::<NodeId, SystemTime>::new();
        for it in self.files.values() {
            let time = latest.entry(it.node).or_insert(it.written);
            *time = it.written.max(*time);
        }
        let dated = |(name, it): (&String, &Listed)| match deposits::is_name(name) {
            true => (latest[&it.node], true, name.clone()),
            false => (it.written, false, name.clone()),
        };
        let mut files = Vec::from_iter(self.files.iter().map(dated));
        files.sort();
        files
    }
}

fn is_over(began: SystemTime, length: Duration, now: SystemTime) -> bool {
    now.duration_since(began).is_ok_and(|it| it >= length)
}
