//! What opens a backup, and what is refused.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use kedge_backup::{Base, Contents, Error, File, Label, Packer, Saved, Share, Writer};
use kedge_core::{
    crypto::{SecretKey, SigningKey, UnsealKey},
    custody::Escrow,
    derive::MasterSecret,
    ids::{AppId, Nonce},
    log::{Key, Record, ValueRef},
    policy::Policy,
    trust::TrustRoot,
};
use rand::{RngExt, SeedableRng, rngs::StdRng};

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
        lost_app: None,
        mean_stretch: 0,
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
            last_recovery: None,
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
    write_after(None, label, secret, records, since)
}

fn write_after(
    base: Option<&Base>,
    label: &Label,
    secret: &MasterSecret,
    records: &[Saved],
    since: u64,
) -> Vec<u8> {
    let policy = Policy::first(&TrustRoot::empty(Default::default()));
    let mut writer = Writer::new(label, base, secret, Arc::new(policy), &mut rand::rng()).unwrap();
    let mut bytes = Vec::new();
    for page in records.chunks(7) {
        writer.add(Packer::new(secret, Some(since)).pack(page.into()));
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

/// A state, and its backups with outlines.
#[derive(Default)]
struct Line {
    state: BTreeMap<u32, Saved>,
    files: Vec<Vec<u8>>,
}

impl Line {
    fn put(&mut self, number: u32) {
        let name = format!("{number:06}/{}", blake3::hash(&number.to_le_bytes()));
        (self.state).insert(number, saved(&name, self.files.len() as u64 + 1, 3));
    }

    /// Returns the new file's size, once all the files have given the state back.
    fn back_up(&mut self, mean_stretch: u64, tamper: impl FnOnce(&mut Base)) -> usize {
        let number = self.files.len() as u8;
        let label = Label {
            mean_stretch,
            ..label(number, number.checked_sub(1), 1)
        };
        let mut base = self.files.last().map(|it| base_of(it));
        base.as_mut().map(tamper);
        let records = Vec::from_iter(self.state.values().cloned());
        let file = write_after(base.as_ref(), &label, &secret(0), &records, number.into());
        self.files.push(file);
        let files = Vec::from_iter(self.files.iter().map(|it| &it[..]));
        assert!(
            read(&files, &[1]).unwrap() == records,
            "backup {number} differs"
        );
        files[files.len() - 1].len()
    }
}

fn base_of(file: &[u8]) -> Base {
    File::open(file).unwrap().check().unwrap()
}

#[test]
fn increments_give_back_any_mix_of_puts_and_deletes() {
    let mut rng = StdRng::seed_from_u64(1);
    for mean_stretch in [1, 2, 5, 40, 5000] {
        let mut line = Line::default();
        for _ in 0..25 {
            for _ in 0..rng.random_range(0..6) {
                let (first, is_put) = (rng.random_range(0..300), rng.random_bool(0.6));
                for number in first..first + [1, 3, 60][rng.random_range(0..3)] {
                    match is_put {
                        true => line.put(number),
                        false => drop(line.state.remove(&number)),
                    }
                }
            }
            line.back_up(mean_stretch, |_| ());
        }
    }
}

#[test]
fn an_increment_grows_with_its_changes_and_trusts_no_other_backups_outline() {
    let mut line = Line::default();
    (0..20_000).for_each(|it| line.put(2 * it));
    let mean_stretch = kedge_backup::mean_stretch(20_000, None);
    let full = line.back_up(mean_stretch, |_| ());
    line.put(100);
    line.put(20_001);
    line.state.remove(&30_000);
    let increment = line.back_up(mean_stretch, |_| ());
    assert!(increment < full / 50, "{increment} of {full}");

    let first = base_of(&line.files[0]);
    let named = line.back_up(mean_stretch, |base| base.outline = first.outline);
    assert!(named > full / 3, "{named} of {full}");
}

mod kinship {
    use std::sync::Arc;

    use kedge_backup::{BackupMark, Kinship};
    use kedge_core::{
        branches::{Branch, Cause, Mark},
        format::Format,
        ids::ClusterId,
        log::Header,
        trust::TrustRoot,
        view::{SecretState, View},
    };

    use super::{Label, label};

    const LEAP: u64 = 1 << 24;

    fn view(epoch: u64) -> View {
        let hash = label(1, None, 1).secret;
        View {
            epoch,
            secret: SecretState::Anchored {
                generation: 0,
                hash,
            },
            ..View::first(&TrustRoot::empty(Format::NEWEST))
        }
    }

    /// Its block is older than its last order.
    fn backup(policy_epoch: u64) -> Label {
        backup_of(view(policy_epoch), policy_epoch)
    }

    fn backup_of(view: View, policy_epoch: u64) -> Label {
        let header = Header {
            height: 5,
            floor: policy_epoch - 2,
            ..Header::genesis()
        };
        let view = View {
            policy_epoch,
            ..view
        };
        Label {
            mark: Some(BackupMark::of(&header, &view)),
            ..label(1, None, 1)
        }
    }

    fn started_cold_after(epoch: u64) -> View {
        let mut view = view(LEAP + 3);
        view.branches.0.push(Branch {
            cause: Cause::ColdStart,
            group: 1,
            began_ms: 0,
            key_generation: 0,
            era: 0,
            epoch: LEAP,
            term: LEAP,
            after: Mark::of_epoch(0, epoch),
            version: Default::default(),
            first_version: 0,
            weighed: Default::default(),
            stopped_ms: 0,
            unsure_term: None,
            void_below: 0,
            root: None,
        });
        view
    }

    #[test]
    fn only_a_registry_that_has_been_through_a_backups_policy_is_later() {
        let backup = backup(20);
        let branches = |view: &View, height| match backup.kinship(backup.cluster, view, height) {
            Kinship::Later(since) => Some(since.len()),
            Kinship::Restored | Kinship::Unproven => None,
        };
        assert_eq!(
            [19, 20, 21].map(|it| branches(&view(it), 5)),
            [None, Some(0), Some(0)]
        );
        assert_eq!(branches(&view(21), 4), None);
        assert_eq!(
            [19, 20].map(|it| branches(&started_cold_after(it), 9)),
            [None, Some(1)]
        );
        let overlapped = self::backup(LEAP + 2).kinship(backup.cluster, &started_cold_after(19), 9)
            == Kinship::Unproven;
        assert!(
            overlapped,
            "a cold start has landed among the backup's epochs"
        );
        let another = ClusterId([7; 32]);
        assert_eq!(backup.kinship(another, &view(21), 9), Kinship::Unproven);
    }

    #[test]
    fn a_restored_cluster_follows_no_backup_that_is_newer_than_its_own() {
        let follows = |origin: Label, epoch| {
            let mut view = view(LEAP);
            let custody = Arc::make_mut(&mut view.policy).custody.edit();
            custody.origins.extend(origin.origin());
            backup(epoch).kinship(ClusterId([7; 32]), &view, 9) == Kinship::Restored
        };
        assert_eq!(
            [19, 20, 21].map(|it| follows(backup(20), it)),
            [true, true, false]
        );
        assert!(follows(backup(LEAP), 20));
        // That may have started cold from before the backup.
        assert!(!follows(backup_of(started_cold_after(19), LEAP + 2), 20));
    }
}
