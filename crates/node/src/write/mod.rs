//! A write goes through `intake`, `admission`, `forwards`, the `sequencer`, the `relay` tree and the `ledger`.

pub mod admission;
pub mod forwards;
pub mod intake;
pub mod ledger;
pub mod receipts;
pub mod relay;
pub mod sequencer;
mod syncs;
pub mod tail;
pub mod unsaved;
