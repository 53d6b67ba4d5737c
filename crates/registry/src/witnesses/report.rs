//! What a status says of the witnesses.

use crate::{
    Registry,
    admin::{LOST_WITNESSES, WitnessReport, WitnessStatus},
};

impl Registry {
    pub(crate) fn witness_report(&self) -> WitnessReport {
        let (state, it) = (self.state(), &self.witnessing);
        let each = state.witnesses().all().map(|witness| WitnessStatus {
            witness: witness.clone(),
            // † Or a status would count on it, and the loss of one more would stop all writes.
            answers: it.records.answers(&witness.id, self.now()) && !it.cover.lags(&witness.id),
        });
        WitnessReport {
            each: each.collect(),
            are_awaited: state.awaits_witnesses(),
            are_stalled: self.are_witnesses_stalled(),
            lack_an_order: !self.is_witnessed(state.action_count()),
            missing: self.missing().filter(|_| state.awaits_witnesses()),
        }
    }

    /// Unless it may yet be admitted, by witnesses that run.
    fn missing(&self) -> Option<String> {
        let (state, records) = (self.state(), &self.witnessing.records);
        let may_admit = |id: &_| records.answers(id, self.now()) && self.note_ahead(id).is_none();
        let note = (records.furthest_note(state, &self.trust))
            .filter(|_| !state.witnesses().are_most(may_admit))?;
        Some(format!(
            "it has writes through version {} and {} entries in the admin log, and a witness remembers version {} and {}",
            state.descent.version.least(),
            state.action_count(),
            note.written.version,
            note.actions
        ))
    }

    /// Why an order that the log has is not done.
    pub(crate) fn wait_for_witnesses(&self) -> String {
        let silent = self.silent_among(self.state().witnesses().all());
        let step = match self.missing() {
            Some(_) => "the registry has gone back, so run `kedge recover`".into(),
            None if silent.is_empty() => "see `kedge status`".into(),
            None => format!("start those at {}, {LOST_WITNESSES}", silent.join(" and ")),
        };
        format!(
            "it is in effect, but the witnesses have not confirmed it, so a rollback could undo it: {step}"
        )
    }
}
