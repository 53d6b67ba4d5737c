//! A record whose values name their writers.

use kedge_core::{
    crypto::SecretKey,
    ids::AppId,
    log::{DigestKey, Key, Record, Revision, ValueRef},
    wire,
};
use proptest::prelude::*;

fn key() -> DigestKey {
    DigestKey::new(&SecretKey::random(&mut rand::rng()))
}

fn whole(key: &DigestKey, version: u64, secret: &[u8]) -> ValueRef {
    ValueRef {
        version,
        len: secret.len() as u32,
        hash: key.value_hash(secret),
    }
}

fn record(revisions: impl IntoIterator<Item = Revision>) -> Record {
    Record {
        revisions: revisions.into_iter().collect(),
        ..Record::empty(Key::secret(AppId([1; 8]), "db"))
    }
}

#[test]
fn ten_versions_take_less_than_twice_the_bytes_of_format_twos_two() {
    let key = key();
    let bytes = |count, writer| {
        let put = |number: u64| Revision {
            number,
            created_s: 1_800_000_000 + 3600 * number as u32,
            ..Revision::plain(
                whole(&key, (1 << 30) + 9000 * number, &[0; 1000])
                    .written_by(b"", writer)
                    .0,
            )
        };
        wire::encode(&record((1..=count).map(put))).len()
    };
    assert!(bytes(2, "pod") < bytes(2, ""));
    assert!(bytes(10, "pod") < 2 * bytes(2, ""));
}

proptest! {
    #[test]
    fn a_secret_and_its_writer_come_apart_again(secret: Vec<u8>, writer in ".{0,300}") {
        let key = key();
        let (value, stored) = whole(&key, 7, &secret).written_by(&secret, &writer);
        prop_assert!(value.has_hash(key.value_hash(&stored[..value.secret_len()])));
        prop_assert!(stored.len() == value.len as usize && value == value.shortened());
        let (read, name) = value.split(stored);
        prop_assert_eq!(&read[..], &secret[..]);
        prop_assert!(writer.starts_with(str::from_utf8(&name).unwrap()));
        prop_assert!(name.len() >= writer.len().min(252));
        prop_assert_eq!(record([Revision::plain(value)]).charged_bytes(), secret.len() as u64);
    }

    #[test]
    fn any_revisions_come_back_from_their_steps(drawn: Vec<(u8, u64, u64, u32, Option<u32>)>) {
        let key = key();
        let revision = |(kind, number, version, created_s, deleted_s): (u8, _, _, _, _)| {
            let value = whole(&key, version, b"secret");
            let values = [None, Some(value), Some(value.shortened()), Some(value.written_by(b"secret", "pod").0)];
            Revision {
                number,
                version: version ^ u64::from(kind > 200),
                value: values[usize::from(kind % 4)],
                created_s,
                deleted_s,
            }
        };
        let record = record(drawn.into_iter().map(revision));
        prop_assert_eq!(wire::decode::<Record>(&wire::encode(&record)).unwrap(), record);
    }
}
