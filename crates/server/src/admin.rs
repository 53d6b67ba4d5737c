//! An admin's way to the registry. Only a process with a replica's pass is told or believed anything.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use bytes::Bytes;
use kedge_core::{
    crypto::SigningKey,
    trust::{Succession, TrustRoot},
    wire,
};
use kedge_net::{Badge, BootKey, Connection, Endpoint, LinkError, MAX_FRAME_BYTES, Role};
use kedge_registry::admin::{Answer, Call, Reply, Request, Session};
use parking_lot::Mutex;

use crate::{
    ask::{STAGGER, ask_each},
    replica::STRANGER_MESSAGE_BYTES,
};

/// A replica answers within a second, and each other one that is asked would repeat its work.
const ORDER_STAGGER: Duration = Duration::from_millis(1200);
/// An idle link answers no pings, so the replica soon drops it.
const IDLE_FOR: Duration = Duration::from_millis(800);

pub struct Admin {
    endpoint: Endpoint,
    replicas: Vec<String>,
    session: Session,
    links: Arc<Mutex<Links>>,
}

/// A handshake costs far more than an order.
#[derive(Default)]
struct Links {
    idle: BTreeMap<String, Vec<(Connection, Instant)>>,
    /// The slot that last gave a conclusive answer.
    best: Option<u8>,
}

/// An order may still have been carried out. Repeating it unchanged is safe.
#[derive(Debug, thiserror::Error)]
#[error("no registry replica answered ({0}); check that they run, and the profile's addresses")]
pub struct Unreachable(String);

impl Admin {
    /// `replicas` are the addresses by slot. `successions` lead from the trust root to `key`.
    pub fn new(
        root: &TrustRoot,
        replicas: Vec<String>,
        key: &SigningKey,
        successions: Vec<Succession>,
    ) -> Self {
        let (link, cluster) = (BootKey::generate(), root.cluster());
        Self {
            endpoint: Endpoint::new(&link, Badge::Admin, cluster, root.registry),
            replicas,
            session: Session::new(key, &cluster, link.id(), successions),
            links: Arc::default(),
        }
    }

    /// Asks the replicas in turn. [`Answer::Pending`], or a status that is not confirmed, means that none knew better.
    pub async fn call(&self, call: Call) -> Result<Answer, Unreachable> {
        self.ask(None, call).await
    }

    /// Asks only the replica in `slot`, at whichever address it is.
    pub async fn call_replica(&self, slot: u8, call: Call) -> Result<Answer, Unreachable> {
        self.ask(Some(slot), call).await
    }

    async fn ask(&self, slot: Option<u8>, call: Call) -> Result<Answer, Unreachable> {
        let best = self.links.lock().best;
        let stagger = match (&call, best) {
            (Call::Order(_) | Call::Insist(_), Some(_)) => ORDER_STAGGER,
            _ => STAGGER,
        };
        let request = Request {
            id: 0,
            session: self.session.clone(),
            call,
        };
        let request = Bytes::from(wire::encode(&request));
        if request.len() > STRANGER_MESSAGE_BYTES {
            return Ok(Answer::Refused(
                "the order is over 1 MiB; split it into smaller ones".into(),
            ));
        }
        let mut addresses = self.replicas.clone();
        addresses.rotate_left(usize::from(slot.or(best).unwrap_or(0)).min(self.replicas.len()));
        let questions = addresses.into_iter().map(|address| {
            let question = exchange(
                self.endpoint.clone(),
                self.links.clone(),
                address.clone(),
                slot,
                request.clone(),
            );
            (address, question)
        });
        let conclusive = |(_, answer): &(u8, Answer)| match answer {
            _ if slot.is_some() => true,
            Answer::Status(status) => status.confirmed,
            Answer::Pending(_) => false,
            _ => true,
        };
        let answer = ask_each(questions, stagger, conclusive).await;
        let answer = answer.map_err(|failures| Unreachable(failures.to_string()))?;
        self.links.lock().best = conclusive(&answer).then_some(answer.0);
        Ok(answer.1)
    }
}

/// Returns the replica's slot with its answer.
async fn exchange(
    endpoint: Endpoint,
    links: Arc<Mutex<Links>>,
    address: String,
    wanted: Option<u8>,
    request: Bytes,
) -> Result<(u8, Answer)> {
    let idle = links.lock().take(&address);
    let mut connection = match idle {
        Some(connection) => connection,
        None => Connection::open(&endpoint, &address).await?,
    };
    let Role::Replica { slot } = connection.peer().role else {
        return Err(LinkError::Unexpected(connection.peer()).into());
    };
    ensure!(
        wanted.is_none_or(|wanted| wanted == slot),
        "it is slot {slot}"
    );
    connection.send(request).await?;
    let reply: Reply = wire::decode(&connection.receive(MAX_FRAME_BYTES).await?)?;
    let idle = (connection, Instant::now());
    links.lock().idle.entry(address).or_default().push(idle);
    Ok((slot, reply.answer))
}

impl Links {
    fn take(&mut self, address: &str) -> Option<Connection> {
        let idle = self.idle.get_mut(address)?;
        idle.retain(|(_, since)| since.elapsed() < IDLE_FOR);
        idle.pop().map(|(connection, _)| connection)
    }
}
