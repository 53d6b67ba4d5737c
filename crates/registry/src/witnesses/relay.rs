//! A replica that hears too few witnesses talks to them through the others. Its key nodes wait for its word, and as
//! leader so does a cold start.

use std::{collections::BTreeMap, time::Duration};

use kedge_core::{ids::IncarnationId, witnesses::WitnessId};
use kedge_witness::{Record, Request};

use crate::{Output, Registry, message::Body};

/// More than one missed answer, and early enough that no write is refused.
const LAPSE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Relay {
    /// When each last answered on a link of this replica's.
    direct: BTreeMap<WitnessId, Duration>,
    /// When each other replica last asked for a witness.
    borrowers: BTreeMap<(WitnessId, IncarnationId), Duration>,
}

impl Registry {
    /// It came on a link of this replica's.
    pub(super) fn relay_record(&mut self, from: WitnessId, record: &Record) {
        let (it, now) = (&mut self.witnessing.relay, self.timer.now());
        it.direct.insert(from, now);
        it.direct.retain(|_, at| now < *at + LAPSE);
        it.borrowers.retain(|_, at| now < *at + LAPSE);
        let borrowers = it.borrowers.keys().filter(|it| it.0 == from);
        for to in Vec::from_iter(borrowers.map(|it| it.1)) {
            self.send(to, Body::FromWitness(from, Box::new(record.clone())));
        }
    }

    /// Sends nothing while most of them answer this replica itself.
    pub(super) fn ask_through_others(&mut self, to: WitnessId, request: &Request) {
        let (direct, now) = (&self.witnessing.relay.direct, self.now());
        let answers = |id: &WitnessId| direct.get(id).is_some_and(|at| now < *at + LAPSE);
        if !answers(&to) && !self.state().witnesses().are_most(answers) {
            for fellow in Vec::from_iter(self.fellows.iter().map(|it| it.0)) {
                self.send(fellow, Body::ForWitness(to, request.clone()));
            }
        }
    }

    pub(crate) fn relay_to_witness(
        &mut self,
        from: IncarnationId,
        to: WitnessId,
        request: Request,
    ) {
        let Some(witness) = self.state().witnesses().all().find(|it| it.id == to) else {
            return;
        };
        let output = Output::ToWitness(witness.clone(), request);
        self.outputs.push_back(output);
        (self.witnessing.relay.borrowers).insert((to, from), self.timer.now());
    }
}
