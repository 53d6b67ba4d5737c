//! The leader's claim to the witnesses, and what it concludes from their answers.

use std::time::Duration;

use kedge_core::{ids::Nonce, witnesses::WitnessId};
use kedge_witness::{Claim, Note};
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
    let highest = named
        .all()
        .filter_map(|witness| it.records.claim(&witness.id))
        .max();
    let tried = claim.unwrap_or(own);
    let step = if claim.is_some() && it.records.admit(state, tried) {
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
        highest > Some(tried) && it.claim.is_none_or(|it| cx.since(it.1) >= CLAIM_EVERY);
    // Old disks must not keep shutting out a registry that serves.
    let may_succeed =
        state.recovery.is_some() || named.are_most(|id| it.records.is_not_ahead(id, state));
    let is_due = (has_none || is_outbid) && may_succeed;
    if step.is_none() && is_due {
        let above = highest
            .map_or(0, |it| it.number)
            .clamp(tried.number, tried.number + LONGEST_STEP);
        let (number, lot) = (above + 1, Nonce::random(rng));
        cx.witnessing.claim = Some((Claim { number, lot }, cx.now));
        cx.witnessing.ask_now();
    }
    step.map(Command::Witness)
}

/// † No recovery ends before most witnesses have answered.
pub(super) fn word<'a>(cx: &'a Context) -> Result<Word<'a>, String> {
    let (state, records) = (cx.state(), &cx.witnessing.records);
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
            true => "the witnesses are being asked".into(),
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
