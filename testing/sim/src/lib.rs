//! A seeded simulator that drives the production key node, registry and store on one thread.
//!
//! A `world` is machines, a network and a queue of events. `clients` and `admin` use it, `faults`
//! and `mistakes` attack it, and the `oracle` checks each [`Promise`] as it goes. `scenario` makes one run of a
//! seed from those, [`rollbacks`] one with rounds of disasters, and [`lasting`] one whose faults stay.
//! [`scale`] measures large clusters. See `docs/evidence/simulator.md`.

#[cfg(test)]
mod absent;
mod admin;
mod clients;
mod cold_starts;
#[cfg(test)]
mod cuts;
mod disasters;
#[cfg(test)]
mod disk_faults;
#[cfg(test)]
mod dropping;
mod faults;
#[cfg(test)]
mod fleet;
pub mod lasting;
#[cfg(test)]
mod leased_decrypts;
mod mistakes;
mod oracle;
mod progress;
#[cfg(test)]
mod regressions;
mod removals;
pub mod rollbacks;
#[cfg(test)]
mod rotations;
pub mod scale;
mod scenario;
mod sequences;
#[cfg(test)]
mod shocks;
mod trace;
mod violation;
#[cfg(test)]
mod waits;
mod world;

pub use scenario::{Report, run, run_many, run_with_batches};
pub use trace::with_trace;
pub use violation::{Promise, Violation};
