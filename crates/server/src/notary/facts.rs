//! What the registry knew after a petition had arrived, and how to judge while its time is in doubt.

use std::{collections::BTreeMap, time::Duration};

use kedge_core::{
    clock::{Span, in_doubt},
    error::{Code, Error},
    ids::Hash,
    policy::Heard,
    view::View,
};

#[derive(Clone, Copy)]
pub struct Facts<'a> {
    pub view: &'a View,
    pub time_ms: u64,
    /// Unless `time_ms` is current.
    pub now: Option<Span>,
    pub awaits_witnesses: bool,
    pub keepers_heard: &'a BTreeMap<Hash, Heard>,
}

impl Facts<'_> {
    /// Where the present is a span, a verdict must hold at both of its ends.
    pub(super) fn at_both_ends<T>(
        self,
        judge: impl Fn(Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let at = |time_ms| match time_ms > 0 && self.view.secret.is_anchored() {
            true => judge(Self { time_ms, ..self }),
            false => Err(Error::new(
                Code::Unavailable,
                "the cluster does not serve yet",
            )),
        };
        let Some(span) = self.now else {
            return at(self.time_ms);
        };
        match (at(span.earliest_ms), at(span.latest_ms)) {
            (Ok(_), Err(_)) | (Err(_), Ok(_)) => Err(in_doubt("whether this credential is valid")),
            (verdict, _) => verdict,
        }
    }

    /// For a new credential, which should be sure of half its lifetime.
    pub(super) fn check_can_date(&self, lifetime: Duration) -> Result<(), Error> {
        let left_ms = lifetime.as_millis() as u64 / 2;
        match (self.now).is_some_and(|it| it.latest_ms - it.earliest_ms > left_ms) {
            true => Err(in_doubt("when a new certificate should end")),
            false => Ok(()),
        }
    }
}
