//! Whom the roll call must hear, by the product's own [rule](kedge_registry::roll_rule).
//!
//! Every state that the registry has ever had stays as a snapshot, and any can start again. Key nodes' disks need no
//! state: a host can show any, so each node can answer any roll call, and store any history's blocks. Admins may accept
//! any loss, so every start may go on. What a host can't undo is a process's memory, so a snapshot notes who has stored
//! a block since.
//!
//! Each block is an acknowledged write. As it is stored, every snapshot is put to every roll call, with every
//! combination of answers. None may go on while a member that has the write is silent.

mod cases;
mod judge;
mod model;
mod registry;

pub use cases::{cancelled_excuse, cases, denied_wishes, needs, twins};
