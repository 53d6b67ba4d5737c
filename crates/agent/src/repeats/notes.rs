//! A file of recent calls, for the next agent in the same place. Its callers share its machine, so it needs no sync.

use std::{
    collections::HashSet,
    fs::{File, OpenOptions},
    io::{self, Write as _},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use kedge_client::{files, surroundings::uptime};
use kedge_core::limits::IDEMPOTENCY_WINDOW;
use rustix::fs::OFlags;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{mpsc, oneshot},
    time::timeout,
};

use super::id::CallId;

/// An agent remembers at least so many calls, and at most twice as many.
pub(super) const CALLS: usize = 16_384;
const PATIENCE: Duration = Duration::from_secs(1);

/// One line of JSON. A call's last one counts.
#[derive(Serialize, Deserialize)]
pub(super) struct Note {
    pub id: CallId,
    pub app: String,
    /// The uptime of its last attempt. `None` once nothing will repeat it.
    pub at: Option<Duration>,
}

pub(super) struct Notes(mpsc::Sender<(Note, oneshot::Sender<()>)>);

impl Notes {
    /// The first note makes the file.
    pub fn at(path: PathBuf) -> Self {
        let (notes, mut queue) = mpsc::channel::<(Note, oneshot::Sender<()>)>(CALLS);
        thread::spawn(move || {
            let (mut open, mut count, mut has_warned) = (None, 0_usize, false);
            while let Some((note, done)) = queue.blocking_recv() {
                count += 1;
                let kept = open.take().filter(|_| !count.is_multiple_of(2 * CALLS));
                let written = (kept.map_or_else(|| start_anew(&path), Ok))
                    .and_then(|mut file| file.write_all(note.line().as_bytes()).map(|()| file));
                match written {
                    Ok(file) => (open, _) = (Some(file), done.send(())),
                    Err(_) if std::mem::replace(&mut has_warned, true) => {}
                    Err(error) => tracing::warn!(
                        "cannot write {path:?}, so it refuses writes that name no app: {error}"
                    ),
                }
            }
        });
        Self(notes)
    }

    /// The note is written whether or not the result is awaited.
    /// It says whether the next agent would find it.
    pub fn add(&self, note: Note) -> impl Future<Output = bool> + use<> {
        let (done, written) = oneshot::channel();
        _ = self.0.try_send((note, done));
        async { matches!(timeout(PATIENCE, written).await, Ok(Ok(()))) }
    }
}

impl Note {
    fn line(&self) -> String {
        format!("{}\n", serde_json::json!(self))
    }
}

/// Those that still count, oldest first.
pub(super) fn read(path: &Path) -> io::Result<Vec<Note>> {
    let text = match open(path, OpenOptions::new().read(true)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => String::new(),
        file => io::read_to_string(file?)?,
    };
    let (now, mut seen) = (uptime(), HashSet::new());
    let recent = now.saturating_sub(IDEMPOTENCY_WINDOW)..=now;
    let notes = (text.lines().rev())
        .filter_map(|line| serde_json::from_str::<Note>(line).ok())
        .filter(|it| seen.insert(it.id) && it.at.is_some_and(|at| recent.contains(&at)));
    let mut notes = Vec::from_iter(notes.take(CALLS));
    notes.reverse();
    Ok(notes)
}

fn start_anew(path: &Path) -> io::Result<File> {
    let kept = String::from_iter(read(path)?.iter().map(Note::line));
    files::replace(path, kept.as_bytes(), 0o600)?;
    open(path, OpenOptions::new().append(true))
}

/// Other users may be able to put a link or a pipe there.
fn open(path: &Path, options: &mut OpenOptions) -> io::Result<File> {
    let flags = OFlags::NOFOLLOW | OFlags::NONBLOCK;
    options.custom_flags(flags.bits() as i32).open(path)
}
