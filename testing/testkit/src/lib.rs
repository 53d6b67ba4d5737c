//! Test doubles and fixtures that several crates' tests share.

mod disk;
pub mod keys;
pub mod script;
pub mod store;

pub use disk::{BadReads, MemDisk};
