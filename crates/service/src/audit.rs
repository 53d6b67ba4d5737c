//! The node as its audit trail sees it.

use std::{collections::HashMap, net::IpAddr, sync::Arc, time::Duration};

use kedge_audit::{Event, Owner, Record};
use kedge_core::{
    audit::{AuditHead, AuditKey},
    crypto::Signed,
    deposit::Deposit,
    error::{Code, Error},
    ids::{AppId, AppName, NodeId},
    log::Block,
    login::Minute,
    policy::Caller,
    trace::RequestId,
};
use kedge_node::Gate;
use tokio::time::{Instant, sleep};

/// Twice what an anchor takes across regions.
const SEAL_PATIENCE: Duration = Duration::from_millis(1500);

pub struct Audited(pub Arc<Gate>);

/// One thread's part of the trail.
pub struct Log {
    pub gate: Arc<Gate>,
    pub log: Arc<kedge_audit::Log>,
}

impl Log {
    pub fn record_request(&self, caller: &Caller, id: Option<&RequestId>, event: Event<'_>) {
        let id = id.map_or("", RequestId::as_str);
        self.record_of(caller.app.as_str(), &caller.instance, id, event);
    }

    pub fn is_overdue(&self) -> bool {
        // † What is sealed but not anchored can still be cut off unnoticed.
        let is_unanchored = self.gate.is_trail_unanchored();
        self.log.is_overdue(self.gate.time_ms()) || is_unanchored
    }

    pub async fn await_seal(&self, deadline: Instant) -> Result<(), Error> {
        let deadline = deadline.min(Instant::now() + SEAL_PATIENCE);
        while self.is_overdue() {
            // Such a node gets no anchor, and would refuse the read anyway.
            if let Some(refusal) = self.gate.standing().derive_refusal() {
                return Err(refusal.clone().into());
            }
            if Instant::now() >= deadline {
                let why = "this node's audit trail is stalled; try another node";
                return Err(Error::new(Code::Unavailable, why));
            }
            sleep(SEAL_PATIENCE / 300).await;
        }
        Ok(())
    }

    pub fn record_stranger(&self, event: Event<'_>) {
        self.record_traced("", "", event);
    }

    pub fn minute(&self, from: IpAddr, minute: &Minute) {
        match *minute {
            Minute::Certified {
                ref app,
                ref instance,
                is_renewal,
                ..
            } => {
                self.record_traced(
                    app.as_str(),
                    instance,
                    Event::Certified { from, is_renewal },
                );
            }
            Minute::Refused(ref why) => self.record_stranger(Event::PetitionRefused { from, why }),
        }
    }

    /// With the id of the request that is running, if there is one.
    fn record_traced(&self, app: &str, instance: &str, event: Event<'_>) {
        let id = crate::trace::request_id();
        self.record_of(
            app,
            instance,
            id.as_ref().map_or("", RequestId::as_str),
            event,
        );
    }

    fn record_of(&self, app: &str, instance: &str, request_id: &str, event: Event<'_>) {
        self.log.record(&Record {
            time_ms: self.gate.time_ms(),
            app,
            instance,
            event,
            request_id,
        });
    }
}

impl Owner for Audited {
    fn node(&self) -> NodeId {
        self.0.node
    }

    fn keys(&self) -> Vec<AuditKey> {
        self.0.audit_keys()
    }

    fn deposits(&self) -> Arc<Vec<Signed<Deposit>>> {
        self.0.audit_deposits.load_full()
    }

    fn report(&self, head: AuditHead) {
        self.0.set_audit_head(head);
    }

    fn predecessor(&self) -> Option<AuditHead> {
        self.0.audit_predecessor.load().as_deref().copied()
    }

    fn time_ms(&self) -> u64 {
        self.0.time_ms()
    }

    #[expect(
        clippy::disallowed_methods,
        reason = "the trail has a thread of its own"
    )]
    fn app_names(&self) -> HashMap<AppId, AppName> {
        let standing = self.0.standing();
        let apps = standing
            .view
            .iter()
            .flat_map(|view| view.policy.apps.iter());
        apps.map(|(name, app)| (app.id, name.clone())).collect()
    }

    fn past_blocks(&self) -> Option<Box<dyn Iterator<Item = Block>>> {
        // The records of blocks that 0.1.0 stored need the apps' names.
        self.0.standing().view.as_ref()?;
        Some(Box::new(self.0.take_past_blocks()?))
    }
}
