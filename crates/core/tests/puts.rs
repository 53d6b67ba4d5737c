//! A record that is left in its bytes is the record that serde would read and write.

use bytes::Bytes;
use kedge_core::{
    crypto::SecretKey,
    ids::AppId,
    log::{
        Block, DigestKey, Effect, Entry, Header, Key, Notes, Packed, Puts, PutsRecord, Record,
        Revision, ValueRef,
    },
};
use proptest::prelude::*;

const APP: AppId = AppId([7; 8]);

/// How far its version and time are from the last, its secret's length, its writer, and how many are kept.
fn put() -> impl Strategy<Value = (u64, u32, u32, String, u32)> {
    let gap = prop_oneof![1..200u64, 1..1u64 << 50];
    let kept = prop_oneof![20 => Just(200u32), 1 => 2..12u32];
    (
        gap,
        prop_oneof![0..2u32, 0..100_000u32],
        prop_oneof![0..2u32, 0..300u32],
        ".{1,9}",
        kept,
    )
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn a_put_on_the_bytes_gives_the_decoded_records_block_digest_and_sums(name in ".{1,150}", all in prop::collection::vec(put(), 1..150)) {
        let digests = DigestKey::new(&SecretKey::from_bytes([1; 32]));
        let mut whole = Record::empty(Key::secret(APP, &name));
        let (mut held, mut room, mut created_s) = (Vec::new(), Vec::new(), 1);
        let mut at = Puts::default().write(&mut held);
        for (number, (gap, later_s, len, writer, kept)) in (1..).zip(all) {
            (whole.version, created_s) = (whole.version + gap, created_s + later_s);
            let value = ValueRef { version: whole.version, len, hash: [number as u8; 16] }.naming(&writer);
            let revision = Revision { number, created_s, ..Revision::plain(value) };
            whole.revisions.push(revision);
            let extra = whole.revisions.len().saturating_sub(kept as usize);
            let dropped = Vec::from_iter(whole.revisions.drain(..extra).filter_map(|it| it.value));

            let old = at.within(&held);
            let puts = old.then(&revision, kept, &mut room).unwrap();
            let record = PutsRecord { app: APP, name: name.as_bytes(), puts };
            prop_assert_eq!(&record.decode(), &whole);
            prop_assert_eq!(puts.charged_bytes(), whole.charged_bytes());
            prop_assert_eq!(puts.stored_bytes(), whole.values().map(|it| u64::from(it.len)).sum::<u64>());
            prop_assert_eq!(digests.puts_record(record, &mut Vec::new()), digests.record(&whole));
            prop_assert_eq!(puts.dropped_from(&old).map(Vec::from_iter), (number > 1).then_some(dropped));
            prop_assert!(puts.dropped_from(&puts).is_none());

            let stored = Bytes::from(vec![9; value.len as usize]);
            let packed = Packed::new(Header::genesis(), [Entry::Puts(record)].into_iter(), Notes::default(), &[&stored]);
            let block = packed.link(Header::genesis().parent, Header::genesis().digest);
            let effects = [Effect::Put { record: whole.clone(), value: stored }];
            prop_assert_eq!(block.head(), Block::of(Header::genesis(), &effects, Notes::default()).head());
            let decoded = Block::decode(block.bytes().clone()).unwrap();
            prop_assert!(matches!(decoded.entries().next(), Some(Entry::Puts(_))));
            prop_assert!(decoded.effects() == effects && block.effects() == effects);

            held.clear();
            at = puts.write(&mut held);
        }
    }
}
