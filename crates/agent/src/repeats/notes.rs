//! A file of recent calls, for the next agent in the same place. Its callers share its machine, so it needs no sync.

use std::{
    collections::HashSet,
    fs::{File, OpenOptions},
    io::{self, Read as _, Write as _},
    os::unix::{
        ffi::OsStrExt,
        fs::{MetadataExt, OpenOptionsExt},
    },
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use kedge_client::{files, surroundings::uptime};
use kedge_core::{ids::Hash, limits::IDEMPOTENCY_WINDOW};
use rustix::{fs::OFlags, process::geteuid};
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{mpsc, oneshot},
    time::timeout,
};

use super::id::CallId;

/// An agent remembers at least so many calls, and at most twice as many.
pub(super) const CALLS: usize = 16_384;
/// As long as for the write itself, since a slow disk refuses it.
const PATIENCE: Duration = Duration::from_secs(5);
/// A pod's containers can write there even if their own files are read-only, and it outlasts their restarts.
const SPARE_FOLDER: &str = "/dev/shm";

/// Where an agent notes its calls.
pub struct CallsFile {
    path: PathBuf,
    /// Takes the notes that `path` does not. The next agent reads both.
    spare: Option<PathBuf>,
}

impl CallsFile {
    /// † Fails if something else is there, since the first note would replace it.
    pub fn only(path: PathBuf) -> io::Result<Self> {
        let is_note = |line| serde_json::from_str::<Note>(line).is_ok();
        match text_of(&path)?.lines().next().is_none_or(is_note) {
            true => Ok(Self { path, spare: None }),
            false => Err(io::Error::other("it holds something else")),
        }
    }

    /// For a path that nobody has chosen, and that may be on a read-only mount.
    pub(crate) fn with_spare(path: PathBuf) -> Self {
        let whole = std::path::absolute(&path).unwrap_or_else(|_| path.clone());
        let place = (geteuid().as_raw(), whole.as_os_str().as_bytes());
        let name = format!("kedge-{:.32}.calls", Hash::of("kedge calls file", &place));
        let spare = Some(Path::new(SPARE_FOLDER).join(name));
        Self { path, spare }
    }

    /// The notes that still count, oldest first.
    pub(super) fn read(&self) -> Vec<Note> {
        let paths = [&self.path].into_iter().chain(self.spare());
        let mut notes = Vec::from_iter(paths.flat_map(|path| {
            let warn = |error: &_| tracing::warn!("cannot read {path:?}: {error}");
            read(path).inspect_err(warn).unwrap_or_default()
        }));
        notes.sort_by_key(|it| it.at);
        notes
    }

    /// Any user can put a file there.
    fn spare(&self) -> Option<&PathBuf> {
        let is_foreign = |it: std::fs::Metadata| it.uid() != geteuid().as_raw();
        (self.spare.as_ref()).filter(|it| !it.symlink_metadata().is_ok_and(is_foreign))
    }

    /// Adds the line to a file that has only the notes that still count, and returns that file.
    fn start_anew(&self, line: &str) -> io::Result<File> {
        let write = |path: &Path, kept: Vec<Note>| {
            let text = String::from_iter(kept.iter().map(Note::line)) + line;
            files::replace(path, text.as_bytes(), 0o600)?;
            open(path, OpenOptions::new().append(true))
        };
        // No spare helps an agent that can't know its predecessor's calls.
        write(&self.path, read(&self.path)?).or_else(|error| {
            let spare = self.spare().ok_or(error)?;
            write(spare, read(spare)?)
        })
    }
}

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
    pub fn at(file: CallsFile) -> Self {
        let (notes, mut queue) = mpsc::channel::<(Note, oneshot::Sender<()>)>(CALLS);
        thread::spawn(move || {
            let (mut open, mut count, mut has_warned) = (None, 0_usize, false);
            while let Some((note, done)) = queue.blocking_recv() {
                count += 1;
                let kept = open.take().filter(|_| !count.is_multiple_of(2 * CALLS));
                // † The next agent can't find a file that has been removed.
                let kept = kept.filter(|it: &File| it.metadata().is_ok_and(|it| it.nlink() > 0));
                let line = note.line();
                let added = kept.filter(|mut it: &File| it.write_all(line.as_bytes()).is_ok());
                let written = added.map_or_else(|| file.start_anew(&line), Ok);
                match written {
                    Ok(file) => (open, _) = (Some(file), done.send(())),
                    Err(_) if std::mem::replace(&mut has_warned, true) => {}
                    Err(error) => tracing::warn!(
                        "cannot write {:?}, so it refuses writes that name no app; mend that, or give --calls-file another path: {error}",
                        file.path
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
fn read(path: &Path) -> io::Result<Vec<Note>> {
    let text = text_of(path)?;
    let (now, mut seen) = (uptime(), HashSet::new());
    let recent = now.saturating_sub(IDEMPOTENCY_WINDOW)..=now;
    let notes = (text.lines().rev())
        .filter_map(|line| serde_json::from_str::<Note>(line).ok())
        .filter(|it| seen.insert(it.id) && it.at.is_some_and(|at| recent.contains(&at)));
    let mut notes = Vec::from_iter(notes.take(CALLS));
    notes.reverse();
    Ok(notes)
}

/// A damaged line costs only itself.
fn text_of(path: &Path) -> io::Result<String> {
    let mut file = match open(path, OpenOptions::new().read(true)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(String::new()),
        file => file?,
    };
    if !file.metadata()?.is_file() {
        return Err(io::Error::other("it is not a regular file"));
    }
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes)?;
    Ok(String::from_utf8_lossy(&bytes).into())
}

/// Other users may be able to put a link or a pipe there.
fn open(path: &Path, options: &mut OpenOptions) -> io::Result<File> {
    let flags = OFlags::NOFOLLOW | OFlags::NONBLOCK;
    options.custom_flags(flags.bits() as i32).open(path)
}

#[cfg(test)]
fn note() -> Note {
    Note {
        id: CallId::default(),
        app: "pay".into(),
        at: Some(uptime()),
    }
}

#[tokio::test]
async fn the_next_agent_finds_a_note_after_the_file_was_damaged_or_removed() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("calls");
    let file = || CallsFile::only(path.clone()).unwrap();
    std::fs::write(&path, [note().line().as_bytes(), b"\xff\n"].concat()).unwrap();
    assert_eq!(file().read().len(), 1);
    let notes = Notes::at(file());
    assert!(notes.add(note()).await);
    std::fs::remove_file(&path).unwrap();
    assert!(notes.add(note()).await);
    assert_eq!(file().read().len(), 1);
}

#[tokio::test]
async fn the_next_agent_finds_a_note_that_only_the_spare_took() {
    let folder = tempfile::tempdir().unwrap();
    let file = |name| CallsFile {
        path: folder.path().join(name),
        spare: Some(folder.path().join("spare")),
    };
    // A folder can't be read as notes.
    assert!(!Notes::at(file("")).add(note()).await);
    assert!(Notes::at(file("missing/calls")).add(note()).await);
    std::fs::create_dir(folder.path().join("missing")).unwrap();
    assert_eq!(file("missing/calls").read().len(), 1);
}
