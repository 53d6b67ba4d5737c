//! A write goes through `intake`, `forwards`, the `sequencer`, the `relay` tree and the `ledger`.

pub mod forwards;
pub mod intake;
pub mod ledger;
pub mod receipts;
pub mod relay;
pub mod sequencer;
