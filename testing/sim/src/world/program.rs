//! What runs in a process.

use std::{collections::BTreeMap, sync::Arc};

use kedge_core::{
    attest::{BootKeys, StandIn},
    status::Refusal,
};
use kedge_node::{Gate, Job, Node};
use kedge_registry::{Registry, Store};
use kedge_service::history::History;

pub(super) struct KeyNode {
    pub(super) node: Node,
    pub(super) gate: Arc<Gate>,
    pub(super) history: History,
    pub(super) enclave: StandIn,
    pub(super) boot: BootKeys,
    pub(super) jobs: BTreeMap<u64, Job>,
    /// As last traced.
    pub(super) refusal: Option<Refusal>,
}

pub(super) struct Replica {
    pub(super) registry: Registry,
    pub(super) storing: Option<Store>,
}

pub(super) enum Program {
    Node(Box<KeyNode>),
    Replica(Box<Replica>),
    Dead,
}
