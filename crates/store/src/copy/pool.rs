//! Mending the records when no peer has them all, as when each disk has lost another frame.
//!
//! The store lists how the records of a few peers differ from its own, all at one applied block. Of
//! two records for a key, the newer is right. A key that only some have was either lost by the
//! others, or deleted in a block that these have lost, and the block's digest says which.
//!
//! † The index changes only if the outcome has that digest, so a wrong guess costs nothing.

use std::collections::BTreeMap;

use kedge_core::log::{Digest, Head, Record};

use super::{
    SPLIT_COST,
    messages::{Answer, CopyReply, CopyRequest, Given, Question, Wanted},
};
use crate::{
    Store,
    frame::Change,
    gap::Gap,
    index::{Index, PackedKey},
};

/// Beyond this many differing keys, the peer is taken to be copying and passed over.
const MAX_DIFFERENCES: usize = 250_000;
/// Each choice takes one bit of the digest's 128, which leaves 96 to check the outcome.
const MAX_CHOICES: usize = 32;

/// One attempt, with one peer after another.
pub struct Pool {
    head: Head,
    /// How many peers it has turned to.
    peers: u32,
    /// Of the present peer.
    open: Vec<Question>,
    found: usize,
    differences: BTreeMap<PackedKey, Difference>,
}

#[derive(Default)]
struct Difference {
    /// The newest record that any peer has, unless it is the same as ours.
    newest: Option<Record>,
    /// A bit for each peer that has the key while we don't, or the other way round.
    dissent: u32,
}

/// A key that may or may not exist, with the record that it would have.
pub(super) type Doubt = (Record, Digest);

impl Pool {
    pub fn new(store: &Store) -> Self {
        Self {
            head: store.applied.head(),
            peers: 0,
            open: Vec::new(),
            found: 0,
            differences: BTreeMap::new(),
        }
    }

    pub fn head(&self) -> Head {
        self.head
    }

    /// All requests from now on go to one further peer. Earlier ones' replies must not be taken in.
    pub fn turn_to_next_peer(&mut self) {
        (self.peers, self.found) = (self.peers + 1, 0);
        self.open = vec![Question::everything()];
    }

    /// `None` once all is known of this peer, if no request is out.
    pub fn next_request(&mut self, store: &Store) -> Option<CopyRequest> {
        let count = (store.shared.tuning.batch_items / SPLIT_COST).max(1);
        let questions = self.open.split_off(self.open.len().saturating_sub(count));
        (!questions.is_empty()).then(|| CopyRequest {
            is_pooling: true,
            ..CopyRequest::new(0, Wanted::Ranges(questions))
        })
    }

    /// Returns whether the peer is of any more use.
    pub fn take(&mut self, store: &Store, request: CopyRequest, reply: CopyReply) -> bool {
        let (Wanted::Ranges(questions), Given::Ranges(answers)) = (request.wanted, reply.given)
        else {
            return false;
        };
        if reply.head != self.head || answers.is_empty() {
            return false;
        }
        let mut answers = answers.into_iter();
        for question in questions {
            let left = match answers.next() {
                None => Some(vec![question]),
                Some(Answer::Parts(parts)) => (question.differing(&store.shared, parts))
                    .map(|parts| parts.into_iter().map(|(part, _)| part).collect()),
                Some(Answer::Records { records, end }) => {
                    self.compare(&store.shared.state.read().index, &question, records, end)
                }
                Some(Answer::Span(_)) => None,
            };
            let Some(left) = left else { return false };
            self.open.extend(left);
        }
        self.found <= MAX_DIFFERENCES
    }

    /// Returns what is left of the range.
    fn compare(
        &mut self,
        index: &Index,
        question: &Question,
        records: Vec<Record>,
        end: PackedKey,
    ) -> Option<Vec<Question>> {
        let mut theirs = question.listed(records, &end)?;
        let count = theirs.len();
        index.scan(&question.start, |key, entry| {
            let goes_on = key < end.as_slice() && self.found <= MAX_DIFFERENCES;
            match theirs.remove(key) {
                _ if !goes_on => {}
                Some(record) if record.version <= entry.held.version => {}
                Some(record) => self.note(key.to_vec(), Some(record), false),
                None => self.note(key.to_vec(), None, true),
            }
            goes_on
        });
        for (key, record) in theirs {
            self.note(key, Some(record), true);
        }
        Some(question.rest(end, count))
    }

    fn note(&mut self, key: PackedKey, record: Option<Record>, dissents: bool) {
        self.found += 1;
        let difference = self.differences.entry(key).or_default();
        difference.dissent |= u32::from(dissents) << (self.peers % u32::BITS);
        let version = |record: &Option<Record>| record.as_ref().map(|it| it.version);
        if version(&record) > version(&difference.newest) {
            difference.newest = record;
        }
    }
}

impl Store {
    /// Returns whether the store now has all its records. Their values are fetched as ever.
    pub fn mend(&mut self, pool: &Pool) -> bool {
        let gap = self.shared.state.read().clues.gap;
        self.mend_without(pool, None) || (gap.is_some() && self.mend_without(pool, gap))
    }

    fn mend_without(&mut self, pool: &Pool, gap: Option<Gap>) -> bool {
        let state = self.shared.state.read();
        // What the digest lacks if every key in doubt is gone.
        let mut lacking = state.residue() ^ gap.map(|it| it.residue).unwrap_or_default();
        let (mut changes, mut doubts) = (Vec::new(), BTreeMap::<_, Vec<Doubt>>::new());
        for (key, Difference { newest, dissent }) in &pool.differences {
            let ours = state.index.get(key).map(|entry| entry.record(key));
            let Some(record) = newest.clone().or_else(|| ours.clone()) else {
                continue;
            };
            if gap.is_some_and(|it| it.app == record.key.app) {
                continue;
            }
            let digest = self.digest_key.record(&record);
            (ours.iter()).for_each(|ours| lacking ^= self.digest_key.record(ours));
            if *dissent == 0 {
                lacking ^= digest;
                changes.push(Change::Put(record));
            } else {
                let alike = doubts.entry((ours.is_some(), *dissent)).or_default();
                alike.push((record, digest));
            }
        }
        drop(state);
        let choices = choices(doubts.into_values().collect());
        let sums = Vec::from_iter(choices.iter().map(|doubts| sum(doubts)));
        let Some(chosen) = subset_with_sum(&sums, lacking) else {
            return false;
        };
        for (place, doubts) in choices.into_iter().enumerate() {
            changes.extend(
                (doubts.into_iter()).map(|(record, _)| match chosen >> place & 1 {
                    1 => Change::Put(record),
                    _ => Change::Delete(record.key, 0),
                }),
            );
        }
        self.merge_in_batches(changes);
        self.check_digest();
        self.has_all_records()
    }
}

/// Keys that the same nodes have share one fate, unless there are few enough to try each by itself.
pub(super) fn choices(mut groups: Vec<Vec<Doubt>>) -> Vec<Vec<Doubt>> {
    groups.sort_by_key(Vec::len);
    let (mut spare, mut choices) = (MAX_CHOICES.saturating_sub(groups.len()), Vec::new());
    for group in groups {
        match spare.checked_sub(group.len() - 1) {
            Some(left) => {
                spare = left;
                choices.extend(group.into_iter().map(|doubt| vec![doubt]));
            }
            None => choices.push(group),
        }
    }
    choices
}

pub(super) fn sum(doubts: &[Doubt]) -> Digest {
    let mut sum = Digest::default();
    doubts.iter().for_each(|(_, digest)| sum ^= *digest);
    sum
}

/// Which of the digests make up `target`, one bit each. A sum is an XOR, so this is Gaussian elimination.
pub(super) fn subset_with_sum(digests: &[Digest], target: Digest) -> Option<u64> {
    if digests.len() > MAX_CHOICES {
        return None;
    }
    // Each lacks the highest bit of all before it, and says which digests it is made of.
    let mut basis: Vec<(u128, u64)> = Vec::new();
    let reduce = |basis: &[(u128, u64)], digest: Digest, subset: u64| {
        let start = (u128::from_le_bytes(digest.0), subset);
        (basis.iter()).fold(start, |rest, it| rest.min((rest.0 ^ it.0, rest.1 ^ it.1)))
    };
    for (place, digest) in digests.iter().enumerate() {
        let reduced = reduce(&basis, *digest, 1 << place);
        basis.extend(Some(reduced).filter(|(rest, _)| *rest != 0));
    }
    let (rest, subset) = reduce(&basis, target, 0);
    (rest == 0).then_some(subset)
}
