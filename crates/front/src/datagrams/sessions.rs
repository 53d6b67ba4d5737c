//! All that a node keeps for its clients' sessions.
//!
//! Invariant: a session that no datagram has used ends with the connection that made it.

use std::sync::Arc;

use kedge_core::{
    frames::datagram::{
        self, Message, Session, SessionId, Side, pacer::Place, sieve::spared::Pace, sounder::Way,
    },
    warm,
};
use kedge_service::{Client, Held};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::socket::Route;
use crate::socket::Stream;

/// So many that threads seldom meet, and that going through one is a short step.
pub const SHARDS: usize = 640;

pub struct Sessions(Box<[Shard]>);

/// Ids are random, so no caller can crowd a shard or a bucket.
type Shard = Mutex<FxHashMap<SessionId, Arc<Mutex<Remote>>>>;

pub struct Remote {
    pub session: Session,
    /// Its connection's, until the first datagram.
    pub client: Arc<Client>,
    /// Once the client has shown that it hears there.
    pub route: Option<Route>,
    /// For messages that lack pieces.
    pub unfinished: Option<Held>,
    pub has_connection: bool,
    /// What it was last told of the queue.
    pub stated_ms: u16,
    pub pace: Pace,
    pub place: Place,
    pub way: Way,
}

/// Lasts as long as the session's connection.
pub struct Offer(Arc<Sessions>, SessionId);

impl Sessions {
    pub fn new() -> Arc<Self> {
        Arc::new(Self((0..SHARDS).map(|_| Shard::default()).collect()))
    }

    /// Nothing is said of it. A client that knows of sessions exports the same keys, and tries them.
    pub fn offer(self: &Arc<Self>, stream: &Stream, client: &Arc<Client>) -> Option<Offer> {
        let tls = stream.get_ref().1;
        let export = |keys, label| tls.export_keying_material(keys, label, None);
        let session = Session::export(export, Side::Node).ok()?;
        let id = session.id;
        self.add(session, client.clone(), None)?;
        Some(Offer(self.clone(), id))
    }

    /// Only an opening's has a route from the start. `None` if its id is taken.
    pub fn add(
        &self,
        session: Session,
        client: Arc<Client>,
        route: Option<Route>,
    ) -> Option<Arc<Mutex<Remote>>> {
        let id = session.id;
        let mut shard = self.shard(id).lock();
        if shard.contains_key(&id) {
            return None;
        }
        let remote = Remote {
            session,
            client,
            has_connection: route.is_none(),
            route,
            unfinished: None,
            stated_ms: 0,
            pace: Pace::default(),
            place: Place::default(),
            way: Way::default(),
        };
        Some(shard.entry(id).or_insert(Arc::new(remote.into())).clone())
    }

    pub fn get(&self, id: SessionId) -> Option<Arc<Mutex<Remote>>> {
        self.shard(id).lock().get(&id).cloned()
    }

    /// [Fetches](warm) what answering these will read. It passes over any that is locked, or named twice.
    pub fn warm(&self, ids: &[SessionId]) {
        warm::each(ids, |&id| self.shard(id).is_locked());
        let shards = ids
            .iter()
            .filter_map(|id| Some((id, self.shard(*id).try_lock()?)));
        let shards = Vec::from_iter(shards);
        let found = shards.iter().filter_map(|(id, shard)| shard.get(id));
        warm::each(found.clone(), |it| (Arc::strong_count(it), it.is_locked()));
        let remotes = Vec::from_iter(found.filter_map(|it| it.try_lock()));
        Session::warm(remotes.iter().map(|it| &it.session));
        warm::each(&remotes, |it| {
            let to = it.route.as_ref().map(|route| route.to);
            (to, it.pace, it.stated_ms, Arc::strong_count(&it.client))
        });
        Client::warm(remotes.iter().map(|it| &*it.client));
    }

    /// What it has asked is still answered.
    pub fn remove(&self, id: SessionId) {
        let _removed = self.shard(id).lock().remove(&id);
    }

    pub fn retain(&self, shard: usize, mut keep: impl FnMut(&mut Remote) -> bool) {
        let mut shard = self.0[shard].lock();
        shard.retain(|_, remote| keep(&mut remote.lock()));
    }

    pub fn those(&self, shard: usize, test: impl Fn(&Remote) -> bool) -> Vec<Arc<Mutex<Remote>>> {
        let shard = self.0[shard].lock();
        (shard.values().filter(|it| test(&it.lock())).cloned()).collect()
    }

    fn shard(&self, id: SessionId) -> &Shard {
        &self.0[id as usize % SHARDS]
    }
}

impl Remote {
    pub fn send(&mut self, message: &Message<'_>) {
        if let Some(route) = &self.route {
            send(&mut self.session, message, route);
        }
    }

    pub fn send_frames(&mut self, frames: &[u8]) {
        datagram::pack_replies(frames).for_each(|message| self.send(&message));
    }
}

pub fn send(session: &mut Session, message: &Message<'_>, route: &Route) {
    let mut datagrams = Vec::new();
    session.seal(message, &mut datagrams);
    route.send(&datagrams);
}

impl Drop for Remote {
    fn drop(&mut self) {
        self.send(&Message::Bye);
    }
}

impl Drop for Offer {
    fn drop(&mut self) {
        let Self(sessions, id) = self;
        let is_unused = sessions.get(*id).is_some_and(|remote| {
            let mut remote = remote.lock();
            remote.has_connection = false;
            remote.client.touch();
            !remote.client.is_a_sessions()
        });
        if is_unused {
            sessions.remove(*id);
        }
    }
}
