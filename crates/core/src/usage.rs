//! What one key node tells an admin of its apps.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{error::Code, format::Format, ids::AppName, trace::Spent};

pub type Usages = BTreeMap<AppName, AppUsage>;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct AppUsage {
    /// `None` if the node lacks the data.
    pub stored: Option<Stored>,
    /// Keys, reads and writes a second, in the last few seconds.
    pub rates: [Gauge; 3],
    pub refusals: Refusals,
}

/// An app's last client from before release 0.6.0.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct OldClient {
    pub app: AppName,
    pub instance: String,
    /// The newest that it reads.
    pub format: Format,
    /// Since the node last heard it.
    pub silence: Duration,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Stored {
    /// Of the block that these figures follow.
    pub height: u64,
    pub secrets: Gauge,
    pub bytes: Gauge,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Gauge {
    pub used: u64,
    pub limit: u64,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refusals {
    pub overloaded: u64,
    pub quota_exceeded: u64,
}

impl Refusals {
    pub fn add(&mut self, more: Self) {
        self.overloaded += more.overloaded;
        self.quota_exceeded += more.quota_exceeded;
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct SlowRequest {
    /// Of its end, in cluster time.
    pub time_ms: u64,
    pub app: AppName,
    pub instance: String,
    pub request_id: Option<String>,
    pub kind: String,
    /// `None` if its client left first.
    pub result: Option<Result<(), Code>>,
    pub spent: Spent,
}
