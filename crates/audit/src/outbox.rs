//! What a node has yet to hand to a *steward*, another node that stores [copies](crate::handed) of trails.
//!
//! It asks for each copy's length, sends what that lacks, checks the rest by hash, and mends what differs.

mod held;
mod load;
#[cfg(test)]
mod tests;

use std::{
    cmp::Reverse,
    collections::{BTreeSet, HashMap},
    io,
    ops::Range,
    sync::Arc,
};

use kedge_core::{
    audit::AuditKey,
    format::Format,
    ids::{IncarnationId, NodeId},
    stewards::{Piece, Purpose},
    wire,
};
use kedge_folder::{Subfolder, if_found};
use rangemap::RangeSet;

pub use self::load::{Delivery, Sent};
use self::{held::Held, load::Load};
use crate::{
    deposits,
    export::begins_a_trail,
    files::{Batches, Name},
    handed::{Handed, Taken},
    listing::{self, Files},
};

pub struct Outbox {
    node: NodeId,
    own: Subfolder,
    handed: Arc<Handed>,
    stewards: HashMap<IncarnationId, Steward>,
    /// Files of its own that the node has replaced by kept ones.
    thinned: BTreeSet<String>,
    /// The length at which a file was found not to be what its name says.
    foreign: HashMap<String, u64>,
    is_last: bool,
}

#[derive(Default)]
struct Steward {
    files: HashMap<String, Held>,
    /// Whether time has gone by, in sending or checking, since it was asked for all lengths.
    has_worked: bool,
    /// It does more than stand in for another.
    is_reviewed: bool,
}

impl Outbox {
    pub fn new(node: NodeId, own: Subfolder, handed: Arc<Handed>) -> Self {
        Self {
            node,
            own,
            handed,
            stewards: HashMap::new(),
            thinned: BTreeSet::new(),
            foreign: HashMap::new(),
            is_last: false,
        }
    }

    /// Forgets what the other stewards had. A new process may have another disk.
    pub fn keep_to(&mut self, still_runs: impl Fn(&IncarnationId) -> bool) {
        self.stewards.retain(|steward, _| still_runs(steward));
    }

    /// From now on one steward must have all. Other stewards, and other trails' nodes, may be going too.
    pub fn begin_last(&mut self) {
        self.is_last = true;
        // † What a steward once said is no word on what its disk has now.
        self.stewards.clear();
        self.foreign.clear();
    }

    /// Has that steward asked for its lengths again, and then sent the older files that it lacks.
    pub fn review(&mut self, steward: IncarnationId) {
        let steward = self.stewards.entry(steward).or_default();
        steward.is_reviewed = true;
        for held in steward.files.values_mut() {
            (held.length, held.is_postponed) = (None, false);
        }
    }

    pub fn note_thinned(&mut self, names: Vec<Name>) {
        self.thinned.extend(names.iter().map(Name::to_string));
    }

    /// Returns whether that has brought the hand-over further. `keys` are this node's.
    pub fn note_taken(
        &mut self,
        steward: IncarnationId,
        sent: Vec<Sent>,
        taken: &Taken,
        keys: &[AuditKey],
    ) -> bool {
        let mut is_further = false;
        for ((place, sent), &length) in (0..).zip(sent).zip(&taken.lengths) {
            let is_whole = length >= sent.range.end;
            let differs = is_whole && taken.differing.contains(&place);
            let sound = differs.then(|| self.sound_parts(&sent.name, keys).unwrap_or_default());
            let files = &mut self.stewards.entry(steward).or_default().files;
            let held = files.entry(sent.name).or_default();
            // A steward that has refused one piece takes none after it, and still answers for those.
            let is_append = matches!(sent.purpose, Purpose::Append | Purpose::Refill);
            is_further |= Some(length) > held.length || (is_whole && !is_append);
            held.note_length(length, self.is_last);
            match (sent.purpose, sound) {
                (Purpose::Check { .. }, Some(sound)) => held.note_differing(sent.range, &sound),
                (Purpose::Check { .. }, None) if is_whole => held.note_same(sent.range),
                (Purpose::Mend, _) if is_whole => held.note_mended(sent.range),
                (Purpose::Refill, _) => held.is_postponed |= !is_whole,
                _ => {}
            }
        }
        is_further
    }

    /// Whether the piece is one by which it asks what a steward has.
    pub fn only_asks(piece: &Piece) -> bool {
        piece.purpose == Purpose::Append
            && (piece.bytes.is_empty() || deposits::is_name(&piece.name))
    }

    pub fn is_empty(&self) -> io::Result<bool> {
        Ok(listing::own(&self.own, self.node)?.is_empty() && self.handed.nodes()?.is_empty())
    }

    /// None once there is nothing to hand over. In the last hand-over, the steward has then just shown that it has all.
    pub fn due(&mut self, delivery: &Delivery<'_>) -> io::Result<Vec<Piece>> {
        let (id, its_node) = delivery.steward;
        let own = listing::own(&self.own, self.node)?;
        let others = self.handed.of(|node| {
            // † A steward that leaves has the only copy of the trails of those that left before it.
            let is_due = self.is_last || !(delivery.is_present)(node);
            is_due && ![its_node, self.node].contains(node)
        })?;
        self.forget_all_but(&own, &others);
        let (mut load, mut trouble) = (Load::new(delivery), Ok(()));
        for (is_own, files) in [(true, &own), (false, &others)] {
            // The newest are the least likely to have been exported.
            let mut files = Vec::from_iter(files);
            files.sort_by_key(|(name, it)| Reverse((deposits::is_name(name), it.written)));
            for (name, it) in files {
                if !load.is_full() && self.foreign.get(name) != Some(&it.bytes) {
                    // One file that can't be read or mended holds up no other.
                    trouble = trouble.and(self.load(&mut load, is_own, name, it.bytes));
                }
            }
        }
        let steward = self.stewards.entry(id).or_default();
        let has = |name: &str| steward.files.get(name).and_then(|it| it.length);
        let is_kept = |name: &str| Name::parse(name.as_ref()).is_some_and(|it| it.is_kept);
        // † Until then, the files that were thinned have the only copy of what was kept of them.
        let has_kept = (own.iter()).all(|(name, it)| !is_kept(name) || has(name) >= Some(it.bytes));
        if has_kept && delivery.format >= Format::V8 {
            for name in (self.thinned.iter()).filter(|it| steward.files.contains_key(*it)) {
                load.add(name, 0, Vec::new(), Purpose::Remove);
            }
        }
        steward.has_worked |= load.has_work;
        if !load.pieces.is_empty() {
            return Ok(load.pieces);
        }
        trouble?;
        // † A file that was checked early may have gone meanwhile.
        if self.is_last && std::mem::take(&mut steward.has_worked) {
            self.review(id);
            return self.due(delivery);
        }
        Ok(Vec::new())
    }

    fn forget_all_but(&mut self, own: &Files, others: &Files) {
        let is_listed = |name: &String| own.contains_key(name) || others.contains_key(name);
        self.foreign.retain(|name, _| is_listed(name));
        for steward in self.stewards.values_mut() {
            (steward.files).retain(|name, it| {
                is_listed(name) || (self.thinned.contains(name) && it.length != Some(0))
            });
        }
        let is_held = |name: &String| self.stewards.values().any(|it| it.files.contains_key(name));
        self.thinned.retain(is_held);
    }

    /// Adds what is due of one file.
    fn load(
        &mut self,
        load: &mut Load<'_>,
        is_own: bool,
        name: &str,
        bytes: u64,
    ) -> io::Result<()> {
        let is_checked = load.delivery.format >= Format::V8;
        let id = load.delivery.steward.0;
        let has_it = |it: &Steward| {
            it.files
                .get(name)
                .is_some_and(|it| it.length >= Some(bytes))
        };
        let is_elsewhere = (self.stewards.iter()).any(|it| *it.0 != id && has_it(it.1));
        let steward = self.stewards.entry(id).or_default();
        let held = steward.files.entry(name.into()).or_default();
        let is_refill = is_checked && !self.is_last && held.greatest_length >= bytes;
        // The steward that has it may be back in a moment.
        let can_wait = held.is_postponed || (is_elsewhere && !steward.is_reviewed && !self.is_last);
        let folder = if is_own {
            &self.own
        } else {
            &self.handed.folder
        };
        let (Some(length), Some(parsed)) = (held.length, Name::parse(name.as_ref())) else {
            if !deposits::is_name(name) {
                // No steward begins a file at this offset.
                load.add(name, 1, Vec::new(), Purpose::Append);
            } else if held.length.is_none() {
                match deposits::read(&folder.open()?, name) {
                    Some(it) => load.add(name, 0, wire::encode(&it), Purpose::Append),
                    None => _ = self.foreign.insert(name.into(), bytes),
                }
            }
            return Ok(());
        };
        if held.is_beyond_mending {
            let why = format!("the steward's copy of {name} differs, and can't be mended");
            return Err(io::Error::other(why));
        }
        let own_part =
            |it: &Range<u64>| Some(it.start..it.end.min(bytes)).filter(|it| !it.is_empty());
        let lacking = own_part(&(length..bytes)).filter(|_| !can_wait);
        let unchecked = held.unchecked.iter().filter(|_| is_checked);
        let unchecked = Vec::from_iter(unchecked.filter_map(own_part));
        let damaged = Vec::from_iter(held.damaged.iter().filter_map(own_part));
        if lacking.is_none() && unchecked.is_empty() && damaged.is_empty() {
            return Ok(());
        }
        let Some(mut file) = if_found(folder.open().and_then(|it| parsed.open_in(&it)))? else {
            // It was thinned since, so there is a new file to list.
            steward.has_worked |= is_own;
            return Ok(());
        };
        // † A hard link may lead to the platform's key, and another host would get it.
        if parsed.start_of(&file)?.is_none() {
            if lacking.is_some() && begins_a_trail(&mut file, parsed)? {
                return Err(io::Error::other(format!("the start of {name} is damaged")));
            }
            self.foreign.insert(name.into(), bytes);
            return Ok(());
        }
        let purpose = match is_refill {
            true => Purpose::Refill,
            false => Purpose::Append,
        };
        load.add_bytes(name, &file, damaged, Purpose::Mend)?;
        load.add_bytes(name, &file, lacking, purpose)?;
        load.add_checks(name, &file, unchecked)
    }

    /// The authentic batches in a file of this node's own.
    fn sound_parts(&self, name: &str, keys: &[AuditKey]) -> io::Result<RangeSet<u64>> {
        let mut sound = RangeSet::new();
        if let Some(name) = Name::parse(name.as_ref()).filter(|it| it.node == self.node) {
            for batch in Batches::new(name.open_in(&self.own.open()?)?, name, keys) {
                let (offset, batch) = batch?;
                sound.extend(batch.map(|it| offset..offset + it.bytes));
            }
        }
        Ok(sound)
    }
}
