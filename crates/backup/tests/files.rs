//! What opens a backup, and what is refused.

use std::sync::Arc;

use bytes::Bytes;
use kedge_backup::{Contents, Error, File, Label, Saved, Share, Writer};
use kedge_core::{
    crypto::{SecretKey, SigningKey, UnsealKey},
    custody::Escrow,
    derive::MasterSecret,
    ids::{AppId, Nonce},
    log::{Key, Record, ValueRef},
    policy::Policy,
    trust::TrustRoot,
};

fn holder(number: u8) -> UnsealKey {
    UnsealKey::of_signer(&SecretKey::from_bytes([number; 32]))
}

fn secret(byte: u8) -> MasterSecret {
    MasterSecret::from_key(SecretKey::from_bytes([byte; 32]))
}

fn label(id: u8, base: Option<u8>, threshold: u8) -> Label {
    Label {
        mark: None,
        lost_values: 0,
        id: Nonce([id; 16]),
        cluster: Default::default(),
        secret: secret(0).hash(),
        era: 0,
        height: 1,
        version: 1,
        time_ms: 0,
        base: base.map(|id| Nonce([id; 16])),
        escrow: Escrow {
            proposed: None,
            number: 1,
            holders: (1..=4)
                .map(|number| SigningKey::from_seed(&SecretKey::from_bytes([number; 32])).public())
                .collect(),
            threshold,
        },
    }
}

fn saved(name: &str, version: u64, len: usize) -> Saved {
    let value = ValueRef {
        version,
        len: len as u32,
        hash: [0; 16],
    };
    let record = Record::plain(Key::secret(AppId([1; 8]), name), value, None, None);
    (record, vec![Bytes::from(vec![version as u8; len])])
}

/// Those up to version `since` are only named.
fn write(label: &Label, secret: &MasterSecret, records: &[Saved], since: u64) -> Vec<u8> {
    let policy = Policy::first(&TrustRoot::empty(Default::default()));
    let mut writer = Writer::new(label, secret, Arc::new(policy), &mut rand::rng()).unwrap();
    let mut bytes = Vec::new();
    for (record, values) in records.iter().cloned() {
        match record.version > since {
            true => writer.add(record, values),
            false => writer.add_unchanged(record.key),
        }
        bytes.extend(writer.take().into_iter().flatten());
    }
    [bytes, writer.finish()].concat()
}

fn read(files: &[&[u8]], holders: &[u8]) -> Result<Vec<Saved>, Error> {
    let files = Result::<Vec<_>, _>::from_iter(files.iter().map(|it| File::open(*it)))?;
    let mut shares = Vec::<Share>::new();
    for file in &files {
        for &number in holders {
            shares.extend(file.share(&holder(number))?);
        }
    }
    let mut contents = Contents::open(files, &shares)?;
    assert_eq!(contents.secret.hash(), secret(0).hash());
    std::iter::from_fn(|| contents.next_record().transpose()).collect()
}

fn why(outcome: Result<Vec<Saved>, Error>) -> String {
    outcome.map(drop).unwrap_err().to_string()
}

/// As a forger would: the bodies of a file's frames, and a file with new checksums.
fn bodies(file: &[u8]) -> Vec<Vec<u8>> {
    let mut rest = &file[14..];
    let next = || {
        let len = u32::from_le_bytes(*rest.first_chunk()?) as usize;
        let body = rest[8..][..len].to_vec();
        rest = &rest[24 + len..];
        Some(body)
    };
    std::iter::from_fn(next).collect()
}

fn framed(bodies: &[Vec<u8>]) -> Vec<u8> {
    let (mut file, mut sum) = (b"kedge backup\n\x01".to_vec(), vec![0; 16]);
    for body in bodies {
        let len = body.len() as u32;
        sum = blake3::hash(&[&sum[..], body].concat()).as_bytes()[..16].to_vec();
        file.extend([&len.to_le_bytes()[..], &(!len).to_le_bytes(), body, &sum].concat());
    }
    file
}

#[test]
fn any_m_holders_open_it_and_no_fewer() {
    let records = [saved("a", 1, 10), saved("b", 2, 0)];
    for threshold in 1..=4 {
        let file = write(&label(1, None, threshold), &secret(0), &records, 0);
        for chosen in 0..16u8 {
            let mut holders = Vec::from_iter((1..=4).filter(|it| chosen >> (it - 1) & 1 == 1));
            let is_enough = holders.len() >= threshold.into();
            // Neither a stranger nor a holder who comes twice counts.
            holders.extend(holders.first().copied().into_iter().chain([9]));
            match read(&[&file], &holders) {
                Ok(found) => assert!(is_enough && found == records),
                refused => assert!(!is_enough && why(refused).contains("shares")),
            }
        }
    }
}

#[test]
fn every_cut_and_every_changed_byte_is_refused_without_a_key() {
    let file = write(&label(1, None, 2), &secret(0), &[saved("name", 1, 40)], 0);
    let check = |bytes: &[u8]| File::open(bytes)?.check();
    check(&file).unwrap();
    assert!(!file.windows(4).any(|it| it == b"name"));
    for at in 14..file.len() {
        assert!(matches!(check(&file[..at]), Err(Error::Cut(end)) if end == at as u64));
        let mut changed = file.clone();
        changed[at] ^= 1;
        assert!(matches!(check(&changed), Err(Error::Damaged(from)) if from <= at as u64));
    }
    let longer = [&file[..], b"\n"].concat();
    assert!(matches!(check(&longer), Err(Error::Damaged(_))));
    assert!(matches!(check(b"kedge backup\n\x02"), Err(Error::TooNew)));
    assert!(matches!(check(b""), Err(Error::NotABackup)));
}

#[test]
fn new_checksums_hide_no_change() {
    let records = [saved("a", 1, 5 << 20), saved("b", 2, 5 << 20)];
    let file = write(&label(1, None, 2), &secret(0), &records, 0);
    assert_eq!(read(&[&framed(&bodies(&file))], &[1, 2]).unwrap(), records);
    let edits: [fn(&mut Vec<Vec<u8>>); 4] = [
        |it| drop(it.remove(3)),
        |it| it.swap(1, 2),
        |it| it[2][99] ^= 1,
        |it| it.insert(4, it[3].clone()),
    ];
    for edit in edits {
        let mut bodies = bodies(&file);
        edit(&mut bodies);
        assert!(why(read(&[&framed(&bodies)], &[1, 2])).contains("altered"));
    }
}

#[test]
fn a_file_from_someone_without_the_secret_is_refused() {
    let forged = write(&label(1, None, 2), &secret(7), &[saved("a", 1, 1)], 0);
    assert!(why(read(&[&forged], &[1, 2])).contains("altered"));
}

#[test]
fn increments_add_change_and_delete_in_their_order_only() {
    let state =
        |records: &[(&str, u64)]| Vec::from_iter(records.iter().map(|it| saved(it.0, it.1, 9)));
    let first = state(&[("db/é", 1), ("db/ê", 2), ("gone", 3), ("x", 4), ("z", 5)]);
    let second = state(&[("a", 6), ("db/é", 1), ("db/ê", 2), ("x", 7), ("z", 5)]);
    let third = state(&[("a", 6), ("db/ê", 2), ("gone", 8), ("x", 7)]);
    let full = write(&label(1, None, 2), &secret(0), &first, 0);
    let one = write(&label(2, Some(1), 2), &secret(0), &second, 5);
    let two = write(&label(3, Some(2), 3), &secret(0), &third, 7);
    assert_eq!(read(&[&full, &one], &[1, 2]).unwrap(), second);
    assert_eq!(read(&[&full, &one, &two], &[1, 2, 3]).unwrap(), third);
    assert!(why(read(&[&full, &two], &[1, 2, 3])).contains("the backup that it follows"));
    assert!(why(read(&[&one], &[1, 2])).contains("the backup that it follows"));
    assert!(why(read(&[&full, &full], &[1, 2])).contains("only increments"));
    let cut = read(&[&full[..full.len() - 1], &one, &two], &[1, 2, 3]);
    assert!(matches!(cut, Err(Error::InFile(0, _))));
}
