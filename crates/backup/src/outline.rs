//! What a node must know of a backup's keys, so that the next increment need not name them all.
//!
//! Nodes keep no note of deletes, so an increment must say which records are still there. The keys are cut into
//! *stretches*, and a backup's *outline* has a tag for each. A stretch whose tag is in the base's outline has gained
//! and lost no key. Cuts and tags are keyed by the master secret, so an outline can be neither read nor forged.

use std::collections::HashSet;

use kedge_core::{crypto::SecretKey, derive::MasterSecret, ids::Nonce, log::Key};

use crate::Base;

const TAG_BYTES: usize = 12;
/// So that an outline fits in an admin's message to a node. The stretches past it are always named.
const MAX_TAGS: u64 = 8192;
const LEAST_STRETCH: u64 = 64;

type Tag = [u8; TAG_BYTES];

pub(crate) struct Outliner {
    key: SecretKey,
    mean_stretch: u64,
    id: Nonce,
    tags: Vec<Tag>,
    base: Option<(Nonce, HashSet<Tag>)>,
    /// Of the key before this stretch, and of its own keys so far.
    stretch: blake3::Hasher,
}

/// How many keys a stretch should have on average. The base's figure stays while it can, since another moves every cut.
pub fn mean_stretch(records: u64, base: Option<&Base>) -> u64 {
    let inherited = base.map(|it| it.mean_stretch);
    (inherited.filter(|it| *it >= LEAST_STRETCH && records / it <= MAX_TAGS * 9 / 10))
        .unwrap_or((records / (MAX_TAGS / 2)).max(LEAST_STRETCH))
}

pub(crate) fn outline_key(secret: &MasterSecret) -> SecretKey {
    secret.key().subkey("kedge backup outline", &[])
}

pub(crate) fn key_hash(outline_key: &SecretKey, key: &Key) -> [u8; 32] {
    let (app, space, name) = key.parts();
    let mut hasher = blake3::Hasher::new_keyed(outline_key.expose());
    hasher.update(&app.0).update(&[space as u8]).update(name);
    *hasher.finalize().as_bytes()
}

impl Outliner {
    pub fn new(secret: &MasterSecret, id: Nonce, mean_stretch: u64, base: Option<&Base>) -> Self {
        let key = outline_key(secret);
        let tags = |base: &Base| base.outline.as_chunks().0.iter().copied().collect();
        Self {
            stretch: blake3::Hasher::new(),
            base: base.map(|it| (it.id, tags(it))),
            tags: Vec::new(),
            key,
            mean_stretch,
            id,
        }
    }

    /// Takes the next key's [`key_hash`]. If a stretch ends with it, it returns what [`Self::end_stretch`] does.
    pub fn add(&mut self, hash: [u8; 32]) -> Option<bool> {
        self.stretch.update(&hash);
        let is_last = u64::from_le_bytes(hash.as_chunks().0[0]).is_multiple_of(self.mean_stretch);
        is_last.then(|| {
            let is_known = self.end_stretch();
            // † Or a stretch that was deleted whole would go unnoticed, and spoil the increment.
            self.stretch.update(&hash);
            is_known
        })
    }

    /// Returns whether the base has just these keys, right after the same key.
    pub fn end_stretch(&mut self) -> bool {
        let hash = std::mem::take(&mut self.stretch).finalize();
        let tag = |id: Nonce| -> Tag {
            let tag = (self.key).subkey("tag", &[&id.0[..], hash.as_bytes()].concat());
            tag.expose().as_chunks().0[0]
        };
        if (self.tags.len() as u64) < MAX_TAGS {
            self.tags.push(tag(self.id));
        }
        (self.base.as_ref()).is_some_and(|(id, tags)| tags.contains(&tag(*id)))
    }

    pub fn outline(&self) -> &[u8] {
        self.tags.as_flattened()
    }
}
