//! Encodes what grows with the policy on other threads, since quorum checks wait for the registry's.

use std::{
    collections::HashMap,
    io,
    sync::{Arc, mpsc},
    thread,
    time::Duration,
};

use bytes::Bytes;
use kedge_core::{
    format::Format,
    ids::IncarnationId,
    policy::Policy,
    session::ToNode,
    view::{Change, ViewUpdate},
    wire,
};
use kedge_net::Network;
use kedge_registry::{PeerMessage, SlowReply};
use tokio::{runtime::Handle, sync::Semaphore};

use crate::process;

/// So that one admin's long preview holds up no revocation.
const ADMIN_THREADS: usize = 8;
/// Each holds a copy of the state. A command repeats a call that is dropped.
const MAX_SLOW_REPLIES: usize = 256;
/// A crowd of joiners wants the whole policy, while members want its changes.
const KEPT_PARTS: usize = 4;
const KEPT_FOR: Duration = Duration::from_secs(20);

pub(super) struct Courier {
    network: Network,
    updates: Detour<ToNode>,
    snapshots: Detour<PeerMessage>,
    admins: Handle,
    room: Arc<Semaphore>,
}

/// A thread that encodes and sends slow messages, and those that follow them to the same process.
struct Detour<Message> {
    queue: mpsc::Sender<(IncarnationId, Message, Arc<()>)>,
    /// Each message in the queue has a copy.
    waiting: HashMap<IncarnationId, Arc<()>>,
}

/// The large part of an update, which many nodes get.
enum Part {
    Policy(Arc<Policy>),
    Batches(Vec<Arc<Vec<Change>>>),
}

/// Newest last, each with the least format that was asked for.
#[derive(Default)]
struct Encoded(Vec<(Part, Format, Bytes)>);

impl Courier {
    pub fn start(network: Network) -> anyhow::Result<Self> {
        Ok(Self {
            updates: Detour::start("views", network.clone(), Encoded::message)?,
            snapshots: Detour::start("snapshots", network.clone(), |(), it| whole(it))?,
            network,
            admins: process::threads("admins", 1, ADMIN_THREADS)?,
            room: Arc::new(Semaphore::new(MAX_SLOW_REPLIES)),
        })
    }

    /// Confirms' answers keep their order, since a node ignores one that is overtaken. Pongs pass them.
    pub fn tell_node(&mut self, to: IncarnationId, message: ToNode) {
        if let ToNode::Confirmed(confirmed) = &message
            && (confirmed.view.as_ref().is_some_and(ViewUpdate::has_policy)
                || self.updates.has(&to))
        {
            return self.updates.send(to, message);
        }
        self.network.reply_parts(to, whole(&message));
    }

    /// A probe that overtook a snapshot would get it sent again.
    pub fn tell_replica(&mut self, to: IncarnationId, message: PeerMessage) {
        match message.is_slow() || self.snapshots.has(&to) {
            true => self.snapshots.send(to, message),
            false => self.network.reply_parts(to, whole(&message)),
        }
    }

    pub fn tell_admin(&self, to: IncarnationId, reply: SlowReply) {
        let (network, Ok(room)) = (self.network.clone(), self.room.clone().try_acquire_owned())
        else {
            return;
        };
        self.admins.spawn_blocking(move || {
            kedge_front::yield_to_links();
            network.reply(to, wire::encode(&reply.make()).into());
            drop(room);
        });
    }
}

impl<Message: Send + 'static> Detour<Message> {
    fn start<Kept: Default + 'static>(
        name: &str,
        network: Network,
        encode: fn(&mut Kept, &Message) -> [Bytes; 3],
    ) -> io::Result<Self> {
        let (queue, messages) = mpsc::channel();
        thread::Builder::new().name(name.into()).spawn(move || {
            let mut kept = Kept::default();
            loop {
                match messages.recv_timeout(KEPT_FOR) {
                    Ok((to, message, _waits)) => {
                        network.reply_parts(to, encode(&mut kept, &message))
                    }
                    Err(mpsc::RecvTimeoutError::Timeout) => kept = Kept::default(),
                    Err(mpsc::RecvTimeoutError::Disconnected) => return,
                }
            }
        })?;
        let waiting = HashMap::new();
        Ok(Self { queue, waiting })
    }

    fn has(&mut self, to: &IncarnationId) -> bool {
        self.waiting.retain(|_, it| Arc::strong_count(it) > 1);
        self.waiting.contains_key(to)
    }

    fn send(&mut self, to: IncarnationId, message: Message) {
        let waits = self.waiting.entry(to).or_default().clone();
        let _ = self.queue.send((to, message, waits));
    }
}

fn whole(message: &impl serde::Serialize) -> [Bytes; 3] {
    [wire::encode(message).into(), Bytes::new(), Bytes::new()]
}

impl Encoded {
    fn message(&mut self, message: &ToNode) -> [Bytes; 3] {
        let update = match message {
            ToNode::Confirmed(confirmed) => confirmed.view.as_ref(),
            _ => None,
        };
        let part = match update {
            Some(ViewUpdate::Whole(signed)) => Part::Policy(signed.view.policy.clone()),
            Some(ViewUpdate::Changes { batches, .. }) => Part::Batches(batches.clone()),
            None => return whole(message),
        };
        wire::encode_lending(message, |least| self.part(part, least))
    }

    fn part(&mut self, part: Part, least: Format) -> Bytes {
        let known = self.0.iter().position(|(own, asked, bytes)| {
            own.is(&part) && (*asked..=Format(bytes[0])).contains(&least)
        });
        let entry = known.map(|at| self.0.remove(at)).unwrap_or_else(|| {
            let bytes = match &part {
                Part::Policy(policy) => wire::encode_from(least, policy),
                Part::Batches(batches) => wire::encode_from(least, batches),
            };
            (part, least, bytes.into())
        });
        let bytes = entry.2.clone();
        self.0.push(entry);
        self.0.drain(..self.0.len().saturating_sub(KEPT_PARTS));
        bytes
    }
}

impl Part {
    fn is(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Policy(own), Self::Policy(other)) => Arc::ptr_eq(own, other),
            (Self::Batches(own), Self::Batches(other)) => own
                .iter()
                .map(Arc::as_ptr)
                .eq(other.iter().map(Arc::as_ptr)),
            _ => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use kedge_core::{
        audit::AuditHead,
        crypto::{SecretKey, SigningKey},
        ids::ClusterId,
        log::Header,
        policy::PolicyChange,
        session::{Confirmed, Stamp},
        trust::TrustRoot,
        view::{SignedView, View},
    };

    use super::*;

    fn confirmed(id: u64, update: ViewUpdate, is_new: bool) -> ToNode {
        let stamp = Stamp {
            era: 0,
            epoch: id,
            term: 0,
            sequencer: None,
            head: Header::genesis().head(),
            stored: 0,
            time_ms: 0,
            leader: 0,
        };
        let head = AuditHead {
            chain: Default::default(),
            batches: 1,
            records: 1,
            hash: Default::default(),
        };
        ToNode::Confirmed(Box::new(Confirmed {
            id,
            stamp,
            view: Some(update),
            lease: None,
            now: None,
            starved: Default::default(),
            audit_head: is_new.then_some(head),
        }))
    }

    /// Either the shared part or the rest may be what needs the newest format.
    #[test]
    fn a_shared_part_is_encoded_once_and_gives_the_bytes_of_a_plain_encoding() {
        let key = SigningKey::from_seed(&SecretKey::random(&mut rand::rng()));
        let mut encoded = Encoded::default();
        for is_part_new in [false, true] {
            let mut view = View::first(&TrustRoot::empty(Format::V6));
            let change = PolicyChange::ConfirmDerives("pay".parse().unwrap(), is_part_new);
            let batch = Arc::new(vec![Change::Policy(change)]);
            view.advance(&batch);
            let (seal, view) = (key.sign(&ClusterId::default(), view.seal()), Arc::new(view));
            let changes = ViewUpdate::Changes {
                after: 1,
                batches: vec![batch],
                seal: seal.clone(),
            };
            for update in [changes, ViewUpdate::Whole(SignedView { view, seal })] {
                let middles =
                    [(1, true), (2, false), (300, true), (4, false)].map(|(id, is_new)| {
                        let message = confirmed(id, update.clone(), is_new);
                        let parts = encoded.message(&message);
                        assert_eq!(parts.concat(), wire::encode(&message));
                        parts[1].clone()
                    });
                assert!((0..2).all(|at| middles[at].as_ptr() == middles[at + 2].as_ptr()));
            }
        }
    }
}
