//! Reading a trail back, and saying what is wrong with it. The files may be anything.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    ops::Range,
    path::{Path, PathBuf},
};

use kedge_core::{
    audit::{AuditHead, AuditKey},
    crypto::Signed,
    deposit::Deposit,
    ids::{Hash, NodeId, Nonce},
};
use rangemap::RangeSet;
use serde::Serialize;

use crate::{
    Event, Record, deposits,
    files::{Batch, Batches, Name},
    kept::Remnant,
    reach::Reach,
};

/// The trails' files in some folders, of any number of nodes.
#[derive(Default)]
pub struct Folder {
    files: BTreeSet<(Name, PathBuf)>,
    /// For each chain of which newer files may be absent, the last record that none of those can have.
    complete_through: BTreeMap<Nonce, u64>,
    /// A batch with no record from this time on, nor any before it in its chain, stands for all of those. None is read or missed.
    pub since_ms: u64,
    /// Their signatures are yet to be checked.
    pub deposits: Vec<Signed<Deposit>>,
    /// Keys from those, which the registry has forgotten.
    pub forgotten_keys: BTreeMap<NodeId, Vec<AuditKey>>,
}

/// One boot's chain, as found.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Chain {
    pub node: NodeId,
    pub chain: Nonce,
    /// How many were read and are authentic.
    pub records: u64,
    /// How many the registry knows were made.
    pub anchored: u64,
    /// If not, the node still runs, or it was killed and its last records may never have been sealed.
    pub closed: bool,
    /// When a later chain began, if that was read. Its boot was over by then.
    #[serde(skip)]
    pub followed_ms: Option<u64>,
    /// If not 0, it is no chain, and stands for so many old ones of which the registry has only a sum.
    pub summed: u64,
    pub problems: Vec<Problem>,
    /// How far it was read.
    #[serde(skip)]
    pub end: AuditHead,
    /// The kept files that go on beyond that end, so that the next read needs them again.
    #[serde(skip)]
    pub unfinished: BTreeSet<Nonce>,
    /// The highest version in the records from blocks that were too old to be read.
    #[serde(skip)]
    pub passed_version: u64,
}

/// Records count from 1 in each chain.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Problem {
    #[error("records {first} to {last} are missing")]
    Missing { first: u64, last: u64 },
    #[error("its end is cut off: the registry knows of records {first} to {last}")]
    Cut { first: u64, last: u64 },
    #[error("its oldest chains have {found} records, and the registry knows of {last}")]
    Short { found: u64, last: u64 },
    #[error("the node dropped records {first} to {last}, which came too fast")]
    Dropped { first: u64, last: u64 },
    #[error("{file:?} is altered or damaged at byte {offset}")]
    Damaged {
        file: PathBuf,
        offset: u64,
        /// How many of its chain's batches had been read.
        #[serde(skip)]
        after: u64,
    },
    #[error("batch {0} does not match the hash that the next one, or the registry, has for it")]
    Forked(u64),
    #[error("the node removed {records} old records to make room, and kept the others around them")]
    Removed { records: u64 },
    #[error(
        "the registry has gone back to before its key, so its records are unanchored: its end may be missing, and an admin or auditor of that time could have changed them"
    )]
    Unanchored,
}

pub struct Entry<'a> {
    pub node: NodeId,
    pub chain: Nonce,
    pub number: u64,
    pub record: Record<'a>,
    /// See [`Problem::Unanchored`].
    pub is_unanchored: bool,
}

impl Folder {
    /// Adds the trail files that are directly in `folder`.
    pub fn add(&mut self, folder: &Path) -> io::Result<()> {
        let opened = kedge_folder::Folder::open(folder)?;
        self.deposits.extend(deposits::list(&opened)?);
        let names = opened.names()?;
        let named = |it: &String| Some((Name::parse(it.as_ref())?, folder.join(it)));
        self.files.extend(names.iter().filter_map(named));
        Ok(())
    }

    /// For a copy from a running node, which lacks the files that were begun after it. The chain had this many `records`
    /// before the copy began. Kept files are read no further, or the absent files would count as gaps.
    pub fn limit(&mut self, chain: Nonce, records: u64) {
        self.complete_through.insert(chain, records);
    }

    pub fn nodes(&self) -> BTreeSet<NodeId> {
        self.files.iter().map(|(name, _)| name.node).collect()
    }

    /// The generations of the keys that this node's files need, besides these.
    pub fn unopened(&self, node: NodeId, keys: &[AuditKey]) -> io::Result<BTreeSet<u32>> {
        let mut generations = BTreeSet::new();
        for (name, path) in self.files.iter().filter(|(name, _)| name.node == node) {
            if let Some(file) = kedge_folder::if_found(kedge_folder::open_file(path))? {
                generations.extend(Batches::new(file, *name, keys).unopened()?);
            }
        }
        Ok(generations)
    }

    /// Checks each chain of `node` that is on disk or among `heads`, and passes on each authentic
    /// record once. Ask the registry for `heads` first, so that a running node is ahead of them.
    pub fn read(
        &self,
        node: NodeId,
        keys: &[AuditKey],
        heads: &[AuditHead],
        each: impl FnMut(Entry<'_>),
    ) -> io::Result<Vec<Chain>> {
        self.read_after([], node, keys, heads, each)
    }

    /// Like [`Self::read`], for what follows the [`Chain::end`]s of an earlier read.
    pub fn read_after(
        &self,
        ends: impl IntoIterator<Item = AuditHead>,
        node: NodeId,
        keys: &[AuditKey],
        heads: &[AuditHead],
        mut each: impl FnMut(Entry<'_>),
    ) -> io::Result<Vec<Chain>> {
        let forgotten = self.forgotten_keys.get(&node).map_or(&[][..], |it| it);
        let keys = &[forgotten, keys].concat();
        let mut predecessors = Vec::new();
        let mut each = |entry: Entry<'_>| match entry.record.event {
            Event::Follows(head) => predecessors.push((head, entry.chain, entry.record.time_ms)),
            _ => each(entry),
        };
        let mut readers = Readers {
            node,
            places: BTreeMap::new(),
            readers: Vec::new(),
        };
        for end in ends.into_iter().filter(|end| end.records > 0) {
            let reader = readers.of(end.chain);
            reader.at = end;
            reader.accounted.insert(1..end.records + 1);
        }
        let is_sum = |it: &&AuditHead| it.chain == AuditHead::chain_of_sum(node);
        for head in heads.iter().filter(|it| !is_sum(it)) {
            readers.of(head.chain).anchor = Some(*head);
        }
        let mut unanchored = BTreeSet::new();
        // Whole files sort before kept ones, which then only fill the gaps.
        for (name, path) in self.files.iter().filter(|(name, _)| name.node == node) {
            let batches = match kedge_folder::open_file(path) {
                // It is a link or a pipe, or a running node has thinned it since. What that took shows as missing.
                Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                file => Batches::new(file?, *name, keys),
            };
            if !name.is_kept {
                readers.of(name.chain);
            }
            for batch in batches {
                let (offset, batch) = batch?;
                // † The heads that would expose a change were lost with the key.
                let is_unanchored = batch.as_ref().is_some_and(|it| it.key < forgotten.len());
                let mut each = |entry: Entry<'_>| {
                    if is_unanchored {
                        unanchored.insert(entry.chain);
                    }
                    each(Entry {
                        is_unanchored,
                        ..entry
                    })
                };
                let read = batch.and_then(|batch| match name.is_kept {
                    true => Remnant::of(&batch).map(|mut remnant| {
                        let reader = readers.of(remnant.chain);
                        if let Some(&last) = self.complete_through.get(&remnant.chain)
                            && remnant.cut_after(last.max(reader.at.records))
                        {
                            reader.found.unfinished.insert(name.chain);
                        }
                        reader.fill(remnant, self.since_ms, &mut each)
                    }),
                    false => readers
                        .of(name.chain)
                        .follow(&batch, self.since_ms, &mut each),
                });
                if read.is_none() {
                    let reader = readers.of(name.chain);
                    reader.found.problems.push(Problem::Damaged {
                        file: path.clone(),
                        offset,
                        after: reader.at.batches,
                    });
                }
            }
        }
        for chain in unanchored {
            readers.of(chain).found.problems.push(Problem::Unanchored);
        }
        for &(head, _, time_ms) in &predecessors {
            let reader = readers.of(head.chain);
            reader.found.followed_ms = reader.found.followed_ms.max(Some(time_ms));
            reader.followed_at = reader.followed_at.max(head.records);
        }
        // No chain names one whose boot died before the registry had heard of it.
        let began_ms = |chain| predecessors.iter().find(|it| it.1 == chain).map(|it| it.2);
        let last = heads
            .last()
            .filter(|last| predecessors.iter().all(|it| it.0.chain != last.chain));
        let last_began_ms = last.and_then(|it| began_ms(it.chain));
        for Reader { found, .. } in readers.readers.iter_mut().filter(|it| it.anchor.is_none()) {
            let later_ms = last_began_ms.filter(|it| Some(*it) >= began_ms(found.chain));
            found.followed_ms = found.followed_ms.or(later_ms);
        }
        let sum = heads.iter().find(is_sum).map(|it| readers.check_sum(it));
        let chains = readers.readers.into_iter().map(Reader::finish);
        Ok(chains.chain(sum).collect())
    }
}

/// In the order in which their chains were first met.
struct Readers {
    node: NodeId,
    places: BTreeMap<Nonce, usize>,
    readers: Vec<Reader>,
}

struct Reader {
    anchor: Option<AuditHead>,
    /// How many records a later chain says that it has.
    followed_at: u64,
    at: AuditHead,
    /// The numbers of the records that were read, or that the node said it dropped.
    accounted: RangeSet<u64>,
    /// Those that no whole batch has, but of which the node said what it kept.
    thinned: RangeSet<u64>,
    found: Chain,
}

impl Readers {
    fn of(&mut self, chain: Nonce) -> &mut Reader {
        let place = *self.places.entry(chain).or_insert(self.readers.len());
        if place == self.readers.len() {
            self.readers.push(Reader::new(self.node, chain));
        }
        &mut self.readers[place]
    }

    /// Its `end` is empty, so that no later read goes on from it.
    fn check_sum(&self, sum: &AuditHead) -> Chain {
        let headless = self.readers.iter().filter(|it| it.anchor.is_none());
        let (found, last) = (headless.map(|it| it.at.records).sum(), sum.records);
        Chain {
            anchored: last,
            closed: true,
            summed: sum.batches,
            problems: Vec::from_iter((found < last).then_some(Problem::Short { found, last })),
            ..Reader::new(self.node, sum.chain).found
        }
    }
}

impl Reader {
    fn new(node: NodeId, chain: Nonce) -> Self {
        let at = AuditHead {
            chain,
            batches: 0,
            records: 0,
            hash: Hash::default(),
        };
        Self {
            anchor: None,
            followed_at: 0,
            at,
            accounted: RangeSet::new(),
            thinned: RangeSet::new(),
            found: Chain {
                node,
                chain,
                records: 0,
                anchored: 0,
                closed: false,
                followed_ms: None,
                summed: 0,
                problems: Vec::new(),
                end: at,
                unfinished: BTreeSet::new(),
                passed_version: 0,
            },
        }
    }

    fn follow(
        &mut self,
        batch: &Batch,
        since_ms: u64,
        each: &mut impl FnMut(Entry<'_>),
    ) -> Option<()> {
        let (header, problems) = (&batch.header, &mut self.found.problems);
        // Copies of one file, made at different times, overlap.
        if header.number < self.at.batches {
            return Some(());
        }
        if header.number == self.at.batches && header.previous != self.at.hash {
            problems.push(Problem::Forked(header.number.saturating_sub(1)));
        }
        (self.at, self.found.closed) = (batch.head, header.closes);
        if self
            .anchor
            .is_some_and(|anchor| anchor.batches == self.at.batches && anchor != self.at)
        {
            problems.push(Problem::Forked(header.number));
        }
        let contents = batch.contents();
        let reach = contents.as_ref().and_then(|it| it.1);
        if self.pass_over(batch.numbers().end, reach, since_ms) {
            return Some(());
        }
        if header.dropped > 0 {
            self.found.problems.push(Problem::Dropped {
                first: self.at.records - header.dropped + 1,
                last: self.at.records,
            });
        }
        if !batch.numbers().is_empty() {
            self.accounted.insert(batch.numbers());
        }
        for (number, record) in contents?.0 {
            self.pass_on(number, record, each);
        }
        Some(())
    }

    /// Whether the records before `end` are all old. They are then accounted for.
    fn pass_over(&mut self, end: u64, reach: Option<Reach>, since_ms: u64) -> bool {
        // † Only an authentic batch can say that what is absent was old.
        let Some(reach) = reach.filter(|it| it.time_ms < since_ms && end > 1) else {
            return false;
        };
        self.accounted.insert(1..end);
        self.thinned.remove(1..end);
        self.found.passed_version = reach.version.max(self.found.passed_version);
        true
    }

    fn fill(&mut self, remnant: Remnant<'_>, since_ms: u64, each: &mut impl FnMut(Entry<'_>)) {
        if remnant.numbers.is_empty() && !remnant.closes {
            return;
        }
        self.pass_over(remnant.numbers.end, remnant.reach, since_ms);
        self.thinned.extend(self.accounted.gaps(&remnant.numbers));
        if remnant.numbers.end > self.at.records {
            self.at.records = remnant.numbers.end - 1;
            self.found.closed |= remnant.closes;
        }
        for (number, record) in remnant.records {
            if !self.accounted.contains(&number) {
                self.accounted.insert(number..number + 1);
                self.pass_on(number, record, each);
            }
        }
    }

    fn pass_on(&mut self, number: u64, record: Record<'_>, each: &mut impl FnMut(Entry<'_>)) {
        self.found.records += 1;
        each(Entry {
            node: self.found.node,
            chain: self.found.chain,
            number,
            record,
            is_unanchored: false,
        });
    }

    fn finish(mut self) -> Chain {
        let (problems, made) = (&mut self.found.problems, 1..self.at.records + 1);
        // Even if none was removed, since the chain's hashes no longer vouch for those kept.
        if !self.thinned.is_empty() {
            let gaps = self.thinned.iter().flat_map(|it| self.accounted.gaps(it));
            let records = gaps.map(|gap| gap.end - gap.start).sum();
            problems.push(Problem::Removed { records });
        }
        self.accounted.extend(self.thinned);
        problems.extend(self.accounted.gaps(&made).map(|Range { start, end }| {
            let (first, last) = (start, end - 1);
            Problem::Missing { first, last }
        }));
        // † The registry may have only a sum for this chain, which records that it never heard of can make up.
        if self.anchor.is_none() && self.followed_at > self.at.records {
            let (first, last) = (self.at.records + 1, self.followed_at);
            problems.push(Problem::Missing { first, last });
        }
        self.found.end = self.at;
        self.found.anchored = self.anchor.map_or(0, |anchor| anchor.records);
        if self.found.anchored > self.at.records {
            problems.push(Problem::Cut {
                first: self.at.records + 1,
                last: self.found.anchored,
            });
        }
        self.found
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use kedge_core::{crypto::SecretKey, wire};

    use super::*;
    use crate::{batch::Sealer, files::Name};

    const NODE: NodeId = NodeId([1; 16]);

    fn key() -> AuditKey {
        AuditKey {
            generation: 0,
            key: SecretKey::from_bytes([2; 32]),
        }
    }

    /// Three batches of two records each.
    fn chain(name: &str, dropped: u64) -> (String, Vec<Vec<u8>>, AuditHead) {
        let event = Event::Get {
            name,
            version: Ok(1),
        };
        let plain = wire::encode(&Record {
            time_ms: 5,
            app: "pay",
            instance: "web",
            request_id: "",
            event,
        })
        .repeat(2);
        let mut sealer = Sealer::new(NODE, &key(), Nonce([3; 16]));
        let (headers, batches): (Vec<_>, _) = [0, dropped, 0]
            .map(|dropped| sealer.seal(&plain, 2, dropped))
            .into_iter()
            .unzip();
        (Name::of(&headers[0]).to_string(), batches, sealer.head())
    }

    fn read(file_name: &str, bytes: &[u8], head: AuditHead) -> (Vec<u64>, Vec<Problem>) {
        let scratch = tempfile::tempdir().unwrap();
        fs::write(scratch.path().join(file_name), bytes).unwrap();
        let (mut folder, mut numbers) = (Folder::default(), Vec::new());
        folder.add(scratch.path()).unwrap();
        let mut chains = folder
            .read(NODE, &[key()], &[head], |entry| numbers.push(entry.number))
            .unwrap();
        (numbers, chains.remove(0).problems)
    }

    #[test]
    fn a_boot_that_the_registry_never_heard_of_is_over_once_a_later_one_has_begun() {
        let (scratch, first) = (tempfile::tempdir().unwrap(), chain("db", 0).2);
        let [_, last, _] = [4, 5, 6].map(|number| {
            let mut sealer = Sealer::new(NODE, &key(), Nonce([number; 16]));
            let (header, batch) = sealer.seal(&crate::trail::link_to(first, number.into()), 1, 0);
            fs::write(scratch.path().join(Name::of(&header).to_string()), batch).unwrap();
            sealer.head()
        });
        let mut folder = Folder::default();
        folder.add(scratch.path()).unwrap();
        let mut chains = folder.read(NODE, &[key()], &[first, last], |_| {}).unwrap();
        chains.sort_by_key(|it| it.chain);
        assert!(
            chains[1..]
                .iter()
                .map(|it| it.followed_ms)
                .eq([Some(5), None, None])
        );
    }

    #[test]
    fn each_kind_of_gap_names_its_records() {
        let (name, batches, head) = chain("db/password", 0);
        let [first, second, third] = &batches[..] else {
            unreachable!()
        };
        let of = |batches: &[&[u8]]| read(&name, &batches.concat(), head);
        assert_eq!(
            of(&[first, second, second, third]),
            (vec![1, 2, 3, 4, 5, 6], vec![])
        );
        assert_eq!(
            of(&[first, third]).1,
            [Problem::Missing { first: 3, last: 4 }]
        );
        assert_eq!(
            of(&[second, third]).1,
            [Problem::Missing { first: 1, last: 2 }]
        );
        assert_eq!(of(&[first, second]).1, [Problem::Cut { first: 5, last: 6 }]);
        assert_eq!(
            read("other", first, head).1,
            [Problem::Cut { first: 1, last: 6 }]
        );

        let (_, forged, _) = chain("db/username", 0);
        assert_eq!(
            of(&[first, second, &forged[2]]).1,
            [Problem::Forked(1), Problem::Forked(2)]
        );
        let (_, batches, head) = chain("db/password", 3);
        assert_eq!(
            read(&name, &batches.concat(), head),
            (
                vec![1, 2, 3, 4, 8, 9],
                vec![Problem::Dropped { first: 5, last: 7 }]
            )
        );
    }

    #[test]
    fn a_cut_shows_in_a_chain_of_which_the_registry_has_only_a_sum() {
        let (name, batches, head) = chain("db/password", 0);
        let sum = [AuditHead {
            chain: AuditHead::chain_of_sum(NODE),
            batches: 1,
            ..head
        }];
        let problems = |kept: usize, ends: Option<AuditHead>| {
            let (scratch, mut folder) = (tempfile::tempdir().unwrap(), Folder::default());
            fs::write(scratch.path().join(&name), batches[..kept].concat()).unwrap();
            folder.add(scratch.path()).unwrap();
            let chains = folder.read_after(ends, NODE, &[key()], &sum, |_| {});
            Vec::from_iter(chains.unwrap().into_iter().flat_map(|it| it.problems))
        };
        assert_eq!(problems(3, None), []);
        assert_eq!(problems(0, Some(head)), []);
        assert_eq!(problems(2, None), [Problem::Short { found: 4, last: 6 }]);
        assert_eq!(problems(0, None), [Problem::Short { found: 0, last: 6 }]);
    }

    #[test]
    fn records_that_the_registry_never_heard_of_make_up_for_no_summed_chain() {
        let (unreported, batches, head) = chain("junk", 0);
        let sum_of_a_removed_chain = AuditHead {
            chain: AuditHead::chain_of_sum(NODE),
            batches: 1,
            ..head
        };
        let (scratch, mut folder) = (tempfile::tempdir().unwrap(), Folder::default());
        fs::write(scratch.path().join(unreported), batches.concat()).unwrap();
        let link = wire::encode(&Record {
            time_ms: 5,
            app: "",
            instance: "",
            request_id: "",
            event: Event::Follows(AuditHead {
                chain: Nonce([4; 16]),
                ..head
            }),
        });
        let mut newest = Sealer::new(NODE, &key(), Nonce([5; 16]));
        let (header, batch) = newest.seal(&link, 1, 0);
        fs::write(scratch.path().join(Name::of(&header).to_string()), batch).unwrap();
        folder.add(scratch.path()).unwrap();
        let heads = [sum_of_a_removed_chain, newest.head()];
        let chains = folder.read(NODE, &[key()], &heads, |_| {}).unwrap();
        let problems = Vec::from_iter(chains.into_iter().flat_map(|it| it.problems));
        assert_eq!(problems, [Problem::Missing { first: 1, last: 6 }]);
    }

    #[test]
    fn no_name_is_readable_and_any_changed_or_cut_byte_shows() {
        let (name, batches, head) = chain("db/password", 0);
        let bytes = batches.concat();
        assert!(!bytes.windows(8).any(|window| window == b"password"));
        for place in 0..bytes.len() {
            let mut changed = bytes.clone();
            changed[place] ^= 0x81;
            assert_ne!(read(&name, &changed, head).1, [], "byte {place} changed");
            assert_ne!(read(&name, &bytes[..place], head).1, [], "cut at {place}");
        }
    }
}
