//! The highest version that the witnesses have confirmed. A write is answered only up to there.

use std::time::Duration;

use kedge_core::{
    error::{Code, Error},
    session::{ToRegistry, Witnessed},
    view::View,
};

use crate::{context::Context, replicas::Replicas};

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(150);
/// The replica repeats that word several times a second.
const STALL_LAPSES: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Confirmation {
    /// The branch's first epoch, and the version.
    known: (u64, u64),
    ask_at: Duration,
    stalled_until: Duration,
}

impl Confirmation {
    pub fn hear(&mut self, word: Witnessed, view: &View, now: Duration) {
        // A replica may be behind, or of another history.
        if word.branch != view.branches.since_epoch() {
            return;
        }
        if word.version > self.version(view) {
            (self.known, self.ask_at) = ((word.branch, word.version), Duration::ZERO);
        }
        self.stalled_until = match word.are_stalled {
            true => now + STALL_LAPSES,
            false => Duration::ZERO,
        };
    }

    /// † Another branch may have given the same version to another write.
    pub fn version(&self, view: &View) -> u64 {
        match view.policy.custody.witnesses.is_empty() {
            true => u64::MAX,
            false if self.known.0 == view.branches.since_epoch() => self.known.1,
            false => 0,
        }
    }

    /// While writes wait. The question stays at the replica until it has news, so it costs a lone write no round trip.
    pub fn ask(&mut self, replicas: &Replicas, cx: &mut Context) {
        let known = self.version(&cx.view);
        if known < u64::MAX && cx.every(&mut self.ask_at, ASK_AGAIN_AFTER) {
            cx.tell_registry(replicas.best(cx.now), ToRegistry::AwaitWitnesses(known));
        }
    }

    /// A write that was sent now would apply, and get no answer.
    pub fn refusal(&self, now: Duration) -> Option<Error> {
        let why = "the cluster's witnesses do not answer, so nothing was written; try again later";
        (now < self.stalled_until).then(|| Error::new(Code::Unavailable, why))
    }
}

#[test]
fn a_version_counts_only_on_its_own_branch() {
    let trust = kedge_core::trust::TrustRoot::empty(kedge_core::format::Format::NEWEST);
    let mut view = View::first(&trust);
    let custody = std::sync::Arc::make_mut(&mut view.policy).custody.edit();
    (custody.witnesses.members).push(format!("{:064}@host:1", 0).parse().unwrap());
    let version_after = |branch| {
        let known = (branch, 7);
        Confirmation {
            known,
            ..Confirmation::default()
        }
        .version(&view)
    };
    let own = view.branches.since_epoch();
    assert_eq!([own, own + 1].map(version_after), [7, 0]);
}
