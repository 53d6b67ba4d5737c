use std::{
    fs,
    io::Write as _,
    os::unix::fs::FileExt as _,
    path::PathBuf,
    time::{Duration, SystemTime},
};

use kedge_core::{crypto::SecretKey, ids::Nonce};
use tempfile::TempDir;

use super::*;
use crate::Sealer;

const MINUTE: Duration = Duration::from_secs(60);

struct Node {
    id: (IncarnationId, NodeId),
    data: TempDir,
    outbox: Outbox,
    sealer: Sealer,
    file: String,
    format: Format,
    /// As a steward. Its disk has these bytes for copies and free room together.
    disk_bytes: u64,
    later: Duration,
}

fn key() -> AuditKey {
    AuditKey {
        generation: 0,
        key: SecretKey::from_bytes([2; 32]),
    }
}

impl Node {
    fn new(number: u8) -> Self {
        let (id, data) = (NodeId([number; 16]), tempfile::tempdir().unwrap());
        let folder = |name| Subfolder::at(&data.path().join(name)).unwrap();
        folder("own").make().unwrap();
        folder("others").make().unwrap();
        let name = Name {
            node: id,
            is_kept: false,
            chain: Nonce([number; 16]),
            first_batch: 0,
        };
        Self {
            id: (IncarnationId([number; 32]), id),
            outbox: Outbox::new(id, folder("own"), Handed::new(folder("others")).into()),
            sealer: Sealer::new(id, &key(), name.chain),
            file: name.to_string(),
            data,
            format: Format::NEWEST,
            disk_bytes: 1 << 40,
            later: Duration::ZERO,
        }
    }

    fn own(&self) -> PathBuf {
        self.data.path().join("own").join(&self.file)
    }

    fn copy_of(&self, other: &Self) -> PathBuf {
        self.data.path().join("others").join(&other.file)
    }

    fn record(&mut self, bytes: usize) {
        let file = (fs::File::options().append(true).create(true)).open(self.own());
        let (_, batch) = self.sealer.seal(&vec![0; bytes], 1, 0);
        file.unwrap().write_all(&batch).unwrap();
    }

    fn restart(&mut self) {
        self.id.0.0[0] += 100;
        let folder = self.outbox.handed.folder.clone();
        self.outbox.handed = Handed::new(folder).into();
    }

    fn take(&self, from: &Self, pieces: &[Piece]) -> io::Result<Taken> {
        let copies = fs::read_dir(self.data.path().join("others")).unwrap();
        let used = copies.map(|it| it.unwrap().metadata().unwrap().len()).sum();
        let (free, now) = (self.disk_bytes.saturating_sub(used), SystemTime::now());
        let offers = [(from.id.1, pieces)];
        (self
            .outbox
            .handed
            .take(&offers, Some(free), now + self.later))
        .remove(0)
    }

    fn due(&mut self, steward: &Self) -> io::Result<Vec<Piece>> {
        self.outbox.due(&Delivery {
            steward: steward.id,
            format: self.format,
            is_present: &|_| true,
            piece_bytes: 30_000,
            most_bytes: 100_000,
        })
    }

    /// Returns the pieces that it sent.
    fn step(&mut self, steward: &Self) -> io::Result<Vec<Piece>> {
        let pieces = self.due(steward)?;
        let is_old = |it: &Piece| Format::needed_by(it) <= self.format;
        assert!(pieces.iter().all(is_old));
        let (taken, sent) = (steward.take(self, &pieces)?, pieces.iter().map(Sent::of));
        (self.outbox).note_taken(steward.id.0, sent.collect(), &taken, &[key()]);
        Ok(pieces)
    }

    /// Returns how many bytes it sent.
    fn hand_to(&mut self, steward: &Self) -> io::Result<usize> {
        let mut sent = 0;
        while let pieces @ [_, ..] = &self.step(steward)?[..] {
            sent += pieces.iter().map(|it| it.bytes.len()).sum::<usize>();
        }
        Ok(sent)
    }

    fn leave_to(&mut self, steward: &Self) -> io::Result<usize> {
        self.outbox.begin_last();
        self.hand_to(steward)
    }

    fn has_all_of(&self, other: &Self) -> bool {
        fs::read(self.copy_of(other)).ok() == Some(fs::read(other.own()).unwrap())
    }
}

fn spoil(path: PathBuf, offset: u64) {
    let file = fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(&[0; 300], offset).unwrap();
}

/// A node of ten batches, of 10 KB each, and the steward that has them.
fn abreast() -> [Node; 2] {
    let [mut node, steward] = [1, 2].map(Node::new);
    (0..10).for_each(|_| node.record(10_000));
    node.hand_to(&steward).unwrap();
    [node, steward]
}

#[test]
fn a_steward_gets_only_what_it_lacks_in_several_pieces_at_once() {
    let [mut node, mut steward] = [1, 2].map(Node::new);
    node.record(500_000);
    node.step(&steward).unwrap();
    assert_eq!(node.step(&steward).unwrap().len(), 4);
    assert!(node.hand_to(&steward).unwrap() < 381_000 && steward.has_all_of(&node));
    node.record(1000);
    assert!(node.hand_to(&steward).unwrap() < 1200 && steward.has_all_of(&node));
    steward.restart();
    assert_eq!(node.hand_to(&steward).unwrap(), 0);
    assert_eq!(node.leave_to(&steward).unwrap(), 0);
    fs::remove_file(steward.copy_of(&node)).unwrap();
    node.record(1000);
    node.hand_to(&steward).unwrap();
    assert!(steward.has_all_of(&node));
}

#[test]
fn a_copy_that_is_gone_comes_back_at_a_review_and_at_the_stop_in_any_format() {
    let [mut node, steward] = abreast();
    fs::remove_file(steward.copy_of(&node)).unwrap();
    node.outbox.review(steward.id.0);
    node.hand_to(&steward).unwrap();
    assert!(steward.has_all_of(&node));
    for format in [Format::V7, Format::NEWEST] {
        node.format = format;
        fs::remove_file(steward.copy_of(&node)).unwrap();
        node.leave_to(&steward).unwrap();
        assert!(steward.has_all_of(&node));
    }
}

#[test]
fn a_copy_that_goes_during_the_last_hand_over_is_sent_again() {
    let [mut node, steward] = abreast();
    node.outbox.begin_last();
    let is_check = |it: &Piece| matches!(it.purpose, Purpose::Check { .. });
    while !node.step(&steward).unwrap().iter().any(is_check) {}
    fs::remove_file(steward.copy_of(&node)).unwrap();
    node.hand_to(&steward).unwrap();
    assert!(steward.has_all_of(&node));
}

#[test]
fn damage_in_a_copy_is_mended_after_its_stewards_restart_and_at_the_stop() {
    for offset in [0, 50_000, 100_500] {
        let [mut node, mut steward] = abreast();
        spoil(steward.copy_of(&node), offset);
        node.leave_to(&steward).unwrap();
        assert!(steward.has_all_of(&node), "at {offset}");

        let [mut node, _] = abreast();
        spoil(steward.copy_of(&node), 50_000);
        steward.restart();
        node.hand_to(&steward).unwrap();
        assert!(steward.has_all_of(&node));
    }
}

#[test]
fn zeros_that_a_power_cut_left_go_at_the_next_start() {
    let [node, mut steward] = abreast();
    let copy = fs::File::options().write(true).open(steward.copy_of(&node));
    copy.unwrap().set_len(120_000).unwrap();
    steward.restart();
    steward.outbox.handed.nodes().unwrap();
    let [copy, own] = [steward.copy_of(&node), node.own()].map(|it| fs::read(it).unwrap());
    assert!(own.starts_with(&copy) && copy.len() + 8 > own.len());
}

#[test]
fn damage_in_the_original_spoils_no_copy() {
    let [mut node, steward] = abreast();
    let whole = fs::read(node.own()).unwrap();
    spoil(node.own(), 25_000);
    spoil(steward.copy_of(&node), 75_000);
    node.leave_to(&steward).unwrap();
    assert!(fs::read(steward.copy_of(&node)).unwrap() == whole);

    spoil(node.own(), 0);
    assert!(node.leave_to(&Node::new(3)).is_err());
}

#[test]
fn a_steward_that_keeps_spoiling_or_losing_a_copy_is_given_up() {
    let harms: [fn(PathBuf); 2] = [|it| spoil(it, 50_000), |it| _ = fs::remove_file(it)];
    for harm in harms {
        let [mut node, steward] = abreast();
        node.outbox.begin_last();
        let outcome = (0..100).find_map(|_| match node.step(&steward) {
            Ok(pieces) if !pieces.is_empty() => {
                harm(steward.copy_of(&node));
                None
            }
            outcome => Some(outcome),
        });
        assert!(outcome.unwrap().is_err());
    }
}

#[test]
fn a_node_that_leaves_hands_one_steward_its_own_trail_and_all_that_it_keeps() {
    let [mut first, mut second, third, fourth] = [1, 2, 3, 4].map(Node::new);
    first.record(1000);
    second.record(1000);
    first.leave_to(&second).unwrap();
    second.hand_to(&third).unwrap();
    assert!(third.has_all_of(&second) && !third.has_all_of(&first));
    assert_eq!(second.hand_to(&fourth).unwrap(), 0);
    second.leave_to(&fourth).unwrap();
    assert!(fourth.has_all_of(&second) && fourth.has_all_of(&first));

    // Without the key, it can't tell which of the two is right.
    spoil(second.copy_of(&first), 500);
    assert!(second.leave_to(&fourth).is_err() && fourth.has_all_of(&first));
}

#[test]
fn a_copy_is_thinned_as_its_original_is_once_it_has_what_was_kept() {
    let [mut node, steward] = abreast();
    let (whole, copy) = (node.own(), steward.copy_of(&node));
    let name = Name::parse(&whole).unwrap();
    node.file = node.file.replace(".audit", ".kept.audit");
    fs::rename(whole, node.own()).unwrap();
    node.outbox.note_thinned(vec![name]);
    while !node.step(&steward).unwrap().is_empty() {
        assert!(copy.exists() || steward.has_all_of(&node));
    }
    assert!(!copy.exists() && node.outbox.thinned.is_empty());
}

#[test]
fn no_other_file_leaves_under_a_trails_name_and_none_is_written_through_one() {
    let [mut node, steward] = [1, 2].map(Node::new);
    let (key, text) = (
        steward.data.path().join("platform.key"),
        "secret".repeat(99),
    );
    fs::write(&key, &text).unwrap();
    fs::hard_link(&key, node.own()).unwrap();
    assert_eq!(node.leave_to(&steward).unwrap(), 0);

    fs::remove_file(node.own()).unwrap();
    fs::hard_link(&key, steward.copy_of(&node)).unwrap();
    node.record(1000);
    node.leave_to(&steward).unwrap();
    assert!(steward.has_all_of(&node) && fs::read_to_string(key).unwrap() == text);
    let piece = |name: &str, purpose| Piece {
        name: name.into(),
        offset: 0,
        bytes: vec![1].into(),
        purpose,
    };
    for name in ["../view", &format!("../{}", node.file), "../a-b.key.audit"] {
        assert!(
            steward
                .take(&node, &[piece(name, Purpose::Append)])
                .is_err()
        );
    }
    for purpose in [Purpose::Mend, Purpose::Remove] {
        let outcome = steward.take(&Node::new(3), &[piece(&node.file, purpose)]);
        assert!(outcome.is_err() && steward.has_all_of(&node));
    }
}

#[test]
fn one_bad_offer_fails_no_other_of_those_that_are_taken_together() {
    let (mut nodes, steward) = (Vec::from_iter((1..50).map(Node::new)), Node::new(50));
    let whole = |node: &mut Node| {
        node.record(1000);
        [Piece {
            name: node.file.clone(),
            offset: 0,
            bytes: fs::read(node.own()).unwrap().into(),
            purpose: Purpose::Append,
        }]
    };
    let pieces = Vec::from_iter(nodes.iter_mut().map(whole));
    fs::create_dir(steward.copy_of(&nodes[7])).unwrap();
    let offers = Vec::from_iter((nodes.iter().zip(&pieces)).map(|(it, all)| (it.id.1, &all[..])));
    let taken = (steward.outbox.handed).take(&offers, None, SystemTime::now());
    for (at, (node, taken)) in nodes.iter().zip(taken).enumerate() {
        let lengths = (at != 7).then(|| vec![pieces[at][0].bytes.len() as u64]);
        assert_eq!(taken.ok().map(|it| it.lengths), lengths);
        assert_eq!(steward.has_all_of(node), at != 7);
    }
}

#[test]
fn neither_a_flood_nor_a_full_disk_takes_a_departed_nodes_copy_or_a_modest_ones_room() {
    let [mut departed, mut flooded, mut modest, mut steward] = [1, 2, 3, 4].map(Node::new);
    steward.disk_bytes = 8 << 20;
    departed.record(100_000);
    departed.leave_to(&steward).unwrap();
    (0..30).for_each(|_| flooded.record(100_000));
    modest.record(300_000);
    for disk_bytes in [0, 8 << 20] {
        (steward.disk_bytes, steward.later) = (disk_bytes, steward.later + 24 * 60 * MINUTE);
        assert!(flooded.hand_to(&steward).is_err());
        steward.later += 60 * MINUTE;
        assert!(flooded.leave_to(&steward).is_err() && steward.has_all_of(&departed));
    }
    modest.leave_to(&steward).unwrap();
    assert!(steward.has_all_of(&modest));
}

#[test]
fn when_room_is_short_the_oldest_go_once_they_are_exported_or_a_week_old() {
    for is_exported in [true, false] {
        let [mut old, mut new, mut steward] = [1, 2, 3].map(Node::new);
        for node in [&mut old, &mut new] {
            node.record(1 << 20);
            node.leave_to(&steward).unwrap();
        }
        let file = fs::File::open(steward.copy_of(&old)).unwrap();
        file.set_modified(SystemTime::now() - MINUTE).unwrap();
        steward.disk_bytes = 12 << 20;
        steward.later = if is_exported { 1 } else { 7 * 24 * 60 } * MINUTE;
        for is_there in [true, true, false] {
            if is_exported {
                let now = SystemTime::now() + steward.later;
                steward.outbox.handed.begin_export(now).unwrap();
            }
            new.leave_to(&steward).unwrap();
            assert!(steward.has_all_of(&old) == is_there && steward.has_all_of(&new));
            steward.later += 6 * MINUTE;
        }
    }
}

#[test]
fn an_answer_for_pieces_behind_a_refused_one_is_no_progress() {
    let [mut node, steward] = abreast();
    node.record(100_000);
    let pieces = node.due(&steward).unwrap();
    for (pieces, is_further) in [(&pieces[1..], false), (&pieces[..1], true)] {
        let (taken, sent) = (
            steward.take(&node, pieces).unwrap(),
            pieces.iter().map(Sent::of),
        );
        let noted = (node.outbox).note_taken(steward.id.0, sent.collect(), &taken, &[]);
        assert_eq!(noted, is_further);
    }
}

#[test]
fn the_next_steward_gets_the_older_files_once_the_last_is_gone_or_stays_away() {
    for is_gone in [true, false] {
        let ([mut node, _], mut next) = (abreast(), Node::new(3));
        // Room for the trail, and none to spare.
        next.disk_bytes = 1 << 20;
        assert_eq!(node.hand_to(&next).unwrap(), 0);
        match is_gone {
            true => node.outbox.keep_to(|it| *it == next.id.0),
            false => node.outbox.review(next.id.0),
        }
        node.hand_to(&next).unwrap();
        assert!(next.has_all_of(&node));
    }
}
