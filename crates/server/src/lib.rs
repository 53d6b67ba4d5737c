//! The servers: each joins a protocol that does no I/O to sockets, a disk, a clock and signals.

pub mod config;
pub mod files;
pub mod x509;
