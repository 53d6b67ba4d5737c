//! A server's note of how far its log has got. It lies outside the data directory, so a start on an old copy shows.
//!
//! The note follows the log's syncs, and so is never ahead of a disk that keeps what it has synced. It guards against
//! mistakes, since a hostile host can set both back.

use std::{
    fs::File,
    io::{self, Read},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc::{Receiver, SyncSender, sync_channel},
    },
    thread,
    time::{Duration, Instant},
};

use kedge_core::{
    format::Format,
    ids::{ClusterId, NodeId},
};
use kedge_folder::Folder;
use kedge_node::Reached;
use parking_lot::Mutex;

/// A busy log is synced thousands of times a second, and those syncs share a write of the note.
const WRITE_PAUSE: Duration = Duration::from_millis(10);
const SYNC_PERIOD: Duration = Duration::from_secs(1);
/// Twenty digits and a separator. The size is fixed, so a write needs no new room and is one sector's.
const NUMBER_BYTES: usize = 21;
/// The lowest of them counts, so that damage to one can't put the note ahead of a sound log.
const COPIES: usize = 2;

/// Numbers that say how far a log has got, the weightiest first.
type Rank<const N: usize> = [u64; N];

/// Written by threads of its own, since a server must go on while that folder hangs.
pub(crate) struct Note<const N: usize> {
    place: Arc<Place<N>>,
    wake: SyncSender<()>,
}

struct Place<const N: usize> {
    folder: PathBuf,
    data: PathBuf,
    kind: Kind,
    newest: Mutex<Rank<N>>,
    is_kept: AtomicBool,
}

pub(crate) struct Kind {
    name: String,
    /// Starts the file. It names the cluster, since a folder may be used again for another.
    heading: String,
    /// What follows if it can't be written.
    otherwise: &'static str,
}

impl Kind {
    pub(crate) fn of_replica(cluster: &ClusterId, slot: u8) -> Self {
        Self {
            name: format!("reached-{slot}"),
            heading: format!("The term and index that the log of cluster {cluster} has reached:\n"),
            otherwise: "its disk counts as empty at a cold start",
        }
    }

    pub(crate) fn of_node(cluster: &ClusterId, node: &NodeId) -> Self {
        Self {
            name: format!("reached-node-{node:.8}"),
            heading: format!(
                "The term, version, epoch and format that node {node} of cluster {cluster} has stored:\n"
            ),
            otherwise: "a missing volume would pass for an emptied disk",
        }
    }
}

impl<const N: usize> Note<N> {
    /// Also returns the noted rank, or `None` if no note can be kept there. A missing or damaged note has the lowest.
    pub(crate) fn start(
        folder: &Path,
        data: &Path,
        kind: Kind,
    ) -> io::Result<(Self, Option<Rank<N>>)> {
        let place = Arc::new(Place {
            folder: folder.into(),
            data: data.into(),
            kind,
            newest: Mutex::new([0; N]),
            is_kept: AtomicBool::new(true),
        });
        let noted = place.read().and_then(|it| place.write(it).map(|()| it));
        let noted = place.report(noted);
        let (wake, wakes) = sync_channel(1);
        let (written, synced) = (place.clone(), Arc::downgrade(&place));
        let thread = |name: &str| thread::Builder::new().name(name.into());
        thread("note").spawn(move || written.keep_writing(&wakes))?;
        thread("note-sync").spawn(move || keep_syncing(&synced))?;
        Ok((Self { place, wake }, noted))
    }

    pub(crate) fn write(&self, rank: Rank<N>) {
        *self.place.newest.lock() = rank;
        let _ = self.wake.try_send(());
    }

    /// Whether the last write worked.
    pub(crate) fn is_kept(&self) -> bool {
        self.place.is_kept.load(Relaxed)
    }
}

pub(crate) type NodeNote = Note<4>;

impl NodeNote {
    pub(crate) fn note(&self, reached: Reached, format: Format) {
        let [term, version, epoch] = reached.into();
        self.write([term, version, epoch, format.0.into()]);
    }
}

/// What a key node has noted, and the highest format that it has seen. Its own folder says `seen`.
pub(crate) fn recalled(noted: Option<Rank<4>>, seen: Format) -> (Reached, Format) {
    let [term, version, epoch, format] = noted.unwrap_or_default();
    // † A read-only folder stays at the format of its first day, and the node would keep its noted epoch from a recovery.
    let format = seen.max(Format(format.try_into().unwrap_or_default()));
    ([term, version, epoch].into(), format)
}

impl<const N: usize> Place<N> {
    /// By its name each time, since a deployment may replace the folder.
    fn open(&self) -> io::Result<File> {
        let folder = Folder::open(&self.folder)?;
        match folder.marked_file(&self.kind.name, self.kind.heading.as_bytes())? {
            Some(file) => Ok(file),
            None if self
                .folder
                .canonicalize()?
                .starts_with(self.data.canonicalize()?) =>
            {
                Err(io::Error::other("it lies within `data`"))
            }
            None => folder.create(&self.kind.name),
        }
    }

    fn read(&self) -> io::Result<Rank<N>> {
        let mut bytes = Vec::new();
        (self.open()?.take((COPIES * N * NUMBER_BYTES) as u64)).read_to_end(&mut bytes)?;
        let parse = |copy| {
            let numbers = str::from_utf8(copy).ok()?.trim().split(' ');
            let numbers = numbers.map(|it| it.parse().ok());
            Rank::try_from(numbers.collect::<Option<Vec<u64>>>()?).ok()
        };
        // Earlier releases end the line after one copy, and leave the other as it was.
        let line = bytes.split(|it| *it == b'\n').next().unwrap_or_default();
        let ranks = line.chunks(N * NUMBER_BYTES).filter_map(parse);
        Ok(ranks.min().unwrap_or([0; N]))
    }

    fn write(&self, rank: Rank<N>) -> io::Result<()> {
        let rank = rank.map(|it| format!("{it:020}")).join(" ");
        let text = format!("{}{rank} {rank}\n", self.kind.heading);
        self.open()?.write_all_at(text.as_bytes(), 0)
    }

    fn keep_writing(&self, wakes: &Receiver<()>) {
        let mut due = Instant::now();
        for () in wakes {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            let rank = *self.newest.lock();
            self.report(self.write(rank));
            due = Instant::now() + WRITE_PAUSE;
        }
    }

    fn report<T>(&self, outcome: io::Result<T>) -> Option<T> {
        if self.is_kept.swap(outcome.is_ok(), Relaxed)
            && let Err(error) = &outcome
        {
            tracing::warn!(
                "cannot note its log's rank in {}, so {}: {error}. \
                 Set `note_folder` to a writable folder outside `data`",
                self.folder.display(),
                self.kind.otherwise
            );
        }
        outcome.ok()
    }
}

fn keep_syncing<const N: usize>(place: &Weak<Place<N>>) {
    while let Some(path) = place.upgrade().map(|it| it.folder.join(&it.kind.name)) {
        // A disk that fails shows in the writes.
        let _ = kedge_folder::open_file(&path).and_then(|it| it.sync_data());
        thread::sleep(SYNC_PERIOD);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RANK: Rank<2> = [u64::MAX, 7];

    #[test]
    fn a_key_node_recalls_the_format_that_its_own_folder_could_not_keep() {
        let (own, data) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let kind = || Kind::of_node(&ClusterId([1; _]), &NodeId([2; _]));
        let (note, _) = NodeNote::start(own.path(), data.path(), kind()).unwrap();
        let reached = Reached::from([4, 20, 9]);
        note.note(reached, Format::V8);
        let rank = *note.place.newest.lock();
        note.place.write(rank).unwrap();
        let noted = note.place.read().ok();
        assert_eq!(recalled(noted, Format::V7), (reached, Format::V8));
    }

    #[test]
    fn no_wrong_bit_puts_a_note_ahead_and_an_earlier_releases_word_counts() {
        let (own, data) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let kind = Kind::of_replica(&ClusterId([1; _]), 0);
        let (note, _) = Note::start(own.path(), data.path(), kind).unwrap();
        let (rank, path) = ([4, 20], own.path().join("reached-0"));
        note.place.write(rank).unwrap();
        let sound = std::fs::read(&path).unwrap();
        for bit in 0..8 * sound.len() {
            let mut damaged = sound.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            std::fs::write(&path, damaged).unwrap();
            assert!(note.place.read().unwrap() <= rank, "bit {bit}");
        }
        std::fs::write(&path, sound).unwrap();
        let by_0_5 = format!("{}{:020} {:020}\n", note.place.kind.heading, 4, 21);
        let file = File::options().write(true).open(&path).unwrap();
        file.write_all_at(by_0_5.as_bytes(), 0).unwrap();
        assert_eq!(note.place.read().unwrap(), [4, 21]);
    }

    #[test]
    fn a_note_is_read_back_only_by_its_slot_of_its_cluster_and_only_outside_the_data() {
        let own = tempfile::tempdir().unwrap();
        let data = own.path().join("data");
        std::fs::create_dir(&data).unwrap();
        std::os::unix::fs::symlink(&data, own.path().join("link")).unwrap();
        let start = |folder: &str, cluster, slot| {
            let kind = Kind::of_replica(&ClusterId([cluster; _]), slot);
            Note::start(&own.path().join(folder), &data, kind).unwrap()
        };
        start("", 1, 0).0.place.write(RANK).unwrap();
        assert_eq!(start("", 1, 1).1, Some([0; 2]));
        assert_eq!([(); 2].map(|()| start("", 1, 0).1), [Some(RANK); 2]);
        assert_eq!(start("", 2, 0).1, Some([0; 2]));
        for folder in ["data", "link", "missing"] {
            let (note, noted) = start(folder, 1, 0);
            assert_eq!((note.is_kept(), noted), (false, None), "{folder}");
        }
    }
}
