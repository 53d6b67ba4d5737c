//! What a client starts with.

use std::{net::IpAddr, sync::Arc, time::Duration};

use rustls::ClientConfig;

use crate::{Credential, Trust};

#[derive(Clone)]
pub struct Config {
    /// `HOST:PORT` of some key nodes, or of a TCP load balancer in front of them. Tried in order.
    pub seeds: Arc<[String]>,
    /// Clients that share one also share their lists of nodes.
    pub trust: Arc<Trust>,
    pub credential: Credential,
    /// The region to use first. Without it, the client measures which is nearest.
    pub region: Option<String>,
    /// The local address from which to connect.
    pub source: Option<IpAddr>,
    /// How long one request may take, retries included.
    pub timeout: Duration,
}

/// A [`Config`] as the driver needs it. A client that logs in begins with no credential.
pub(crate) struct Setting {
    pub seeds: Arc<[String]>,
    pub trust: Arc<Trust>,
    pub tls: Arc<ClientConfig>,
    pub region: Option<String>,
    pub source: Option<IpAddr>,
    pub timeout: Duration,
}

impl From<Config> for Setting {
    fn from(config: Config) -> Self {
        Self {
            tls: config.trust.tls(&config.credential),
            seeds: config.seeds,
            trust: config.trust,
            region: config.region,
            source: config.source,
            timeout: config.timeout,
        }
    }
}

impl Config {
    /// Longer than the loss of a region takes to mend, and inside HTTP's 5 s for the agent.
    pub const TIMEOUT: Duration = Duration::from_millis(4800);

    pub fn new(seeds: impl Into<Arc<[String]>>, trust: Arc<Trust>, credential: Credential) -> Self {
        Self {
            seeds: seeds.into(),
            trust,
            credential,
            region: None,
            source: None,
            timeout: Self::TIMEOUT,
        }
    }
}
