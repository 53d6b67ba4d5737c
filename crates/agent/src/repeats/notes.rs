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
    sync::mpsc::{self, RecvTimeoutError},
    thread,
    time::Duration,
};

use kedge_client::{files, surroundings::uptime};
use kedge_core::{ids::Hash, limits::IDEMPOTENCY_WINDOW};
use rustix::{fs::OFlags, process::geteuid};
use serde::{Deserialize, Serialize};
use tokio::{sync::oneshot, time::timeout};

use super::id::CallId;
use crate::socket_file::LOOK_INTERVAL;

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
            counting(&[&text_of(path).inspect_err(warn).unwrap_or_default()])
        }));
        notes.sort_by_key(|it| it.at);
        notes
    }

    /// Any user can put a file there.
    fn spare(&self) -> Option<&PathBuf> {
        let is_foreign = |it: std::fs::Metadata| it.uid() != geteuid().as_raw();
        (self.spare.as_ref()).filter(|it| !it.symlink_metadata().is_ok_and(is_foreign))
    }

    /// Makes a file with only the notes that still count, of those that it had and of these `lines`.
    fn start_anew(&self, lines: &str) -> io::Result<File> {
        let write = |path: &Path, had: String| {
            files::replace(path, text(&counting(&[&had, lines])).as_bytes(), 0o600)?;
            open(path, OpenOptions::new().append(true))
        };
        // No spare helps an agent that can't know its predecessor's calls.
        write(&self.path, text_of(&self.path)?).or_else(|error| {
            let spare = self.spare().ok_or(error)?;
            write(spare, text_of(spare)?)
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

/// Without a note, it only makes sure of the file.
type Errand = (Option<Note>, oneshot::Sender<()>);

pub(super) struct Notes(mpsc::SyncSender<Errand>);

impl Notes {
    /// The first note makes the file. `known` are an earlier agent's.
    pub fn at(file: CallsFile, known: &[Note]) -> Self {
        let (errands, queue) = mpsc::sync_channel::<Errand>(CALLS);
        let mut writer = Writer {
            lines: text(known),
            file,
            open: None,
            count: 0,
        };
        thread::spawn(move || {
            let mut has_warned = false;
            loop {
                let (note, done) = match queue.recv_timeout(LOOK_INTERVAL) {
                    Ok((note, done)) => (note, Some(done)),
                    Err(RecvTimeoutError::Timeout) => (None, None),
                    Err(RecvTimeoutError::Disconnected) => return,
                };
                match writer.write(note) {
                    Ok(()) => _ = done.map(|it| it.send(())),
                    Err(_) if std::mem::replace(&mut has_warned, true) => {}
                    Err(error) => tracing::warn!(
                        "cannot write {:?}, so it refuses writes that name no app; mend that, or give --calls-file another path: {error}",
                        writer.file.path
                    ),
                }
            }
        });
        Self(errands)
    }

    /// The note is written whether or not the result is awaited.
    /// It says whether the next agent would find it, and all earlier ones.
    pub fn add(&self, note: Option<Note>) -> impl Future<Output = bool> + use<> {
        let (done, written) = oneshot::channel();
        _ = self.0.try_send((note, done));
        async { matches!(timeout(PATIENCE, written).await, Ok(Ok(()))) }
    }
}

struct Writer {
    file: CallsFile,
    open: Option<File>,
    /// What the file should hold.
    lines: String,
    count: usize,
}

impl Writer {
    fn write(&mut self, note: Option<Note>) -> io::Result<()> {
        let line = text(note.as_slice());
        self.lines += &line;
        self.count += usize::from(note.is_some());
        if self.count >= 2 * CALLS {
            (self.lines, self.count, self.open) = (text(&counting(&[&self.lines])), 0, None);
        }
        // † The next agent can't find a file that has been removed.
        let is_linked = |it: &File| it.metadata().is_ok_and(|it| it.nlink() > 0);
        let append =
            |mut file: File, text: &str| file.write_all(text.as_bytes()).ok().map(|()| file);
        self.open = match self.open.take() {
            Some(file) if is_linked(&file) => append(file, &line),
            // Another agent may have replaced it. If each did that in turn, they would never stop.
            Some(_) => (open(&self.file.path, OpenOptions::new().append(true)).ok())
                .filter(|it| it.metadata().is_ok_and(|it| it.is_file()))
                .and_then(|file| append(file, &format!("\n{}", self.lines))),
            None => None,
        };
        if self.open.is_none() && !self.lines.is_empty() {
            // † If the file was removed, a new one must have the earlier calls too.
            self.open = Some(self.file.start_anew(&self.lines)?);
        }
        Ok(())
    }
}

fn text(notes: &[Note]) -> String {
    String::from_iter(
        notes
            .iter()
            .map(|it| format!("{}\n", serde_json::json!(it))),
    )
}

/// The notes that still count, oldest first.
fn counting(texts: &[&str]) -> Vec<Note> {
    let (now, mut seen) = (uptime(), HashSet::new());
    let recent = now.saturating_sub(IDEMPOTENCY_WINDOW)..=now;
    let notes = (texts.iter().flat_map(|it| it.lines()).rev())
        .filter_map(|line| serde_json::from_str::<Note>(line).ok())
        .filter(|it| seen.insert(it.id) && it.at.is_some_and(|at| recent.contains(&at)));
    let mut notes = Vec::from_iter(notes.take(CALLS));
    notes.reverse();
    notes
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
    std::fs::write(&path, [text(&[note()]).as_bytes(), b"\xff\n"].concat()).unwrap();
    assert_eq!(file().read().len(), 1);
    let notes = Notes::at(file(), &[]);
    assert!(notes.add(Some(note())).await);
    std::fs::remove_file(&path).unwrap();
    assert!(notes.add(Some(note())).await);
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
    assert!(!Notes::at(file(""), &[]).add(Some(note())).await);
    assert!(
        Notes::at(file("missing/calls"), &[])
            .add(Some(note()))
            .await
    );
    std::fs::create_dir(folder.path().join("missing")).unwrap();
    assert_eq!(file("missing/calls").read().len(), 1);
}

#[tokio::test]
async fn a_file_that_was_removed_comes_back_with_the_earlier_calls() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("calls");
    let file = || CallsFile::only(path.clone()).unwrap();
    let mut inherited = note();
    inherited.id.is_named ^= true;
    let notes = Notes::at(file(), &[inherited]);
    assert!(notes.add(Some(note())).await);
    std::fs::remove_file(&path).unwrap();
    assert!(notes.add(None).await);
    assert_eq!(file().read().len(), 2);
}

#[tokio::test]
async fn two_agents_with_one_file_do_not_go_on_replacing_it() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("calls");
    let both = [(); 2].map(|()| Notes::at(CallsFile::only(path.clone()).unwrap(), &[]));
    for notes in &both {
        assert!(notes.add(Some(note())).await);
    }
    let shared = File::open(&path).unwrap();
    for notes in &both {
        assert!(notes.add(None).await);
    }
    assert_eq!(shared.metadata().unwrap().nlink(), 1);
}
