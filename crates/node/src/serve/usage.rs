//! What an app stores, against its quota.

use std::sync::atomic::Ordering::Relaxed;

use kedge_core::{
    policy::App,
    usage::{Gauge, Stored},
};

use crate::Gate;

impl Gate {
    pub fn stored_by(&self, app: &App) -> Option<Stored> {
        let usage = self
            .standing()
            .to_read
            .as_ref()
            .ok()?
            .reader
            .usage(app.id)
            .ok()?;
        let gauge = |used, limit| Gauge { used, limit };
        Some(Stored {
            height: self.counters.applied_height.load(Relaxed),
            secrets: gauge(usage.secrets, app.quota.secrets),
            bytes: gauge(usage.bytes, app.quota.bytes),
        })
    }
}
