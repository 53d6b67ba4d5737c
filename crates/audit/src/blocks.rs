//! The record of every write in the cluster, which each node takes from the blocks that it applies.
//!
//! So a write's record outlives the node that took it, and the block. A node that was killed before
//! its last records were written takes them again from the blocks that its store still has.

use std::{
    collections::{HashMap, HashSet},
    io,
};

use kedge_core::{
    audit::{Verb, WriteRecord},
    ids::{AppId, AppName, Hash},
    log::{Block, ERA_SHIFT, Effect, Header},
    write::Outcome,
};
use kedge_folder::Folder;

use crate::{Event, Owner, Record, files, thin::each_remnant};

/// A chain's last file may hold only its close. Looking further back would only save some repeats.
const FILES_SEARCHED: usize = 3;

#[derive(Default)]
pub struct Recorder {
    /// The last block's hash and version.
    last: Option<(Hash, u64)>,
    app_names: HashMap<AppId, AppName>,
}

/// What the trail needs of a block. Keeping its values would keep their memory from being used again.
pub struct Gist {
    hash: Hash,
    header: Header,
    /// `None` if it has no effects.
    writes: Option<Written>,
}

enum Written {
    Records(Vec<u8>),
    /// At format 1, or with only expiries.
    Unnamed(Block),
}

impl Gist {
    pub fn of(block: &Block) -> Self {
        let writes = match block.audit().is_empty() {
            true => Written::Unnamed(block.clone()),
            false => Written::Records(block.audit().to_vec()),
        };
        Self {
            hash: block.head().hash,
            header: block.header().clone(),
            writes: (block.entries().len() > 0).then_some(writes),
        }
    }
}

impl Recorder {
    /// Notes a block whose records the trail has already.
    pub fn skip(&mut self, block: &Gist) {
        self.last = Some((block.hash, block.header.version));
    }

    pub fn record(&mut self, block: &Gist, owner: &dyn Owner, mut each: impl FnMut(&Record<'_>)) {
        let (header, last) = (&block.header, self.last);
        self.skip(block);
        let writes = match &block.writes {
            None => return,
            Some(Written::Records(section)) => WriteRecord::all(section).collect(),
            Some(Written::Unnamed(block)) => self.without_instances(block, owner),
        };
        let mut after = match last {
            Some((hash, version)) if hash == header.parent => {
                version.max(header.version >> ERA_SHIFT << ERA_SHIFT)
            }
            // A write that changes nothing for readers has no version.
            _ => (writes.iter().find_map(|it| it.version.checked_sub(1))).unwrap_or(header.version),
        };
        for (place, write) in writes.iter().enumerate() {
            let through = match place + 1 == writes.len() {
                true => header.version,
                false => write.version.max(after),
            };
            let event = Event::Applied {
                after: std::mem::replace(&mut after, through),
                through,
                write: Some((write.verb, write.name, write.version)),
            };
            each(&record_of(write, event));
        }
        if after < header.version {
            each(&Record {
                time_ms: owner.time_ms(),
                app: "",
                instance: "",
                request_id: "",
                event: Event::Applied {
                    after,
                    through: header.version,
                    write: None,
                },
            });
        }
    }

    /// A block at format 1 does not say who wrote, but its receipts tell writes from expiries.
    fn without_instances<'a>(
        &'a mut self,
        block: &'a Block,
        owner: &dyn Owner,
    ) -> Vec<WriteRecord<'a>> {
        let done = block.receipts().iter().filter_map(|it| match it.outcome {
            Outcome::Done { version } => Some(version),
            _ => None,
        });
        let done: HashSet<_> = done.collect();
        let written = || (block.effects().iter()).filter(|it| done.contains(&it.version()));
        if written().any(|it| !self.app_names.contains_key(&it.key().app)) {
            self.app_names = owner.app_names();
        }
        let (app_names, time_ms) = (&self.app_names, owner.time_ms());
        let record = |effect: &'a Effect| WriteRecord {
            time_ms,
            app: app_names.get(&effect.key().app).map_or("", AppName::as_str),
            instance: "",
            verb: match effect {
                Effect::Put { .. } => Verb::Put,
                _ => Verb::Delete,
            },
            name: &effect.key().name,
            version: effect.version(),
        };
        written().map(record).collect()
    }
}

/// The highest version whose record this node has taken from a block and written. The host's word
/// on which files are newest can only make it too low, and records repeat.
pub fn recorded_through(folder: &Folder, owner: &dyn Owner) -> io::Result<u64> {
    let mut files = files::list(folder)?;
    files.retain(|(name, _)| name.node == owner.node() && !name.is_kept);
    files.sort_by_key(|(_, about)| about.modified().ok());
    for (name, _) in files.iter().rev().take(FILES_SEARCHED) {
        let mut highest = None;
        each_remnant(folder, name, &owner.keys(), |remnant| {
            for (_, record) in remnant.records.iter().filter(|(_, it)| it.is_copy()) {
                highest = highest.max(match record.event {
                    Event::Applied { through, .. } => Some(through),
                    _ => record.write().map(|(.., version)| version),
                });
            }
            Ok(())
        })?;
        if let Some(version) = highest {
            return Ok(version);
        }
    }
    Ok(0)
}

fn record_of<'a>(write: &WriteRecord<'a>, event: Event<'a>) -> Record<'a> {
    Record {
        time_ms: write.time_ms,
        app: write.app,
        instance: write.instance,
        request_id: "",
        event,
    }
}
