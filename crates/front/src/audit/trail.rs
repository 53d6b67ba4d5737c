//! Writing the trail. One thread seals what the lanes have gathered and tells the node the chain's
//! head; another writes. So a stuck disk stops neither requests nor the head, and what it loses shows.

use std::{
    fs::{self, File},
    io::{self, Write as _},
    mem,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::SeqCst},
        mpsc,
    },
    thread,
    time::Duration,
};

use kedge_core::{audit::AuditKey, ids::Nonce, policy::Caller, wire};
use kedge_node::Gate;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{
    Event, Record,
    batch::{EXTENSION, Header, Sealer},
};

/// Also the most that a crash can lose without a trace, besides the way to the registry.
const SEAL_EVERY: Duration = Duration::from_millis(250);
/// More than a thread can fill between two seals with names of ordinary length.
pub(super) const MAX_LOG_BYTES: usize = 16 << 20;
/// Several minutes of a busy node's records.
const MAX_UNWRITTEN_BYTES: usize = 32 << 20;
const FILE_BYTES: u64 = 64 << 20;
/// The oldest files go first, since a full disk would stop the node from storing blocks.
const FOLDER_BYTES: u64 = 1 << 30;
const FLUSH_PATIENCE: Duration = Duration::from_secs(1);
/// Long enough for the node's next report to carry the head.
const REPORT_WAIT: Duration = Duration::from_millis(500);

pub struct Trail(Arc<State>);

struct State {
    logs: Vec<Arc<Log>>,
    lost: AtomicU64,
    unwritten_bytes: AtomicUsize,
    is_stopping: AtomicBool,
    is_closed: AtomicBool,
}

/// One lane's records since the last seal.
pub struct Log {
    gate: Arc<Gate>,
    made: AtomicU64,
    gathered: Mutex<Gathered>,
}

#[derive(Default)]
struct Gathered {
    bytes: Vec<u8>,
    records: u64,
    dropped: u64,
}

impl Trail {
    pub fn start(folder: PathBuf, gate: Arc<Gate>, lanes: usize) -> io::Result<Self> {
        let log = || {
            Arc::new(Log {
                gate: gate.clone(),
                made: AtomicU64::new(0),
                gathered: Mutex::default(),
            })
        };
        let state = Arc::new(State {
            logs: std::iter::repeat_with(log).take(lanes).collect(),
            lost: AtomicU64::new(0),
            unwritten_bytes: AtomicUsize::new(0),
            is_stopping: AtomicBool::new(false),
            is_closed: AtomicBool::new(false),
        });
        let (sealed, to_write) = mpsc::channel();
        let (sealer, writer) = (state.clone(), state.clone());
        thread::Builder::new()
            .name("audit-seal".into())
            .spawn(move || sealer.seal(&gate, &sealed))?;
        let sink = Sink { folder, file: None };
        thread::Builder::new()
            .name("audit-write".into())
            .spawn(move || writer.write(sink, &to_write))?;
        Ok(Self(state))
    }

    pub fn log(&self, lane: usize) -> Arc<Log> {
        self.0.logs[lane].clone()
    }

    pub fn records(&self) -> u64 {
        self.0.logs.iter().map(|log| log.made.load(SeqCst)).sum()
    }

    pub fn records_lost(&self) -> u64 {
        self.0.lost.load(SeqCst)
    }

    /// Closes the chain, and gives it a moment to reach the disk, and its head the registry.
    pub async fn close(&self) {
        let (state, deadline) = (&self.0, Instant::now() + FLUSH_PATIENCE);
        state.is_stopping.store(true, SeqCst);
        if self.records() == 0 {
            return;
        }
        while (!state.is_closed.load(SeqCst) || state.unwritten_bytes.load(SeqCst) > 0)
            && Instant::now() < deadline
        {
            sleep(SEAL_EVERY / 10).await;
        }
        sleep(REPORT_WAIT).await;
    }
}

impl Log {
    pub fn record(&self, caller: Option<&Caller>, event: Event<'_>) {
        let (app, instance) =
            caller.map_or(("", ""), |caller| (caller.app.as_str(), &caller.instance));
        let record = Record {
            time_ms: self.gate.time_ms(),
            app,
            instance,
            event,
        };
        self.made.fetch_add(1, SeqCst);
        let mut gathered = self.gathered.lock();
        if gathered.bytes.len() < MAX_LOG_BYTES {
            gathered.bytes = wire::encode_onto(&record, mem::take(&mut gathered.bytes));
            gathered.records += 1;
        } else {
            gathered.dropped += 1;
        }
    }
}

impl State {
    fn seal(&self, gate: &Gate, sealed: &mpsc::Sender<(Header, Vec<u8>)>) {
        loop {
            match gate.audit_key() {
                Some(key) => self.seal_chain(&key, gate, sealed),
                None => thread::sleep(SEAL_EVERY),
            }
        }
    }

    /// Returns once the node has a newer key, since a revoked release may have seen this one.
    fn seal_chain(&self, key: &AuditKey, gate: &Gate, sealed: &mpsc::Sender<(Header, Vec<u8>)>) {
        let mut sealer = Sealer::new(gate.node, key, Nonce::random(&mut rand::rng()));
        let pass_on = |(header, batch): (Header, Vec<u8>), head| {
            gate.set_audit_head(head);
            if self.unwritten_bytes.load(SeqCst) < MAX_UNWRITTEN_BYTES {
                self.unwritten_bytes.fetch_add(batch.len(), SeqCst);
                let _ = sealed.send((header, batch));
            } else {
                self.lost.fetch_add(header.records, SeqCst);
            }
        };
        let mut is_open = false;
        loop {
            thread::sleep(SEAL_EVERY);
            let is_stopping = self.is_stopping.load(SeqCst);
            for log in &self.logs {
                let gathered = mem::take(&mut *log.gathered.lock());
                if gathered.records > 0 {
                    self.lost.fetch_add(gathered.dropped, SeqCst);
                    let batch = sealer.seal(&gathered.bytes, gathered.records, gathered.dropped);
                    pass_on(batch, sealer.head());
                    is_open = true;
                }
            }
            let is_stale = gate
                .audit_key()
                .is_some_and(|it| it.generation > key.generation);
            if (is_stopping || is_stale) && mem::take(&mut is_open) {
                pass_on(sealer.close(), sealer.head());
            }
            self.is_closed.store(is_stopping, SeqCst);
            if is_stale {
                return;
            }
        }
    }

    fn write(&self, mut sink: Sink, sealed: &mpsc::Receiver<(Header, Vec<u8>)>) {
        let mut failing = false;
        while let Ok(first) = sealed.recv() {
            let batches: Vec<_> = [first].into_iter().chain(sealed.try_iter()).collect();
            let written = sink.append(&batches);
            if let (Err(error), false) = (&written, failing) {
                tracing::error!(%error, "audit records are being lost; mend the data directory's disk");
            }
            failing = written.is_err();
            for (header, batch) in batches {
                self.unwritten_bytes.fetch_sub(batch.len(), SeqCst);
                if failing {
                    self.lost.fetch_add(header.records, SeqCst);
                }
            }
        }
    }
}

struct Sink {
    folder: PathBuf,
    file: Option<File>,
}

impl Sink {
    /// After a failure the file may end in half a batch, so the next call starts another.
    fn append(&mut self, batches: &[(Header, Vec<u8>)]) -> io::Result<()> {
        let mut file = match self.file.take() {
            Some(file) if has_room(&file)? => file,
            _ => self.create(&batches[0].0)?,
        };
        batches
            .iter()
            .try_for_each(|(_, batch)| file.write_all(batch))?;
        file.sync_data()?;
        self.file = Some(file);
        Ok(())
    }

    fn create(&self, first: &Header) -> io::Result<File> {
        fs::create_dir_all(&self.folder)?;
        self.prune()?;
        let file = File::create_new(self.folder.join(first.file_name()))?;
        File::open(&self.folder)?.sync_all()?;
        Ok(file)
    }

    fn prune(&self) -> io::Result<()> {
        let mut files = Vec::new();
        for entry in fs::read_dir(&self.folder)? {
            let path = entry?.path();
            if let (Ok(facts), true) = (
                fs::metadata(&path),
                path.extension() == Some(EXTENSION.as_ref()),
            ) {
                files.push((facts.modified()?, facts.len(), path));
            }
        }
        files.sort();
        let mut kept = FILE_BYTES;
        for (_, bytes, path) in files.into_iter().rev() {
            kept += bytes;
            if bytes == 0 || kept > FOLDER_BYTES {
                fs::remove_file(path)?;
            }
        }
        Ok(())
    }
}

/// A file that has been deleted has no room either.
fn has_room(file: &File) -> io::Result<bool> {
    let facts = file.metadata()?;
    Ok(facts.len() < FILE_BYTES && std::os::unix::fs::MetadataExt::nlink(&facts) > 0)
}
