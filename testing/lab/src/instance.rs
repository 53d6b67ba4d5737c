//! One client of an app.

use std::net::IpAddr;

/// A service instance: its credential, and where it runs.
#[derive(Clone)]
pub struct Instance {
    /// The certificate and its key.
    pub pem: String,
    pub region: String,
    pub source: Option<IpAddr>,
}
