//! The file that says [what leads to this disk's keys](kedge_core::keying).

use std::time::Duration;

use kedge_core::{crypto::SecretKey, keying::Keying};
use kedge_store::DiskError;

use super::disk_keys::DiskKeys;
use crate::{Setup, context::Context, kept_file::KeptFile, mark_note, sealed_files::KEYS_FILE};

pub(crate) struct KeyNote {
    file: KeptFile<Keying>,
    file_key: SecretKey,
    /// The copy beside the [noted mark](mark_note), in case the file is lost.
    spare: Option<Keying>,
    /// Whether the file has changed, and is not yet on the disk.
    is_due: bool,
}

impl KeyNote {
    pub fn new(setup: &Setup) -> Self {
        let file_key = setup.sealing_key.subkey("kedge key note", &[]);
        let spare = mark_note::read_keying(&*setup.disk, &mark_note::file_key(&setup.sealing_key));
        Self {
            spare: spare.ok().flatten().filter(|it| !it.is_first()),
            file: KeptFile::open(KEYS_FILE, &setup.disk, std::slice::from_ref(&file_key)),
            file_key,
            is_due: false,
        }
    }

    pub fn get(&self) -> Option<&Keying> {
        self.file.get().or(self.spare.as_ref())
    }

    /// Whether it may say something that could not be read yet.
    pub fn is_awaited(&self) -> bool {
        self.file.is_awaited()
    }

    /// Whether the disk may have files under keys that this process lacks.
    pub fn is_ahead_of(&self, keys: &DiskKeys) -> bool {
        self.is_awaited() || self.get().is_some_and(|it| !keys.has(it))
    }

    pub fn set(&mut self, keying: Keying, cx: &mut Context) {
        self.file.set(Some(keying));
        self.is_due = true;
        self.advance(cx);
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
        // † Whatever is written under a key that nothing on the disk leads to may never open again.
        cx.hold_writes(self.is_due);
        self.file.advance(&self.file_key, cx);
    }
}
