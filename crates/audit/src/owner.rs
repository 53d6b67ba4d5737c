//! What a trail needs from its node.

use std::{collections::HashMap, sync::Arc};

use kedge_core::{
    audit::{AuditHead, AuditKey},
    crypto::Signed,
    deposit::Deposit,
    ids::{AppId, AppName, NodeId},
    log::Block,
};

/// The node whose trail it is.
pub trait Owner: Send + Sync + 'static {
    fn node(&self) -> NodeId;
    /// Oldest first, and none until the node is admitted.
    fn keys(&self) -> Vec<AuditKey>;
    /// Of the keys that it has sealed under, or is to. The list only grows.
    fn deposits(&self) -> Arc<Vec<Signed<Deposit>>>;
    /// For the registry.
    fn report(&self, head: AuditHead);
    /// This node's last head in the registry when the newest keys came.
    fn predecessor(&self) -> Option<AuditHead>;
    fn time_ms(&self) -> u64;
    fn app_names(&self) -> HashMap<AppId, AppName>;
    /// Given once, when the store has been opened: the applied blocks that it has, newest first.
    fn past_blocks(&self) -> Option<Box<dyn Iterator<Item = Block>>>;
}
