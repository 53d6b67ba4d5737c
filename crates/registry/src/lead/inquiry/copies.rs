//! A cold start proposes stored writes again, in a later term. Until that is anchored, the term says nothing: a node
//! may have only the start of the copy, and one that has all of it may be alone in that term.

use kedge_core::{
    branches::are_near, format::Format, generations::TERM_GAP, log::Header, view::View,
};

use super::{
    Review,
    evidence::{Evidence, applied_on},
};
use crate::lead::chains::{Chain, Chains};

impl Review<'_> {
    /// Adds the originals that copies hide, and drops each copy that an original outdoes. Returns why that may lose
    /// an acknowledged write.
    pub(super) fn prefer_originals(
        &self,
        chains: &mut Chains,
        evidence: &Evidence,
        view: &View,
    ) -> Option<String> {
        let proven = view.branches.last().map_or(0, |it| it.term);
        let is_unproven = |tip: &Header| {
            view.format >= Format::V6 && tip.term > proven && !are_near(tip.term, proven)
        };
        let is_whole = |it: &Chain| evidence.is_all_in(chains, *it, &[]);
        let is_tail = |it: &Chain| {
            // † No cold start takes up a term that the registry saw end. The copy may be of the next, which was anchored.
            let was_cut_short = it.tip.term >= chains.open_term;
            was_cut_short && !self.cx.state().has_voided(it.tip) && is_whole(it)
        };
        let shown = || chains.shown.iter().copied();
        let copies = Vec::from_iter(shown().filter(|it| is_unproven(it.tip) && is_whole(it)));
        let hidden = Vec::from_iter(copies.iter().filter_map(Chain::outranked).filter(is_tail));
        let tails = Vec::from_iter(shown().filter(is_tail).chain(hidden.iter().copied()));
        let (mut partial, mut doubt) = (Vec::new(), None);
        for copy in copies {
            let Header { term, version, .. } = *copy.tip;
            // † The writes that the copy lacks may have been acknowledged.
            let outdoes = |it: &&Header| it.term < term && it.version > version;
            let originals = tails.iter().map(|it| it.tip).filter(outdoes);
            let Some(original) = originals.min_by_key(|it| it.term) else {
                continue;
            };
            partial.push(copy.tip);
            // A branch's own writes leap far from those of any other.
            let is_its_start = !is_unproven(original) && original.version - version < TERM_GAP;
            let has_writes = applied_on(copy.disk).version != Some(version);
            // † Leaps are drawn by chance, so a later term's own writes may have the lower versions.
            if has_writes && !is_its_start && !self.was_never_anchored(term) {
                doubt = Some(format!(
                    "the chain of term {} may lack acknowledged writes of term {term}: bring back \
                     any member that is silent",
                    original.term
                ));
            }
        }
        chains.shown.retain(|it| !partial.contains(&it.tip));
        chains.shown.extend(hidden);
        doubt
    }
}
