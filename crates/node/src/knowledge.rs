//! What this node has learnt from the registry, and the check that the registry never goes back on it.

mod trust;

use std::{ops::Range, sync::Arc, time::Duration};

use kedge_core::{
    branches::{Branch, Mark, are_near},
    crypto::SecretKey,
    foundings::{MAX_FOUNDING_BY_CLOCK, Service},
    genesis::Genesis,
    ids::{Hash, NodeId, PublicKey},
    keying::Keying,
    log::{ERA_SHIFT, Head, Header},
    policy::Subject,
    session::Stamp,
    status::Refusal,
    timing::{MAX_REGISTRY_SILENCE, OUT_OF_TOUCH},
    trust::Succession,
    view::{SignedView, View, ViewUpdate},
};
use kedge_store::DiskError;
use kedge_store::{Disk, Sealed, find_sealed};
use trust::Objection;
pub(crate) use trust::Trust;

use crate::{
    Setup,
    context::Context,
    kept_file::KeptFile,
    mark_note::{self, Noted},
    sealed_files::{MARK_FILE, VIEW_FILE},
    serve::time::Reckoning,
};

/// From this on, every routine change waits for the pause, and not only a revocation.
const LONG_PAUSE: Duration = Duration::from_millis(500);
/// Writing so much costs little beside the sync.
const CHEAP_VIEW_BYTES: usize = 256 << 10;
/// With a million revoked clients, once in 4 s.
const WHOLE_VIEW_BYTES_A_MS: u64 = 4000;
/// For a view that only ends tokens. A recovery ends them all, so it needs none of those.
const ENDED_TOKENS_PAUSE: Duration = Duration::from_secs(10);
/// A replica remembers it for as long as their link lasts.
const SHOW_SLOT_EVERY: Duration = Duration::from_secs(2);

pub(crate) struct Knowledge {
    /// The newest of each part. Blank until the first confirm.
    pub stamp: Stamp,
    /// The newest signed view, of this boot or an earlier one, for `recover`.
    file: KeptFile<SignedView>,
    /// A newer one, which waits for an anchor that bears it out.
    unkept: Option<SignedView>,
    /// A view of this node, and what another thread has made of it by the next update.
    pub prepared: Option<(Arc<View>, SignedView)>,
    /// How far an earlier boot noted that the log went, until a confirm has found the registry not behind that.
    noted: Option<KeptFile<Noted>>,
    /// Whether it has, and that note tells of all that the log does.
    pub is_last_mark_confirmed: bool,
    served: Option<Service>,
    /// When the whole view may next be written, and shown.
    keep_at: Duration,
    /// Of the last view that is known to be on the disk.
    pub saved_epoch: u64,
    show_at: Duration,
    /// When it next shows a registry that turns it away that it has had a slot.
    show_slot_at: Duration,
    file_key: SecretKey,
    node: NodeId,
    registry: PublicKey,
    genesis: Genesis,
    trust: Trust,
    /// The epochs of a probation that this process has left. They hold nothing of their own.
    abandoned: Range<u64>,
    /// Whether that probation took its counters above the registry's, which only a new boot can undo.
    pub is_astray: bool,
    /// When this node's history last served, if that was after the foundings in the last whole view that it was offered.
    served_since_ms: Option<u64>,
    /// The head at the first confirm of this era or after a silence, which this node must apply before it serves.
    pub first_height: Option<u64>,
    /// The registry's epoch when this node first heard of its term.
    pub term_epoch: u64,
    /// No lower than the term of the head's block. The tree can bring a head before the registry's news of its term.
    head_term: u64,
    /// When the last answered round started.
    pub confirmed_at: Option<Duration>,
    /// The newest term heard of, and the height in its chain that a majority has stored.
    pub stored: (u64, u64),
    pub time: Reckoning,
}

/// What a node knew at some moment. The answer to a later round cannot be behind it, and no view may have dropped it.
pub(crate) struct Known {
    pub memory: Stamp,
    /// Its newest view's.
    pub view: Option<Mark>,
    /// What leads to the disk's keys.
    pub keying: Option<Keying>,
    /// How many guards this process had keys under.
    pub guards: usize,
    /// What the disk's log ended with at the boot.
    pub log_end: Option<Stamp>,
    /// The same by its [note](mark_note), which needs no keys.
    pub noted: Option<Stamp>,
    /// Once the store is open.
    pub store: Option<Stamp>,
}

pub(crate) fn file_key(sealing_key: &SecretKey) -> SecretKey {
    sealing_key.subkey("kedge view file", &[])
}

/// Whether the disk has a view that this platform, in this cluster, did not seal.
pub fn has_foreign_view(disk: &dyn Disk, sealing_key: &SecretKey) -> Result<bool, DiskError> {
    Ok(find_sealed(disk, [VIEW_FILE; 2], &[file_key(sealing_key)])? == Sealed::Strange)
}

impl Knowledge {
    pub fn new(setup: &Setup) -> Self {
        let file_key = file_key(&setup.sealing_key);
        let file =
            KeptFile::<SignedView>::open(VIEW_FILE, &setup.disk, std::slice::from_ref(&file_key));
        let note_keys = [mark_note::file_key(&setup.sealing_key)];
        let noted = KeptFile::open_with(mark_note::read, MARK_FILE, &setup.disk, &note_keys);
        let mut genesis = Genesis::Unknown;
        genesis.learn(file.get().and_then(|it| it.view.secret.anchored_hash()));
        Self {
            stamp: blank(0, 0),
            file,
            genesis,
            unkept: None,
            prepared: None,
            noted: Some(noted),
            is_last_mark_confirmed: false,
            served: None,
            keep_at: Duration::ZERO,
            saved_epoch: 0,
            show_at: Duration::ZERO,
            show_slot_at: Duration::ZERO,
            file_key,
            node: setup.node,
            registry: setup.root.registry,
            trust: Trust::Following,
            abandoned: 0..0,
            is_astray: false,
            served_since_ms: None,
            first_height: None,
            term_epoch: 0,
            head_term: 0,
            confirmed_at: None,
            stored: (0, 0),
            time: Reckoning::default(),
        }
    }

    /// Why it waits for the saved view or the noted mark, which are what shows a rollback.
    pub fn awaited_file_error(&self) -> Option<&DiskError> {
        let noted = self.noted.as_ref().filter(|it| it.is_awaited());
        (self.file.error().filter(|_| self.file.is_awaited())).or_else(|| noted?.error())
    }

    pub fn noted_log_end(&self) -> Option<Stamp> {
        self.note().map(|it| least_stamp_after(&it.header))
    }

    fn note(&self) -> Option<&Noted> {
        self.noted.as_ref()?.get()
    }

    pub fn last_service(&self) -> Option<Service> {
        let noted = |it: &Noted| {
            let (epoch, time_ms) = (it.header.floor, it.origin?.time_ms);
            Some(Service { epoch, time_ms })
        };
        self.served.or_else(|| noted(self.note()?))
    }

    /// What the data folder says comes first, since it says what the data there belongs to.
    pub fn know(&mut self, genesis: Genesis) {
        if self.genesis == Genesis::Unknown {
            self.genesis = genesis;
        }
    }

    /// The disk has this anchored secret, and data under it, whatever its other files said.
    pub fn hold(&mut self, secret: Hash, view: &View) {
        self.genesis = Genesis::Made(secret);
        if view.epoch > 0 {
            self.check_genesis(view);
        }
    }

    fn check_genesis(&mut self, view: &View) -> bool {
        // † In any era: a view without this node's secret must replace neither its view nor its data.
        let is_admitted = self.genesis.admits(&view.secret);
        if !is_admitted {
            tracing::error!(
                known = ?self.genesis,
                said = ?view.secret,
                "the registry does not have this node's master secret: see docs/operate/recovery.md"
            );
            self.trust.refuse(view.era);
        }
        is_admitted
    }

    pub fn signed_view(&self) -> Option<&SignedView> {
        self.file.get()
    }

    /// For a recovery: the newest view that an anchor has borne out, and any newer one. Neither
    /// while a large view was shown a moment ago.
    pub fn views_to_show(&mut self, now: Duration) -> [Option<SignedView>; 2] {
        let Some(newest) = self.newest_view().filter(|_| now >= self.show_at).cloned() else {
            return [None, None];
        };
        self.show_at = now + pause_after(&newest.view);
        if self.unkept.is_none() || self.is_borne_out(&newest.view) {
            return [Some(newest), None];
        }
        [self.file.get().cloned(), Some(newest)]
    }

    /// For a node without a proof. Its view, if that may give it a say: it has undone a server's revocation, or seats a node that is now turned away.
    pub fn view_to_appeal_with(&mut self, refusal: &Refusal, now: Duration) -> Option<SignedView> {
        match refusal {
            Refusal::Revoked => self.view_with_a_restoration(now),
            Refusal::Rejected(_) if !refusal.is_stranger() && now >= self.show_slot_at => {
                self.show_slot_at = now + SHOW_SLOT_EVERY;
                let [view, _] = self.views_to_show(now);
                view
            }
            _ => None,
        }
    }

    fn view_with_a_restoration(&mut self, now: Duration) -> Option<SignedView> {
        let [view, _] = self.views_to_show(now);
        let may_concern_it = |subject: &Subject| match subject {
            Subject::Node(node) => *node == self.node,
            other => matches!(other, Subject::Issuer(_) | Subject::Release(_)),
        };
        view.filter(|it| {
            let mut words = it.view.policy.standings.iter();
            words.any(|(subject, word)| !word.revoked && may_concern_it(subject))
        })
    }

    fn newest_view(&self) -> Option<&SignedView> {
        self.unkept.as_ref().or(self.file.get())
    }

    pub fn view_mark(&self) -> Option<Mark> {
        self.newest_view().map(|it| it.view.mark())
    }

    pub fn trust(&self) -> &Trust {
        &self.trust
    }

    /// Whether the registry's last word was that another node has objected.
    pub fn note_dispute(&mut self, is_disputed: bool) {
        self.trust.hear(is_disputed);
    }

    pub fn is_rolled_back(&self) -> bool {
        self.trust.caught_in().is_some()
    }

    pub fn objection(&self) -> Option<Mark> {
        (self.trust.objection()).map(|it| it.seen.dated(self.served_since_ms))
    }

    /// For a node without a slot, which leaves the check to the registry.
    pub fn marks_to_tell(&self, known: &Known, stays_out: bool) -> Vec<Mark> {
        // † One that is turned away will see no view, so the registry must compare that time with its foundings.
        let served = (self.last_service()).filter(|_| stays_out);
        let served_ms = served.map(|it| it.time_ms.min(MAX_FOUNDING_BY_CLOCK));
        let marks = self.marks(known).filter(|it| it.epoch > 0);
        marks
            .map(|it| it.dated(self.served_since_ms.max(served_ms)))
            .collect()
    }

    pub fn on_offered(&mut self, update: Option<&ViewUpdate>) {
        if let Some(ViewUpdate::Whole(signed)) = update {
            let saved = self.file.get().map(|it| &*it.view);
            // † Its branch may be older than the founding, and its view may be lost.
            let served = self.last_service();
            self.served_since_ms = signed.view.later_service(saved, served);
        }
    }

    /// † Gives a registry that was caught out a new hearing once it has its true disks again. Only branches can show that.
    pub fn reconsider(&mut self, stamp: &Stamp, update: Option<&ViewUpdate>, own: &View) {
        let Some((era, objection)) = self.trust.caught_in().zip(self.trust.objection()) else {
            return;
        };
        let offered = match update {
            Some(ViewUpdate::Whole(signed)) => &*signed.view,
            _ => own,
        };
        if !are_near(offered.epoch, stamp.epoch) || offered.epoch == 0 {
            return;
        }
        let seen = objection.seen.dated(self.served_since_ms);
        let is_given_up = offered.is_stranger(&self.node, &seen, &objection.line);
        let has_it = !stamp.mark().is_behind(&seen) && !offered.has_dropped(&seen);
        if has_it && !is_given_up && self.genesis.admits(&offered.secret) {
            tracing::info!(?seen, "the registry has again what it had forgotten");
            self.trust = Trust::Following;
        } else {
            self.trust.object(era, objection.clone(), is_given_up);
        }
    }

    /// † Whether a confirmed stamp may be believed, given what was known when its round started.
    pub fn check(&mut self, stamp: &Stamp, known: &Known) -> bool {
        if self.awaited_file_error().is_some() {
            return false;
        }
        if let Some(seen) = self.marks(known).find(|seen| stamp.mark().is_behind(seen)) {
            let (line, is_given_up) = (Vec::new(), matches!(self.trust, Trust::Stranger { .. }));
            self.object(stamp.era, Objection { seen, line }, is_given_up);
        }
        if self.trust.caught_in().is_some_and(|era| stamp.era > era) {
            self.trust = Trust::Following;
        }
        !self.is_rolled_back()
    }

    /// † Whether the view descends from all that is `known` by now. Higher numbers don't show that.
    pub fn check_descent(&mut self, view: &View, known: &Known) -> bool {
        if let Some(seen) = self.marks(known).find(|seen| view.has_dropped(seen)) {
            self.object_to(view, seen, Vec::new());
        } else if let Some((seen, line)) = self.given_up_admins(view, known) {
            self.object_to(view, seen, line);
        }
        !self.is_rolled_back()
    }

    fn given_up_admins(&self, view: &View, known: &Known) -> Option<(Mark, Vec<Succession>)> {
        let own = self.newest_view().map(|it| &it.view);
        let own =
            (own.filter(|it| it.era < view.era)).map(|it| (it.mark(), &it.policy.successions));
        let noted = (known.keying.as_ref()).map(|it| (it.given_at, &it.successions));
        let mut lines = own.into_iter().chain(noted);
        let (seen, line) = lines.find(|(seen, line)| view.has_given_up_admins(seen, line))?;
        Some((seen, line.clone()))
    }

    /// † Whether a view that is no older than its round leads to the disk's keys, or has given them up.
    /// Their note may be all that is left of the order that made them.
    pub fn check_keys(&mut self, view: &View, known: &Known) -> bool {
        let lacked = (known.keying.as_ref()).filter(|it| !it.is_in(view));
        let is_forgotten = |it: &Mark| it.epoch > view.epoch || view.has_dropped(it);
        if let Some(seen) = lacked.map(|it| it.given_at).filter(is_forgotten) {
            self.object_to(view, seen, Vec::new());
        }
        !self.is_rolled_back()
    }

    fn place(&self, seen: Mark, known: &Known) -> Mark {
        let seen = self.newest_view().map_or(seen, |own| own.view.place(seen));
        let seen = known.keying.as_ref().map_or(seen, |it| it.place(seen));
        let note = self
            .note()
            .filter(|it| are_near(it.header.floor, seen.epoch));
        let founding = seen.founding.or_else(|| Some(note?.origin?.founding));
        Mark { founding, ..seen }
    }

    fn marks(&self, known: &Known) -> impl Iterator<Item = Mark> + use<> {
        // The saved view may have been read since.
        let saved = self.file.get().filter(|_| self.first_height.is_none());
        let is_kept = |epoch: u64| !self.abandoned.contains(&epoch);
        let memory = Some(known.memory).filter(|it| is_kept(it.epoch));
        let stamps = [memory, known.log_end, known.noted, known.store];
        let stamps = stamps.map(|it| it.map(|it| self.place(it.mark(), known)));
        let served_ms = self.served_since_ms;
        let stamps = stamps
            .into_iter()
            .flatten()
            .map(move |it| it.dated(served_ms));
        stamps
            .chain(known.view.filter(|it| is_kept(it.epoch)))
            .chain(saved.map(|it| it.view.mark()))
    }

    /// A joiner that refuses loses its slot, and may get no further view to tell that it is a stranger.
    fn object_to(&mut self, view: &View, seen: Mark, line: Vec<Succession>) {
        let is_given_up = view.is_stranger(&self.node, &seen.dated(self.served_since_ms), &line);
        self.object(view.era, Objection { seen, line }, is_given_up);
    }

    fn object(&mut self, era: u32, objection: Objection, is_given_up: bool) {
        if !self.is_rolled_back() {
            tracing::error!(
                era,
                seen = ?objection.seen,
                "the registry has been rolled back, or has given up this node's history"
            );
        }
        self.trust.object(era, objection, is_given_up);
    }

    /// Returns the view that `update` leads to, if that is newer than this node's and truly sealed.
    pub fn next_view(
        &mut self,
        update: ViewUpdate,
        known: &Known,
        cx: &Context,
    ) -> Option<Arc<View>> {
        let is_whole = matches!(update, ViewUpdate::Whole(_));
        let prepared = (self.prepared.take())
            .filter(|(base, next)| Arc::ptr_eq(base, &cx.view) && next.seal == *update.seal());
        let signed = prepared.map_or_else(|| update.applied_to(&cx.view), |it| Some(it.1))?;
        if signed.view.epoch <= cx.view.epoch {
            return None;
        }
        let seal = signed.seal.verify(&self.registry, &cx.cluster).ok()?;
        let is_sealed = *seal == signed.view.seal();
        if is_sealed && !self.check_descent(&signed.view, known) {
            return None;
        }
        // † Changes that lead from this node's view to another than the sealed one are from a fork.
        if !is_sealed || self.is_retold(&signed.view, is_whole, cx) {
            tracing::error!(
                epoch = seal.epoch,
                is_sealed,
                "the registry has been rolled back"
            );
            self.trust.refuse(signed.view.era);
            return None;
        }
        if !self.check_genesis(&signed.view) {
            return None;
        }
        self.genesis.learn(signed.view.secret.anchored_hash());
        let view = signed.view.clone();
        self.unkept = Some(signed);
        Some(view)
    }

    /// † A node that lags may have heard old disks, which no majority followed. Only what they began with, and any
    /// revocation, is worth an objection.
    pub fn leave_probation_for(&mut self, stamp: &Stamp, new: &View) {
        if let Some((own, first)) = self.probation()
            && (new.era > own.era
                || !(new.has_been_on(own.epoch) || stamp.mark().is_behind(&first.after)))
            && !new.has_dropped(&own.place(first.after))
            && new.keeps_revocations_of(own)
        {
            self.abandoned = first.epoch..own.epoch + 1;
            if self.objects_with_a_probation() && self.genesis.admits(&new.secret) {
                self.trust = Trust::Following;
            }
        }
    }

    /// Its newest view, if no block is known to have followed the cold start that this names.
    fn probation(&self) -> Option<(&View, &Branch)> {
        let own = &self.unkept.as_ref()?.view;
        Some((own, own.branches.on_probation(self.stamp.head.height)?))
    }

    /// Only a whole view can show whether that is worth telling.
    pub fn objects_with_a_probation(&self) -> bool {
        (self.probation().zip(self.trust.objection()))
            .is_some_and(|((own, first), it)| (first.epoch..=own.epoch).contains(&it.seen.epoch))
    }

    /// Within an era, no process takes a lower epoch or term.
    pub fn can_count_on(&mut self, stamp: &Stamp) -> bool {
        let own = self.newest_view().map(|it| &it.view);
        let own = own.filter(|it| self.abandoned.contains(&it.epoch));
        self.is_astray = own.is_some_and(|it| stamp.epoch < it.branches.since_epoch())
            || (self.abandoned.contains(&self.stamp.epoch) && stamp.is_behind(&self.stamp));
        !self.is_astray
    }

    /// Whether a view cannot follow from the last one seen, although its epoch is higher: it has
    /// lost a revocation, or it seats this boot in an epoch that an earlier boot had already seen.
    fn is_retold(&self, view: &View, is_whole: bool, cx: &Context) -> bool {
        let is_first = cx.view.epoch == 0;
        let seen = match self.signed_view() {
            Some(kept) if is_first => &kept.view,
            _ => &cx.view,
        };
        let is_seated_early = || {
            view.seat_of(&cx.me)
                .is_some_and(|seat| view.seated_since(seat, seen.epoch))
        };
        let is_forgetful = || is_whole && !view.keeps_revocations_of(seen);
        view.era == seen.era && (is_forgetful() || (is_first && is_seated_early()))
    }

    /// Takes the newer parts of a committed stamp of the view's era.
    pub fn merge(&mut self, news: &Stamp) {
        // That probation may yet be borne out.
        if are_near(news.epoch, self.abandoned.end) {
            self.abandoned = 0..0;
        }
        if self.first_height.is_none() || news.era > self.stamp.era {
            (self.stamp, self.first_height) = (*news, Some(news.head.height));
            self.stored = (news.term, news.stored);
            return;
        }
        if news.term > self.stamp.term {
            (self.stamp.term, self.stamp.sequencer) = (news.term, news.sequencer);
            self.term_epoch = news.epoch;
        }
        self.stamp.time_ms = self.stamp.time_ms.max(news.time_ms);
        (self.stamp.epoch, self.stamp.leader) = (self.stamp.epoch.max(news.epoch), news.leader);
        if news.stored > self.stamp.stored {
            let (epoch, time_ms) = (news.epoch, news.time_ms);
            (self.stamp.stored, self.served) = (news.stored, Some(Service { epoch, time_ms }));
        }
        self.on_anchored(news.term, news.head);
        self.on_stored(news.term, news.stored);
    }

    /// Cluster time falls when the registry corrects it. Only a confirm can tell that from old news.
    pub fn correct_time(&mut self, confirmed: &Stamp, known: &Stamp) {
        if confirmed.time_ms < known.time_ms {
            self.stamp.time_ms = confirmed.time_ms;
        }
    }

    pub fn on_anchored(&mut self, term: u64, head: Head) {
        // † A node can follow a view, and so hear its peers, before it takes a stamp of that view's era. Beside an
        // earlier stamp's numbers, this head would pass for one that the registry has lost.
        let has_stamp = self.first_height.is_some()
            && (self.newest_view()).is_none_or(|it| it.view.era <= self.stamp.era);
        if has_stamp && head > self.stamp.head {
            (self.head_term, self.stamp.head) = (term, head);
        }
    }

    /// For a recovery, which judges the head by its term. `None` before the first confirm.
    pub fn testimony(&self) -> Option<Stamp> {
        let term = self.stamp.term.max(self.head_term);
        self.first_height.map(|_| Stamp { term, ..self.stamp })
    }

    pub fn on_stored(&mut self, term: u64, height: u64) {
        self.stored = self.stored.max((term, height));
    }

    pub fn hears_registry(&self, cx: &mut Context) -> bool {
        self.confirmed_at
            .is_some_and(|at| !cx.due(at + MAX_REGISTRY_SILENCE))
    }

    pub fn is_out_of_touch(&self, now: Duration) -> bool {
        self.confirmed_at.is_none_or(|at| now >= at + OUT_OF_TOUCH)
    }

    /// A node that was cut off refuses until it has caught up, since its reads would only wait for that.
    pub fn on_confirmed(&mut self, known: &Known, round_started_at: Duration, now: Duration) {
        if known.noted == self.noted_log_end() {
            self.served = self.last_service();
            self.is_last_mark_confirmed |= (known.noted.zip(self.file.get()))
                .is_some_and(|(noted, saved)| noted.is_of_last_boot(&self.node, &saved.view));
            self.noted.take_if(|it| !it.is_unread());
        }
        let last = self.confirmed_at.replace(round_started_at);
        if last.is_some_and(|at| now >= at + MAX_REGISTRY_SILENCE) {
            self.first_height = Some(self.stamp.head.height);
        }
    }

    /// How much longer this node may serve without news.
    pub fn good_for(&self, now: Duration) -> Duration {
        self.confirmed_at.map_or(Duration::ZERO, |at| {
            (at + MAX_REGISTRY_SILENCE).saturating_sub(now)
        })
    }

    pub fn on_kept(&mut self, result: Result<(), DiskError>, now: Duration) {
        self.file.on_kept(result, now);
        if let Some(saved) = self.file.get().filter(|_| self.file.is_durable()) {
            self.saved_epoch = saved.view.epoch;
        }
    }

    /// † Reboots raise a rolled-back registry's epoch too. Only a new anchor shows that a majority
    /// still follows it, so until then its view must not replace the one that `recover` needs.
    fn is_borne_out(&self, view: &View) -> bool {
        let has_history = self.stamp.head.height > 0
            || self.file.is_unread()
            || (self.signed_view()).is_some_and(|kept| kept.view.secret.is_anchored());
        let has_anchor = match view.branches.last() {
            Some(branch) => {
                self.stamp.era == view.era && self.stamp.stored > branch.after.head.height
            }
            // A registry that has never started cold has not gone back.
            None => self.stamp.stored > 0 || !has_history,
        };
        has_anchor && !self.is_rolled_back()
    }

    pub fn advance(&mut self, cx: &mut Context) {
        if let Some(noted) = self.noted.as_mut().filter(|it| it.is_unread()) {
            noted.retry(cx);
        }
        (cx.proofs).on_noted(self.note().and_then(|it| it.proof.as_deref()));
        if self.file.retry(cx) {
            // Whatever hid the view until now may have hidden that too.
            self.noted.iter_mut().for_each(KeptFile::look_again);
            let secret = self
                .file
                .get()
                .and_then(|it| it.view.secret.anchored_hash());
            self.genesis = secret.map_or(self.genesis, Genesis::Made);
        }
        let may_keep = (self.unkept.as_ref()).is_some_and(|it| self.is_borne_out(&it.view));
        // Neither a storm of revocations nor routine orders beside a long list may keep the disk busy.
        let may_wait = |new: &View| {
            self.file.get().is_some_and(|SignedView { view, .. }| {
                let (old_policy, policy) = (&view.policy, &new.policy);
                (
                    view.era,
                    &view.slots,
                    &old_policy.standings,
                    &old_policy.admins,
                ) == (new.era, &new.slots, &policy.standings, &policy.admins)
                    && (old_policy.revoked_clients != policy.revoked_clients
                        || pause_after(new) >= LONG_PAUSE)
            })
        };
        let only_ends_tokens = |new: &View| {
            self.file.get().is_some_and(|SignedView { view, .. }| {
                (view.era, view.policy_epoch, &view.slots, &view.branches)
                    == (new.era, new.policy_epoch, &new.slots, &new.branches)
                    && view.ended_tokens != new.ended_tokens
            })
        };
        let mut is_due = |new: &View| match only_ends_tokens(new) {
            true => cx.due(self.keep_at + ENDED_TOKENS_PAUSE),
            false => !may_wait(new) || cx.due(self.keep_at),
        };
        if let Some(signed) = (self.unkept).take_if(|new| may_keep && is_due(&new.view)) {
            self.keep_at = cx.now + pause_after(&signed.view);
            self.file.set(Some(signed));
        }
        self.file.advance(&self.file_key, cx);
    }
}

/// The least that an honest registry can say to a node whose disk has applied this header.
pub(crate) fn least_stamp_after(header: &Header) -> Stamp {
    Stamp {
        term: header.term,
        head: header.head(),
        ..blank((header.version >> ERA_SHIFT) as u32, header.floor)
    }
}

fn pause_after(view: &View) -> Duration {
    let bytes = view
        .policy
        .revoked_client_bytes()
        .saturating_sub(CHEAP_VIEW_BYTES);
    Duration::from_millis(bytes as u64 / WHOLE_VIEW_BYTES_A_MS)
}

fn blank(era: u32, epoch: u64) -> Stamp {
    Stamp {
        era,
        epoch,
        term: 0,
        sequencer: None,
        head: Header::genesis().head(),
        stored: 0,
        time_ms: 0,
        leader: 0,
    }
}
