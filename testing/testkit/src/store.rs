//! A model of the anchored log, and a store with the little of a node that it needs.

use std::{collections::BTreeMap, sync::Arc};

use crate::MemDisk;
use bytes::Bytes;
use kedge_core::{
    crypto::SecretKey,
    ids::AppId,
    log::{Block, Details, DigestKey, Effect, Header, Key, Notes, Record, Revision, ValueRef},
    query::Values as Wanted,
    wire,
};
use kedge_store::{CopyReply, CopyRequest, Disk, Store, Tolerate, Tuning, Which};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

pub type Values = BTreeMap<Key, Record>;

pub fn secret(byte: u8) -> SecretKey {
    SecretKey::from_bytes([byte; 32])
}

pub fn digest_key() -> DigestKey {
    DigestKey::new(&secret(0))
}

/// Three apps, with names of several lengths and prefixes.
pub fn key(n: u32) -> Key {
    let folder = ["db/", "tls/certificates/", "é", ""][n as usize / 3 % 4];
    Key::secret(
        AppId([(n % 3) as u8 * 127; 8]),
        &format!("{folder}hidden-name-{n}"),
    )
}

#[derive(Debug, Clone)]
pub enum Write {
    Put(u32, usize),
    Expiring(u32, u64),
    Delete(u32),
    /// Format 2's put, which keeps this many revisions.
    Count(u32, usize, usize),
    /// Format 3's, which also names its writer.
    Signed(u32, usize, usize),
    /// These two change the revision that is this far from the oldest, and bring no value.
    Hide(u32, usize),
    Destroy(u32, usize),
    /// Brings no value either.
    Detail(u32, Box<Details>),
}

pub fn puts(keys: impl IntoIterator<Item = u32>) -> Vec<Write> {
    keys.into_iter().map(|n| Write::Put(n, 100)).collect()
}

#[derive(Clone, Default)]
pub struct Truth {
    pub blocks: Vec<Block>,
    pub header: Header,
    pub state: Values,
    /// Whether its next blocks are all as formats 1 and 2 have them. If not, every other one is.
    pub is_old: bool,
}

impl Truth {
    pub fn block(&mut self, writes: &[Write]) -> Block {
        self.block_with(writes, Notes::default())
    }

    pub fn block_with(&mut self, writes: &[Write], notes: Notes) -> Block {
        let parent = self.header.head();
        (self.header.height, self.header.parent) = (parent.height + 1, parent.hash);
        let (mut effects, mut shifts) = (Vec::new(), Vec::new());
        for write in writes {
            let mut shift = self.header.digest;
            effects.push(self.decide(write));
            shift ^= self.header.digest;
            shifts.extend(
                shift
                    .0
                    .iter()
                    .filter(|_| !self.is_old && parent.height % 2 == 1),
            );
        }
        let notes = Notes {
            shifts: shifts.into(),
            ..notes
        };
        let block = Block::of(self.header.clone(), &effects, notes);
        // As a peer would have it, with the usual puts left encoded.
        let block = Block::decode(block.bytes().clone()).unwrap();
        self.header = block.header().clone();
        self.blocks.push(block.clone());
        block
    }

    /// A child of the head that is never anchored.
    pub fn fork(&self, writes: &[Write]) -> Truth {
        let mut fork = self.clone();
        fork.block(&[writes, &[Write::Put(u32::MAX, 1)]].concat());
        fork
    }

    pub fn last(&self) -> &Block {
        self.blocks.last().unwrap()
    }

    pub fn state_at(&self, height: u64) -> Values {
        let mut state = Values::new();
        let effects = self.blocks[..height as usize]
            .iter()
            .flat_map(Block::effects);
        effects.for_each(|effect| enact(&mut state, effect));
        state
    }

    fn decide(&mut self, write: &Write) -> Effect {
        self.header.version += 1;
        let version = self.header.version;
        let (Write::Put(n, _)
        | Write::Expiring(n, _)
        | Write::Delete(n)
        | Write::Count(n, ..)
        | Write::Signed(n, ..)
        | Write::Hide(n, _)
        | Write::Detail(n, _)
        | Write::Destroy(n, _)) = *write;
        let (key, digests) = (key(n), digest_key());
        let old = self.state.get(&key);
        let value = |len: usize| ValueRef {
            version,
            len: len as u32,
            hash: digests.value_hash(&bytes(version, len)),
        };
        let previous = old.and_then(|old| old.current()?.value);
        let plain = |len, expires_ms| Record::plain(key.clone(), value(len), previous, expires_ms);
        let mut record = Record {
            version,
            ..old.cloned().unwrap_or(Record::empty(key.clone()))
        };
        let revisions = &mut record.revisions;
        match *write {
            Write::Put(_, len) => record = plain(len, None),
            Write::Expiring(_, at) => record = plain(8, Some(at)),
            Write::Delete(_) => {}
            Write::Detail(_, ref details) => record.details = Some(details.clone()),
            Write::Count(_, len, kept) | Write::Signed(_, len, kept) => {
                let writer = if matches!(write, Write::Signed(..)) {
                    "pod-7"
                } else {
                    ""
                };
                revisions.push(Revision {
                    number: revisions.last().map_or(1, |last| last.number + 1),
                    created_s: 1_800_000_000 + version as u32,
                    ..Revision::plain(value(len).naming(writer))
                });
                revisions.drain(..revisions.len().saturating_sub(kept));
            }
            Write::Hide(_, at) => revisions.iter_mut().skip(at).take(1).for_each(|it| {
                it.deleted_s = it.deleted_s.xor(Some(7));
            }),
            Write::Destroy(_, at) => revisions
                .iter_mut()
                .skip(at)
                .take(1)
                .for_each(|it| it.value = None),
        }
        old.inspect(|old| self.header.digest ^= digests.record(old));
        let effect = match write {
            Write::Delete(_) => Effect::Delete { key, version },
            _ => {
                self.header.digest ^= digests.record(&record);
                let value = record.brought().map(bytes_of).unwrap_or_default();
                Effect::Put { record, value }
            }
        };
        enact(&mut self.state, &effect);
        effect
    }
}

fn bytes(version: u64, len: usize) -> Bytes {
    let text = format!("{version} hidden-value ");
    text.bytes().cycle().take(len).collect()
}

fn bytes_of(value: ValueRef) -> Bytes {
    bytes(value.version, value.len as usize)
}

/// What a read should give, worked out without the product's own rule.
fn visible(revision: &Revision) -> Option<(u64, Bytes)> {
    let value = revision.value.filter(|_| revision.deleted_s.is_none())?;
    Some((revision.version, bytes(value.version, value.secret_len())))
}

fn enact(state: &mut Values, effect: &Effect) {
    state.remove(effect.key());
    if let Effect::Put { record, .. } = effect {
        state.insert(record.key.clone(), record.clone());
    }
}

pub struct Node {
    pub disk: Arc<MemDisk>,
    pub store: Store,
    pub keys: Vec<SecretKey>,
    tuning: Tuning,
    rng: ChaCha20Rng,
}

impl Node {
    /// The first `limit` of each app's secrets whose end has come.
    pub fn all_due(&self, time_ms: u64, limit: usize) -> Vec<Key> {
        let (store, queue) = (&self.store, kedge_store::Queue::Live);
        let (apps, _) = store.apps_due(queue, time_ms, AppId::default(), usize::MAX);
        let due = |app| store.due(queue, app, time_ms, limit);
        apps.into_iter().flat_map(due).collect()
    }

    pub fn new(id: u8) -> Self {
        Self::tuned(id, Tuning::tiny())
    }

    pub fn tuned(id: u8, tuning: Tuning) -> Self {
        let (disk, keys) = (MemDisk::new(), vec![secret(id)]);
        let store = Store::open_tuned(
            disk.clone(),
            &keys,
            digest_key(),
            &secret(id),
            tuning.clone(),
        )
        .unwrap();
        Self {
            disk,
            store,
            keys,
            tuning,
            rng: ChaCha20Rng::seed_from_u64(id.into()),
        }
    }

    pub fn with(id: u8, truth: &Truth) -> Self {
        let mut node = Self::new(id);
        node.follow(truth);
        node.settle();
        node
    }

    pub fn reopen(&mut self) {
        let (disk, seed): (Arc<dyn Disk>, _) =
            (self.disk.clone(), SecretKey::random(&mut self.rng));
        let (tuning, tolerate) = (self.tuning.clone(), Tolerate::FewFailedReads);
        self.store =
            Store::open_tolerating(disk, &self.keys, digest_key(), &seed, tuning, tolerate)
                .unwrap();
        let glanced = kedge_store::last_applied(&*self.disk, &self.keys).unwrap();
        // Where a start finds no header from its checkpoint on, a glance must give the last one before that.
        let checkpoint = self
            .files("index")
            .into_iter()
            .rfind(|it| !it.ends_with(".new"));
        match checkpoint.filter(|_| self.height() == 0 && glanced.height > 0) {
            None => assert_eq!(glanced, *self.store.applied()),
            Some(checkpoint) => {
                let later = (*self.disk).clone();
                let order =
                    |name: &str| Some(name.split_once("-v1-")?.1.split('-').next()?.to_owned());
                for name in later.list().unwrap() {
                    if order(&name).is_some_and(|it| Some(it) < order(&checkpoint)) {
                        later.remove(&name).unwrap();
                    }
                }
                let from_there = kedge_store::last_applied(&later, &self.keys).unwrap();
                assert_eq!(from_there.height, 0, "the start passed over a header");
                let mut without = Self::tuned(0, self.tuning.clone());
                (without.disk, without.keys) = (Arc::new((*self.disk).clone()), self.keys.clone());
                without.disk.remove(&checkpoint).unwrap();
                without.reopen();
                let earlier = kedge_store::last_applied(&*without.disk, &self.keys);
                assert_eq!(glanced, earlier.unwrap());
            }
        }
    }

    pub fn crash(&mut self) {
        self.disk.crash();
        self.reopen();
    }

    pub fn height(&self) -> u64 {
        self.store.applied().height
    }

    pub fn follow(&mut self, truth: &Truth) {
        for block in &truth.blocks[self.height() as usize..] {
            self.store.append(block);
            self.store.apply(block);
        }
    }

    /// Says whether all is durable.
    pub fn sync(&mut self) -> bool {
        self.store
            .sync()
            .is_none_or(|job| self.store.synced(job.run()).is_ok())
    }

    /// A tenth of a second.
    pub fn tick(&mut self) {
        while let Some(job) = self.store.maintain() {
            self.store.finish(job.run());
            self.sync();
        }
        self.sync();
    }

    /// Long enough for audits, a checkpoint, and a scrub of a small store.
    pub fn settle(&mut self) {
        (0..300).for_each(|_| self.tick());
    }

    /// By way of the wire format. Also returns the bytes sent both ways.
    pub fn answer(&self, request: &CopyRequest) -> Option<(CopyReply, usize)> {
        let request = wire::encode(request);
        let reply = wire::encode(
            &self
                .store
                .reader()
                .serve_copy(&wire::decode(&request).unwrap())
                .ok()?,
        );
        Some((wire::decode(&reply).unwrap(), request.len() + reply.len()))
    }

    /// Returns the bytes sent both ways.
    pub fn copy_from(&mut self, source: &Node) -> usize {
        let mut sent = 0;
        for _ in 0..1000 {
            while let Some(request) = self.store.next_copy_request() {
                let (reply, bytes) = source.answer(&request).unwrap();
                self.store.merge(request, reply);
                sent += bytes;
            }
            self.store.on_caught_up(true);
            self.tick();
            if self.store.is_whole() {
                return sent;
            }
        }
        panic!("the copy did not finish: {:?}", self.store.stats());
    }

    /// Panics at any answer that differs from the applied block's state. Returns how many reads failed.
    pub fn check(&self, truth: &Truth) -> usize {
        let (height, reader) = (self.height(), self.store.reader());
        if height > 0 {
            assert_eq!(
                self.store.applied(),
                truth.blocks[height as usize - 1].header()
            );
        }
        let (state, mut failed) = (truth.state_at(height), 0);
        for (key, record) in &state {
            match reader.history(key, Wanted::All) {
                Ok(Some(history)) => {
                    let found = history.revisions.into_iter();
                    let found = found.map(|it| (it.number, Some(it.version).zip(it.value)));
                    assert!(found.eq(record.revisions.iter().map(|it| (it.number, visible(it)))));
                }
                Ok(_) => panic!("a record has no history"),
                // The reads below count the damage to the two newest values.
                Err(_) => failed += usize::from(record.revisions.len() > 2),
            }
            let back = |steps| record.revisions.iter().nth_back(steps).and_then(visible);
            let (current, previous) = (back(0), back(0).and(back(1)));
            for (which, expected) in [(Which::Current, current), (Which::Previous, previous)] {
                match reader.get(key, which) {
                    Ok(found) => assert_eq!(found, expected),
                    Err(_) => failed += 1,
                }
            }
        }
        for app in (0..3).map(|n| key(n).app) {
            let Ok(page) = reader.list(app, "", None, usize::MAX) else {
                return failed + 1;
            };
            let records = || state.values().filter(|record| record.key.app == app);
            let listed = |record: &Record| {
                let (version, _) = visible(record.revisions.last()?)?;
                Some((record.key.name.to_string(), version))
            };
            assert_eq!(page.secrets, Vec::from_iter(records().filter_map(listed)));
            let usage = self.store.usage(app);
            assert_eq!(usage.secrets, records().count() as u64);
            assert_eq!(
                usage.bytes,
                records().map(Record::charged_bytes).sum::<u64>()
            );
        }
        failed
    }

    #[track_caller]
    pub fn assert_holds(&self, truth: &Truth) {
        assert_eq!(self.height(), truth.header.height);
        assert_eq!(self.check(truth), 0);
        assert!(self.store.is_whole());
    }

    pub fn files(&self, prefix: &str) -> Vec<String> {
        self.disk
            .list()
            .unwrap()
            .into_iter()
            .filter(|name| name.starts_with(prefix))
            .collect()
    }
}

/// `keys` secrets, each written `times` times, in blocks of 20, and a last empty block.
pub fn history(keys: u32, times: u32) -> Truth {
    let mut truth = Truth {
        is_old: true,
        ..Truth::default()
    };
    for writes in puts((0..keys * times).map(|n| n % keys))
        .chunks(20)
        .chain([&[][..]])
    {
        truth.block(writes);
    }
    Truth {
        is_old: false,
        ..truth
    }
}
