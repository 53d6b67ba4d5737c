//! Fetching a trail's sealed files, from its own node or from those that it has handed them to.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use kedge_audit::{HANDED_BYTES, Room, Seen};
use kedge_core::{
    format::Format,
    ids::{NodeId, Nonce},
    wire,
};
use kedge_registry::admin::{Member, Members, Trail};
use kedge_server::errand::Errand;
use tempfile::TempDir;

use super::keyring::Keyring;
use crate::operator::{Operator, Registry};

/// What a file takes at the least.
const BLOCK_BYTES: u64 = 4 << 10;

pub struct Fetcher<'a> {
    operator: &'a Operator,
    pub registry: &'a Registry,
    pub keyring: &'a Keyring<'a>,
    members: &'a Members,
    /// They are asked once.
    stewards: Option<Stewards<'a>>,
}

struct Stewards<'a> {
    /// From format 8, with the bytes of each one's copy.
    by_trail: BTreeMap<NodeId, Vec<(&'a Member, Option<u64>)>>,
    silent: BTreeSet<NodeId>,
}

#[derive(Default)]
pub struct Fetched {
    pub folders: Vec<TempDir>,
    /// For [`Seen::kept`].
    pub kept: BTreeSet<Nonce>,
    /// Whether a steward has failed to send its copy.
    pub may_be_partial: bool,
}

impl<'a> Fetcher<'a> {
    pub fn new(
        operator: &'a Operator,
        registry: &'a Registry,
        keyring: &'a Keyring<'a>,
        members: &'a Members,
    ) -> Self {
        Self {
            operator,
            registry,
            keyring,
            members,
            stewards: None,
        }
    }

    /// The inner error keeps no other node's trail from being exported.
    pub fn own(
        &self,
        member: &Member,
        seen: &Seen,
        since_ms: u64,
    ) -> Result<Result<Fetched, String>> {
        let (mut fetched, errand) = (
            Fetched::default(),
            Errand::Audit(seen.for_request(), since_ms),
        );
        let outcome = self.fetch(member, errand, Room::default().folder_bytes, &mut fetched)?;
        Ok(outcome.map(|()| fetched))
    }

    /// † After a rollback of the registry, only stewards know of some trails.
    pub fn trails_besides(&mut self, known: &[Trail]) -> Result<Vec<Trail>> {
        if self.members.format < Format::V7 {
            return Ok(Vec::new());
        }
        let stewards = self.stewards.insert(self.ask_who_keeps()?);
        let known = BTreeSet::from_iter(known.iter().map(|it| it.node));
        let kept = stewards.by_trail.keys().copied();
        let unknown = BTreeSet::from_iter(kept.filter(|it| !known.contains(it)));
        if unknown.is_empty() {
            return Ok(Vec::new());
        }
        // A node that has joined meanwhile has a head or a slot, and is for the next run.
        let (mut trails, now) = (self.keyring.trails(unknown)?, self.registry.members()?);
        trails.retain(|it| it.heads.is_empty() && !has_slot(&now, it.node));
        Ok(trails)
    }

    /// By what the stewards told [`Self::trails_besides`].
    pub fn has_copies(&self, node: NodeId) -> bool {
        (self.stewards.as_ref()).is_some_and(|it| it.by_trail.contains_key(&node))
    }

    /// By the same word: how many bytes of it each steward has. Empty before format 8.
    pub fn copied_bytes(&self, node: NodeId) -> BTreeMap<NodeId, u64> {
        let copies = (self.stewards.iter()).flat_map(|it| it.by_trail.get(&node));
        let copies = copies.flatten().filter_map(|it| Some((it.0.node, it.1?)));
        copies.collect()
    }

    pub fn has_heard_all(&self) -> bool {
        self.stewards.iter().all(|it| it.silent.is_empty())
    }

    /// Whether a node that did not answer may have more of this one's trail.
    pub fn may_miss_copies(&self, node: NodeId) -> bool {
        (self.stewards.iter()).any(|it| it.silent.iter().any(|it| *it != node))
    }

    /// What the other nodes keep of this one's trail.
    pub fn copies(&self, node: NodeId, seen: &Seen) -> Result<Fetched> {
        let mut fetched = Fetched::default();
        let stewards = (self.stewards.iter()).flat_map(|it| it.by_trail.get(&node));
        for (steward, _) in stewards.flatten() {
            let errand = Errand::HandedTrail(node, seen.for_request());
            let outcome = self.fetch(steward, errand, HANDED_BYTES, &mut fetched)?;
            fetched.may_be_partial |= outcome.is_err();
        }
        Ok(fetched)
    }

    fn ask_who_keeps(&self) -> Result<Stewards<'a>> {
        let (mut by_trail, mut silent) = (BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());
        let has_bytes = self.members.format >= Format::V8;
        let errand = match has_bytes {
            true => Errand::HandedBytes,
            false => Errand::HandedTrails,
        };
        let decode = |answer: Vec<u8>| {
            anyhow::Ok(match has_bytes {
                true => Vec::from_iter(
                    wire::decode::<BTreeMap<NodeId, u64>>(&answer)?
                        .into_iter()
                        .map(|it| (it.0, Some(it.1))),
                ),
                false => Vec::from_iter(
                    wire::decode::<BTreeSet<NodeId>>(&answer)?
                        .into_iter()
                        .map(|it| (it, None)),
                ),
            })
        };
        let answers = (self.registry).short_errands(self.operator, self.members, &errand)?;
        for (member, (node, answer)) in self.members.nodes.iter().zip(answers) {
            match answer.and_then(decode) {
                Ok(all) => (all.into_iter())
                    .for_each(|it| by_trail.entry(it.0).or_default().push((member, it.1))),
                Err(_) => _ = silent.insert(node),
            }
        }
        // † A dropped node may return with the only copy.
        silent.extend(self.members.absent.iter().chain(&self.members.dropped));
        Ok(Stewards { by_trail, silent })
    }

    fn fetch(
        &self,
        member: &Member,
        errand: Errand,
        room: u64,
        fetched: &mut Fetched,
    ) -> Result<Result<(), String>> {
        let (spool, mut kept, mut bytes) = (tempfile::tempdir()?, Vec::new(), 0);
        let take = |piece: &[u8]| {
            bytes += BLOCK_BYTES.max(piece.len() as u64);
            // A host that sends more has planted it.
            ensure!(
                bytes <= room + room / 4,
                "it sends more than a trail has room for; look in its audit folder"
            );
            let name =
                kedge_audit::spool(spool.path(), piece).context("cannot keep a node's trail")?;
            kept.extend(name.filter(|it| it.is_kept).map(|it| it.chain));
            Ok(())
        };
        let outcome = (self.registry).errand(self.operator, (self.members, member), errand, take);
        let outcome = outcome.map_err(|why| format!("{why:#}")).flatten();
        if outcome.is_ok() {
            fetched.folders.push(spool);
            fetched.kept.extend(kept);
        }
        Ok(outcome)
    }
}

pub fn has_slot(members: &Members, node: NodeId) -> bool {
    members.absent.contains(&node) || members.nodes.iter().any(|it| it.node == node)
}
