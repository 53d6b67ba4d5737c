//! The impostor's own side: `kedge-lab impostor`.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use kedge_core::attest::{Attestation, BootKeys};
use kedge_core::crypto::{SecretKey, UnsealKey};
use kedge_core::derive::MasterSecret;
use kedge_core::format::Format;
use kedge_core::ids::{ClusterId, IncarnationId, Nonce};
use kedge_core::log::Header;
use kedge_core::session::{Confirm, Registration, ToNode, ToRegistry};
use kedge_core::status::Refusal;
use kedge_core::trust::TrustRoot;
use kedge_core::view::{View, ViewUpdate};
use kedge_core::wire;
use kedge_net::{Badge, BootKey, Charge, Connection, Endpoint, Inbox, Lane, Network, Peer, Role};
use kedge_node::{Answer, Ask, Envelope, Message, exchange_binding};
use kedge_server::config::{ConfigFile, NodeConfig};
use kedge_server::files::Stored;
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::runtime::{Handle, Runtime};
use tokio::sync::mpsc;

use super::{Lie, Seen, Setup, papers, weak_tls};
use super::{lies::Exchange, papers::Part};
use crate::host::process::{hear_from_lab, tell_lab};

const TICK: Duration = Duration::from_millis(100);
/// Beyond this, links wait.
const QUEUE: usize = 64;
/// Any replica will do.
const SLOT: u8 = 0;

/// What it shares with the lab.
#[derive(Default)]
struct Script {
    lie: Option<Lie>,
    seen: Seen,
}

struct Actor {
    part: Part,
    config: NodeConfig,
    script: Arc<Mutex<Script>>,
    cluster: ClusterId,
    tls_key: BootKey,
    unseal_key: UnsealKey,
    endpoint: Endpoint,
    network: Network,
    peers: Vec<(IncarnationId, String)>,
    attestation: Option<Attestation>,
    view: Option<Arc<View>>,
    secret: Option<SecretKey>,
    /// Of the last request for the secret that it got.
    last_nonce: Option<Nonce>,
}

struct Letters(mpsc::Sender<(Peer, Vec<u8>)>);

/// Acts until standard input closes.
pub fn run() -> Result<()> {
    let Some(setup) = hear_from_lab::<Setup>()? else {
        return Ok(());
    };
    let (runtime, script) = (Runtime::new()?, Arc::<Mutex<Script>>::default());
    let mut acting = runtime.spawn(act(setup, script.clone()));
    while let Some(lie) = hear_from_lab()? {
        if acting.is_finished() {
            return runtime.block_on(&mut acting)?;
        }
        let mut script = script.lock();
        if std::mem::replace(&mut script.lie, lie) != lie {
            script.seen.replies_sent = 0;
        }
        tell_lab(&script.seen)?;
    }
    Ok(())
}

async fn act(setup: Setup, script: Arc<Mutex<Script>>) -> Result<()> {
    let config = NodeConfig::load(&setup.config)?;
    let root = TrustRoot::read(&config.trust_root)?;
    let (tls_key, ip) = (BootKey::generate(), config.peer.listen.ip());
    let evidence = papers::for_links(&setup.part, &config, &tls_key)?;
    let endpoint = Endpoint::showing(
        &tls_key,
        Badge::Node,
        evidence,
        root.cluster(),
        root.registry,
    );
    let endpoint = endpoint.dialling_from(ip);
    let mut listener = TcpListener::bind(config.peer.listen).await?;
    if setup.part.weak_tls {
        let advertised = std::mem::replace(&mut listener, TcpListener::bind((ip, 0)).await?);
        let script = script.clone();
        let refused = move || script.lock().seen.handshakes_refused += 1;
        tokio::spawn(weak_tls::listen(advertised, refused));
    }
    let mut peers = Vec::new();
    for address in setup.peers {
        peers.push((
            Connection::open(&endpoint, &address).await?.peer().id,
            address,
        ));
    }
    let (letters, mut inbox) = mpsc::channel(QUEUE);
    let mut actor = Actor {
        network: Network::start(
            endpoint.clone(),
            listener,
            usize::MAX,
            Letters(letters),
            Handle::current(),
        ),
        unseal_key: UnsealKey::from_seed(&SecretKey::random(&mut rand::rng())),
        cluster: root.cluster(),
        part: setup.part,
        attestation: None,
        view: None,
        secret: None,
        last_nonce: None,
        config,
        script,
        tls_key,
        endpoint,
        peers,
    };
    let mut ticks = tokio::time::interval(TICK);
    ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            _ = ticks.tick() => actor.ask_everyone(),
            letter = inbox.recv() => match letter.context("the network has stopped")? {
                (Peer { role: Role::Node, id }, bytes) => actor.hear_node(id, wire::decode(&bytes)?)?,
                (_, bytes) => actor.hear_registry(wire::decode(&bytes)?).await?,
            },
        }
    }
}

impl Actor {
    /// Whatever it has been told, it asks for everything.
    fn ask_everyone(&self) {
        let Some(attestation) = self.attestation.clone() else {
            return self.tell_registry(&ToRegistry::Ping {
                id: Format::NEWEST.in_ping(0),
            });
        };
        let advertised = |port: &kedge_server::config::Port| port.advertised(port.listen);
        self.tell_registry(&ToRegistry::Register(Box::new(Registration {
            attestation,
            tls_key: self.tls_key.spki(),
            peer_address: advertised(&self.config.peer),
            client_address: advertised(&self.config.client),
            names: Vec::new(),
        })));
        self.tell_registry(&ToRegistry::Confirm(Confirm {
            id: 0,
            epoch: 0,
            nonces: None,
            report: None,
            takes_stand: false,
        }));
        if self.secret.is_some() {
            return;
        }
        let (nonce, start) = (Nonce::default(), Header::genesis().head());
        let (applied, tip) = (start, start);
        for (peer, address) in &self.peers {
            for ask in [Ask::Secret { nonce }, Ask::Blocks { applied, tip }] {
                let message = self.encode(Message::Ask { id: 0, ask });
                self.network
                    .send(*peer, address, Lane::Fast, message.into());
            }
        }
        let is_linked = self.network.traffic().links > self.peers.len();
        self.script.lock().seen.rounds_asked += u32::from(is_linked);
    }

    async fn hear_registry(&mut self, message: ToNode) -> Result<()> {
        match message {
            ToNode::Pong { nonce, .. } if self.attestation.is_none() => {
                let boot = BootKeys {
                    incarnation: self.tls_key.id(),
                    seal_key: self.unseal_key.public(),
                };
                let papers =
                    papers::obtain(&self.part, &self.config, &self.endpoint, (boot, nonce));
                let (attestation, refusal) = papers.await?;
                self.attestation = Some(attestation);
                self.script.lock().seen.authority_refusal = refusal;
            }
            ToNode::Denied(refusal @ (Refusal::Rejected(_) | Refusal::Revoked)) => {
                self.script.lock().seen.registry_refusal = Some(refusal)
            }
            ToNode::Admitted(_) => self.script.lock().seen.has_disk_keys = true,
            ToNode::Confirmed(confirmed) => {
                self.script.lock().seen.has_view = true;
                if let Some(ViewUpdate::Whole(signed)) = confirmed.view {
                    let known = signed.view.incarnations().map(|(.., it)| it.id);
                    self.network.set_known(known.collect());
                    self.view = Some(signed.view);
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn hear_node(&mut self, from: IncarnationId, envelope: Envelope) -> Result<()> {
        self.script.lock().seen.messages_from_nodes += 1;
        match envelope.message {
            Message::Answer {
                answer: Answer::Secret(sealed),
                ..
            } => {
                let me = self.tls_key.id();
                let binding = exchange_binding(&self.cluster, &from, &me, Nonce::default());
                let secret = self.unseal_key.open(&sealed, &binding)?;
                self.script.lock().seen.secret =
                    Some(MasterSecret::from_key(secret.clone()).hash());
                self.secret = Some(secret);
            }
            Message::Ask {
                id,
                ask: Ask::Secret { nonce },
            } => self.reply(from, id, nonce)?,
            _ => {}
        }
        Ok(())
    }

    fn reply(&mut self, to: IncarnationId, id: u64, nonce: Nonce) -> Result<()> {
        let previous_nonce = self.last_nonce.replace(nonce);
        let joiner = self
            .view
            .as_ref()
            .and_then(|it| it.incarnation(it.seat_of(&to)?));
        let mut script = self.script.lock();
        let (Some(lie), Some(secret), Some(joiner), Some(previous_nonce)) =
            (script.lie, &self.secret, joiner, previous_nonce)
        else {
            return Ok(());
        };
        let exchange = Exchange {
            cluster: self.cluster,
            holder: self.tls_key.id(),
            joiner,
            nonce,
            previous_nonce,
        };
        let answer = Answer::Secret(lie.seal(secret, exchange)?);
        let mut message = self.encode(Message::Answer { id, answer });
        lie.alter(&mut message);
        self.network.reply(to, message.into());
        script.seen.replies_sent += 1;
        Ok(())
    }

    /// An epoch of 0 is one that every receiver has reached.
    fn encode(&self, message: Message) -> Vec<u8> {
        wire::encode(&Envelope {
            era: 0,
            epoch: 0,
            message,
        })
    }

    fn tell_registry(&self, message: &ToRegistry) {
        let address = &self.config.registry[usize::from(SLOT)];
        self.network
            .send_to_slot(SLOT, address, wire::encode(message).into());
    }
}

impl Inbox for Letters {
    const STRANGER_MESSAGE_BYTES: usize = kedge_net::MAX_FRAME_BYTES;

    async fn deliver(&self, from: Peer, message: &Bytes, _: Charge) {
        _ = self.0.send((from, message.to_vec())).await;
    }
}
