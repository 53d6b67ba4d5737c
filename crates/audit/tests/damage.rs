//! Damage to a trail's file costs only the batches that it touches, and making room costs an export nothing more.

use std::{fs, ops::Range, path::Path};

use kedge_audit::{
    Chain, Event, Folder, Name, Problem, Record, Sealer, Seen, Subfolder, Unseen, spool,
};
use kedge_core::{
    audit::{AuditHead, AuditKey},
    crypto::SecretKey,
    ids::{NodeId, Nonce},
    wire,
};

const NODE: NodeId = NodeId([7; 16]);

fn key() -> AuditKey {
    AuditKey {
        generation: 0,
        key: SecretKey::from_bytes([2; 32]),
    }
}

/// One record in each batch.
struct Trail {
    name: Name,
    bytes: Vec<u8>,
    places: Vec<Range<usize>>,
    heads: Vec<AuditHead>,
}

impl Trail {
    fn of(batches: usize) -> Self {
        let mut sealer = Sealer::new(NODE, &key(), Nonce([batches as u8; 16]));
        let (mut bytes, mut places, mut heads, mut names) = (vec![], vec![], vec![], vec![]);
        for number in 0..batches {
            let record = Record {
                time_ms: 5,
                app: "pay",
                instance: "web",
                request_id: "",
                event: Event::List {
                    prefix: &"x".repeat(number),
                },
            };
            let (header, batch) = sealer.seal(&wire::encode(&record), 1, 0);
            places.push(bytes.len()..bytes.len() + batch.len());
            bytes.extend(batch);
            heads.push(sealer.head());
            names.push(Name::of(&header));
        }
        let name = names[0];
        Self {
            name,
            bytes,
            places,
            heads,
        }
    }

    fn damaged(&self, place: Range<usize>, harm: fn(u8) -> u8) -> tempfile::TempDir {
        let (node, mut bytes) = (tempfile::tempdir().unwrap(), self.bytes.clone());
        bytes[place].iter_mut().for_each(|it| *it = harm(*it));
        fs::write(node.path().join(self.name.to_string()), bytes).unwrap();
        node
    }

    /// The numbers of the records after so many, in batches that the damage spares.
    fn spared(&self, after: usize, damage: &Range<usize>) -> Vec<u64> {
        let numbered = (1..).zip(&self.places).skip(after);
        let spared = numbered.filter(|(_, it)| it.end <= damage.start || damage.end <= it.start);
        spared.map(|it| it.0).collect()
    }

    fn read(&self, folder: &Path, from: Option<AuditHead>) -> (Vec<u64>, Chain) {
        let (mut files, mut numbers) = (Folder::default(), Vec::new());
        files.add(folder).unwrap();
        let head = [*self.heads.last().unwrap()];
        let chains = files.read_after(from, NODE, &[key()], &head, |it| numbers.push(it.number));
        (numbers, chains.unwrap().remove(0))
    }

    fn export(&self, node: &Path, from: Option<AuditHead>) -> (Vec<u64>, Chain) {
        let seen = Seen {
            chains: from.iter().map(|it| (it.chain, *it)).collect(),
            ..Seen::default()
        };
        let copy = tempfile::tempdir().unwrap();
        for piece in Unseen::new(&Subfolder::at(node).unwrap(), seen).unwrap() {
            spool(copy.path(), &piece.unwrap()).unwrap();
        }
        self.read(copy.path(), from)
    }
}

#[test]
fn a_bad_byte_costs_only_its_batch() {
    let trail = Trail::of(5);
    for at in 0..trail.places[3].end {
        let node = trail.damaged(at..at + 1, |it| it ^ 0x41);
        let (spared, later) = (
            trail.spared(0, &(at..at + 1)),
            trail.spared(2, &(at..at + 1)),
        );
        for (numbers, chain) in [
            trail.read(node.path(), None),
            trail.export(node.path(), None),
        ] {
            assert_eq!(numbers, spared, "byte {at}");
            let is_damage = |it: &Problem| matches!(it, Problem::Damaged { .. });
            assert!(chain.problems.iter().any(is_damage), "byte {at}");
        }
        let (numbers, chain) = trail.export(node.path(), Some(trail.heads[1]));
        assert_eq!(numbers, later, "byte {at}");
        let (numbers, chain) = trail.export(node.path(), Some(chain.end));
        assert_eq!((numbers, chain.problems), (vec![], vec![]), "byte {at}");
    }
}

#[test]
fn a_bad_stretch_costs_only_its_batches_and_is_told_once() {
    let trail = Trail::of(700);
    for place in [0..512, 4096..8192, 0..150_000] {
        for harm in [|_| 0, |it: u8| !it] {
            let node = trail.damaged(place.clone(), harm);
            let (numbers, chain) = trail.export(node.path(), None);
            assert_eq!(numbers, trail.spared(0, &place));
            assert_eq!(chain.problems.len(), 2, "{:?}", chain.problems);
            let (numbers, _) = trail.export(node.path(), Some(trail.heads[9]));
            assert_eq!(numbers, trail.spared(10, &place));
        }
    }
}

#[test]
fn an_export_takes_in_what_its_node_keeps_while_it_makes_room() {
    let (trail, [node, copy]) = (Trail::of(4), [(); 2].map(|()| tempfile::tempdir().unwrap()));
    let file = |first_batch| {
        Name {
            first_batch,
            ..trail.name
        }
        .to_string()
    };
    let write = |name: String, bytes: &[u8]| fs::write(node.path().join(name), bytes).unwrap();
    let batches =
        |first: usize, last: usize| &trail.bytes[trail.places[first].start..trail.places[last].end];
    write(file(0), batches(0, 0));
    write(file(2), batches(2, 2));
    let mut pieces = Unseen::new(&Subfolder::at(node.path()).unwrap(), Seen::default()).unwrap();
    spool(copy.path(), &pieces.next().unwrap().unwrap()).unwrap();

    write(file(0), batches(0, 1));
    let kept = Trail::of(1);
    let kept_name = Name {
        is_kept: true,
        ..kept.name
    }
    .to_string();
    write(kept_name.clone(), &kept.bytes);
    fs::remove_file(node.path().join(file(2))).unwrap();
    write(file(3), batches(3, 3));
    pieces.for_each(|it| _ = spool(copy.path(), &it.unwrap()).unwrap());
    assert!(!copy.path().join(file(3)).exists(), "it chases a flood");
    for name in [file(0), kept_name] {
        let [sent, kept] = [&copy, &node].map(|it| fs::read(it.path().join(&name)).ok());
        assert!(sent == kept, "{name}");
    }
}

#[test]
fn a_request_is_short_after_any_number_of_boots_and_no_record_comes_twice() {
    let trail = Trail::of(3);
    let boot = |number: u128| AuditHead {
        chain: Nonce(number.to_le_bytes()),
        batches: 1 << 40,
        records: 1 << 40,
        ..trail.heads[0]
    };
    let heads = (0..9000).map(boot).chain([trail.heads[1]]);
    let seen = Seen {
        chains: heads.map(|it| (it.chain, it)).collect(),
        ..Seen::default()
    };
    let request = seen.for_request();
    assert!(wire::encode(&request).len() < 100 << 10);
    let (node, copy) = (trail.damaged(0..0, |it| it), tempfile::tempdir().unwrap());
    for piece in Unseen::new(&Subfolder::at(node.path()).unwrap(), request).unwrap() {
        spool(copy.path(), &piece.unwrap()).unwrap();
    }
    let (numbers, chain) = trail.read(copy.path(), Some(trail.heads[1]));
    assert_eq!((numbers, chain.problems), (vec![3], vec![]));
}
