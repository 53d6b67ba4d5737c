//! What a hostile host can do to the unmodified server that it runs: to its process, clocks, disk and network.

mod datagrams;
pub mod disk;
pub mod network;
pub mod process;
pub mod proxy;
mod records;
pub mod routes;
pub mod scratch;
pub mod shim;
