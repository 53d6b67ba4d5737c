//! Measures a store with secrets in 2,000 apps. Each stage is a process of its own, so that its
//! peak memory is its own. Start with `fill`, and delete the folder afterwards:
//!
//! ```text
//! cargo run --release -p kedge-store --example measure -- STAGE FOLDER SECRETS VALUE_BYTES
//! ```
//!
//! | Stage | What it does, after opening the store |
//! |---|---|
//! | `fill` | Writes every secret once, in a scattered order, beside a reader. It stops after 90 s, and the next goes on. Repeat it for older versions, of which ten are kept. |
//! | `some` | The same for a fiftieth of them, and stops without waiting for upkeep |
//! | `open` | Nothing more |
//! | `read`, `copy` | Reads at random; copies the store, and catches up after missed writes |

use std::{
    collections::BTreeSet,
    error::Error,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc::{Receiver, Sender, channel},
    },
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use kedge_core::{
    crypto::SecretKey,
    ids::{AppId, Hash},
    log::{Block, DigestKey, Effect, Key, Record, Revision, ValueRef},
    revise::KEPT_BY_REVISE,
    wire,
};
use kedge_store::{
    CopyReply, CopyRequest, FsDisk, Maintained, Reader, Store, SyncDone, Unpacked, Which,
};
use nix::time::{ClockId, clock_gettime};
use rand::RngExt;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const MAX_ASKED: usize = 8;
const BLOCK_WRITES: usize = 256;
const TICK: Duration = Duration::from_millis(100);

fn main() -> Result<(), Box<dyn Error>> {
    let usage = "usage: measure fill|some|open|read|copy|replay FOLDER SECRETS VALUE_BYTES";
    let [stage, folder, secrets, value_bytes] =
        <[String; 4]>::try_from(std::env::args().skip(1).collect::<Vec<_>>()).map_err(|_| usage)?;
    let (folder, secrets) = (Path::new(&folder), secrets.parse()?);
    let mut node = Node::open(&folder.join("source"))?;
    node.value_bytes = value_bytes.parse()?;
    match stage.as_str() {
        "fill" => write(&mut node, secrets, secrets),
        "some" => write(&mut node, secrets, secrets / 50),
        "open" => {}
        "read" => read(&node, secrets),
        way @ ("copy" | "replay") => {
            copy(&mut node, Node::open(&folder.join("copy"))?, secrets, way)
        }
        _ => return Err(usage.into()),
    }
    let status = std::fs::read_to_string("/proc/self/status")?;
    for (field, name) in [("VmHWM:", "at the peak"), ("VmRSS:", "now")] {
        let line = status.lines().find_map(|line| line.strip_prefix(field));
        let kibibytes: u64 = line.ok_or(field)?.trim_end_matches("kB").trim().parse()?;
        let each = (kibibytes << 10) as f64 / node.store.stats().secrets as f64;
        println!(
            "resident {name}: {} MiB, {each:.1} bytes a key",
            kibibytes >> 10
        );
    }
    // Freeing the index is not part of any stage.
    std::process::exit(0)
}

fn write(node: &mut Node, secrets: u32, writes: u32) {
    let (reader, stop) = (node.store.reader(), AtomicBool::new(false));
    thread::scope(|scope| {
        let reading =
            scope.spawn(|| read_until(&reader, secrets, &stop, Duration::from_micros(100)));
        // A prime stride visits each key once, with no list of them to count as memory.
        let first = node.store.applied().version % u64::from(secrets);
        let key = |n: u32| ((first + u64::from(n)) * 2_654_435_761 % u64::from(secrets)) as u32;
        let start = Instant::now();
        let (is_all, last, mut writes) = (writes == secrets, writes.min(secrets - first as u32), 0);
        while writes < last && start.elapsed() < Duration::from_secs(90) {
            let keys = Vec::from_iter((writes..last).take(BLOCK_WRITES).map(key));
            node.put(&keys);
            writes += keys.len() as u32;
        }
        let rates = [start.elapsed(), node.busy].map(|time| f64::from(writes) / time.as_secs_f64());
        println!(
            "{:.0} puts/s, {:.0} a CPU-second inside the store",
            rates[0], rates[1]
        );
        if is_all {
            node.settle();
        }
        while !node.store.is_synced() {
            node.poll(Duration::from_millis(1));
        }
        node.report();
        stop.store(true, Relaxed);
        let slowest = reading.join().expect("reads succeed").1;
        println!("slowest read {slowest:.1?}");
    });
}

fn read(node: &Node, secrets: u32) {
    for threads in [1, 8] {
        let (reader, stop) = (node.store.reader(), AtomicBool::new(false));
        let reads: u64 = thread::scope(|scope| {
            let spawn = |_| scope.spawn(|| read_until(&reader, secrets, &stop, Duration::ZERO));
            let readers: Vec<_> = (0..threads).map(spawn).collect();
            thread::sleep(Duration::from_secs(2));
            stop.store(true, Relaxed);
            readers
                .into_iter()
                .map(|reading| reading.join().expect("reads succeed").0)
                .sum()
        });
        println!("{threads} threads: {} reads/s", reads / 2);
    }
}

/// Copies everything, then catches up after missing more and more writes.
fn copy(source: &mut Node, mut node: Node, secrets: u32, way: &str) {
    for missed in [0, 1, 100, 10_000, 130_000] {
        let keys = Vec::from_iter((0..missed).map(|_| rand::rng().random_range(0..secrets)));
        for keys in keys.chunks(6) {
            source.put(&Vec::from_iter(BTreeSet::from_iter(keys.iter().copied())));
        }
        let (start, mut sent) = (Instant::now(), 0);
        if way == "replay" && missed > 0 {
            sent += replay(source, &mut node);
        } else {
            node.store.begin_copy(source.store.applied());
        }
        while !(node.store.is_whole() && node.store.is_synced()) {
            while node.asked < MAX_ASKED
                && let Some(request) = node.timed("request", Store::next_copy_request)
            {
                let reader = source.store.reader();
                node.asked += 1;
                node.spawn(move || {
                    let reply = reader.serve_copy(&request).expect("the source is whole");
                    let bytes = wire::encode(&request).len() + wire::encode(&reply).len();
                    Done::Reply(request, reply, bytes)
                });
            }
            sent += node.poll(Duration::from_millis(1));
        }
        let what = if missed == 0 {
            "everything".into()
        } else {
            format!("{missed} missed writes")
        };
        println!(
            "copied {what}: {sent} bytes both ways in {:.2?}",
            start.elapsed()
        );
        node.report();
    }
    source.settle();
}

/// Returns the bytes sent.
fn replay(source: &Node, node: &mut Node) -> usize {
    let mut sent = 0;
    while node.store.applied() != source.store.applied() {
        let run = (source.store).run(node.store.applied().height + 1, u64::MAX, 1 << 20);
        assert!(
            !run.is_empty(),
            "a replay needs more secrets, for a longer history"
        );
        for block in run.read() {
            sent += block.bytes().len();
            node.timed("apply", |store| store.apply(&block));
        }
        node.poll(Duration::ZERO);
    }
    sent
}

/// Returns the number of reads, and the longest that one took.
fn read_until(reader: &Reader, secrets: u32, stop: &AtomicBool, gap: Duration) -> (u64, Duration) {
    let (mut count, mut slowest) = (0, Duration::ZERO);
    while !stop.load(Relaxed) {
        let (key, start) = (key(rand::rng().random_range(0..secrets)), Instant::now());
        reader
            .get(&key, Which::Current)
            .expect("the store is whole");
        (count, slowest) = (count + 1, slowest.max(start.elapsed()));
        thread::sleep(gap);
    }
    (count, slowest)
}

fn key(n: u32) -> Key {
    let app = AppId(Hash::of("app", &(n % 2000)).truncated());
    Key::secret(
        app,
        &format!(
            "merchants/{:016x}/api-key",
            u64::from(n).wrapping_mul(0x9e37_79b9_7f4a_7c15)
        ),
    )
}

fn cpu_time(clock: ClockId) -> Duration {
    clock_gettime(clock).expect("Linux has this clock").into()
}

fn digest_key() -> DigestKey {
    DigestKey::new(&SecretKey::from_bytes([1; 32]))
}

/// Drives a store as a node does, with each job on a thread of its own.
struct Node {
    store: Store,
    done: (Sender<Done>, Receiver<Done>),
    /// Copy requests that are not yet merged.
    asked: usize,
    next_tick: Instant,
    value_bytes: u32,
    /// These two are CPU time, since a shared machine can stall any call.
    busy: Duration,
    longest_call: (Duration, &'static str),
    longest_wait: (Duration, &'static str),
}

enum Done {
    Sync(SyncDone),
    Maintenance(Maintained),
    Reply(CopyRequest, CopyReply, usize),
    Unpacked(Unpacked),
}

impl Node {
    fn open(folder: &Path) -> Result<Self, Box<dyn Error>> {
        let (start, keys) = (Instant::now(), [SecretKey::from_bytes([2; 32])]);
        let store = Store::open(
            Arc::new(FsDisk::new(folder)?),
            &keys,
            digest_key(),
            &SecretKey::random(&mut rand::rng()),
        )?;
        assert!(store.is_whole());
        println!(
            "opened {} secrets in {:.2?}, with {:.2?} of CPU",
            store.stats().secrets,
            start.elapsed(),
            cpu_time(ClockId::CLOCK_PROCESS_CPUTIME_ID)
        );
        Ok(Self {
            store,
            done: channel(),
            asked: 0,
            next_tick: start,
            value_bytes: 0,
            longest_wait: Default::default(),
            busy: Duration::ZERO,
            longest_call: Default::default(),
        })
    }

    fn put(&mut self, keys: &[u32]) {
        let (digests, mut header) = (digest_key(), self.store.applied().clone());
        (header.parent, header.height) = (header.head().hash, header.height + 1);
        let value = Bytes::from(vec![header.height as u8; self.value_bytes as usize]);
        let hash = digests.value_hash(&value);
        let put = |n: &u32| {
            header.version += 1;
            let (key, current) = (
                key(*n),
                ValueRef {
                    version: header.version,
                    len: self.value_bytes,
                    hash,
                },
            );
            let old = self.store.record(&key);
            let kept = old.as_ref().map_or(&[][..], |old| &old.revisions);
            let (current, value) = current.written_by(&value, "payments-api-7d9c5b6f4-x2k8p");
            let revision = Revision {
                number: kept.last().map_or(1, |it| it.number + 1),
                // As if there were a few writes a second.
                created_s: 1_800_000_000 + (header.version / 4) as u32,
                ..Revision::plain(current)
            };
            let kept = &kept[kept.len().saturating_sub(KEPT_BY_REVISE as usize - 1)..];
            let record = Record {
                version: header.version,
                revisions: kept.iter().copied().chain([revision]).collect(),
                ..Record::empty(key)
            };
            old.iter()
                .chain([&record])
                .for_each(|record| header.digest ^= digests.record(record));
            Effect::Put { record, value }
        };
        let effects = keys.iter().map(put).collect();
        let block = Block::new(header, effects, Vec::new());
        self.timed("apply", |store| {
            store.append(&block);
            store.apply(&block);
        });
        self.poll(Duration::ZERO);
        // A sequencer keeps no more than this in flight.
        while self.store.stats().unsynced_bytes > 32 << 20 {
            self.poll(Duration::from_millis(1));
        }
    }

    /// Hands back finished jobs and starts new ones. Returns the bytes that copying has sent.
    fn poll(&mut self, wait: Duration) -> usize {
        let mut sent = 0;
        let finished: Vec<_> = self
            .done
            .1
            .recv_timeout(wait)
            .into_iter()
            .chain(self.done.1.try_iter())
            .collect();
        for done in finished {
            match done {
                Done::Sync(done) => self
                    .timed("synced", |store| store.synced(done))
                    .expect("the disk works"),
                Done::Maintenance(done) => {
                    self.timed("finish", |store| store.finish(done));
                    self.next_tick = Instant::now();
                }
                Done::Reply(request, reply, bytes) => {
                    let job = self.timed("unpack", |store| store.unpack(request, reply));
                    self.spawn(|| Done::Unpacked(job.run()));
                    sent += bytes;
                }
                Done::Unpacked(unpacked) => {
                    self.timed("merge", |store| store.merge_unpacked(unpacked));
                    self.asked -= 1;
                }
            }
        }
        if Instant::now() >= self.next_tick {
            self.next_tick = Instant::now() + TICK;
            if let Some(job) = self.timed("maintain", Store::maintain) {
                self.spawn(|| Done::Maintenance(job.run()));
            }
        }
        if let Some(job) = self.timed("sync", Store::sync) {
            self.spawn(|| Done::Sync(job.run()));
        }
        sent
    }

    /// Until the disk's use has not changed for three seconds.
    fn settle(&mut self) {
        let (mut size, mut since) = (0, Instant::now());
        while since.elapsed() < Duration::from_secs(3) {
            self.poll(Duration::from_millis(1));
            if std::mem::replace(&mut size, self.store.stats().disk_bytes) != size {
                since = Instant::now();
            }
        }
    }

    fn spawn(&self, job: impl FnOnce() -> Done + Send + 'static) {
        let done = self.done.0.clone();
        thread::spawn(move || done.send(job()).is_ok());
    }

    fn timed<T>(&mut self, name: &'static str, call: impl FnOnce(&mut Store) -> T) -> T {
        let (start, before) = (Instant::now(), cpu_time(ClockId::CLOCK_THREAD_CPUTIME_ID));
        let outcome = call(&mut self.store);
        let spent = cpu_time(ClockId::CLOCK_THREAD_CPUTIME_ID) - before;
        self.busy += spent;
        self.longest_call = self.longest_call.max((spent, name));
        self.longest_wait = self.longest_wait.max((start.elapsed(), name));
        outcome
    }

    fn report(&mut self) {
        let stats = self.store.stats();
        println!(
            "  {} MB of values, disk {:.2} times that, {} MB compacted; {:.1?} in the store, longest call {:.1?}, or {:.1?} with waits",
            stats.value_bytes / 1_000_000,
            stats.disk_bytes as f64 / stats.value_bytes as f64,
            stats.compacted_bytes / 1_000_000,
            std::mem::take(&mut self.busy),
            std::mem::take(&mut self.longest_call),
            std::mem::take(&mut self.longest_wait),
        );
    }
}
