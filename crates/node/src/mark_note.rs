//! The file that says how far this disk's log went, under the platform's key alone.
//!
//! The log opens only with the registry's keys, and a registry that went back may refuse those, or have forgotten them.
//!
//! The file has two places, which are overwritten and synced in turn, so a power cut leaves one of them whole.
//! After them comes a copy of [what leads to the log's keys](Keying), so that a recovery can open any log that objects.
//! While that is overwritten, a second copy stands behind it.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use kedge_core::{
    crypto::{Cipher, SecretKey},
    format::{Format, since_7},
    ids::Hash,
    keying::Keying,
    log::{ERA_SHIFT, Header},
    proof::Proof,
    view::View,
    wire,
};
use kedge_store::{Disk, DiskError, File};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::sealed_files::MARK_FILE;

/// Begins each place, so that no other file is written through a link.
const PREFIX: &[u8] = b"kedge mark\n";
/// Release 0.6.0 reads this much of a place, and no less. Only a proof makes a note longer.
const LEAST_PLACE_BYTES: usize = 512;
const PLACE_BYTES: u64 = 4096;
const PLACES: [u64; 2] = [0, PLACE_BYTES];
const KEYING_PLACE: u64 = 8192;
/// A host can make the file as long as it likes. This holds two copies, each with every change of admins.
const MAX_KEYING_BYTES: u64 = 32 << 20;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Noted {
    pub header: Header,
    pub origin: Option<Origin>,
    /// It shares the mark's seal, so no host can take one without the other.
    #[serde(with = "since_7")]
    pub proof: Option<Box<Proof>>,
}

/// Where a block stands among the [foundings](kedge_core::foundings), which its header does not say.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Origin {
    /// The number of the last one before it.
    pub founding: u64,
    /// A time at which its branch ran.
    pub time_ms: u64,
}

impl Origin {
    /// `time_ms` is the last that the registry has told, in this view.
    fn of(block: &Header, view: &View, time_ms: u64) -> Option<Self> {
        let is_before = |it: &kedge_core::branches::Branch| it.epoch <= block.floor;
        view.has_been_through(block.floor).then(|| Self {
            founding: view.known_founding(is_before),
            time_ms: match block.floor >= view.branches.since_epoch() {
                true => time_ms,
                false => {
                    (view.branches.0.iter().rfind(|it| is_before(it))).map_or(0, |it| it.began_ms)
                }
            },
        })
    }
}

pub(crate) fn file_key(sealing_key: &SecretKey) -> SecretKey {
    sealing_key.subkey("kedge mark note", &[])
}

/// Each platform has its own in each cluster, so that a folder which is mounted by mistake keeps its note.
fn file_name(stem: &str, key: &SecretKey) -> String {
    format!("{stem}-{:.8}", Hash(*key.subkey("name", &[]).expose()))
}

/// The last block that the file tells of. An error means that it is unknown.
pub(crate) fn read(
    disk: &dyn Disk,
    stem: &str,
    keys: &[SecretKey],
) -> Result<Option<Noted>, DiskError> {
    let key = keys.last().expect("a kept file needs a key");
    let file = match disk.open(&file_name(stem, key)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        file => file?,
    };
    let mut found = Vec::new();
    for place in PLACES {
        found.extend(read_place(&*file, place, key)?);
    }
    Ok(found.into_iter().max_by_key(rank))
}

pub(crate) fn read_keying(disk: &dyn Disk, key: &SecretKey) -> io::Result<Option<Keying>> {
    let file = disk.open(&file_name(MARK_FILE, key))?;
    let bytes = keying_bytes(&*file)?;
    let spares = (PLACE_BYTES as usize..bytes.len()).step_by(PLACE_BYTES as usize);
    let spares = spares.filter_map(|start| open::<Keying>(&bytes[start..], key));
    Ok(open(&bytes, key).or_else(|| spares.max_by_key(|it| (it.given_at.era, it.given_at.epoch))))
}

fn keying_bytes(file: &dyn File) -> io::Result<Vec<u8>> {
    let size = file.size()?.saturating_sub(KEYING_PLACE);
    let mut bytes = vec![0; size.min(MAX_KEYING_BYTES) as usize];
    if size > 0 {
        file.read_at(KEYING_PLACE, &mut bytes)?;
    }
    Ok(bytes)
}

/// A recovery can lower the height, but raises the era.
fn rank(Noted { header, origin, .. }: &Noted) -> (u64, u64, Option<Origin>) {
    (header.version >> ERA_SHIFT, header.height, *origin)
}

fn read_place(file: &dyn File, place: u64, key: &SecretKey) -> io::Result<Option<Noted>> {
    let size = file.size()?.saturating_sub(place).min(PLACE_BYTES) as usize;
    if size < LEAST_PLACE_BYTES {
        return Ok(None);
    }
    let mut bytes = vec![0; size];
    file.read_at(place, &mut bytes)?;
    Ok(open(&bytes, key))
}

fn open<T: DeserializeOwned>(bytes: &[u8], key: &SecretKey) -> Option<T> {
    let ((salt, sealed), _) = wire::decode_prefix(bytes.strip_prefix(PREFIX)?).ok()?;
    wire::decode(&cipher(key, &salt).open(0, &[], sealed)?).ok()
}

fn seal(value: &impl Serialize, key: &SecretKey) -> Vec<u8> {
    let mut sealed = wire::encode(value);
    // From the content, so that no clone or rollback uses one key for two headers.
    let salt = *key.subkey("salt", &sealed).expose();
    cipher(key, &salt).seal(0, &[], &mut sealed, 0);
    [PREFIX, &wire::encode(&(salt, sealed))].concat()
}

fn cipher(key: &SecretKey, salt: &[u8; 32]) -> Cipher {
    Cipher::new(&key.subkey("place", salt))
}

/// Decides what each sync of the log adds to the file.
pub(crate) struct MarkWriter {
    target: Arc<Target>,
    /// The version and the floor of a block. One that changes neither has no write, and tells of no order.
    written: Option<(u64, u64)>,
    /// The epoch of that note's proof.
    proven: Option<u64>,
    keying: Option<Keying>,
}

struct Target {
    disk: Arc<dyn Disk>,
    key: SecretKey,
    has_failed: AtomicBool,
}

/// To be written once the log has that block, and before any client is told of the block.
pub(crate) struct MarkNote {
    target: Arc<Target>,
    noted: Noted,
    keying: Option<Keying>,
    format: Format,
}

impl MarkWriter {
    pub fn new(disk: Arc<dyn Disk>, sealing_key: &SecretKey) -> Self {
        Self {
            target: Arc::new(Target {
                disk,
                key: file_key(sealing_key),
                has_failed: AtomicBool::new(false),
            }),
            written: None,
            proven: None,
            keying: None,
        }
    }

    pub fn note_in(
        &mut self,
        anchored: &Header,
        (view, time_ms): (&View, u64),
        proof: Option<Box<Proof>>,
    ) -> Option<Box<MarkNote>> {
        let proven = proof.as_ref().map(|it| it.seating.view.epoch);
        if std::mem::replace(&mut self.proven, proven) != proven {
            self.written = None;
        }
        let mut note = self.note(anchored)?;
        (note.noted.proof, note.format) = (proof, view.format);
        note.noted.origin = Origin::of(anchored, view, time_ms);
        let keying = Keying::at(view, anchored.height);
        let is_same = |it: &Keying| it.covers(&keying) && it.given_at.era == keying.given_at.era;
        if !self.keying.as_ref().is_some_and(is_same) {
            note.keying = Some(self.keying.insert(keying).clone());
        }
        Some(note)
    }

    fn note(&mut self, anchored: &Header) -> Option<Box<MarkNote>> {
        if self.target.has_failed.load(Relaxed) {
            (self.written, self.keying) = (None, None);
        }
        let news = Some((anchored.version, anchored.floor));
        (std::mem::replace(&mut self.written, news) != news).then(|| {
            Box::new(MarkNote {
                target: self.target.clone(),
                noted: Noted {
                    header: anchored.clone(),
                    origin: None,
                    proof: None,
                },
                keying: None,
                format: Format::OLDEST,
            })
        })
    }
}

impl MarkNote {
    /// A failure stops nothing, since the log has the mark. The next sync tries again.
    pub fn run(self) {
        let result = self.write();
        if !self.target.has_failed.swap(result.is_err(), Relaxed)
            && let Err(error) = result
        {
            tracing::warn!("tries the file `{MARK_FILE}` again, since {error}");
        }
    }

    fn write(&self) -> io::Result<()> {
        let Target { disk, key, .. } = &*self.target;
        let name = file_name(MARK_FILE, key);
        let file = match disk.reopen(&name, PREFIX) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => disk.create(&name)?,
            file => file?,
        };
        let mut bytes = seal(&self.noted, key);
        bytes.resize(bytes.len().max(LEAST_PLACE_BYTES), 0);
        let [first, second] = PLACES.map(|place| {
            let held = read_place(&*file, place, key);
            held.ok().flatten().as_ref().map(rank)
        });
        if let Some(keying) = &self.keying {
            self.write_keying(&*file, keying)?;
        }
        file.write_at(PLACES[usize::from(second < first)], &bytes)?;
        file.sync()?;
        // Until both are in use, whoever made the file may have failed before this.
        match first.and(second) {
            Some(_) => Ok(()),
            None => disk.sync(),
        }
    }

    fn write_keying(&self, file: &dyn File, keying: &Keying) -> io::Result<()> {
        let key = &self.target.key;
        let bytes = seal(keying, key);
        let held = keying_bytes(file)
            .ok()
            .and_then(|it| open::<Keying>(&it, key));
        // † A power cut can tear the copy that is being overwritten.
        if let Some(held) = held.filter(|_| self.format >= Format::V7) {
            let end = bytes.len().max(seal(&held, key).len()) as u64;
            let place = KEYING_PLACE + end.next_multiple_of(PLACE_BYTES);
            // A full disk has no room for it, and must still take the mark.
            if file.write_at(place, &bytes).is_ok() {
                file.sync()?;
            }
        }
        file.write_at(KEYING_PLACE, &bytes)
    }
}

#[cfg(test)]
mod tests {
    use kedge_core::{
        branches::{BranchId, Mark},
        crypto::SigningKey,
        proof::{MAX_SIGNERS, Seating},
    };
    use kedge_testkit::MemDisk;

    use super::*;

    fn key(byte: u8) -> SecretKey {
        SecretKey::from_bytes([byte; 32])
    }

    fn block(height: u64, version: u64) -> Header {
        Header {
            height,
            version,
            term: u64::MAX,
            floor: u64::MAX,
            ..Header::genesis()
        }
    }

    fn disk_after(blocks: &[Header]) -> Arc<MemDisk> {
        let disk = MemDisk::new();
        let mut writer = MarkWriter::new(disk.clone(), &key(1));
        for block in blocks {
            (writer.note(block).into_iter()).for_each(|it| it.run());
        }
        disk
    }

    fn height(disk: &MemDisk, platform: u8) -> Option<u64> {
        let noted = read(disk, MARK_FILE, &[file_key(&key(platform))]);
        noted.unwrap().map(|it| it.header.height)
    }

    #[test]
    fn only_its_platform_reads_the_last_block_that_changed_anything() {
        let disk = disk_after(&[block(1, 1), block(2, 2), block(3, 2)]);
        assert_eq!([1, 2].map(|it| height(&disk, it)), [Some(2), None]);
    }

    #[test]
    fn another_platform_leaves_it_alone() {
        let disk = disk_after(&[block(1, 1)]);
        let mut other = MarkWriter::new(disk.clone(), &key(2));
        other.note(&block(2, 2)).unwrap().run();
        assert_eq!([1, 2].map(|it| height(&disk, it)), [Some(1), Some(2)]);
    }

    #[test]
    fn a_later_era_counts_although_its_log_is_shorter() {
        let disk = disk_after(&[block(9, 1), block(2, 1 << ERA_SHIFT)]);
        assert_eq!(height(&disk, 1), Some(2));
    }

    #[test]
    fn a_note_without_a_proof_has_the_layout_of_release_0_6_0() {
        let (header, origin) = (
            block(1, 1),
            Some(Origin {
                founding: 2,
                time_ms: 3,
            }),
        );
        let old = wire::encode(&(&header, origin));
        assert_eq!(
            wire::encode(&Noted {
                header,
                origin,
                proof: None
            }),
            old
        );
        let read: Noted = wire::decode(&old).unwrap();
        assert!(read.origin == origin && read.proof.is_none());
    }

    #[test]
    fn the_largest_proof_fits_its_place() {
        let mut view = Mark::of_block(&block(u64::MAX, u64::MAX)).dated(Some(u64::MAX));
        view.branch = Some(BranchId(u64::MAX));
        let (node, release) = Default::default();
        let roots = vec![(u32::MAX, SigningKey::from_seed(&key(2))); 2 * MAX_SIGNERS];
        let seating = Seating {
            node,
            release,
            view,
        };
        let proof = Some(Box::new(Proof::new(seating, &roots, &Default::default())));
        let disk = disk_after(&[block(1, 1)]);
        let mut writer = MarkWriter::new(disk.clone(), &key(1));
        for height in [u64::MAX - 1, u64::MAX] {
            let mut note = writer.note(&block(height, height)).unwrap();
            note.noted.proof.clone_from(&proof);
            assert!(seal(&note.noted, &key(1)).len() < PLACE_BYTES as usize);
            note.run();
        }
        let noted = read(&*disk, MARK_FILE, &[file_key(&key(1))])
            .unwrap()
            .unwrap();
        assert_eq!((noted.header.height, noted.proof), (u64::MAX, proof));
    }

    #[test]
    fn a_torn_copy_of_the_keys_leaves_a_whole_one() {
        let disk = MemDisk::new();
        let keying = |generation| Keying {
            given_at: Mark::of_epoch(0, u64::from(generation)),
            generation,
            guards: Vec::new(),
            successions: Vec::new(),
        };
        let file_key = file_key(&key(1));
        for generation in 1..5 {
            let mut writer = MarkWriter::new(disk.clone(), &key(1));
            let mut note = writer.note(&block(generation.into(), 1)).unwrap();
            (note.keying, note.format) = (Some(keying(generation)), Format::V7);
            note.run();
            if generation % 2 == 0 {
                assert!(disk.corrupt(&file_name(MARK_FILE, &file_key), KEYING_PLACE + 50));
            }
            assert_eq!(
                read_keying(&*disk, &file_key).unwrap(),
                Some(keying(generation))
            );
        }
    }

    #[test]
    fn a_power_cut_takes_no_mark() {
        let disk = disk_after(&[block(1, 1), block(2, 2)]);
        disk.crash();
        assert_eq!(height(&disk, 1), Some(2), "the last mark is gone");
    }
}
