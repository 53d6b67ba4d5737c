//! Where to dial without a roster: the profile's seeds, in turn with what the registry lists.

use std::sync::Arc;

use kedge_core::beacon::SEED_PREFIX;

use crate::{driver::login::Kept, surroundings::random};

pub(super) struct Seeds {
    all: Arc<[String]>,
    tried: usize,
    /// The last that was asked alone.
    replica: Option<usize>,
    /// Best last.
    listed: Option<Vec<String>>,
    is_listeds_turn: bool,
    /// A connection to the first, from its login.
    pub kept: Option<Box<Kept>>,
}

pub(crate) fn replicas_among(seeds: &[String]) -> impl Iterator<Item = String> {
    let replicas = seeds
        .iter()
        .filter_map(|seed| seed.strip_prefix(SEED_PREFIX));
    replicas.map(String::from)
}

impl Seeds {
    pub fn new(all: Arc<[String]>) -> Self {
        Self {
            all,
            tried: 0,
            replica: None,
            listed: None,
            is_listeds_turn: true,
            kept: None,
        }
    }

    /// The node that has just carried a login comes first, whatever the registry lists meanwhile, so that no bad one is waited for twice.
    pub fn begin_at(&mut self, address: String, kept: Option<Box<Kept>>) {
        let others = self.all.iter().filter(|it| **it != address).cloned();
        self.all = [address.clone()].into_iter().chain(others).collect();
        (self.kept, self.is_listeds_turn) = (kept, false);
    }

    pub fn replicas(&self) -> Vec<String> {
        replicas_among(&self.all).collect()
    }

    /// Each in turn, from a random one.
    pub fn next_replica(&mut self) -> Option<String> {
        let mut replicas = self.replicas();
        let first = || random(|rng| rng.next_u32()) as usize;
        self.replica = (self.replica.map_or_else(first, |it| it + 1)).checked_rem(replicas.len());
        Some(replicas.swap_remove(self.replica?))
    }

    /// Whether the registry is worth asking. A client whose first seed serves it never does.
    pub fn are_in_doubt(&self) -> bool {
        let has_replicas = self.nodes().count() < self.all.len();
        has_replicas && (self.tried > 0 || self.nodes().next().is_none())
    }

    pub fn untried(&self) -> impl Iterator<Item = &str> {
        self.nodes().skip(self.tried).map(String::as_str)
    }

    /// Returns whether it is the first list.
    pub fn set_listed(&mut self, mut addresses: Vec<String>) -> bool {
        addresses.reverse();
        let is_first = self.listed.is_none();
        // A list is used up before the next, or only the nearest region would ever be tried.
        if self.listed.as_ref().is_none_or(Vec::is_empty) {
            self.listed = Some(addresses);
        }
        is_first
    }

    pub fn has_listed(&self) -> bool {
        self.listed.is_some()
    }

    pub fn forget_listed(&mut self) {
        self.listed = None;
    }

    pub fn next_listed(&mut self, is_wanted: impl Fn(&str) -> bool) -> Option<String> {
        let listed = self.listed.as_mut()?;
        std::iter::from_fn(|| listed.pop()).find(|address| is_wanted(address))
    }

    pub fn next(&mut self, is_wanted: impl Fn(&str) -> bool) -> Option<String> {
        let count = self.nodes().filter(|seed| is_wanted(seed)).count();
        if (self.is_listeds_turn || count == 0)
            && let Some(address) = self.next_listed(&is_wanted)
        {
            self.is_listeds_turn = false;
            return Some(address);
        }
        self.is_listeds_turn = true;
        let mut wanted = self.nodes().filter(|seed| is_wanted(seed));
        let seed = wanted.nth(self.tried.checked_rem(count)?).cloned();
        drop(wanted);
        self.tried += 1;
        seed
    }

    fn nodes(&self) -> impl Iterator<Item = &String> {
        self.all
            .iter()
            .filter(|seed| !seed.starts_with(SEED_PREFIX))
    }
}
