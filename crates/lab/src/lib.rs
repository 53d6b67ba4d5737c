//! Runs Kedge clusters behind hostile hosts, puts load on them, and checks every answer.

pub mod check;
pub mod host;
pub mod record;
pub mod timeline;
pub mod traffic;
pub mod value;
pub mod wait;
pub mod workload;
