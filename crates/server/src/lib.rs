//! The servers: each joins a protocol that does no I/O to sockets, a disk, a clock and signals.
//!
//! Start at [`node::run`], [`replica::run`], [`authority::run`] or [`witness::run`]. Each reads its [`config`]; the first two
//! then `boot`, and loop in their `driver`. The operators' commands use the rest: [`admin`] reaches the
//! registry, [`files`] and [`x509`] hold credentials, and [`overview`] turns a status into a verdict.

pub mod admin;
mod ask;
pub mod authority;
mod boot;
mod client_key;
pub mod config;
mod data;
mod discards;
pub mod errand;
pub mod files;
pub mod genesis;
pub mod keyring;
mod lag;
mod log_lines;
pub mod memory;
mod metrics;
pub mod node;
pub mod notary;
mod note;
pub mod overview;
mod process;
pub mod replica;
mod request;
mod retirements;
mod successions;
pub mod vetting;
pub mod witness;
pub mod x509;

pub use process::{listen, raise_open_files_limit};
