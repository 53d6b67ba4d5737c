//! The leader's claim to the witnesses, and what it concludes from their answers.

use std::time::Duration;

use kedge_consensus::Position;
use kedge_core::{ids::Nonce, witnesses::WitnessId};
use kedge_witness::{Claim, Note, Rank};
use rand::CryptoRng;

use super::context::Context;
use crate::{
    admin::LOST_WITNESSES,
    state::{Command, WitnessStep},
};

/// So that no witness can use the numbers up.
const LONGEST_STEP: u64 = 1 << 20;
/// Writes wait for each claim, and one witness can call for another.
const CLAIM_EVERY: Duration = Duration::from_secs(1);

const BEING_ASKED: &str = "the witnesses are being asked";

/// What the witnesses say to a recovery.
#[derive(Default)]
pub(super) struct Word<'a> {
    /// One that most have stored, if the log has none.
    pub claim: Option<Claim>,
    /// Their highest, if the log may lack something.
    pub note: Option<&'a Note>,
}

pub(super) fn review(cx: &mut Context, rng: &mut impl CryptoRng) -> Option<Command> {
    let (state, it) = (cx.state(), &*cx.witnessing);
    let (named, own) = (state.witnesses(), state.witnessed.rank.claim);
    if named.is_empty() {
        return None;
    }
    let claim = it.open_claim(state);
    let tried = claim.unwrap_or(own);
    let step = if state.has_new_witnesses() {
        // Only the recovery's end gives the log a claim from those.
        state.witnessed.has_claim.then_some(WitnessStep::Yield)
    } else if claim.is_some() && it.records.admit(state, tried) {
        Some(WitnessStep::Admit(tried))
    } else if state.witnessed.has_claim && it.records.disprove(state, cx.trust) {
        // † It would go on serving reads without those.
        tracing::error!("the witnesses have taken another registry's writes, so this one stops");
        Some(WitnessStep::Yield)
    } else if state.needs_confirmation() && it.cover.confirms(state) {
        Some(WitnessStep::Confirm(state.footing()))
    } else {
        None
    };
    let has_none = !state.witnessed.has_claim && claim.is_none();
    let is_outbid =
        highest_claim(cx) > Some(tried) && it.claim.is_none_or(|it| cx.since(it.1) >= CLAIM_EVERY);
    // Old disks must not keep shutting out a registry that serves.
    let may_succeed =
        state.recovery.is_some() || named.are_most(|id| it.records.is_not_ahead(id, state));
    let is_due = (has_none || is_outbid) && may_succeed;
    if step.is_none() && is_due {
        claim_above(cx, tried, rng);
    }
    step.map(Command::Witness)
}

/// Sends the claim that a new branch will need, while its entry is being committed.
pub(super) fn claim_ahead(cx: &mut Context, rng: &mut impl CryptoRng) {
    let (state, it) = (cx.state(), &*cx.witnessing);
    let (claim, Position { term, index }) = (state.witnessed.rank.claim, cx.group.durable());
    let is_not_ahead = |id: &_| {
        it.records
            .rank(id)
            .is_some_and(|it| it <= Rank { claim, term, index })
    };
    let may_succeed = !state.witnesses().is_empty() && state.witnesses().are_most(is_not_ahead);
    let tried = it.open_claim(state).unwrap_or(claim);
    // † The answers to an earlier claim are from before the gap.
    cx.witnessing.claim = None;
    if may_succeed {
        claim_above(cx, tried, rng);
    }
}

fn claim_above(cx: &mut Context, tried: Claim, rng: &mut impl CryptoRng) {
    // † A recovery may have lost the log's last claim, and old disks must not outrank the next witnesses' notes.
    let least = tried.number.max(cx.state().witnesses().edition.claim);
    let above = highest_claim(cx)
        .map_or(0, |it| it.number)
        .clamp(least, least + LONGEST_STEP);
    let (number, lot) = (above + 1, Nonce::random(rng));
    cx.witnessing.claim = Some((Claim { number, lot }, cx.now));
    cx.witnessing.ask_now();
}

fn highest_claim(cx: &Context) -> Option<Claim> {
    let all = cx.state().witnesses().all();
    all.filter_map(|it| cx.witnessing.records.claim(&it.id))
        .max()
}

/// † No recovery ends before most witnesses have answered.
pub(super) fn word<'a>(cx: &'a Context) -> Result<Word<'a>, String> {
    let (state, records) = (cx.state(), &cx.witnessing.records);
    // † Former witnesses may have admitted the log, and been told nothing of these.
    if state.has_new_witnesses() && state.witnessed.has_claim {
        return Err(BEING_ASKED.into());
    }
    if state.witnesses().is_empty() || state.witnessed.has_claim {
        return Ok(Word::default());
    }
    let is_honest = |id: &WitnessId| {
        records.is_not_ahead(id, state) || records.note_ahead(id, state, cx.trust).is_some()
    };
    let has_answers = |claim: &Claim| {
        (state.witnesses()).are_most(|id| records.has_stored(id, *claim) && is_honest(id))
    };
    let Some(claim) = cx.witnessing.open_claim(state).filter(has_answers) else {
        let silent = state
            .witnesses()
            .all()
            .filter(|it| !records.answers(&it.id, cx.now));
        let silent = Vec::from_iter(silent.map(|it| it.address.as_str()));
        return Err(match silent.is_empty() {
            true => BEING_ASKED.into(),
            false => format!(
                "two witnesses must answer: start those at {}, {LOST_WITNESSES}",
                silent.join(" and ")
            ),
        });
    };
    Ok(Word {
        claim: Some(claim),
        note: (records.furthest_note(state, cx.trust)).filter(|_| !records.admit(state, claim)),
    })
}
