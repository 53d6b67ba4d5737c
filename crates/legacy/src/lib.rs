//! Opens what was stored at formats 1 to 3, which no other crate serves. It does no I/O.
//!
//! Only the registry's log needs this. A key node's files read as they are, but a log holds commands, whose
//! effects have changed since. [`open_log`] replays them by the frozen rules in `state`.
//!
//! If the log was never raised to format 4, its replica is *held*: it serves nothing and writes nothing, and
//! [`OldLog`] answers for it until the admins order the migration. The registry then takes it on from format 4.

mod held;
mod log;
mod state;
#[cfg(test)]
mod tests;

pub use held::OldLog;
pub use log::open_log;
