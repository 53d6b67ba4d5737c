//! The servers: each joins a protocol that does no I/O to sockets, a disk, a clock and signals.

pub mod admin;
mod ask;
pub mod authority;
mod boot;
pub mod config;
mod data;
pub mod files;
mod metrics;
pub mod node;
pub mod overview;
mod process;
pub mod replica;
pub mod x509;
