//! The file that says [what leads to this disk's keys](kedge_core::keying).

use std::{sync::Arc, time::Duration};

use kedge_core::{crypto::SecretKey, keying::Keying, view::View};
use kedge_store::{Disk, DiskError};

use super::disk_keys::DiskKeys;
use crate::{
    Setup, aside::set_all_aside, context::Context, kept_file::KeptFile, sealed_files::KEYS_FILE,
};

pub(crate) struct KeyNote {
    file: KeptFile<Keying>,
    file_key: SecretKey,
    disk: Arc<dyn Disk>,
    /// For all that this process has been given.
    given: Option<Keying>,
    /// Whether the file has changed, and is not yet on the disk.
    is_due: bool,
}

impl KeyNote {
    pub fn new(setup: &Setup) -> Self {
        let file_key = setup.sealing_key.subkey("kedge key note", &[]);
        Self {
            file: KeptFile::open(KEYS_FILE, &setup.disk, std::slice::from_ref(&file_key)),
            file_key,
            disk: setup.disk.clone(),
            given: None,
            is_due: false,
        }
    }

    pub fn get(&self) -> Option<&Keying> {
        self.file.get()
    }

    pub fn add(&mut self, keying: &Keying) {
        if !keying.is_first() {
            self.given = Some(
                self.given
                    .take()
                    .unwrap_or_else(|| keying.clone())
                    .and(keying),
            );
        }
    }

    /// Whether the disk may have files under keys that this process lacks.
    pub fn is_ahead_of(&self, keys: &DiskKeys) -> bool {
        self.file.is_awaited() || self.get().is_some_and(|it| !keys.has(it))
    }

    /// The view has been checked against `checked`. If it lacks those keys, the admins have given them up.
    pub fn settle(&mut self, checked: &Keying, view: &View, keys: &DiskKeys) {
        if self.get() == Some(checked) && !checked.is_in(view) && !keys.has(checked) {
            match set_all_aside(&*self.disk, view.era) {
                Ok(()) => self.set(Keying::of(view)),
                Err(error) => tracing::warn!("cannot set its data aside, and waits: {error}"),
            }
        }
    }

    fn set(&mut self, keying: Keying) {
        self.file.set(Some(keying));
        self.is_due = true;
    }

    /// Why the disk can't be written yet.
    pub fn obstacle(&self) -> Option<&DiskError> {
        (self.file.error()).filter(|_| self.is_due)
    }

    pub fn on_kept(&mut self, result: Result<(), DiskError>, now: Duration) {
        self.file.on_kept(result, now);
        self.is_due &= !self.file.is_durable();
    }

    pub fn advance(&mut self, cx: &mut Context) {
        self.file.retry(cx);
        let is_noted = |given: &&Keying| self.get().is_some_and(|it| it.covers(given));
        let news = self.given.as_ref().filter(|it| !is_noted(it));
        let is_held_up = news.is_some() && self.file.is_awaited();
        if let Some(news) = news.filter(|_| !is_held_up) {
            self.set(self.get().unwrap_or(news).clone().and(news));
        }
        // † Whatever is written under a key that nothing on the disk leads to may never open again.
        cx.hold_writes(self.is_due || is_held_up);
        self.file.advance(&self.file_key, cx);
    }
}
