//! The highest version that the witnesses have confirmed. A write is answered, and a named key's seed used, only up to there.

use std::time::Duration;

use kedge_core::{
    error::{Code, Error},
    session::{ToRegistry, Witnessed},
    timing::CONFIRM_PATIENCE,
    view::View,
};

use super::unsaved::Unsaved;
use crate::{context::Context, replicas::Replicas, serve::unwitnessed::Word};

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(150);
/// The replica repeats that word several times a second.
const STALL_LAPSES: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Confirmation {
    /// The branch's first epoch, and the version.
    known: (u64, u64),
    ask_at: Duration,
    stalled_until: Duration,
    /// While named keys are ahead of what is known: since when, without news.
    keys_wait_since: Option<Duration>,
    shown: Word,
}

impl Confirmation {
    pub fn hear(&mut self, word: Witnessed, view: &View, now: Duration) {
        // A replica may be behind, or of another history.
        if word.branch != view.branches.since_epoch() {
            return;
        }
        if word.version > self.version(view) {
            (self.known, self.ask_at) = ((word.branch, word.version), Duration::ZERO);
            self.keys_wait_since = None;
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

    /// While writes or named keys wait. The question stays at the replica until it has news, so it costs a lone write no round trip.
    pub fn ask(
        &mut self,
        has_writes: bool,
        keys_version: u64,
        replicas: &Replicas,
        slots: usize,
        cx: &mut Context,
    ) {
        let known = self.version(&cx.view);
        let since = (known < keys_version).then(|| self.keys_wait_since.unwrap_or(cx.now));
        self.keys_wait_since = since;
        if !(has_writes && known < u64::MAX || since.is_some())
            || !cx.every(&mut self.ask_at, ASK_AGAIN_AFTER)
        {
            return;
        }
        // A replica that has restarted while they are down knows of no version, and another may.
        let asks_all = since.is_some_and(|it| cx.now >= it + ASK_AGAIN_AFTER);
        let best = replicas.best(cx.now);
        for slot in (0..slots)
            .map(|it| it as u8)
            .filter(|it| asks_all || *it == best)
        {
            cx.tell_registry(slot, ToRegistry::AwaitWitnesses(known));
        }
    }

    /// Tells the clients' threads which seeds are both stored and witnessed. Call it before blocks are applied under a new view.
    pub fn show(&mut self, unsaved: &Unsaved, is_over: bool, cx: &Context) {
        let is_late = |since| cx.now < self.stalled_until || cx.now >= since + CONFIRM_PATIENCE;
        let word = Word {
            branch: cx.view.branches.since_epoch(),
            version: self.version(&cx.view).min(unsaved.seeds_version()),
            is_stuck: is_over
                || unsaved.is_stuck(cx.now)
                || self.keys_wait_since.is_some_and(is_late),
        };
        if std::mem::replace(&mut self.shown, word) != word {
            cx.gate.unmarked.seeds.tell(word);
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
