//! Compares storage engines under a key node's write pattern: blocks of 256 writes of 1 KB, one fsync a block,
//! 300,000 keys written three times each. Values are random bytes, as ciphertext would be.
//! Usage: engine-bench log|fjall|fjall-blob|redb FOLDER
use redb::{ReadableDatabase, ReadableTable};
use std::{
    collections::BTreeMap,
    fs,
    io::Write,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    time::Instant,
};

const KEYS: u64 = 300_000;
const TABLE: redb::TableDefinition<&[u8], &[u8]> = redb::TableDefinition::new("t");
type Batch = Vec<([u8; 16], Vec<u8>)>;
type Fallible<T> = Result<T, Box<dyn std::error::Error>>;

enum Engine {
    Log(PathBuf, BTreeMap<[u8; 16], u64>, fs::File, u64),
    Fjall(fjall::Database, fjall::Keyspace),
    Redb(redb::Database),
}

impl Engine {
    fn open(kind: &str, dir: &Path) -> Fallible<Self> {
        fs::create_dir_all(dir)?;
        Ok(match kind {
            "log" => {
                let path = dir.join("log");
                let file = fs::OpenOptions::new()
                    .append(true)
                    .create(true)
                    .open(&path)?;
                let len = file.metadata()?.len();
                Self::Log(path, BTreeMap::new(), file, len)
            }
            "redb" => Self::Redb(
                redb::Database::builder()
                    .set_cache_size(64 << 20)
                    .create(dir.join("db"))?,
            ),
            _ => {
                let db = fjall::Database::builder(dir).open()?;
                let blobs = (kind == "fjall-blob")
                    .then(|| fjall::KvSeparationOptions::default().separation_threshold(512));
                let space = db.keyspace("t", || {
                    fjall::KeyspaceCreateOptions::default().with_kv_separation(blobs)
                })?;
                Self::Fjall(db, space)
            }
        })
    }
    fn write(&mut self, batch: Batch) -> Fallible<()> {
        match self {
            Self::Log(_, index, file, len) => {
                let mut bytes = Vec::with_capacity(batch.len() * 1040);
                for (key, value) in batch {
                    index.insert(key, *len + bytes.len() as u64);
                    bytes.extend(key);
                    bytes.extend(value);
                }
                file.write_all(&bytes)?;
                *len += bytes.len() as u64;
                file.sync_data()?;
            }
            Self::Fjall(db, space) => {
                let mut write = db.batch().durability(Some(fjall::PersistMode::SyncData));
                for (key, value) in batch {
                    write.insert(space, key, value);
                }
                write.commit()?;
            }
            Self::Redb(db) => {
                let write = db.begin_write()?;
                {
                    let mut table = write.open_table(TABLE)?;
                    for (key, value) in batch {
                        table.insert(&key[..], &value[..])?;
                    }
                }
                write.commit()?;
            }
        }
        Ok(())
    }
    /// Visits every record, as building and checking an index at boot must. Stops at the first error.
    fn scan(&self, seen: &mut u64) -> Fallible<()> {
        match self {
            Self::Log(path, ..) => {
                let (file, mut buffer, mut index) =
                    (fs::File::open(path)?, vec![0; 1040 * 256], BTreeMap::new());
                let mut at = 0;
                while file.read_exact_at(&mut buffer, at).is_ok() {
                    for record in buffer.chunks(1040) {
                        index.insert(<[u8; 16]>::try_from(&record[..16])?, at);
                    }
                    at += buffer.len() as u64;
                }
                *seen = index.len() as u64;
            }
            Self::Fjall(_, space) => {
                for item in space.iter() {
                    item.into_inner()?;
                    *seen += 1;
                }
            }
            Self::Redb(db) => {
                for item in db.begin_read()?.open_table(TABLE)?.iter()? {
                    let _ = item?.1.value();
                    *seen += 1;
                }
            }
        }
        Ok(())
    }
}

fn mix(mut x: u64) -> u64 {
    x = (x ^ (x >> 30)).wrapping_mul(0xbf58476d1ce4e5b9);
    x = (x ^ (x >> 27)).wrapping_mul(0x94d049bb133111eb);
    x ^ (x >> 31)
}
fn files(dir: &Path) -> Vec<PathBuf> {
    fs::read_dir(dir)
        .unwrap()
        .flat_map(|e| {
            let p = e.unwrap().path();
            if p.is_dir() { files(&p) } else { vec![p] }
        })
        .collect()
}
fn field(file: &str, index: usize) -> f64 {
    fs::read_to_string(file)
        .unwrap()
        .split_whitespace()
        .nth(index)
        .unwrap()
        .parse()
        .unwrap()
}

fn main() -> Fallible<()> {
    let args: Vec<String> = std::env::args().collect();
    let (kind, dir) = (args[1].as_str(), Path::new(&args[2]));
    let mut engine = Engine::open(kind, dir)?;
    let (start, mut worst, writes) = (Instant::now(), 0f64, 3 * KEYS);
    for first in (0..writes).step_by(256) {
        let batch = (first..first + 256)
            .map(|n| {
                let key = (u128::from(mix(n % KEYS + 1)) << 64).to_be_bytes();
                let mut value = Vec::with_capacity(1024);
                for i in 0..128 {
                    value.extend(mix(n * 128 + i).to_le_bytes());
                }
                (key, value)
            })
            .collect();
        let began = Instant::now();
        engine.write(batch)?;
        worst = worst.max(began.elapsed().as_secs_f64());
    }
    let seconds = start.elapsed().as_secs_f64();
    drop(engine);
    let cpu = (field("/proc/self/stat", 13) + field("/proc/self/stat", 14)) * 1e4 / writes as f64;
    let written = field("/proc/self/io", 11) / writes as f64;
    let space: u64 = files(dir)
        .iter()
        .map(|f| f.metadata().unwrap().blocks() * 512)
        .sum();
    let (began, mut seen) = (Instant::now(), 0);
    Engine::open(kind, dir)?.scan(&mut seen)?;
    println!(
        "{kind}: {:.0} writes/s, {cpu:.1} us CPU and {written:.0} B a write, space {:.2}x, worst block {:.0} ms, reopen and scan {:.2} s",
        writes as f64 / seconds,
        space as f64 / (KEYS * 1024) as f64,
        worst * 1e3,
        began.elapsed().as_secs_f64()
    );
    for path in files(dir) {
        let len = path.metadata()?.len();
        if len > 1 << 20 {
            fs::OpenOptions::new()
                .write(true)
                .open(path)?
                .write_all_at(&[0x55; 4096], len / 8192 * 4096)?;
        }
    }
    let mut seen = 0;
    let outcome = Engine::open(kind, dir).and_then(|engine| engine.scan(&mut seen));
    println!(
        "{kind}: one bad page in each large file: {seen} of {KEYS} keys seen, {:?}",
        outcome.map_err(|e| e.to_string())
    );
    Ok(())
}
