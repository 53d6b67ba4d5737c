use kedge_core::{
    branches::Mark,
    crypto::{SecretKey, SigningKey},
    ids::{ClusterId, Hash, Nonce},
    trust::{Succession, TrustRoot},
    witnesses::{self, Witnesses},
};

use crate::{file::*, *};

fn claim(number: u64) -> Claim {
    let lot = Nonce::default();
    Claim { number, lot }
}

/// Each takes about 70 bytes, so the end that is noted is nearly as large as any.
fn long_line() -> Vec<Succession> {
    let mut admins = TrustRoot::empty(Format::NEWEST).admins;
    admins.keys = vec![Default::default(); 2];
    let signatures = Default::default();
    vec![Succession { admins, signatures }; 1000]
}

#[test]
fn the_end_of_a_long_line_extends_only_a_line_that_reaches_it() {
    let line = long_line();
    let end = LineEnd::of(&line).unwrap();
    assert!(kedge_core::wire::encode(&end).len() > LineEnd::MAX_BYTES - 200);
    assert_eq!(end.extending(&line[..990]).as_ref(), Some(&line));
    assert_eq!(
        [&line[..10], &line].map(|it| end.extending(it)),
        [None, None]
    );
}

/// As large as any.
fn note(number: u64, index: u64) -> Request {
    let (id, address) = (Default::default(), "a".repeat(128));
    let members = vec![witnesses::Witness { id, address }; 3];
    let written = Written {
        block: Mark::of_epoch(u32::MAX, u64::MAX),
        version: u64::MAX,
    };
    let note = Note {
        rank: Rank {
            claim: claim(number),
            term: u64::MAX,
            index,
        },
        written,
        restarts: vec![written; Note::MAX_RESTARTS],
        ordered: (u32::MAX, u64::MAX),
        actions: u64::MAX,
        founding: u64::MAX,
        admins: Default::default(),
        line: LineEnd::of(&long_line()),
        witnesses: Witnesses {
            former: Some(members.clone()),
            members,
            ..Witnesses::default()
        },
    };
    let key = SigningKey::from_seed(&SecretKey::from_bytes([7; 32]));
    Request::Note(Box::new(key.sign(&ClusterId::default(), note)))
}

fn after(requests: impl IntoIterator<Item = Request>) -> Record {
    let mut witness = Witness::new(Record::default());
    for request in requests {
        witness.receive(request);
        witness.next_write();
        witness.stored();
    }
    witness.durable().clone()
}

#[test]
fn a_record_only_rises_and_a_claim_shuts_out_earlier_ones() {
    assert_eq!(after([note(1, 5), note(1, 4)]).rank().index, 5);
    let record = after([note(1, 5), Request::Claim(claim(2)), note(1, 6)]);
    assert_eq!((record.claim, record.rank().index), (claim(2), 5));
    let record = after([note(1, 5), note(3, 1), Request::Claim(claim(2))]);
    assert_eq!((record.claim, record.rank().index), (claim(3), 1));
}

#[test]
fn a_witness_tells_only_what_its_disk_has() {
    let mut witness = Witness::new(Record::default());
    assert_eq!(witness.receive(note(1, 5)), None);
    assert!(witness.next_write().is_some());
    assert_eq!(witness.receive(note(1, 6)), None);
    assert_eq!(witness.next_write(), None);
    assert_eq!(witness.receive(Request::Ask), Some(Record::default()));
    assert_eq!(witness.stored().rank().index, 5);
    assert_eq!(witness.next_write().map(|it| it.rank().index), Some(6));
}

#[test]
fn the_file_outlasts_a_torn_write_and_damage_to_any_byte() {
    let mut contents = Contents::new(vec![1; 138]);
    let mut file = contents.whole().unwrap();
    assert_eq!(file.len(), FILE_BYTES);
    for index in 1..4 {
        let before = contents.clone();
        let (offset, bytes) = contents.replace(after([note(1, index)])).unwrap();
        let half = offset as usize..offset as usize + bytes.len();
        file[half.clone()].fill(0x55);
        assert_eq!(Contents::read(&file), Ok(before));
        file[half].copy_from_slice(&bytes);
    }
    for at in (0..file.len()).step_by(13) {
        let mut damaged = file.clone();
        damaged[at] ^= 1;
        assert_eq!(Contents::read(&damaged).as_ref(), Ok(&contents));
    }
    assert_eq!(Contents::read(&[0; FILE_BYTES]), Err(FileError::Damaged));
}

#[test]
fn a_whole_copy_that_cannot_be_read_is_not_passed_over() {
    let mut file = Contents::new(vec![1]).whole().unwrap();
    let newer = vec![u8::MAX; 9];
    let copy = kedge_core::wire::encode(&(Hash::of_bytes(&newer), &newer));
    file[4096..][..copy.len()].copy_from_slice(&copy);
    assert_eq!(Contents::read(&file), Err(FileError::Damaged));
}
