//! What the fenced nodes have said, and which of them have a say.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use kedge_core::{
    branches::Mark,
    foundings::{Service, sets},
    ids::{Hash, IncarnationId, NodeId},
    keying::Keying,
    log::{Header, Highest},
    policy::Subject,
    session::{DiskReport, Fenced, Stamp},
    view::{SignedView, View, ViewSeal},
};

use crate::{
    candidate::{MAX_SLOTS, is_genuine},
    lead::{chains::Chain, context::Context},
    state::State,
};

/// A platform's clones and reboots may each have another.
const MAX_VIEWS_OF_A_NODE: usize = 8;

pub(super) struct Witnesses {
    all: BTreeMap<NodeId, Witness>,
    views: BTreeMap<Hash, Shown>,
    /// When a node first answered, and when one did that or first showed its disk.
    pub met_at: Duration,
    pub news_at: Duration,
    /// How often one has shown other keys than before.
    pub keyings: u64,
    /// The view that each node has shown a replica the registry's signature for.
    pub appellants: BTreeMap<NodeId, Mark>,
    /// The last block that each remembers, of the processes that were removed or replaced.
    pub leavers: BTreeMap<NodeId, Mark>,
}

pub(super) struct Witness {
    pub node: NodeId,
    pub id: IncarnationId,
    pub heard_at: Duration,
    /// The hash in its seal.
    pub view: Option<Hash>,
    pub stamp: Option<Stamp>,
    pub disk: Option<DiskReport>,
    /// From this process's last report that had a disk.
    applied: Option<Header>,
    pub keying: Option<Keying>,
    pub was_paused: bool,
    pub highest_stored: Option<Highest>,
    pub noted: Option<Mark>,
    served: Option<Service>,
}

/// A view that the registry signed.
pub(super) struct Shown {
    pub seal: ViewSeal,
    pub view: Arc<View>,
    pub by: BTreeSet<NodeId>,
    /// Whether a majority has stored a block on its branch. If not, it may be from a registry that went back.
    pub is_proven: bool,
}

/// Those who have a say, and their views.
pub(super) struct Panel<'a> {
    pub witnesses: BTreeMap<NodeId, &'a Witness>,
    pub views: Vec<&'a Shown>,
    /// The newest view of the highest founding.
    pub judge: &'a View,
    /// The nodes that it has given up, each with its view. They count as silent.
    pub strangers: Vec<(&'a Witness, Option<&'a View>)>,
    /// Of the nodes that are revoked. Only their changes of admins count, since those prove themselves.
    pub revoked_views: Vec<&'a View>,
    /// Of the nodes that no view has revoked. Only these can tell of a restoration.
    pub trusted: Vec<&'a Shown>,
}

impl Witnesses {
    pub fn new(now: Duration) -> Self {
        Self {
            all: BTreeMap::new(),
            views: BTreeMap::new(),
            met_at: now,
            news_at: now,
            keyings: 0,
            appellants: BTreeMap::new(),
            leavers: BTreeMap::new(),
        }
    }

    pub fn record(&mut self, cx: &Context, node: NodeId, id: IncarnationId, fenced: Fenced) {
        // Of a platform's clones, the one with the slot has the last word.
        let is_outranked = self.all.get(&node).is_some_and(|known| {
            known.id != id && known.disk.is_some() && cx.census.seated.contains_key(&known.id)
        });
        let is_crowded = self.all.len() > 2 * MAX_SLOTS && !self.all.contains_key(&node);
        if is_outranked || is_crowded || is_revoked(&cx.state().view, &node) {
            return;
        }
        if let Some(view) = fenced.unproven {
            self.record_view(cx, node, view, false);
        }
        // A large view comes only with some of a node's reports.
        let same = self.all.get(&node).filter(|it| it.id == id);
        let earlier = same.and_then(|it| it.view);
        // † An adoption can make it read its disk again, and must not undo what that adoption rested on.
        let applied = (fenced.disk.as_ref())
            .map_or(same.and_then(Witness::applied), |it| it.applied.as_ref())
            .cloned();
        let witness = Witness {
            node,
            id,
            heard_at: cx.now,
            view: (fenced.view).map_or(earlier, |view| self.record_view(cx, node, view, true)),
            stamp: fenced.stamp,
            disk: fenced.disk,
            applied,
            keying: fenced.keying,
            was_paused: fenced.was_paused,
            highest_stored: fenced.highest_stored,
            noted: fenced.noted,
            served: fenced.served,
        };
        let known = self.all.get(&node);
        self.keyings +=
            u64::from(known.and_then(|it| it.keying.as_ref()) != witness.keying.as_ref());
        if known.is_none() {
            self.met_at = cx.now;
        }
        if known.is_none_or(|known| known.disk.is_none() && witness.disk.is_some()) {
            self.news_at = cx.now;
        }
        self.all.insert(node, witness);
    }

    /// Returns its hash, if the registry signed it.
    fn record_view(
        &mut self,
        cx: &Context,
        node: NodeId,
        signed: SignedView,
        is_proven: bool,
    ) -> Option<Hash> {
        let seal = signed.seal.unverified();
        if let Some(known) = self.views.get_mut(&seal.hash) {
            known.by.insert(node);
            known.is_proven |= is_proven;
            return Some(seal.hash);
        }
        let count = self.views.values().filter(|it| it.by.contains(&node));
        if count.count() >= MAX_VIEWS_OF_A_NODE || !is_genuine(&signed, cx.trust) {
            return None;
        }
        let (seal, by) = (seal.clone(), BTreeSet::from([node]));
        let hash = seal.hash;
        self.views.insert(
            hash,
            Shown {
                seal,
                view: signed.view,
                by,
                is_proven,
            },
        );
        Some(hash)
    }

    /// `own` is the registry's view from before the recovery, and `keep` the node that the admins have named.
    pub fn panel<'a>(&'a self, state: &State, own: &'a View, keep: Option<NodeId>) -> Panel<'a> {
        let trusted = self.trusted_views([&state.view, own]);
        let mut witnesses = self.unrevoked(state, own, &trusted);
        let view_of = |it: &Witness| it.view.map(|hash| &*self.views[&hash].view);
        let revoked = self
            .all
            .values()
            .filter(|it| !witnesses.contains_key(&it.node));
        let revoked_views = revoked.filter_map(view_of).collect();
        // † A founding that a later one has given up must not silence that one's nodes.
        let shown = self.views_of(&witnesses).into_iter().map(|it| &*it.view);
        let judge = (shown.chain([own])).max_by_key(|it| (it.founding(), it.epoch));
        let judge = judge.unwrap_or(own);
        let kept = keep.and_then(|it| view_of(witnesses.get(&it)?));
        let is_kept = |it: &Witness| {
            let views = kept.zip(view_of(it));
            keep == Some(it.node)
                || views.is_some_and(|(kept, it)| {
                    kept.has_been_through(it.epoch)
                        || it.has_been_through(kept.epoch) && !judge.has_been_through(kept.epoch)
                })
        };
        // † Or the nodes that were given up could take the place of those that were kept.
        let strangers = witnesses.extract_if(.., |_, it| {
            it.is_stranger(view_of(it), judge) && !is_kept(it)
        });
        let strangers = strangers.map(|(_, it)| (it, view_of(it))).collect();
        Panel {
            views: self.views_of(&witnesses),
            witnesses,
            judge,
            strangers,
            revoked_views,
            trusted,
        }
    }

    /// With the views of those that answered before an adopted view revoked them. The first root has signed those.
    pub fn all_appellants(&self, state: &State) -> impl Iterator<Item = (NodeId, Mark)> {
        let earlier = self.all.values().filter(|_| state.takes_word_of(0));
        let earlier = earlier.filter_map(|it| Some((it.node, self.views[&it.view?].view.mark())));
        self.appellants.clone().into_iter().chain(earlier)
    }

    pub fn has_fenced(&self, node: &NodeId) -> bool {
        self.all.contains_key(node)
    }

    /// Its own and its proof's, whether or not it has a say.
    pub fn views_shown_by(&self, node: &NodeId) -> impl Iterator<Item = Mark> {
        let own = self.all.get(node).and_then(|it| it.view);
        let own = own.map(|it| self.views[&it].view.mark());
        own.into_iter().chain(self.appellants.get(node).copied())
    }

    fn views_of(&self, witnesses: &BTreeMap<NodeId, &Witness>) -> Vec<&Shown> {
        let is_backed = |it: &&Shown| it.by.iter().any(|node| witnesses.contains_key(node));
        self.views.values().filter(is_backed).collect()
    }

    fn trusted_views(&self, registrys: [&View; 2]) -> Vec<&Shown> {
        let all = || self.views.values().map(|it| &*it.view).chain(registrys);
        // † Or broken nodes could restore themselves, or each other.
        let is_unsuspected = |node| !all().any(|it| is_revoked(it, node));
        Vec::from_iter((self.views.values()).filter(|it| it.by.iter().any(is_unsuspected)))
    }

    /// † A revoked node's enclave may be broken, and may have a root that signs views. The registry
    /// may have forgotten its revocation, so the word of most other nodes counts too.
    fn unrevoked(
        &self,
        state: &State,
        own: &View,
        trusted: &[&Shown],
    ) -> BTreeMap<NodeId, &Witness> {
        let mut votes = BTreeMap::<_, usize>::new();
        for hash in self.all.values().filter_map(|it| it.view) {
            *votes.entry(hash).or_default() += 1;
        }
        // † A view that is older than the restoration must not silence the node, which may have the last writes.
        let stands = |subject: &Subject, view: &View| {
            !is_restored_since(subject, view, own, trusted) && !state.has_restored(subject, view)
        };
        let has_say = |node: &NodeId| {
            let changes = |view: &View| view.policy.successions.len();
            let own = self.all[node].view.map(|it| changes(&self.views[&it].view));
            // Former admins on old disks may have revoked the nodes that know their heirs.
            let is_against = |view: &View| {
                revocations_of(view, node).any(|it| stands(&it, view)) && Some(changes(view)) >= own
            };
            let against = (votes.iter()).filter(|it| is_against(&self.views[it.0].view));
            let against: usize = against.map(|(_, count)| count).sum();
            !is_revoked(&state.view, node) && 2 * against <= votes.values().sum()
        };
        let witnesses = self.all.iter().filter(|(node, _)| has_say(node));
        witnesses.map(|(&node, it)| (node, it)).collect()
    }
}

impl Panel<'_> {
    pub fn view(&self, hash: &Hash) -> Option<&View> {
        let shown = self.views.iter().find(|it| it.seal.hash == *hash);
        shown.map(|it| &*it.view)
    }

    pub fn stamps(&self) -> impl Iterator<Item = Stamp> {
        self.witnesses.values().filter_map(|it| it.stamp)
    }

    pub fn keyings(&self) -> impl Iterator<Item = &Keying> {
        self.witnesses.values().filter_map(|it| it.keying.as_ref())
    }

    pub fn disks(&self) -> impl Iterator<Item = &DiskReport> {
        self.witnesses.values().filter_map(|it| it.disk.as_ref())
    }
}

impl Witness {
    /// As the node itself would find, with this view of its own.
    fn is_stranger(&self, own: Option<&View>, judge: &View) -> bool {
        let saved = own.map(|it| (it.mark(), &it.policy.successions[..]));
        let noted = (self.keying.as_ref()).map(|it| (it.given_at, &it.successions[..]));
        let applied = self.applied().map(Mark::of_block);
        let applied = applied.map(|seen| (self.place(own, seen), &[][..]));
        let mut marks = [saved, noted, applied].into_iter().flatten();
        let date = self.date(own, judge);
        marks.any(|(seen, line)| judge.is_stranger(&self.node, &seen.dated(date), line))
    }

    /// † A node that has lost its view may have served since, too.
    fn date(&self, own: Option<&View>, judge: &View) -> Option<u64> {
        judge.later_service(own, self.served)
    }

    fn place(&self, own: Option<&View>, seen: Mark) -> Mark {
        let seen = own.map_or(seen, |it| it.place(seen));
        self.keying.as_ref().map_or(seen, |it| it.place(seen))
    }

    /// Its view, and the last anchored blocks that it has and has heard of, each as it would object with it.
    pub fn memories(&self, own: Option<&View>, judge: &View) -> impl Iterator<Item = Mark> {
        let blocks = [
            self.applied().map(Mark::of_block),
            self.stamp.map(|it| it.mark()),
        ];
        let blocks = blocks.into_iter().flatten().filter(|it| !it.is_of_view());
        let date = self.date(own, judge);
        (blocks
            .map(move |it| self.place(own, it))
            .chain(own.map(View::mark)))
        .map(move |it| it.dated(date))
    }

    pub fn applied(&self) -> Option<&Header> {
        self.applied.as_ref()
    }

    /// Whether `--keep` could go on from its data, as far as it has shown.
    pub fn may_be_whole(&self) -> bool {
        self.disk.is_none() || self.tip().is_some_and(|it| it.height > 0)
    }

    pub fn tip(&self) -> Option<&Header> {
        self.disk.as_ref()?.tip.as_ref()
    }

    pub fn chain(&self) -> Option<Chain<'_>> {
        Chain::of(self.disk.as_ref()?)
    }
}

pub(super) fn is_revoked(view: &View, node: &NodeId) -> bool {
    revocations_of(view, node).next().is_some()
}

/// The node and its issuer, each if the view has revoked it.
fn revocations_of(view: &View, node: &NodeId) -> impl Iterator<Item = Subject> {
    let (nodes, issuers) = (&view.policy.banned_platforms, &view.policy.revoked_issuers);
    let issuer = || view.slots[&view.seat_of_node(node)?].issuer;
    let issuer = (!issuers.is_empty()).then(issuer).flatten();
    let own = nodes.contains(node).then_some(Subject::Node(*node));
    (own.into_iter()).chain(
        issuer
            .filter(|it| issuers.contains(it))
            .map(Subject::Issuer),
    )
}

/// As [`is_undone`], or its admins or their heirs did so later in another history. Old disks carry a revocation into a new branch.
fn is_restored_since(subject: &Subject, view: &View, own: &View, shown: &[&Shown]) -> bool {
    let proven = shown.iter().filter(|it| it.is_proven).map(|it| &*it.view);
    let obeyed = (proven.chain([own])).filter(|it| view.policy.obeys(sets(&it.policy.successions)));
    let mut words = obeyed.filter_map(|it| it.policy.standings.get(subject));
    is_undone(subject, view, own, shown)
        || words.any(|it| !it.revoked && Some(it) > view.policy.standings.get(subject))
}

/// Whether the history of `view` has since restored the subject, by the registry's `own` view or one that was `shown`.
pub(super) fn is_undone(subject: &Subject, view: &View, own: &View, shown: &[&Shown]) -> bool {
    let proven = shown.iter().filter(|it| it.is_proven).map(|it| &*it.view);
    let mut later = (proven.chain([own])).filter(|it| it.has_been_through(view.epoch));
    later.any(|it| (it.policy.standings.get(subject)).is_some_and(|it| !it.revoked))
}
