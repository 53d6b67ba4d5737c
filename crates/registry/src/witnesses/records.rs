//! What each witness has last said.

use std::{cell::OnceCell, collections::BTreeMap, time::Duration};

use kedge_core::{
    format::Format,
    trust::TrustRoot,
    witnesses::{Witness, WitnessId},
};
use kedge_witness::{Claim, Note, Rank, Record};

use crate::state::State;

const SILENT_AFTER: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Records(BTreeMap<WitnessId, Heard>);

#[derive(Default)]
struct Heard {
    record: Record,
    at: Duration,
    /// Its newest format, and when it last said so.
    reads: Option<(Format, Duration)>,
    /// Of its note. Only one that is ahead of the state is checked.
    is_signed: OnceCell<bool>,
}

impl Records {
    pub fn hear(&mut self, id: WitnessId, mut record: Record, now: Duration) {
        let known = self.0.entry(id).or_default();
        known.at = now;
        known.reads = (record.reads.take().map(|it| (it, now))).or(known.reads);
        // Messages can pass each other.
        if (record.claim, record.rank()) > (known.record.claim, known.record.rank()) {
            (known.record, known.is_signed) = (record, OnceCell::new());
        }
    }

    pub fn keep_only(&mut self, witnesses: &[Witness]) {
        (self.0).retain(|id, _| witnesses.iter().any(|it| it.id == *id));
    }

    pub fn heard_at(&self, id: &WitnessId) -> Option<Duration> {
        self.0.get(id).map(|it| it.at)
    }

    pub fn answers(&self, id: &WitnessId, now: Duration) -> bool {
        self.heard_at(id).is_some_and(|at| now < at + SILENT_AFTER)
    }

    /// An earlier answer proves nothing, since the witness may have got its former release back.
    pub fn reads(&self, id: &WitnessId, format: Format, now: Duration) -> bool {
        let said = self.0.get(id).and_then(|it| it.reads);
        said.is_some_and(|(reads, at)| reads >= format && now < at + SILENT_AFTER)
    }

    pub fn claim(&self, id: &WitnessId) -> Option<Claim> {
        self.0.get(id).map(|it| it.record.claim)
    }

    pub fn rank(&self, id: &WitnessId) -> Option<Rank> {
        self.0.get(id).map(|it| it.record.rank())
    }

    /// † Its answer is then from after it stopped taking earlier groups' notes.
    pub fn has_stored(&self, id: &WitnessId, claim: Claim) -> bool {
        self.claim(id) == Some(claim)
    }

    pub fn is_not_ahead(&self, id: &WitnessId, state: &State) -> bool {
        self.rank(id).is_some_and(|it| !state.is_behind(it))
    }

    /// † One of any majority has a note of each acknowledged write.
    pub fn admit(&self, state: &State, claim: Claim) -> bool {
        let admits = |id: &_| self.has_stored(id, claim) && self.is_not_ahead(id, state);
        state.witnesses().are_most(admits)
    }

    /// † A note that the registry has not signed counts for nothing, or one witness could dictate to a recovery.
    pub fn note_ahead(&self, id: &WitnessId, state: &State, trust: &TrustRoot) -> Option<&Note> {
        let heard = self
            .0
            .get(id)
            .filter(|it| state.is_behind(it.record.rank()))?;
        let note = heard.record.note.as_ref()?;
        let check = || note.verify(&trust.registry, &trust.cluster()).is_ok();
        (heard.is_signed.get_or_init(check)).then(|| note.unverified())
    }

    /// The highest that the state may lack. It has all that the lower ones have, or the admins have given that up.
    pub fn furthest_note(&self, state: &State, trust: &TrustRoot) -> Option<&Note> {
        let notes = state
            .witnesses()
            .all()
            .filter_map(|it| self.note_ahead(&it.id, state, trust));
        notes.max_by_key(|it| it.rank)
    }

    /// Whether so many are ahead of the state that no majority could admit it.
    pub fn disprove(&self, state: &State, trust: &TrustRoot) -> bool {
        !(state.witnesses()).are_most(|id| self.note_ahead(id, state, trust).is_none())
    }
}
