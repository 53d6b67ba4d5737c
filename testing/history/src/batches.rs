//! Checks that no answer shows a part of a write of several secrets.

use std::{collections::BTreeMap, fmt::Debug};

/// A batch has the version that it made of each key, and a page the version that it showed of each at one moment.
///
/// A page with any version from a batch's first on is from no earlier than that batch. So it has none that the batch replaced.
pub fn check_batches<K: Ord + Debug>(
    batches: &[BTreeMap<K, u64>],
    pages: &[BTreeMap<K, u64>],
) -> Result<(), String> {
    for page in pages {
        let newest = page.values().max();
        for batch in batches.iter().filter(|it| it.values().min() <= newest) {
            let is_older = |(key, made): &(&K, &u64)| page.get(*key).is_some_and(|it| it < made);
            if let Some((key, _)) = batch.iter().find(is_older) {
                let old = page[key];
                return Err(format!(
                    "a page shows {key:?} at {old}, though it follows {batch:?}"
                ));
            }
        }
    }
    Ok(())
}

#[test]
fn a_page_has_all_of_a_batch_or_none() {
    let pair = |a, b| [BTreeMap::from([("a", a), ("b", b)])];
    let is_whole = |(a, b)| check_batches(&pair(5, 6), &pair(a, b)).is_ok();
    assert!([(1, 2), (5, 6), (9, 6)].into_iter().all(is_whole));
    assert!(![(5, 2), (1, 6), (9, 2)].into_iter().any(is_whole));
}
