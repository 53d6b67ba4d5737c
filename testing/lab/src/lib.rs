//! Runs Kedge clusters behind hostile hosts, puts load on them, and checks every answer.
//!
//! Tests start at [`cluster::Cluster`]. A workload file goes through [`run::run`]: [`layout`] makes a cluster's
//! files, [`host`] runs its servers, [`load`] records what clients get while [`faults`] strike, and [`check`]
//! judges the records.

pub mod access;
pub mod bench;
pub mod caller;
pub mod check;
pub mod clock;
pub mod cluster;
pub mod compare;
pub mod faults;
pub mod host;
pub mod impostor;
mod instance;
pub mod issuer;
pub mod layout;
pub mod load;
mod platform;
pub mod play;
pub mod record;
pub mod reference;
pub mod run;
mod stalls;
pub mod timeline;
mod toll;
pub mod traffic;
pub mod value;
pub mod wait;
pub mod workload;
