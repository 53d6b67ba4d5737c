//! A sealed file that is put back when the host changes it.

use std::{sync::Arc, time::Duration};

use kedge_core::{crypto::SecretKey, wire};
use kedge_store::{Disk, DiskError};
use serde::{Serialize, de::DeserializeOwned};

use crate::{context::Context, job::Work, sealed_files::read};

const CHECK_PERIOD: Duration = Duration::from_secs(5);
const RETRY: Duration = Duration::from_millis(500);

pub(crate) struct KeptFile<T> {
    name: &'static str,
    disk: Arc<dyn Disk>,
    /// All under which this node may have sealed it, newest last.
    keys: Vec<SecretKey>,
    value: Option<Arc<T>>,
    /// Whether `value` has changed since the last job started.
    changed: bool,
    running: bool,
    durable: bool,
    error: Option<DiskError>,
    next_check: Duration,
}

impl<T: Serialize + DeserializeOwned + Send + Sync + 'static> KeptFile<T> {
    pub fn open(name: &'static str, disk: &Arc<dyn Disk>, keys: &[SecretKey]) -> Self {
        Self {
            name,
            disk: disk.clone(),
            keys: keys.to_vec(),
            value: read(&**disk, name, keys).map(Arc::new),
            changed: false,
            running: false,
            durable: false,
            error: None,
            next_check: Duration::ZERO,
        }
    }

    /// Looks again, if it has found nothing and these are more keys. Returns whether it found it now.
    pub fn try_keys(&mut self, keys: &[SecretKey]) -> bool {
        if self.value.is_some() || self.changed || self.running || keys.len() <= self.keys.len() {
            return false;
        }
        *self = Self::open(self.name, &self.disk, keys);
        self.value.is_some()
    }

    pub fn get(&self) -> Option<&T> {
        self.value.as_deref()
    }

    pub fn set(&mut self, value: Option<T>) {
        (self.value, self.changed, self.durable) = (value.map(Arc::new), true, false);
    }

    pub fn is_durable(&self) -> bool {
        self.durable
    }

    pub fn error(&self) -> Option<&DiskError> {
        self.error.as_ref()
    }

    pub fn on_kept(&mut self, result: Result<(), DiskError>, now: Duration) {
        self.running = false;
        self.error = result.err();
        self.durable = self.error.is_none() && !self.changed;
        self.next_check = now
            + if self.error.is_some() {
                RETRY
            } else {
                CHECK_PERIOD
            };
    }

    pub fn advance(&mut self, key: &SecretKey, cx: &mut Context) {
        let to_check = self.value.is_some() || self.error.is_some();
        if self.running || !(self.changed || (to_check && cx.due(self.next_check))) {
            return;
        }
        (self.running, self.changed) = (true, false);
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
            seed,
        });
    }
}
