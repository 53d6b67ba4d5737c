//! How one write changes a secret's record.

use kedge_core::{
    log::{Details, Record, Revision, Settings, ValueRef},
    revise::{Amendment, Copied, KEPT_BY_PUT, MAX_KEPT, SettingsChange, kept},
    stages::Note,
};

const MAX_SKEW_S: u32 = 4;

/// Roughly what each kept revision adds to a block.
pub(super) const REVISION_BYTES: usize = 40;

/// A record that already has the version of the effect that is being made.
pub(super) struct Edit {
    pub record: Record,
    pub now_s: u32,
    /// The app's [`Quota::versions`](kedge_core::policy::Quota::versions).
    pub usual: u32,
    /// What its labels say.
    pub note: Note,
    /// The numbers of revisions that stay, on top of the number that is kept.
    pub spared: Vec<u64>,
}

impl Edit {
    /// A put keeps the previous value, whatever the settings say.
    pub fn put(&mut self, value: ValueRef, app: Settings) {
        self.count(value, self.kept(app).max(KEPT_BY_PUT));
    }

    pub fn add(&mut self, value: ValueRef, app: Settings) {
        self.details();
        self.count(value, self.kept(app));
    }

    /// Heeds the stages in the record's labels, which are these.
    pub fn heed(&mut self, labels: &[u8]) {
        self.note = Note::of(labels).unwrap_or_default();
        // † A version that has a stage outlasts every writer's puts.
        self.spared = self.note.staying().take(Amendment::MAX_SPARED).collect();
    }

    pub fn relabel(&mut self, labels: &[u8], stored: Option<ValueRef>) {
        self.details().labels = stored;
        self.heed(labels);
    }

    /// Call it last. To watchers and to conditions, a change in what a read gives is a delete or a put like any other.
    pub fn mark_change(&mut self, old: Option<&Record>) {
        let shown = |record: &Record| record.current()?.value;
        // † Or a secret could come or go with no new version, and no watch would tell.
        if old.and_then(shown) != shown(&self.record)
            && let Some(newest) = self.record.revisions.last_mut()
        {
            newest.version = self.record.version;
        }
    }

    /// Drops the oldest revision that a put need not keep. Says whether there was one.
    pub fn drop_oldest(&mut self) -> bool {
        let revisions = &mut self.record.revisions;
        let older = &revisions[..revisions.len().saturating_sub(KEPT_BY_PUT as usize)];
        let at = older
            .iter()
            .position(|it| !self.spared.contains(&it.number));
        at.map(|at| revisions.remove(at)).is_some()
    }

    /// Whether it keeps the app's usual number, since no setting names one.
    pub fn keeps_as_room_allows(&self, app: Settings) -> bool {
        let own = self.record.details.as_ref().map(|it| it.settings.keep);
        self.usual > 0 && own.unwrap_or(0).max(app.keep) == 0
    }

    /// See [`Details::reserved_bytes`].
    pub fn bytes_to_reserve(&self) -> u32 {
        let newest = self
            .record
            .revisions
            .iter()
            .rev()
            .take(KEPT_BY_PUT as usize);
        let staged = newest.filter(|it| self.note.staying().any(|number| number == it.number));
        staged.map(Revision::bytes_when_older).sum::<u64>() as u32
    }

    pub fn newest_number(&self) -> u64 {
        self.record.revisions.last().map_or(0, |it| it.number)
    }

    /// Changes the revisions with these numbers that are not destroyed.
    pub fn change(&mut self, numbers: &[u64], change: impl Fn(&mut Revision)) {
        let revisions = &mut self.record.revisions;
        for number in numbers {
            if let Ok(at) = revisions.binary_search_by_key(number, |it| it.number)
                && revisions[at].value.is_some()
            {
                change(&mut revisions[at]);
            }
        }
        self.details();
    }

    pub fn hide(&mut self, numbers: &[u64]) {
        let now_s = self.now_s;
        self.change(numbers, |it| {
            let deleted_s = it.deleted_s.filter(|it| *it != Copied::UNFINISHED);
            it.deleted_s = deleted_s.or(Some(now_s));
        });
    }

    pub fn configure(&mut self, change: SettingsChange) -> &mut Details {
        let details = self.details();
        let settings = &mut details.settings;
        settings.keep = change.keep.unwrap_or(settings.keep);
        settings.must_follow = change.must_follow.unwrap_or(settings.must_follow);
        details
    }

    /// Puts a deleted value where its old version belongs, and under that number if it is free.
    pub fn adopt(&mut self, version: u64, value: ValueRef) {
        self.details();
        let last_place = self.record.revisions.len() - usize::from(self.record.current().is_some());
        let revisions = &mut self.record.revisions;
        let later = revisions.iter().position(|it| it.version > version);
        let adopted = Revision {
            number: version,
            version,
            deleted_s: Some(self.now_s),
            ..Revision::plain(value)
        };
        revisions.insert(later.unwrap_or(last_place).min(last_place), adopted);
        let mut least = 1;
        for revision in revisions {
            revision.number = revision.number.max(least);
            least = revision.number + 1;
        }
    }

    fn count(&mut self, value: ValueRef, kept: u32) {
        let revision = next_revision(self.record.revisions.last(), value, self.now_s);
        self.push(revision, kept);
        let needed = self.bytes_to_reserve();
        if let Some(details) = &mut self.record.details {
            details.updated_s = revision.created_s;
            details.reserved_bytes = details.reserved_bytes.min(needed);
        }
    }

    fn push(&mut self, revision: Revision, kept: u32) {
        let revisions = &mut self.record.revisions;
        let kept = (kept as usize).min(MAX_KEPT as usize - self.spared.len());
        let dropped = revisions.drain(..(revisions.len() + 1).saturating_sub(kept));
        // Making room first keeps two revisions off the heap.
        let spared = Vec::from_iter(dropped.filter(|it| self.spared.contains(&it.number)));
        revisions.insert_many(0, spared);
        revisions.push(revision);
    }

    fn kept(&self, app: Settings) -> u32 {
        let own = self.record.details.as_ref().map(|it| it.settings.keep);
        kept(own, app, self.usual)
    }

    fn details(&mut self) -> &mut Details {
        let revisions = &self.record.revisions;
        let time = |revision: Option<&Revision>| revision.map_or(self.now_s, |it| it.created_s);
        self.record.details.get_or_insert_with(|| {
            Box::new(Details {
                created_s: time(revisions.first()),
                updated_s: time(revisions.last()),
                ..Details::default()
            })
        })
    }
}

pub(super) fn next_revision(newest: Option<&Revision>, value: ValueRef, now_s: u32) -> Revision {
    // Sequencers' times differ a little. A date that is further ahead came from a time that was since set back.
    let before_s = newest
        .map(|it| it.created_s)
        .filter(|it| it.saturating_sub(now_s) <= MAX_SKEW_S);
    Revision {
        number: newest.map_or(0, |it| it.number) + 1,
        created_s: now_s.max(before_s.unwrap_or(0)),
        ..Revision::plain(value)
    }
}
