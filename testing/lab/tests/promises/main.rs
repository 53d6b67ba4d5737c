//! The promises of `docs/evidence/promises.md`, on real processes behind hostile hosts.

mod clones;
mod disks;
mod genesis;
mod impostors;
mod network;
mod registry;
mod revocation;
mod scene;
mod storms;
mod time;
mod upgrade;
