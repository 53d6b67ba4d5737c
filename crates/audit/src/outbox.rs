//! What a node has yet to hand to a *steward*, another node that stores [copies](crate::handed) of trails.

use std::{
    collections::{BTreeSet, HashMap},
    io,
    os::unix::fs::FileExt as _,
    sync::Arc,
};

use kedge_core::{
    audit::Piece,
    ids::{IncarnationId, NodeId},
    wire,
};
use kedge_folder::{Subfolder, if_found};

use crate::{
    deposits,
    files::Name,
    handed::{self, Handed},
};

/// A steward may have the file already. Its answer to the first piece says so.
pub const FIRST_PIECE_BYTES: u64 = 64 << 10;
/// Each costs its steward a sync.
const MAX_PIECES: usize = 16;

pub struct Outbox {
    node: NodeId,
    own: Subfolder,
    handed: Arc<Handed>,
    /// How much of each file each steward has said that it has.
    held: HashMap<IncarnationId, HashMap<String, u64>>,
    /// The steward that lacked nothing at the last look, and this node's files then.
    last_look: Option<(IncarnationId, BTreeSet<String>)>,
}

pub struct Delivery<'a> {
    pub steward: (IncarnationId, NodeId),
    /// If so, this steward must have all. Other stewards, and other trails' nodes, may be going too.
    pub is_last: bool,
    /// Such a node hands its trail over itself.
    pub is_present: &'a dyn Fn(&NodeId) -> bool,
    /// At least [`FIRST_PIECE_BYTES`].
    pub most_bytes: u64,
}

impl Outbox {
    pub fn new(node: NodeId, own: Subfolder, handed: Arc<Handed>) -> Self {
        Self {
            node,
            own,
            handed,
            held: HashMap::new(),
            last_look: None,
        }
    }

    /// Forgets what the other stewards had. A new process may have another disk.
    pub fn keep_to(&mut self, still_runs: impl Fn(&IncarnationId) -> bool) {
        self.held.retain(|steward, _| still_runs(steward));
    }

    pub fn note_held(&mut self, steward: IncarnationId, pieces: Vec<Piece>, lengths: Vec<u64>) {
        let names = pieces.into_iter().map(|it| it.name);
        (self.held.entry(steward).or_default()).extend(names.zip(lengths));
    }

    pub fn is_empty(&self) -> io::Result<bool> {
        Ok(handed::own(&self.own, self.node)?.is_empty() && self.handed.nodes()?.is_empty())
    }

    /// None once there is nothing to hand over.
    pub fn due(&mut self, delivery: &Delivery<'_>) -> io::Result<Vec<Piece>> {
        let (steward, its_node) = delivery.steward;
        let own = handed::own(&self.own, self.node)?;
        let others = self.handed.of(|node| {
            // † A steward that leaves has the only copy of the trails of those that left before it.
            let is_due = delivery.is_last || !(delivery.is_present)(node);
            is_due && ![its_node, self.node].contains(node)
        })?;
        self.pass_over_thinned(steward, &own);
        let listed = BTreeSet::from_iter(own.iter().chain(&others).map(|it| &it.0));
        (self.held.values_mut()).for_each(|it| it.retain(|name, _| listed.contains(name)));

        let (mut pieces, mut room) = (Vec::new(), delivery.most_bytes);
        let folders = [(&self.own, &own), (&self.handed.folder, &others)];
        let files =
            (folders.iter()).flat_map(|(folder, all)| all.iter().map(move |it| (folder, it)));
        for (folder, (name, bytes)) in files {
            let mut counted = (self.held.iter()).filter(|it| *it.0 == steward || !delivery.is_last);
            if counted.any(|it| it.1.get(name) >= Some(bytes)) {
                continue;
            }
            if room < FIRST_PIECE_BYTES || pieces.len() == MAX_PIECES {
                break;
            }
            let held = self.held.entry(steward).or_default();
            let (offset, most) = held
                .get(name)
                .map_or((0, FIRST_PIECE_BYTES), |&it| (it, room));
            match if_found(read(folder, name, offset..(offset + most).min(*bytes)))?.flatten() {
                Some(piece) => {
                    room -= piece.bytes.len() as u64;
                    pieces.push(piece);
                }
                // It is looked at again if it grows.
                None => _ = held.insert(name.clone(), *bytes),
            }
        }
        let names = || own.iter().map(|it| it.0.clone()).collect();
        self.last_look = pieces.is_empty().then(|| (steward, names()));
        Ok(pieces)
    }

    /// What is [kept](crate::kept) of files that the steward has is no news. A flood would be sent eight times.
    fn pass_over_thinned(&mut self, steward: IncarnationId, own: &[(String, u64)]) {
        let Some((_, known)) = self.last_look.take().filter(|it| it.0 == steward) else {
            return;
        };
        let is_kept = |name: &str| Name::parse(name.as_ref()).is_some_and(|it| it.is_kept);
        let new = (own.iter()).filter(|it| is_kept(&it.0) && !known.contains(&it.0));
        self.held.entry(steward).or_default().extend(new.cloned());
    }
}

/// `None` for a file that is not what its name says.
fn read(folder: &Subfolder, name: &str, range: std::ops::Range<u64>) -> io::Result<Option<Piece>> {
    let folder = folder.open()?;
    let piece = |offset, bytes: Vec<u8>| Piece {
        name: name.into(),
        offset,
        bytes: bytes.into(),
    };
    let Some(batches) = Name::parse(name.as_ref()) else {
        return Ok(deposits::read(&folder, name).map(|it| piece(0, wire::encode(&it))));
    };
    let file = batches.open_in(&folder)?;
    // † A hard link may lead to the platform's key, and another host would get it.
    if batches.start_of(&file)?.is_none() {
        return Ok(None);
    }
    let mut bytes = vec![0; (range.end - range.start) as usize];
    let count = file.read_at(&mut bytes, range.start)?;
    bytes.truncate(count);
    Ok((count > 0).then(|| piece(range.start, bytes)))
}

#[cfg(test)]
mod tests {
    use std::{fs, io::Write as _, time::SystemTime};

    use kedge_core::{audit::AuditKey, crypto::SecretKey, ids::Nonce};
    use tempfile::TempDir;

    use super::*;
    use crate::Sealer;

    struct Node {
        id: (IncarnationId, NodeId),
        data: TempDir,
        outbox: Outbox,
        sealer: Sealer,
        file: String,
    }

    impl Node {
        fn new(number: u8) -> Self {
            let (id, data) = (NodeId([number; 16]), tempfile::tempdir().unwrap());
            let folder = |name| Subfolder::at(&data.path().join(name)).unwrap();
            folder("own").make().unwrap();
            let key = AuditKey {
                generation: 0,
                key: SecretKey::from_bytes([2; 32]),
            };
            let name = Name {
                node: id,
                is_kept: false,
                chain: Nonce([number; 16]),
                first_batch: 0,
            };
            Self {
                id: (IncarnationId([number; 32]), id),
                outbox: Outbox::new(id, folder("own"), Handed::new(folder("others")).into()),
                sealer: Sealer::new(id, &key, name.chain),
                file: name.to_string(),
                data,
            }
        }

        fn record(&mut self, bytes: usize) {
            let path = self.data.path().join("own").join(&self.file);
            let file = fs::File::options().append(true).create(true).open(path);
            let (_, batch) = self.sealer.seal(&vec![0; bytes], 1, 0);
            file.unwrap().write_all(&batch).unwrap();
        }

        /// Returns how many bytes it sent.
        fn hand_to(&mut self, steward: &Self, is_last: bool) -> usize {
            let delivery = Delivery {
                steward: steward.id,
                is_last,
                is_present: &|_| true,
                most_bytes: 100_000,
            };
            let mut sent = 0;
            while let pieces @ [_, ..] = &self.outbox.due(&delivery).unwrap()[..] {
                sent += pieces.iter().map(|it| it.bytes.len()).sum::<usize>();
                let lengths = steward.outbox.handed.take(pieces, None).unwrap();
                self.outbox.note_held(steward.id.0, pieces.into(), lengths);
            }
            sent
        }

        fn has_all_of(&self, other: &Self) -> bool {
            let read = |of: &Self, folder| fs::read(of.data.path().join(folder).join(&other.file));
            read(self, "others").ok() == Some(read(other, "own").unwrap())
        }
    }

    #[test]
    fn a_steward_gets_only_what_it_lacks_and_all_again_once_it_has_lost_that() {
        let [mut node, steward] = [1, 2].map(Node::new);
        node.record(500_000);
        assert!(node.hand_to(&steward, false) < 501_000 && steward.has_all_of(&node));
        node.record(1000);
        assert!(node.hand_to(&steward, false) < 1200 && steward.has_all_of(&node));
        node.outbox.keep_to(|_| false);
        assert_eq!(node.hand_to(&steward, false) as u64, FIRST_PIECE_BYTES);
        fs::remove_dir_all(steward.data.path().join("others")).unwrap();
        node.record(1000);
        node.hand_to(&steward, false);
        assert!(steward.has_all_of(&node));
    }

    #[test]
    fn a_node_that_leaves_hands_one_steward_its_own_trail_and_all_that_it_keeps() {
        let [mut first, mut second, third, fourth] = [1, 2, 3, 4].map(Node::new);
        first.record(1000);
        second.record(1000);
        first.hand_to(&second, true);
        second.hand_to(&third, false);
        assert!(third.has_all_of(&second) && !third.has_all_of(&first));
        assert_eq!(second.hand_to(&fourth, false), 0);
        second.hand_to(&fourth, true);
        assert!(fourth.has_all_of(&second) && fourth.has_all_of(&first));
    }

    #[test]
    fn what_is_kept_of_thinned_files_goes_only_to_a_steward_that_was_behind() {
        let [mut node, abreast, behind] = [1, 2, 3].map(Node::new);
        node.record(1000);
        node.hand_to(&abreast, false);
        let (own, whole) = (node.data.path().join("own"), node.file.clone());
        node.file = whole.replace(".audit", ".kept.audit");
        fs::rename(own.join(whole), own.join(&node.file)).unwrap();
        assert_eq!(node.hand_to(&abreast, true), 0);
        node.hand_to(&behind, true);
        assert!(behind.has_all_of(&node));
    }

    #[test]
    fn no_other_file_leaves_under_a_trails_name_and_none_is_written_through_one() {
        let [mut node, steward] = [1, 2].map(Node::new);
        let (key, text) = (
            steward.data.path().join("platform.key"),
            "secret".repeat(99),
        );
        fs::write(&key, &text).unwrap();
        let own = node.data.path().join("own").join(&node.file);
        fs::hard_link(&key, &own).unwrap();
        assert_eq!(node.hand_to(&steward, true), 0);

        fs::remove_file(own).unwrap();
        fs::create_dir_all(steward.data.path().join("others")).unwrap();
        fs::hard_link(&key, steward.data.path().join("others").join(&node.file)).unwrap();
        node.record(1000);
        node.hand_to(&steward, true);
        assert!(steward.has_all_of(&node) && fs::read_to_string(key).unwrap() == text);
        for name in ["../view", &format!("../{}", node.file), "../a-b.key.audit"] {
            let piece = Piece {
                name: name.into(),
                offset: 0,
                bytes: vec![1].into(),
            };
            assert!(steward.outbox.handed.take(&[piece], None).is_err());
        }
    }

    #[test]
    fn copies_take_a_quarter_of_the_room_at_most_and_the_oldest_go_first() {
        let [mut old, mut new, steward] = [1, 2, 3].map(Node::new);
        for node in [&mut old, &mut new] {
            node.record(1 << 20);
            node.hand_to(&steward, false);
        }
        let others = steward.data.path().join("others");
        let take = |free| Handed::new(Subfolder::at(&others).unwrap()).take(&[], Some(free));
        assert!(take(8 << 20).is_ok() && take(4 << 20).is_err() && steward.has_all_of(&old));
        let file = fs::File::open(others.join(&old.file)).unwrap();
        file.set_modified(SystemTime::UNIX_EPOCH).unwrap();
        assert!(take(4 << 20).is_ok() && !steward.has_all_of(&old) && steward.has_all_of(&new));
    }
}
