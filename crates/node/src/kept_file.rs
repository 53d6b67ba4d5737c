//! A sealed file that is put back when the host changes it.

use std::{
    sync::{Arc, mpsc},
    time::Duration,
};

use kedge_core::{crypto::SecretKey, wire};
use kedge_store::{Disk, DiskError};
use serde::{Serialize, de::DeserializeOwned};

use crate::{context::Context, job::Work, sealed_files};

const CHECK_PERIOD: Duration = Duration::from_secs(5);
const RETRY: Duration = Duration::from_millis(500);
/// After this many failures in a row, the cause may be a bad sector, which waiting does not mend.
const WORN_AFTER: u32 = 10;

/// With the key that it is sealed under.
type Found<T> = Result<Option<(T, Option<SecretKey>)>, DiskError>;

type Read<T> = fn(&dyn Disk, &str, &[SecretKey]) -> Result<Option<T>, DiskError>;

pub(crate) struct KeptFile<T> {
    name: &'static str,
    read: Read<T>,
    disk: Arc<dyn Disk>,
    /// All under which this node may have sealed it, newest last.
    keys: Vec<SecretKey>,
    sealed_with: Option<SecretKey>,
    value: Option<Arc<T>>,
    /// Whether `value` has changed since the last job started.
    changed: bool,
    running: bool,
    durable: bool,
    error: Option<DiskError>,
    /// In a row.
    failures: u32,
    /// Whether no read has told what the file holds, and nothing has taken its place.
    is_unread: bool,
    was_set: bool,
    /// From the job that reads it again.
    reread: Option<mpsc::Receiver<Found<T>>>,
    next_check: Duration,
}

impl<T: Serialize + DeserializeOwned + Send + Sync + 'static> KeptFile<T> {
    pub fn open(name: &'static str, disk: &Arc<dyn Disk>, keys: &[SecretKey]) -> Self {
        Self::open_with(sealed_files::read, name, disk, keys)
    }

    /// For a file of another layout, which is only read through this.
    pub fn open_with(
        read: Read<T>,
        name: &'static str,
        disk: &Arc<dyn Disk>,
        keys: &[SecretKey],
    ) -> Self {
        let mut file = Self {
            name,
            read,
            disk: disk.clone(),
            keys: keys.to_vec(),
            sealed_with: None,
            value: None,
            changed: false,
            running: false,
            durable: false,
            error: None,
            failures: 0,
            is_unread: true,
            was_set: false,
            reread: None,
            next_check: Duration::ZERO,
        };
        file.look_again();
        file
    }

    fn find(read: Read<T>, disk: &dyn Disk, name: &str, keys: &[SecretKey]) -> Found<T> {
        let opens = |key: &&SecretKey| {
            let alone = || read(disk, name, std::slice::from_ref(key));
            keys.len() == 1 || matches!(alone(), Ok(Some(_)))
        };
        Ok(read(disk, name, keys)?.map(|value| (value, keys.iter().rfind(opens).cloned())))
    }

    fn take(&mut self, found: Found<T>) {
        self.note(found.as_ref().err().cloned());
        self.is_unread = found.is_err();
        if let Ok(Some((value, key))) = found {
            (self.value, self.sealed_with) = (Some(Arc::new(value)), key);
            self.next_check = Duration::ZERO;
        }
    }

    fn note(&mut self, error: Option<DiskError>) {
        if let Some(error) = error.as_ref().filter(|_| self.failures == 0) {
            tracing::warn!("tries the file `{}` again, since {error}", self.name);
        }
        self.failures = error
            .as_ref()
            .map_or(0, |_| self.failures.saturating_add(1));
        self.error = error;
    }

    /// Whether it may have a value that could not be read yet.
    pub fn is_unread(&self) -> bool {
        self.is_unread
    }

    /// Whether it is unread, and that may well pass.
    pub fn is_awaited(&self) -> bool {
        self.is_unread && self.failures <= WORN_AFTER
    }

    /// Reads it again until it has a value, since a disk can also give wrong bytes for a while. Returns whether it found it now.
    pub fn retry(&mut self, cx: &mut Context) -> bool {
        if self.value.is_some() || self.was_set {
            return false;
        }
        let period = if self.is_unread { RETRY } else { CHECK_PERIOD };
        if let Some(reread) = &self.reread {
            if let Ok(found) = reread.try_recv() {
                self.reread = None;
                self.take(found);
            }
        } else if cx.every(&mut self.next_check, period) {
            // A mount that hangs must not stop the protocol's thread, which derives need.
            let (sender, receiver) = mpsc::channel();
            let (disk, name, keys) = (self.disk.clone(), self.name, self.keys.clone());
            let read = self.read;
            self.reread = Some(receiver);
            cx.start(Work::Reread(Box::new(move || {
                _ = sender.send(Self::find(read, &*disk, name, &keys))
            })));
        }
        self.value.is_some()
    }

    /// Looks again, if it has found nothing and these are more keys. Returns whether it found it now.
    pub fn try_keys(&mut self, keys: &[SecretKey]) -> bool {
        if self.value.is_some() || self.changed || self.running || keys.len() <= self.keys.len() {
            return false;
        }
        *self = Self::open_with(self.read, self.name, &self.disk, keys);
        self.value.is_some()
    }

    pub fn look_again(&mut self) {
        self.take(Self::find(self.read, &*self.disk, self.name, &self.keys));
    }

    pub fn get(&self) -> Option<&T> {
        self.value.as_deref()
    }

    pub fn set(&mut self, value: Option<T>) {
        (self.value, self.changed, self.durable) = (value.map(Arc::new), true, false);
        (self.is_unread, self.was_set) = (false, true);
    }

    pub fn is_durable(&self) -> bool {
        self.durable
    }

    pub fn error(&self) -> Option<&DiskError> {
        self.error.as_ref()
    }

    pub fn on_kept(&mut self, result: Result<(), DiskError>, now: Duration) {
        self.running = false;
        self.note(result.err());
        self.durable = self.error.is_none() && !self.changed;
        self.next_check = now
            + if self.error.is_some() {
                RETRY
            } else {
                CHECK_PERIOD
            };
    }

    /// The one that it is sealed under, if it was found.
    pub fn found_with(&self) -> Option<&SecretKey> {
        self.sealed_with.as_ref()
    }

    pub fn advance(&mut self, key: &SecretKey, cx: &mut Context) {
        if (self.sealed_with.as_ref()).is_some_and(|it| it.expose() != key.expose()) {
            self.next_check = Duration::ZERO;
        }
        let to_check = self.value.is_some() || (self.error.is_some() && !self.is_unread);
        if self.running || !(self.changed || (to_check && cx.due(self.next_check))) {
            return;
        }
        (self.running, self.changed) = (true, false);
        self.sealed_with = Some(key.clone());
        if self
            .keys
            .last()
            .is_none_or(|last| last.expose() != key.expose())
        {
            self.keys.push(key.clone());
        }
        let (value, seed) = (self.value.clone(), cx.fresh_seed());
        cx.start(Work::Keep {
            disk: self.disk.clone(),
            name: self.name,
            keys: self.keys.clone(),
            encode: Box::new(move || wire::encode(&value.as_deref())),
            was_durable: self.durable,
            is_worn: self.failures > WORN_AFTER,
            seed,
        });
    }
}
