//! The node as its audit trail sees it.

use std::{collections::HashMap, net::IpAddr, sync::Arc};

use kedge_audit::{Event, Owner, Record};
use kedge_core::{
    audit::{AuditHead, AuditKey},
    ids::{AppId, AppName, NodeId},
    log::Block,
    login::Minute,
    policy::Caller,
};
use kedge_node::Gate;

pub struct Audited(pub Arc<Gate>);

/// One thread's part of the trail.
pub struct Log {
    pub gate: Arc<Gate>,
    pub log: Arc<kedge_audit::Log>,
}

impl Log {
    pub fn record(&self, caller: Option<&Caller>, event: Event<'_>) {
        let (app, instance) =
            caller.map_or(("", ""), |caller| (caller.app.as_str(), &caller.instance));
        self.record_of(app, instance, event);
    }

    pub fn minute(&self, from: IpAddr, minute: &Minute) {
        match *minute {
            Minute::Certified {
                ref app,
                ref instance,
                is_renewal,
            } => {
                self.record_of(
                    app.as_str(),
                    instance,
                    Event::Certified { from, is_renewal },
                );
            }
            Minute::Refused(ref why) => self.record(None, Event::PetitionRefused { from, why }),
        }
    }

    fn record_of(&self, app: &str, instance: &str, event: Event<'_>) {
        self.log.record(&Record {
            time_ms: self.gate.time_ms(),
            app,
            instance,
            event,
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

    fn report(&self, head: AuditHead) {
        self.0.set_audit_head(head);
    }

    fn predecessor(&self) -> Option<AuditHead> {
        self.0.audit_predecessor.load().as_deref().copied()
    }

    fn format(&self) -> kedge_core::format::Format {
        let view = &self.0.standing().view;
        view.as_ref().map(|it| it.format).unwrap_or_default()
    }

    fn time_ms(&self) -> u64 {
        self.0.time_ms()
    }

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
