//! Checks that one secret's requests and answers are linearizable. The lab and the simulator both use it.
//!
//! Versions fix the order of writes and of the reads that saw them, so most of a history needs no search. This file
//! checks what versions alone can show, drops observations that others imply, and hands the rest to the model in
//! overlapping windows. Nothing here may reject a history that a correct server can produce.

mod batches;
mod model;

use std::collections::{BTreeMap, HashMap};

pub use batches::check_batches;
pub use model::{Condition, Micros, Verdict};
use model::{Effect, Step};

/// One request's part in a key's history.
#[derive(Clone, Copy, Debug)]
pub struct Entry {
    pub app: u32,
    pub key: u32,
    pub call: Micros,
    pub ret: Micros,
    pub fact: Fact,
}

#[derive(Clone, Copy, Debug)]
pub enum Fact {
    /// A put (with its write id) or a delete; without a version, its outcome is unknown.
    Write {
        put: Option<u64>,
        condition: Condition,
        version: Option<u64>,
    },
    /// A read or a list saw this version; a read also saw which write made it.
    Saw {
        version: u64,
        write: Option<u64>,
    },
    SawPrevious {
        version: u64,
        write: u64,
    },
    Absent,
    Present,
    NoPrevious,
    NotVersion(u64),
    /// A list gave this entry (or none), and said that a watch can start after `through`.
    Listed {
        version: Option<u64>,
        through: u64,
    },
}

/// Writes in a window. The search's memory is quadratic in it.
const WINDOW_WRITES: usize = 128;

/// All that is known about one version.
struct Version {
    write: Step,
    put: Option<u64>,
    /// The first reader to return and the last to call: any other reader fits between the two.
    readers: Option<(Step, Step)>,
}

/// Writes whose outcome is unknown and whose value nobody saw, by call time.
#[derive(Default)]
struct Unseen {
    puts: Vec<Micros>,
    deletes: Vec<Micros>,
}

/// `entries` are all of one app and key, and have every write that was made to it.
pub fn check(entries: &[Entry]) -> Result<(), Verdict> {
    if let [
        Entry {
            fact:
                Fact::Write {
                    condition: Condition::None,
                    ..
                },
            ..
        },
    ] = entries
    {
        return Ok(());
    }
    let (versions, unseen) = versions(entries).map_err(Verdict::Illegal)?;
    versions_only_rise(&versions).map_err(Verdict::Illegal)?;
    lists_hide_no_write(entries, &versions, &unseen).map_err(Verdict::Illegal)?;
    let floating = floating(entries, &versions);
    let versions: Vec<&Version> = versions.values().collect();
    let mut start = 0;
    loop {
        let end = (start + WINDOW_WRITES).min(versions.len());
        let mut steps: Vec<Step> = versions[start..end]
            .iter()
            .flat_map(|version| version.steps())
            .collect();
        // Only observations that must fall inside this window belong to it; the next one overlaps its edge.
        let opens = if start == 0 {
            0
        } else {
            versions[start].write.ret
        };
        let closes = if end == versions.len() {
            Micros::MAX
        } else {
            versions[end - 1].write.call
        };
        let later = &floating[floating.partition_point(|step| step.call <= opens)..];
        steps.extend(
            later
                .iter()
                .take_while(|step| step.call < closes)
                .filter(|step| step.ret < closes),
        );
        model::search(&steps, start > 0, &unseen.puts, &unseen.deletes)?;
        if end == versions.len() {
            return Ok(());
        }
        start += WINDOW_WRITES / 2;
    }
}

/// Matches what readers saw with what writers sent. A put of unknown outcome that a reader saw has happened.
fn versions(entries: &[Entry]) -> Result<(BTreeMap<u64, Version>, Unseen), String> {
    let mut versions = BTreeMap::new();
    let mut unknown_puts = HashMap::new();
    let mut unseen = Unseen::default();
    for entry in entries {
        match entry.fact {
            Fact::Write {
                put,
                condition,
                version: Some(version),
            } => {
                let made = Version::new(entry.call, entry.ret, version, put, condition);
                if versions.insert(version, made).is_some() {
                    return Err(format!("two writes were both given version {version}"));
                }
            }
            Fact::Write {
                put: Some(write),
                condition,
                ..
            } => _ = unknown_puts.insert(write, (entry.call, condition)),
            Fact::Write { .. } => unseen.deletes.push(entry.call),
            _ => {}
        }
    }
    for entry in entries {
        let (Fact::Saw {
            version,
            write: Some(write),
        }
        | Fact::SawPrevious { version, write }) = entry.fact
        else {
            continue;
        };
        if let Some(known) = versions.get(&version) {
            if known.put != Some(write) {
                return Err(format!(
                    "a read of version {version} returned another write's value"
                ));
            }
            continue;
        }
        let (call, condition) = unknown_puts.remove(&write).filter(|&(call, _)| call <= entry.ret).ok_or_else(|| {
            format!("version {version} holds a value that was refused, applied twice or not yet sent")
        })?;
        versions.insert(
            version,
            Version::new(call, entry.ret, version, Some(write), condition),
        );
    }
    unseen.puts = unknown_puts.into_values().map(|(call, _)| call).collect();
    unseen.puts.sort_unstable();
    unseen.deletes.sort_unstable();
    for entry in entries {
        let Fact::Saw { version, .. } = entry.fact else {
            continue;
        };
        let known = match (versions.entry(version), unseen.puts.first()) {
            (std::collections::btree_map::Entry::Occupied(known), _) => known.into_mut(),
            // A list shows no value, so any unseen put may have made this version.
            (vacant, Some(&call)) if call <= entry.ret => vacant.or_insert(Version::new(
                call,
                entry.ret,
                version,
                Some(0),
                Condition::None,
            )),
            _ => {
                return Err(format!(
                    "a list showed version {version}, which no write made"
                ));
            }
        };
        known.add_reader(Step {
            call: entry.call,
            ret: entry.ret,
            effect: Effect::Saw(version),
        });
    }
    Ok((versions, unseen))
}

fn versions_only_rise(versions: &BTreeMap<u64, Version>) -> Result<(), String> {
    let (mut latest_call, mut its_version) = (0, 0);
    for (&version, known) in versions {
        if let Some(step) = known.steps().find(|step| step.ret < latest_call) {
            return Err(format!(
                "version {version} was known at {}, yet a request made at {latest_call} got the older {its_version}",
                step.ret
            ));
        }
        if let Some(call) = known
            .steps()
            .map(|step| step.call)
            .max()
            .filter(|&call| call > latest_call)
        {
            (latest_call, its_version) = (call, version);
        }
    }
    Ok(())
}

/// A watch from a list's version misses nothing only if the list reflects every write up to that version.
fn lists_hide_no_write(
    entries: &[Entry],
    versions: &BTreeMap<u64, Version>,
    unseen: &Unseen,
) -> Result<(), String> {
    let last_delete = versions
        .iter()
        .rev()
        .find(|(_, known)| known.put.is_none())
        .map(|(&version, _)| version);
    for entry in entries {
        let Fact::Listed {
            version: listed,
            through,
        } = entry.fact
        else {
            continue;
        };
        let Some((&newest, known)) = versions.range(..=through).next_back() else {
            continue;
        };
        let hidden = match listed {
            Some(listed) => listed < newest,
            None => known.put.is_some() && unseen.deletes.is_empty() && last_delete < Some(newest),
        };
        if hidden {
            return Err(format!(
                "a list at version {through} does not reflect the write of version {newest}"
            ));
        }
    }
    Ok(())
}

/// The observations that name no current version, by call time, without those that are implied.
fn floating(entries: &[Entry], versions: &BTreeMap<u64, Version>) -> Vec<Step> {
    let mut steps = Vec::new();
    for entry in entries {
        let effect = match entry.fact {
            Fact::Absent => Effect::Absent,
            Fact::Present => Effect::Present,
            Fact::NoPrevious => Effect::NoPrevious,
            Fact::SawPrevious { version, .. } => Effect::SawPrevious(version),
            Fact::NotVersion(version) => {
                // Once a newer version is known, the old one can never match again.
                let newer = versions.range(version.saturating_add(1)..).next();
                if newer.is_some_and(|(_, known)| known.write.ret <= entry.ret) {
                    continue;
                }
                Effect::NotVersion(version)
            }
            Fact::Write { .. } | Fact::Saw { .. } | Fact::Listed { .. } => continue,
        };
        steps.push(Step {
            call: entry.call,
            ret: entry.ret,
            effect,
        });
    }
    // An observation that spans an equal one can take effect at the same instant.
    steps.sort_unstable_by_key(|step| (std::cmp::Reverse(step.call), step.ret));
    let mut earliest_return = HashMap::new();
    steps.retain(|step| {
        let earliest = earliest_return.entry(step.effect).or_insert(Micros::MAX);
        std::mem::replace(earliest, step.ret.min(*earliest)) > step.ret
    });
    steps.reverse();
    steps
}

impl Version {
    fn new(
        call: Micros,
        ret: Micros,
        version: u64,
        put: Option<u64>,
        condition: Condition,
    ) -> Self {
        let effect = Effect::Write {
            version,
            deletes: put.is_none(),
            condition,
        };
        Self {
            write: Step { call, ret, effect },
            put,
            readers: None,
        }
    }

    fn add_reader(&mut self, reader: Step) {
        let (first, last) = self.readers.get_or_insert((reader, reader));
        if reader.ret < first.ret {
            *first = reader;
        }
        if reader.call > last.call {
            *last = reader;
        }
    }

    fn steps(&self) -> impl Iterator<Item = Step> + use<> {
        std::iter::once(self.write).chain(self.readers.into_iter().flat_map(<[Step; 2]>::from))
    }
}
