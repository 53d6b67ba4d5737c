//! Writing the secret "db" as the agent and the tools do, and what can then be read of it.

pub use bytes::Bytes;
pub use kedge_core::{
    query::{Found, History, Query, Values},
    revise::Amendment,
    stages::{CURRENT, Note},
};

use super::*;

pub const DAY_S: u32 = 86_400;

impl Scene {
    pub(super) fn keeping_deletes() -> Self {
        let mut scene = Self::new();
        scene.set_safeguards(DAY_S, DAY_S);
        scene
    }

    pub(super) fn act(&mut self, action: Action) -> Outcome {
        self.write(Write::new("db", action, Condition::Always))
    }

    pub(super) fn revise(&mut self, revise: Revise) -> Outcome {
        self.act(Action::Revise(revise))
    }

    pub(super) fn put_all(&mut self, values: &[&'static str]) {
        for value in values {
            self.act(Action::put(*value)).into_result().unwrap();
        }
    }

    /// Whether each change that a watch tells of this write leaves a secret.
    pub(super) fn told_of(&mut self, write: Write) -> Vec<bool> {
        self.forward([write]);
        changes(&self.run()).into_iter().map(|it| it.1).collect()
    }

    pub(super) fn history(&mut self, values: Values) -> History {
        let name = "db".into();
        let query = Query::History { name, values };
        match self.permit().query(&self.caller, &query).unwrap() {
            Found::History(history) => history.unwrap_or_default(),
            _ => unreachable!(),
        }
    }

    /// Oldest first.
    pub(super) fn readable(&mut self) -> Vec<Bytes> {
        let revisions = self.history(Values::All).revisions;
        revisions.into_iter().filter_map(|it| it.value).collect()
    }

    pub(super) fn get(&mut self, which: Which) -> Option<Bytes> {
        let found = self.permit().get(&self.caller, "db", which);
        found.ok().map(|it| it.1)
    }

    /// AWS's put of `pending` beside the `current` value. Each earlier revision is a version of its own.
    pub(super) fn pending_put(&mut self, pending: &'static str, current: &'static str) -> Write {
        let (history, mut note) = (self.history(Values::None), Note::default());
        let newest = history.revisions.last().unwrap().number;
        for number in (1..newest).chain([newest + 1, newest + 3]) {
            note.push(&number.to_string(), number, false);
        }
        note.attach("AWSPENDING", &(newest + 1).to_string());
        note.attach(CURRENT, &(newest + 3).to_string());
        note.newest = newest + 3;
        note.versions.last_mut().unwrap().created_s = Some(1);
        let amendment = Amendment {
            values: [pending, current, current].map(Bytes::from).into(),
            labels: note.within(&[]).unwrap(),
            spared: vec![newest + 1, newest + 3],
            unchanged_since: history.version,
            copied: None,
        };
        let action = Action::Revise(Revise::Amend(amendment.into()));
        Write::new("db", action, Condition::Always)
    }

    /// Its revisions are then: former, current, pending, former, current.
    pub(super) fn begin_rotation(&mut self) {
        self.put_all(&["former", "current"]);
        let put = self.pending_put("pending", "current");
        self.write(put).into_result().unwrap();
    }

    pub(super) fn move_clocks(&mut self, time_ms: u64) {
        self.clock_ms = Some(time_ms);
        self.set_time(time_ms);
        self.run();
    }
}

pub fn is_mismatch(outcome: Outcome) -> bool {
    (outcome.into_result()).is_err_and(|it| it.code == Code::VersionMismatch)
}
