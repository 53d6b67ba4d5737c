//! Reading a trail back, and saying what is wrong with it. The files may be anything.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io::{self, BufReader, Read},
    path::{Path, PathBuf},
};

use kedge_core::{
    audit::{AuditHead, AuditKey},
    ids::{Hash, NodeId, Nonce},
    wire,
};
use serde::Serialize;

use super::{
    Record,
    batch::{EXTENSION, Header, PREFIX_BYTES},
    trail::MAX_LOG_BYTES,
};

/// The trails' files in some folders, of any number of nodes.
#[derive(Default)]
pub struct Folder {
    files: BTreeMap<(NodeId, Nonce), BTreeSet<(u64, PathBuf)>>,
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
    pub problems: Vec<Problem>,
}

/// Records count from 1 in each chain.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Problem {
    #[error("records {first} to {last} are missing")]
    Missing { first: u64, last: u64 },
    #[error("its end is cut off: the registry knows of records {first} to {last}")]
    Cut { first: u64, last: u64 },
    #[error("the node dropped records {first} to {last}, which came too fast")]
    Dropped { first: u64, last: u64 },
    #[error("{file:?} is altered or damaged at byte {offset}")]
    Damaged { file: PathBuf, offset: u64 },
    #[error("batch {0} does not match the hash that the next one, or the registry, has for it")]
    Forked(u64),
}

pub struct Entry<'a> {
    pub node: NodeId,
    pub chain: Nonce,
    pub number: u64,
    pub record: Record<'a>,
}

impl Folder {
    /// Adds the trail files that are directly in `folder`.
    pub fn add(&mut self, folder: &Path) -> io::Result<()> {
        for entry in fs::read_dir(folder)? {
            let path = entry?.path();
            if let Some((node, chain, first)) = parse_name(&path) {
                self.files
                    .entry((node, chain))
                    .or_default()
                    .insert((first, path));
            }
        }
        Ok(())
    }

    pub fn nodes(&self) -> BTreeSet<NodeId> {
        self.files.keys().map(|(node, _)| *node).collect()
    }

    /// Checks each chain of `node` that is on disk or among `heads`, and passes on its authentic
    /// records in order. Ask the registry for `heads` first, so that a running node is ahead of them.
    pub fn read(
        &self,
        node: NodeId,
        keys: &[AuditKey],
        heads: &[AuditHead],
        mut each: impl FnMut(Entry<'_>),
    ) -> io::Result<Vec<Chain>> {
        let on_disk = self
            .files
            .keys()
            .filter(|(of, _)| *of == node)
            .map(|(_, chain)| *chain);
        let unanchored = on_disk.filter(|chain| heads.iter().all(|head| head.chain != *chain));
        let mut chains = Vec::new();
        for chain in heads.iter().map(|head| head.chain).chain(unanchored) {
            let mut reader = Reader {
                keys,
                anchor: heads.iter().find(|head| head.chain == chain).copied(),
                at: AuditHead {
                    chain,
                    batches: 0,
                    records: 0,
                    hash: Hash::default(),
                },
                found: Chain {
                    node,
                    chain,
                    records: 0,
                    anchored: 0,
                    closed: false,
                    problems: Vec::new(),
                },
            };
            for (_, path) in self.files.get(&(node, chain)).into_iter().flatten() {
                reader.file(path, &mut each)?;
            }
            chains.push(reader.finish());
        }
        Ok(chains)
    }
}

struct Reader<'a> {
    keys: &'a [AuditKey],
    anchor: Option<AuditHead>,
    at: AuditHead,
    found: Chain,
}

impl Reader<'_> {
    /// Half a batch at the end is no problem in itself, since it may be being written. If it was
    /// whole once, the next file or the registry's head shows the gap.
    fn file(&mut self, path: &Path, each: &mut impl FnMut(Entry<'_>)) -> io::Result<()> {
        let (mut file, mut offset) = (BufReader::new(File::open(path)?), 0);
        loop {
            let mut batch = Vec::new();
            file.by_ref()
                .take(PREFIX_BYTES as u64)
                .read_to_end(&mut batch)?;
            let Some(length) = batch
                .first_chunk()
                .map(|prefix| u32::from_le_bytes(*prefix) as usize)
            else {
                return Ok(());
            };
            let plausible = (1..2 * MAX_LOG_BYTES).contains(&length);
            if plausible && file.by_ref().take(length as u64).read_to_end(&mut batch)? < length {
                return Ok(());
            }
            if self.batch(&batch, each).is_none() {
                self.found.problems.push(Problem::Damaged {
                    file: path.into(),
                    offset,
                });
                if Header::of(&batch).is_none() {
                    return Ok(());
                }
            }
            offset += batch.len() as u64;
        }
    }

    fn batch(&mut self, batch: &[u8], each: &mut impl FnMut(Entry<'_>)) -> Option<()> {
        let Chain { node, chain, .. } = self.found;
        let header =
            Header::of(batch).filter(|header| (header.node, header.chain) == (node, chain))?;
        let key = self
            .keys
            .iter()
            .find(|key| key.generation == header.generation)?;
        let plain = header.open(batch, key)?;
        // Copies of one file, made at different times, overlap.
        if header.number < self.at.batches {
            return Some(());
        }
        let problems = &mut self.found.problems;
        if header.number > self.at.batches {
            problems.push(Problem::Missing {
                first: self.at.records + 1,
                last: header.first_record,
            });
        } else if header.previous != self.at.hash {
            problems.push(Problem::Forked(header.number.saturating_sub(1)));
        }
        (self.at, self.found.closed) = (header.head(batch), header.closes);
        if self
            .anchor
            .is_some_and(|anchor| anchor.batches == self.at.batches && anchor != self.at)
        {
            problems.push(Problem::Forked(header.number));
        }
        if header.dropped > 0 {
            problems.push(Problem::Dropped {
                first: self.at.records - header.dropped + 1,
                last: self.at.records,
            });
        }
        let mut rest = &plain[..];
        for number in (1..=header.records).map(|place| header.first_record + place) {
            let record;
            (record, rest) = wire::decode_prefix(rest).ok()?;
            self.found.records += 1;
            each(Entry {
                node,
                chain,
                number,
                record,
            });
        }
        Some(())
    }

    fn finish(mut self) -> Chain {
        self.found.anchored = self.anchor.map_or(0, |anchor| anchor.records);
        if self.found.anchored > self.at.records {
            self.found.problems.push(Problem::Cut {
                first: self.at.records + 1,
                last: self.found.anchored,
            });
        }
        self.found
    }
}

fn parse_name(path: &Path) -> Option<(NodeId, Nonce, u64)> {
    let name = path
        .file_name()?
        .to_str()?
        .strip_suffix(EXTENSION)?
        .strip_suffix('.')?;
    let (node, rest) = name.split_once('-')?;
    let (chain, first) = rest.split_once('-')?;
    Some((node.parse().ok()?, chain.parse().ok()?, first.parse().ok()?))
}

#[cfg(test)]
mod tests {
    use kedge_core::crypto::SecretKey;

    use super::*;
    use crate::audit::{Event, batch::Sealer};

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
            event,
        })
        .repeat(2);
        let mut sealer = Sealer::new(NODE, &key(), Nonce([3; 16]));
        let (headers, batches): (Vec<_>, _) = [0, dropped, 0]
            .map(|dropped| sealer.seal(&plain, 2, dropped))
            .into_iter()
            .unzip();
        (headers[0].file_name(), batches, sealer.head())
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
