//! What a key node shows to the outside: its client port, its metrics port and its audit trail.

pub mod api;
pub mod monitor;
