//! What this node has learnt from the registry, and the check that the registry never goes back on it.

use std::{sync::Arc, time::Duration};

use kedge_core::{
    crypto::SecretKey,
    ids::PublicKey,
    log::{Head, Header},
    session::Stamp,
    view::{SignedView, ViewUpdate},
};
use kedge_store::DiskError;

use crate::{Setup, context::Context, kept_file::KeptFile};

pub(crate) const FILE: &str = "view";
/// A node serves only with news from the registry, and from a majority, that is younger than this.
const SILENCE: Duration = Duration::from_secs(8);
/// Cluster time moves about once a second while it is kept up.
const TIME_SILENCE: Duration = Duration::from_secs(3);

pub(crate) struct Knowledge {
    /// The newest of each part. Blank until the first confirm.
    pub stamp: Stamp,
    /// The newest signed view, of this boot or an earlier one, for `recover`.
    file: KeptFile<SignedView>,
    file_key: SecretKey,
    registry: PublicKey,
    /// The era in which the registry was caught behind. Nothing it says in that era counts again.
    rolled_back: Option<u32>,
    /// The head at this era's first confirm, which this node must apply before it serves.
    pub first_height: Option<u64>,
    /// When the last answered round started.
    pub confirmed_at: Option<Duration>,
    /// When the head was last seen to move.
    anchored_at: Option<Duration>,
    time_moved_at: Option<Duration>,
    /// A change did not lead to the sealed view, so the next confirm asks for all of it.
    pub wants_whole_view: bool,
}

impl Knowledge {
    pub fn new(setup: &Setup) -> Self {
        let file_key = setup.sealing_key.subkey("kedge view file", &[]);
        Self {
            stamp: blank(0, 0),
            file: KeptFile::open(FILE, &setup.disk, std::slice::from_ref(&file_key)),
            file_key,
            registry: setup.root.registry,
            rolled_back: None,
            first_height: None,
            confirmed_at: None,
            anchored_at: None,
            time_moved_at: None,
            wants_whole_view: false,
        }
    }

    pub fn signed_view(&self) -> Option<&SignedView> {
        self.file.get()
    }

    /// The least that the registry can say in a round that starts now.
    pub fn least_stamp(&self) -> Stamp {
        match self.signed_view().map(|signed| &signed.view) {
            Some(view) if view.era > self.stamp.era => blank(view.era, view.epoch),
            Some(view) => Stamp {
                epoch: self.stamp.epoch.max(view.epoch),
                ..self.stamp
            },
            None => self.stamp,
        }
    }

    pub fn is_rolled_back(&self) -> bool {
        self.rolled_back.is_some()
    }

    /// † Whether a confirmed stamp may be believed, given what was known when its round started.
    pub fn check(&mut self, stamp: &Stamp, known: &[Option<Stamp>]) -> bool {
        if let Some(seen) = known.iter().flatten().find(|seen| stamp.is_behind(seen)) {
            if !self.is_rolled_back() {
                tracing::error!(said = ?stamp, ?seen, "the registry has been rolled back");
            }
            self.rolled_back = self.rolled_back.max(Some(stamp.era));
        }
        self.rolled_back.take_if(|era| stamp.era > *era);
        !self.is_rolled_back()
    }

    /// Returns the view that `update` leads to, if that is newer than this node's and truly sealed.
    pub fn next_view(
        &mut self,
        update: ViewUpdate,
        cx: &Context,
    ) -> Option<Arc<kedge_core::view::View>> {
        let signed = match update {
            ViewUpdate::Whole(signed) => signed,
            ViewUpdate::Changes {
                after,
                batches,
                seal,
            } => {
                let mut view = (*cx.view).clone();
                let known = usize::try_from(view.epoch.checked_sub(after)?).ok()?;
                batches
                    .iter()
                    .skip(known)
                    .for_each(|batch| view.advance(batch));
                SignedView {
                    view: Arc::new(view),
                    seal,
                }
            }
        };
        if signed.view.epoch <= cx.view.epoch {
            return None;
        }
        self.wants_whole_view =
            signed.seal.verify(&self.registry, &cx.cluster) != Ok(&signed.view.seal());
        if self.wants_whole_view {
            return None;
        }
        let view = signed.view.clone();
        self.file.set(Some(signed));
        Some(view)
    }

    /// Takes the newer parts of a committed stamp of the view's era.
    pub fn merge(&mut self, news: &Stamp, now: Duration) {
        if self.first_height.is_none() || news.era > self.stamp.era {
            (self.stamp, self.first_height, self.anchored_at) =
                (*news, Some(news.head.height), None);
            return;
        }
        if news.term > self.stamp.term {
            (self.stamp.term, self.stamp.sequencer) = (news.term, news.sequencer);
        }
        if news.time_ms > self.stamp.time_ms {
            (self.stamp.time_ms, self.time_moved_at) = (news.time_ms, Some(now));
        }
        (self.stamp.epoch, self.stamp.leader) = (self.stamp.epoch.max(news.epoch), news.leader);
        self.on_anchored(news.head, now);
    }

    pub fn on_anchored(&mut self, head: Head, now: Duration) {
        if head.height > self.stamp.head.height {
            (self.stamp.head, self.anchored_at) = (head, Some(now));
        }
    }

    pub fn hears_registry(&self, cx: &mut Context) -> bool {
        self.confirmed_at.is_some_and(|at| !cx.due(at + SILENCE))
    }

    pub fn sees_majority(&self, cx: &mut Context) -> bool {
        self.anchored_at.is_some_and(|at| !cx.due(at + SILENCE))
    }

    pub fn is_time_fresh(&self, now: Duration) -> bool {
        self.time_moved_at.is_some_and(|at| now < at + TIME_SILENCE)
    }

    pub fn on_kept(&mut self, result: Result<(), DiskError>, now: Duration) {
        self.file.on_kept(result, now);
    }

    pub fn advance(&mut self, cx: &mut Context) {
        self.file.advance(&self.file_key, cx);
    }
}

fn blank(era: u32, epoch: u64) -> Stamp {
    Stamp {
        era,
        epoch,
        term: 0,
        sequencer: None,
        head: Header::genesis().head(),
        time_ms: 0,
        leader: 0,
    }
}
