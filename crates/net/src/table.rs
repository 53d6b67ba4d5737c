//! Which link a message takes.

use std::{collections::HashMap, sync::Arc};

use kedge_core::ids::IncarnationId;

use crate::{Lane, Peer, Role, link::Link, shared::Shared};

/// Both ends may dial at once, and each may then replace a suspect link.
const LINKS_PER_ROUTE: usize = 4;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Route {
    Process(IncarnationId, Lane),
    /// That process, by the links on which it is a key node.
    Node(IncarnationId, Lane),
    /// Whichever process shows a pass for this registry slot.
    Slot(u8),
    Witness(IncarnationId),
}

pub(crate) struct Table {
    /// Oldest first. A replica's or a key node's link is under both its routes.
    open: HashMap<Route, Vec<(Peer, Arc<Link>)>>,
    pub(crate) dialling: HashMap<Route, Arc<Link>>,
    /// Where each was last sought.
    pub(crate) witness_addresses: HashMap<IncarnationId, String>,
    shared: Arc<Shared>,
    max_strangers: usize,
}

impl Route {
    pub(crate) fn lane(self) -> Lane {
        match self {
            Self::Process(_, lane) | Self::Node(_, lane) => lane,
            Self::Slot(_) | Self::Witness(_) => Lane::Fast,
        }
    }

    pub(crate) fn leads_to(self, peer: &Peer) -> bool {
        Self::all_to(peer, self.lane()).any(|route| route == self)
    }

    fn all_to(peer: &Peer, lane: Lane) -> impl Iterator<Item = Self> {
        let by_role = match (peer.role, lane) {
            // † Only this role is vetted, and the same key could come back under another.
            (Role::Node, _) => Some(Self::Node(peer.id, lane)),
            (Role::Replica { slot }, Lane::Fast) => Some(Self::Slot(slot)),
            (Role::Witness, Lane::Fast) => Some(Self::Witness(peer.id)),
            _ => None,
        };
        std::iter::once(Self::Process(peer.id, lane)).chain(by_role)
    }
}

impl Table {
    pub(crate) fn new(shared: Arc<Shared>, max_strangers: usize) -> Self {
        Self {
            open: HashMap::new(),
            dialling: HashMap::new(),
            witness_addresses: HashMap::new(),
            shared,
            max_strangers,
        }
    }

    pub(crate) fn insert(&mut self, peer: Peer, lane: Lane, link: &Arc<Link>) {
        for route in Route::all_to(&peer, lane) {
            let links = self.open.entry(route).or_default();
            links.push((peer, link.clone()));
        }
        let mut rivals = self.on(Route::Process(peer.id, lane));
        if let Some((_, oldest)) = rivals.nth(LINKS_PER_ROUTE) {
            oldest.closed.cancel();
        }
        if self.open.len() * LINKS_PER_ROUTE > self.max_strangers {
            self.evict_idlest_stranger();
        }
    }

    /// Returns whether it was the process's last link in that lane.
    pub(crate) fn remove(&mut self, peer: Peer, lane: Lane, link: &Arc<Link>) -> bool {
        for route in Route::all_to(&peer, lane) {
            let links = self.open.entry(route).or_default();
            links.retain(|(_, other)| !Arc::ptr_eq(link, other));
            if links.is_empty() {
                self.open.remove(&route);
            }
        }
        !self.open.contains_key(&Route::Process(peer.id, lane))
    }

    /// Newest first, because a peer dials again when it has given up on the link before.
    pub(crate) fn on(&self, route: Route) -> impl Iterator<Item = &(Peer, Arc<Link>)> {
        let links = self.open.get(&route).into_iter().flatten().rev();
        links.filter(|(_, link)| !link.closed.is_cancelled())
    }

    pub(crate) fn healthy(&self, route: Route) -> Option<&(Peer, Arc<Link>)> {
        self.on(route).find(|(_, link)| !link.is_suspect())
    }

    /// Every open link, once.
    pub(crate) fn links(&self) -> impl Iterator<Item = &(Peer, Arc<Link>)> {
        let routes = self.open.iter();
        let by_process = routes.filter(|(route, _)| matches!(route, Route::Process(..)));
        by_process.flat_map(|(_, links)| links)
    }

    fn evict_idlest_stranger(&self) {
        let strangers = || {
            let links = self.links();
            links.filter(|(peer, link)| !self.shared.knows(peer) && !link.closed.is_cancelled())
        };
        if strangers().count() > self.max_strangers
            && let Some((_, link)) = strangers().max_by_key(|(_, link)| link.idle_ticks())
        {
            link.closed.cancel();
        }
    }
}
