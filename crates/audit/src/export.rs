//! Copying the part of a trail that a reader has yet to see, still sealed, from its node to a folder.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{File, OpenOptions},
    io::{self, Read, Seek, SeekFrom, Write},
    path::Path,
    sync::Arc,
};

use kedge_core::{
    audit::{AuditHead, AuditKey},
    crypto::Signed,
    deposit::Deposit,
    ids::{NodeId, Nonce},
    wire,
};
use kedge_folder::{Folder, Subfolder, if_found};
use serde::{Deserialize, Serialize};

use crate::{deposits, files::Name, handed::Handed, past::Needless, pieces::Pieces};

const PIECE_BYTES: u64 = 4 << 20;
/// A node takes 128 KiB from an admin, and a chain takes up to 84 bytes.
const MOST_NAMED_CHAINS: usize = 1024;

/// What a reader has of one node's trail.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Seen {
    /// How far each chain was read.
    pub chains: BTreeMap<Nonce, AuditHead>,
    /// Of the kept files that the node still has. Those never change.
    pub kept: BTreeSet<Nonce>,
}

impl Seen {
    /// With the longest chains only. The node sends the others again, and the reader knows what it has of them.
    pub fn for_request(&self) -> Self {
        let mut heads = Vec::from_iter(self.chains.values());
        heads.sort_by_key(|it| std::cmp::Reverse(it.records));
        heads.truncate(MOST_NAMED_CHAINS);
        Self {
            chains: heads.into_iter().map(|it| (it.chain, *it)).collect(),
            kept: self.kept.clone(),
        }
    }
}

/// The node's side. Each item is a file's name and its next bytes.
pub struct Unseen {
    seen: Seen,
    /// A steward knows which of its many files are that node's.
    only: Option<(Arc<Handed>, NodeId)>,
    /// These bytes leave the node unchecked, so they must come from its own files.
    folder: Option<Folder>,
    files: std::vec::IntoIter<Name>,
    current: Option<(Name, File)>,
    /// How far each file that was listed has been sent.
    sent: BTreeMap<Name, u64>,
    needless: Needless,
    /// Those that are yet to be sent.
    deposits: Vec<Signed<Deposit>>,
}

impl Unseen {
    pub fn new(folder: &Subfolder, seen: Seen) -> io::Result<Self> {
        Self::among(folder, None, seen)
    }

    /// Of the copy that another node has handed over.
    pub fn of_copy(handed: &Arc<Handed>, node: NodeId, seen: Seen) -> io::Result<Self> {
        Self::among(&handed.folder, Some((handed.clone(), node)), seen)
    }

    fn among(
        folder: &Subfolder,
        only: Option<(Arc<Handed>, NodeId)>,
        seen: Seen,
    ) -> io::Result<Self> {
        let folder = if_found(folder.open())?;
        let mut unseen = Self {
            seen,
            only,
            deposits: Vec::new(),
            folder,
            files: Default::default(),
            current: None,
            sent: BTreeMap::new(),
            needless: Needless::new(),
        };
        if let Some(folder) = &unseen.folder {
            unseen.deposits = deposits::among(folder, &unseen.names()?);
        }
        unseen.take_on(unseen.unread()?);
        Ok(unseen)
    }

    pub fn without(self, needless: Needless) -> Self {
        Self { needless, ..self }
    }

    /// For keys that the registry has, and so gives to the reader itself.
    pub fn without_deposits_of(mut self, keys: &[AuditKey]) -> Self {
        let known = BTreeSet::from_iter(keys.iter().map(AuditKey::fingerprint));
        (self.deposits).retain(|it| !known.contains(&it.unverified().terms.key));
        self
    }

    fn names(&self) -> io::Result<Vec<String>> {
        match (&self.only, &self.folder) {
            (_, None) => Ok(Vec::new()),
            (None, Some(folder)) => folder.names(),
            (Some((handed, node)), _) => Ok(handed.of(|it| it == node)?.into_keys().collect()),
        }
    }

    fn unread(&self) -> io::Result<Vec<Name>> {
        let names = self.names()?;
        let mut files = Vec::from_iter(names.iter().filter_map(|it| Name::parse(it.as_ref())));
        files.sort();
        let is_passed = |name: &Name, next: Option<&Name>| {
            let read = (self.seen.chains.get(&name.chain)).map_or(0, |head| head.batches);
            next.is_some_and(|next| next.chain == name.chain && next.first_batch <= read)
        };
        let unread = (0..files.len()).filter(|&at| !is_passed(&files[at], files.get(at + 1)));
        Ok(unread.map(|at| files[at]).collect())
    }

    fn take_on(&mut self, files: Vec<Name>) {
        files
            .iter()
            .for_each(|it| _ = self.sent.entry(*it).or_default());
        self.files = files.into_iter();
    }

    /// The node may have made room meanwhile, and moved what it kept of unsent files into new ones. Those can
    /// reach past what was sent of a file that has grown, so that goes on too. Newer files are for the next
    /// export, or a flood would keep this one from ending.
    fn next_file(&mut self) -> io::Result<Option<Name>> {
        if self.files.len() == 0 {
            let mut files = self.unread()?;
            files.retain(|it| it.is_kept || self.sent.contains_key(it));
            if (files.iter()).any(|it| it.is_kept && !self.sent.contains_key(it)) {
                self.take_on(files);
            }
        }
        Ok(self.files.next())
    }

    fn open(&self, name: Name, folder: &Folder) -> io::Result<File> {
        let mut file = name.open_in(folder)?;
        // † A hard link looks like any file, and may lead to the platform's key.
        let is_own = begins_a_trail(&mut file, name)?;
        let from = match self.seen.chains.get(&name.chain) {
            _ if !is_own || (name.is_kept && self.seen.kept.contains(&name.chain)) => {
                SeekFrom::End(0)
            }
            Some(head) => SeekFrom::Start(seen_bytes(&mut file, name, head)?),
            None => SeekFrom::Start(0),
        };
        let from = file.seek(from)?.max(self.sent[&name]);
        file.seek(SeekFrom::Start(from))?;
        Ok(file)
    }

    fn piece(&mut self) -> io::Result<Option<Vec<u8>>> {
        if let Some(deposit) = self.deposits.pop() {
            let name = wire::encode(&deposits::name_of(&deposit));
            return Ok(Some([name, wire::encode(&deposit)].concat()));
        }
        while self.current.is_none() {
            let Some((name, folder)) = self.next_file()?.zip(self.folder.as_ref()) else {
                return Ok(None);
            };
            self.current = match self.open(name, folder) {
                // It was thinned since.
                Err(error) if error.kind() == io::ErrorKind::NotFound => None,
                file => Some((name, file.map_err(|it| naming(name, it))?)),
            };
            // Each piece takes a round trip, and each boot and each key has left a file.
            if let Some((name, file)) = &mut self.current
                && !name.is_kept
                && file.stream_position()? >= file.metadata()?.len()
            {
                self.current = None;
            }
        }
        let (name, file) = self.current.as_mut().expect("the loop has found one");
        let mut piece = wire::encode(&name.to_string());
        let rest = file.stream_position()?..u64::MAX;
        let needed = self.needless.get(name).and_then(|it| it.gaps(&rest).next());
        let needed = needed.unwrap_or(rest);
        let most = PIECE_BYTES.min(needed.end - file.seek(SeekFrom::Start(needed.start))?);
        let read = file.take(most).read_to_end(&mut piece);
        self.sent.insert(*name, file.stream_position()?);
        if (read.map_err(|it| naming(*name, it))? as u64) < most {
            self.current = None;
        }
        Ok(Some(piece))
    }
}

/// Whoever plants a file picks its name, and can guess a text. But no text has a batch's start in it.
pub(crate) fn begins_a_trail(file: &mut File, name: Name) -> io::Result<bool> {
    let start = pieces(file, name)?.find(|it| !it.as_ref().is_ok_and(|it| it.header.is_none()));
    Ok(start.transpose()?.is_some())
}

/// Up to the end of the last batch that the reader has. Damage before that is no news.
fn seen_bytes(file: &mut File, name: Name, head: &AuditHead) -> io::Result<u64> {
    let mut seen = 0;
    for piece in pieces(file, name)? {
        let piece = piece?;
        match piece.header {
            Some(it) if it.number < head.batches || it.first_record < head.records => {
                seen = piece.offset + piece.bytes.len() as u64
            }
            // Any other number may be a damaged one.
            Some(it) if it.number == head.batches.max(name.first_batch) => break,
            _ => {}
        }
    }
    Ok(seen)
}

fn pieces(file: &mut File, name: Name) -> io::Result<Pieces> {
    file.rewind()?;
    Ok(Pieces::new(file.try_clone()?, name.node, name.chain))
}

fn naming(name: Name, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{name}: {error}"))
}

impl Iterator for Unseen {
    type Item = io::Result<Vec<u8>>;

    fn next(&mut self) -> Option<Self::Item> {
        self.piece().transpose()
    }
}

/// The reader's side: adds a piece to its file in `folder`, and returns that file's name if it is a chain's.
pub fn spool(folder: &Path, piece: &[u8]) -> io::Result<Option<Name>> {
    let (name, bytes): (&str, _) = wire::decode_prefix(piece).map_err(io::Error::other)?;
    if deposits::is_name(name) {
        return deposits::spool(folder, bytes).map(|()| None);
    }
    let name = Name::parse(name.as_ref()).ok_or(io::ErrorKind::InvalidData)?;
    let path = folder.join(name.to_string());
    (OpenOptions::new().append(true).create(true).open(path)?).write_all(bytes)?;
    Ok(Some(name))
}

#[cfg(test)]
mod tests {
    use kedge_core::{audit::AuditKey, crypto::SecretKey};

    use super::*;
    use crate::{
        Event, Record, Sealer,
        kept::{Draft, Remnant},
    };

    #[test]
    fn a_trail_that_turns_over_during_a_fetch_leaves_no_file_behind() {
        let (id, chain, key) = (
            NodeId([1; 16]),
            Nonce([3; 16]),
            SecretKey::from_bytes([2; 32]),
        );
        let (key, [node, copy]) = (
            AuditKey { generation: 0, key },
            [(); 2].map(|()| tempfile::tempdir().unwrap()),
        );
        let (mut sealer, event) = (Sealer::new(id, &key, chain), Event::Derives { keys: 1 });
        let record = wire::encode(&Record {
            time_ms: 5,
            app: "pay",
            instance: "web",
            request_id: "",
            event,
        });
        let mut add_file = || {
            let (header, batch) = sealer.seal(&record, 1, 0);
            std::fs::write(node.path().join(Name::of(&header).to_string()), batch).unwrap();
        };
        add_file();
        let place = Subfolder::at(node.path()).unwrap();
        let folder = place.open().unwrap();
        let pieces = Unseen::new(&place, Seen::default()).unwrap();
        // The third record's file is thinned, and the second's is not.
        add_file();
        let mut draft = Draft::new(&folder, id, &key).unwrap();
        let thinned = Remnant {
            chain,
            numbers: 3..4,
            closes: false,
            from_ms: 5,
            reach: None,
            records: Vec::new(),
        };
        draft.add(thinned).and_then(|()| draft.finish()).unwrap();
        pieces.for_each(|it| _ = spool(copy.path(), &it.unwrap()).unwrap());

        let (mut shown, keys) = (Vec::new(), [key]);
        let mut read = |copy: &Path, from: Option<AuditHead>, began_with| {
            let mut files = crate::Folder::default();
            files.add(copy).unwrap();
            files.limit(chain, began_with);
            let chains = files.read_after(from, id, &keys, &[], |it| shown.push(it.number));
            chains.unwrap().remove(0)
        };
        let first = read(copy.path(), None, 1);
        assert_eq!((first.problems, first.unfinished.len()), (vec![], 1));

        let (mut seen, copy) = (Seen::default(), tempfile::tempdir().unwrap());
        seen.chains.insert(chain, first.end);
        let pieces = Unseen::new(&place, seen).unwrap();
        pieces.for_each(|it| _ = spool(copy.path(), &it.unwrap()).unwrap());
        let second = read(copy.path(), Some(first.end), 3);
        assert_eq!(second.problems, [crate::Problem::Removed { records: 1 }]);
        assert_eq!(shown, [1, 2]);
    }
}
