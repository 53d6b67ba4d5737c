//! The chain of admin actions.
//!
//! None is forgotten. The chain is cut into *volumes*, which each replica keeps as
//! [files](crate::desk). The state holds the newest few, and only the hashes of the rest.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use kedge_core::{ids::Hash, wire};
use serde::{Deserialize, Serialize};

use super::State;
use crate::admin::ActionRecord;

/// An order lapses after this many others of its weight, while its record is still at hand.
const ORDER_LIFETIME: usize = 1024;
/// About a thousand ordinary records.
const VOLUME_BYTES: usize = 192 << 10;
/// Seconds' worth in a storm of revocations, so that a repeated call finds its record.
const VOLUMES_AT_HAND: usize = 4;

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Volumes {
    pub closed: Vec<Volume>,
    /// How many of them have left the state.
    shelved: usize,
    open_bytes: usize,
    /// The newest records of orders that needed the threshold, without their descriptions. † One
    /// admin's orders don't count here, or he could make every proposal lapse, his own removal too.
    weighty: VecDeque<ActionRecord>,
    /// A record has room for one topic. For those that orders have set together, this has the last such record's number.
    #[serde(with = "kedge_core::format::since_5")]
    set_together: Arc<BTreeMap<[u8; 8], u64>>,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Volume {
    /// The number of its last record.
    pub last: u64,
    /// The hash of its records' encoding.
    pub name: Hash,
    /// One bit for each registry slot that has reported it on its disk.
    holders: u64,
}

/// The number of each record in [`State::actions`], by its order's hash.
pub(crate) type RecordIndex = BTreeMap<Hash, u64>;

impl Volume {
    pub fn is_held_by(&self, slot: u8) -> bool {
        self.holders & bit(slot) != 0
    }
}

impl Volumes {
    /// Those whose records are still in the state.
    pub fn at_hand(&self) -> &[Volume] {
        &self.closed[self.shelved..]
    }
}

impl State {
    pub fn action_count(&self) -> u64 {
        self.actions.back().map_or(0, |record| record.number)
    }

    pub fn record_of(&self, order: &Hash) -> Option<&ActionRecord> {
        match self.record_index.get(order) {
            Some(number) => self.actions.get((number - self.actions[0].number) as usize),
            None => self.volumes.weighty.iter().rfind(|it| it.order == *order),
        }
    }

    /// Whether it would have a record at hand, had it been carried out.
    pub(super) fn is_fresh(&self, era: u32, after: u64) -> bool {
        era == self.view.era && (self.oldest_fresh()..=self.action_count()).contains(&after)
    }

    fn oldest_fresh(&self) -> u64 {
        let oldest = self.volumes.weighty.iter().nth_back(ORDER_LIFETIME - 1);
        oldest.map_or(0, |record| record.number)
    }

    pub(super) fn has_set_since<'a>(
        &self,
        mut topics: impl Iterator<Item = &'a Hash>,
        number: u64,
    ) -> bool {
        let newest_first = self.volumes.weighty.iter().rev();
        let later = newest_first.take_while(|it| it.number > number);
        let set_alone = BTreeSet::from_iter(later.filter_map(|it| it.topic));
        topics.any(|it| {
            set_alone.contains(it) || self.volumes.set_together.get(&it.truncated()) > Some(&number)
        })
    }

    /// For the next record.
    pub(super) fn note_topics(&mut self, topics: &[Hash]) {
        if topics.is_empty() {
            return;
        }
        let (oldest, number) = (self.oldest_fresh(), self.action_count() + 1);
        let noted = Arc::make_mut(&mut self.volumes.set_together);
        noted.retain(|_, set_by| *set_by > oldest);
        noted.extend(topics.iter().map(|it| (it.truncated(), number)));
    }

    pub(super) fn record(&mut self, record: ActionRecord, is_weighty: bool) {
        self.record_index.insert(record.order, record.number);
        self.actions.push_back(record);
        // Records from before the first volume don't say which were weighty.
        let is_first = self.volumes == Volumes::default();
        let new = if is_first { self.actions.len() } else { 1 };
        let volumes = &mut self.volumes;
        for record in self.actions.range(self.actions.len() - new..) {
            volumes.open_bytes += wire::encode(record).len();
            if is_weighty || is_first {
                volumes.weighty.push_back(ActionRecord {
                    description: String::new(),
                    signers: Vec::new(),
                    refusal: record.refusal.clone(),
                    ..*record
                });
            }
        }
        let excess = volumes.weighty.len().saturating_sub(ORDER_LIFETIME);
        volumes.weighty.drain(..excess);
        if volumes.open_bytes >= VOLUME_BYTES {
            let last = self.action_count();
            let name = Hash::of_bytes(&self.encode_volume(last));
            let holders = 0;
            self.volumes.open_bytes = 0;
            self.volumes.closed.push(Volume {
                last,
                name,
                holders,
            });
            self.drop_shelved();
        }
    }

    /// The volume at hand that ends with record `last`.
    pub fn encode_volume(&self, last: u64) -> Vec<u8> {
        let before = self.volumes.closed.iter().rfind(|it| it.last < last);
        let numbers = before.map_or(0, |it| it.last + 1)..=last;
        let records = (self.actions.iter()).filter(|it| numbers.contains(&it.number));
        wire::encode(&Vec::from_iter(records))
    }

    pub(super) fn note_shelved(&mut self, slot: u8, name: Hash) {
        let at_hand = &mut self.volumes.closed[self.volumes.shelved..];
        if let Some(volume) = at_hand.iter_mut().find(|it| it.name == name) {
            volume.holders |= bit(slot);
        }
        self.drop_shelved();
    }

    pub(super) fn index_records(&mut self) {
        let numbers = self.actions.iter().map(|it| (it.order, it.number));
        self.record_index = numbers.collect();
    }

    fn drop_shelved(&mut self) {
        while let Some(&oldest) = self.volumes.at_hand().first()
            && self.volumes.at_hand().len() > VOLUMES_AT_HAND
            // † A record leaves the state only once a majority of the replicas has it on disk.
            && 2 * oldest.holders.count_ones() as usize > self.view.policy.replicas.len()
        {
            self.volumes.shelved += 1;
            self.forget_through(oldest.last);
        }
    }

    fn forget_through(&mut self, number: u64) {
        while let Some(record) = self.actions.pop_front_if(|it| it.number <= number) {
            self.record_index.remove(&record.order);
        }
    }
}

fn bit(slot: u8) -> u64 {
    1u64.checked_shl(slot.into()).unwrap_or(0)
}
