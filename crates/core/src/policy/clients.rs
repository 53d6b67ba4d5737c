//! Revoked clients, in a table where one more costs about the same among a million as among none.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error as _};

use super::{Access, Moment, Shared};
use crate::{
    format::since_6,
    ids::{AppId, Hash},
};

/// A change copies and hashes one leaf and the list of leaves. At a million, each is tens of kilobytes.
const MAX_LEAF_ENTRIES: usize = 1024;
const HOUR_MS: u64 = 3_600_000;

/// Whose clients a table lists.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Scope {
    /// By the instance in their `kedge://` URI.
    App(AppId),
    /// By any other URI, whichever app a CA's mappings give it.
    Uris,
}

/// The hash of a client's name within its [`Scope`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClientId(pub [u8; 8]);

/// When the last certificate of a revoked client has expired, in hours of Unix time.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Expiry(u32);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RevokedClients {
    /// In the order of their ids. None is empty.
    leaves: Shared<Vec<Shared<Leaf>>>,
    count: u32,
    /// Whoever was revoked by then, and is not listed, has been restored.
    restored_at: Moment,
    /// Entries that expire by then are gone.
    lapsed: Expiry,
    /// No entry expires sooner.
    next_lapse: Expiry,
    /// Whether entries keep their times in the admin log, as they do from the first revocation at format 6.
    #[serde(with = "since_6")]
    keeps_log_times: bool,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Leaf {
    #[serde(serialize_with = "write_packed", deserialize_with = "read_packed")]
    packed: Vec<[u8; 16]>,
    /// [`Entry::logged`], where that is not just the entry's moment.
    #[serde(with = "since_6")]
    logged: BTreeMap<ClientId, [Moment; 2]>,
}

#[derive(Clone, Copy, PartialEq)]
struct Entry {
    id: ClientId,
    /// Orders it after earlier words, and so can be ahead of any clock.
    at: Moment,
    expiry: Expiry,
    /// The earliest and the latest time at which the admin log has it revoked.
    logged: [Moment; 2],
}

impl Scope {
    /// The one name under which a client is revoked. † It does not depend on the CA's mappings, so
    /// no new mapping can bring the client back under another.
    pub fn of(app: AppId, instance: &str) -> (Self, &str) {
        if !instance.contains("://") {
            return (Self::App(app), instance);
        }
        let native =
            || Access::split_uri(instance).map(|(app, name, _)| (Self::App(app.id()), name));
        native().unwrap_or((Self::Uris, instance))
    }
}

impl ClientId {
    pub fn of(name: &str) -> Self {
        Self(Hash::of_bytes(name.as_bytes()).truncated())
    }
}

impl Expiry {
    pub const NEVER: Self = Self(u32::MAX);

    /// Rounds up, so that the registry looks for lapsed entries only once an hour.
    pub fn after(unix_ms: u64) -> Self {
        u32::try_from(unix_ms.div_ceil(HOUR_MS)).map_or(Self::NEVER, Self)
    }

    /// The last one that has passed.
    pub fn before(unix_ms: u64) -> Self {
        Self(u32::try_from(unix_ms / HOUR_MS).map_or(u32::MAX - 1, |it| it.min(u32::MAX - 1)))
    }

    pub fn unix_ms(self) -> u64 {
        u64::from(self.0) * HOUR_MS
    }
}

impl Default for RevokedClients {
    fn default() -> Self {
        Self {
            leaves: Shared::default(),
            count: 0,
            restored_at: Moment::default(),
            lapsed: Expiry(0),
            next_lapse: Expiry::NEVER,
            keeps_log_times: false,
        }
    }
}

impl RevokedClients {
    pub fn count(&self) -> usize {
        self.count as usize
    }

    pub fn contains(&self, id: ClientId) -> bool {
        self.get(id).is_some()
    }

    /// † What a lapsed entry barred stays barred, even if the clocks that ended it were wrong.
    pub fn has_outlived(&self, expires_ms: u64) -> bool {
        self.lapsed.0 > 0 && expires_ms <= self.lapsed.unix_ms()
    }

    pub fn has_lapses(&self, by: Expiry) -> bool {
        self.next_lapse <= by
    }

    pub fn ids(&self) -> impl Iterator<Item = ClientId> {
        self.entries().map(|it| it.id)
    }

    /// Those that `other` does not bar for as long.
    pub(super) fn outlasting(&self, other: Option<&Self>) -> Vec<ClientId> {
        let entries = self
            .entries()
            .filter(|own| other.is_none_or(|it| !it.bars_until(own.id, own.expiry)));
        entries.map(|it| it.id).collect()
    }

    /// Whether it has revoked that client after the last restoration in `other`.
    pub(super) fn has_revoked_since(&self, id: ClientId, other: &Self) -> bool {
        let is_never_restored = other.restored_at == Moment::default();
        (self.get(id)).is_some_and(|it| is_never_restored || it.at > other.restored_at)
    }

    /// Of those that `other` has revoked again. A backup from in between may have restored them.
    pub(super) fn take_dates(&mut self, other: &Self) {
        for Entry { id, at, .. } in other.entries() {
            if let Some(own) = self.get(id).filter(|it| it.at < at) {
                self.add(Entry { at, ..own });
            }
        }
    }

    /// Bars what the lapsed entries of `other` did, and says whether that is more.
    pub(super) fn take_lapses(&mut self, other: &Self) -> bool {
        let is_more = other.lapsed > self.lapsed;
        self.lapsed = self.lapsed.max(other.lapsed);
        is_more
    }

    pub fn is_outline(&self) -> bool {
        self.leaves.is_empty() && self.count > 0
    }

    pub fn bars_until(&self, id: ClientId, expiry: Expiry) -> bool {
        self.get(id).is_some_and(|entry| entry.expiry >= expiry)
    }

    /// Changes whenever one of these is revoked or restored. An outline's does so for any client.
    pub fn digest_of(&self, ids: &[ClientId]) -> Hash {
        let entries = ids.iter().filter_map(|&id| self.get(id));
        let outline = self.is_outline().then_some((self.count, self.restored_at));
        let entries = Vec::from_iter(entries.map(Entry::pack));
        Hash::of("kedge revoked clients", &(outline, entries))
    }

    /// `now`, unless one of these was revoked then or later.
    pub fn moment_after(&self, ids: &[ClientId], now: Moment) -> Moment {
        let entries = ids.iter().filter_map(|&id| self.get(id));
        entries.fold(now, |at, entry| at.after(entry.at))
    }

    /// † Those that were revoked then and at no other time.
    pub fn revoked_within(&self, time: &RangeInclusive<Moment>) -> impl Iterator<Item = ClientId> {
        let entries = self.entries().filter(|it| it.is_within(time));
        entries.map(|it| it.id)
    }

    /// Those of `ids` that are listed, and with a `time`, were revoked only then. It walks the shorter list.
    pub fn among(
        &self,
        ids: &BTreeSet<ClientId>,
        time: Option<&RangeInclusive<Moment>>,
    ) -> Vec<ClientId> {
        let mut found = match ids.len() < self.count() {
            true => Vec::from_iter(ids.iter().filter_map(|&id| self.get(id))),
            false => Vec::from_iter(self.entries().filter(|it| ids.contains(&it.id))),
        };
        found.retain(|it| time.is_none_or(|time| it.is_within(time)));
        found.iter().map(|it| it.id).collect()
    }

    /// Only the count remains.
    pub(super) fn outline(&mut self) {
        self.leaves = Shared::default();
    }

    pub(super) fn revoke(
        &mut self,
        ids: &[ClientId],
        now: Moment,
        expiry: Expiry,
        logged: Option<Moment>,
    ) {
        self.keeps_log_times |= logged.is_some();
        let at = now.after(self.restored_at);
        let logged = [logged.unwrap_or(at); 2];
        ids.iter().for_each(|&id| {
            self.add(Entry {
                id,
                at,
                expiry,
                logged,
            })
        });
    }

    pub(super) fn restore(&mut self, ids: &[ClientId], now: Moment) {
        self.restored_at = now.after(self.restored_at);
        for &id in ids {
            if let Some(entry) = self.remove(id) {
                self.restored_at = self.restored_at.max(entry.at);
            }
        }
    }

    pub(super) fn lapse(&mut self, by: Expiry) {
        let (gone, kept): (Vec<_>, Vec<_>) = self.entries().partition(|it| it.expiry <= by);
        self.lapsed = gone.iter().map(|it| it.expiry).fold(self.lapsed, Ord::max);
        self.next_lapse = (kept.iter().map(|it| it.expiry)).fold(Expiry::NEVER, Ord::min);
        self.count = kept.len() as u32;
        let leaf = |entries: &[Entry]| Leaf::of(entries).into();
        self.leaves = Vec::from_iter(kept.chunks(MAX_LEAF_ENTRIES / 2).map(leaf)).into();
    }

    /// Adds the entries of `other` that were neither restored nor lapsed here.
    pub(super) fn keep(&mut self, other: &Self) {
        if self.leaves == other.leaves && self.lapsed == other.lapsed {
            return;
        }
        self.keeps_log_times |= other.keeps_log_times;
        let same: BTreeSet<_> = self.leaves.iter().map(Shared::digest).collect();
        let leaves = (other.leaves.iter()).filter(|leaf| !same.contains(&leaf.digest()));
        for mut entry in leaves.flat_map(|leaf| leaf.entries()) {
            // Before format 6 a repeat forgot the earlier times, so their lack shows no rollback.
            if let Some(own) = self.get(entry.id).filter(|it| it.at >= entry.at)
                && !other.keeps_log_times
            {
                entry.logged = own.logged;
            }
            // † An older view must not undo a restoration.
            if entry.at > self.restored_at && entry.expiry > self.lapsed {
                self.add(entry);
            }
        }
        self.lapsed = self.lapsed.max(other.lapsed);
    }

    /// Dates every entry after the last restoration in `rival`.
    pub(super) fn outdate(&mut self, rival: &Self) {
        for entry in Vec::from_iter(self.entries()) {
            let at = entry.at.after(rival.restored_at);
            self.add(Entry { at, ..entry });
        }
    }

    fn entries(&self) -> impl Iterator<Item = Entry> {
        self.leaves.iter().flat_map(|leaf| leaf.entries())
    }

    /// The leaf for `id`, and its place in that leaf, or the place that it would take.
    fn find(&self, id: ClientId) -> (usize, Result<usize, usize>) {
        let id_of = |packed: &[u8; 16]| u64::from_be_bytes(Entry::unpack(packed).id.0);
        let id = u64::from_be_bytes(id.0);
        let after = self
            .leaves
            .partition_point(|leaf| id_of(&leaf.packed[0]) <= id);
        let leaf = after.saturating_sub(1);
        let place = |leaf: &Shared<Leaf>| leaf.packed.binary_search_by_key(&id, id_of);
        (leaf, self.leaves.get(leaf).map_or(Err(0), place))
    }

    fn get(&self, id: ClientId) -> Option<Entry> {
        let (leaf, place) = self.find(id);
        let place = place.ok()?;
        Some(self.leaves[leaf].entry(place))
    }

    fn add(&mut self, mut entry: Entry) {
        match self.find(entry.id) {
            (leaf, Ok(place)) => {
                let old = self.leaves[leaf].entry(place);
                // † Or one admin could end a revocation, by repeating it with an early expiry.
                entry.expiry = entry.expiry.max(old.expiry);
                entry.at = entry.at.max(old.at);
                let ([first, last], [old_first, old_last]) = (entry.logged, old.logged);
                entry.logged = match self.keeps_log_times {
                    true => [first.min(old_first), last.max(old_last)],
                    false => [entry.at; 2],
                };
                if entry != old {
                    let leaf = self.leaves.edit()[leaf].edit();
                    leaf.packed[place] = entry.pack();
                    leaf.logged.remove(&entry.id);
                    leaf.logged.extend(entry.rest());
                }
            }
            (leaf, Err(place)) => {
                let leaves = self.leaves.edit();
                leaves.resize_with(leaves.len().max(1), Shared::default);
                let lower = leaves[leaf].edit();
                lower.packed.insert(place, entry.pack());
                lower.logged.extend(entry.rest());
                if lower.packed.len() > MAX_LEAF_ENTRIES {
                    let upper = lower.split_off(MAX_LEAF_ENTRIES / 2);
                    leaves.insert(leaf + 1, upper.into());
                }
                self.count = self.count.saturating_add(1);
                self.next_lapse = self.next_lapse.min(entry.expiry);
            }
        }
    }

    fn remove(&mut self, id: ClientId) -> Option<Entry> {
        let (leaf, place) = self.find(id);
        let (place, leaves) = (place.ok()?, self.leaves.edit());
        let (entry, edited) = (leaves[leaf].entry(place), leaves[leaf].edit());
        edited.packed.remove(place);
        edited.logged.remove(&id);
        if edited.packed.is_empty() {
            leaves.remove(leaf);
        }
        self.count = self.count.saturating_sub(1);
        Some(entry)
    }
}

impl Entry {
    fn is_within(&self, time: &RangeInclusive<Moment>) -> bool {
        self.logged.iter().all(|at| time.contains(at))
    }

    fn pack(self) -> [u8; 16] {
        let id = u128::from(u64::from_be_bytes(self.id.0));
        (id << 64 | u128::from(self.at.0) << 32 | u128::from(self.expiry.0)).to_be_bytes()
    }

    /// What its packed form does not say.
    fn rest(self) -> Option<(ClientId, [Moment; 2])> {
        (self.logged != [self.at; 2]).then_some((self.id, self.logged))
    }

    fn unpack(packed: &[u8; 16]) -> Self {
        let bits = u128::from_be_bytes(*packed);
        let at = Moment((bits >> 32) as u32);
        Self {
            id: ClientId(((bits >> 64) as u64).to_be_bytes()),
            at,
            logged: [at; 2],
            expiry: Expiry(bits as u32),
        }
    }
}

impl Leaf {
    fn of(entries: &[Entry]) -> Self {
        Self {
            packed: entries.iter().map(|it| it.pack()).collect(),
            logged: entries.iter().filter_map(|it| it.rest()).collect(),
        }
    }

    fn entry(&self, place: usize) -> Entry {
        let mut entry = Entry::unpack(&self.packed[place]);
        entry.logged = *self.logged.get(&entry.id).unwrap_or(&entry.logged);
        entry
    }

    fn entries(&self) -> impl Iterator<Item = Entry> {
        (0..self.packed.len()).map(|place| self.entry(place))
    }

    fn split_off(&mut self, place: usize) -> Self {
        let logged = self.logged.split_off(&self.entry(place).id);
        let packed = self.packed.split_off(place);
        self.packed.shrink_to_fit();
        Self { packed, logged }
    }
}

/// As plain bytes, so that a whole view is encoded at the speed of a copy.
fn write_packed<S: Serializer>(packed: &[[u8; 16]], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(packed.as_flattened())
}

fn read_packed<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<[u8; 16]>, D::Error> {
    match <&[u8]>::deserialize(deserializer)?.as_chunks() {
        (entries @ [_, ..], []) => Ok(entries.to_vec()),
        _ => Err(D::Error::custom("a leaf holds one or more whole entries")),
    }
}
