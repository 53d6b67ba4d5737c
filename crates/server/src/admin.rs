//! An admin's way to the registry. Only a process with a replica's pass is told or believed anything.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::{Result, bail, ensure};
use kedge_core::{
    crypto::SigningKey,
    format::Format,
    ids::{ClusterId, PublicKey},
    trust::{Succession, TrustRoot},
    wire,
};
use kedge_net::{Badge, BootKey, Connection, Endpoint, LinkError, MAX_FRAME_BYTES, Role};
use kedge_registry::admin::{
    Action, Answer, Call, Denial, LineStart, Receipts, Reply, Request, Session, Worded,
};
use parking_lot::Mutex;
use serde::Serialize;

use crate::{
    ask::{STAGGER, ask_each},
    replica::STRANGER_MESSAGE_BYTES,
    successions,
    vetting::Vetting,
};

/// A replica answers within a second, and each other one that is asked would repeat its work.
const ORDER_STAGGER: Duration = Duration::from_millis(1200);
/// A request's id, and its session's key, signature and start of a line.
const ENVELOPE_BYTES: usize = 192;
/// Of a line that fits no request. A replica verifies each piece in one turn.
const PIECE_BYTES: usize = 256 << 10;
/// An idle link answers no pings, so the replica soon drops it.
const IDLE_FOR: Duration = Duration::from_millis(800);

/// Takes any number of calls at once.
pub struct Admin {
    replicas: Vec<String>,
    links: Arc<Links>,
}

struct Links {
    cluster: ClusterId,
    registry: PublicKey,
    key: SigningKey,
    /// Each leads from the trust root to `key`. Never empty.
    lines: Vec<Vec<Succession>>,
    receipts: Receipts,
    vetting: Option<Arc<Vetting>>,
    /// By address. A handshake costs far more than an order.
    idle: Mutex<BTreeMap<String, Vec<Link>>>,
    /// The slot that last gave a conclusive answer.
    best: Mutex<Option<u8>>,
    sent: AtomicU64,
}

/// A replica sends its replies to a key, by any link that has it. So each link has a key of its own.
struct Link {
    connection: Connection,
    session: Session,
    used_at: Instant,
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
        let links = Arc::new(Links {
            cluster: root.cluster(),
            registry: root.registry,
            key: key.clone(),
            lines: vec![successions],
            receipts: Receipts::default(),
            vetting: None,
            idle: Mutex::default(),
            best: Mutex::default(),
            sent: AtomicU64::new(0),
        });
        Self { replicas, links }
    }

    /// With this, the registry's root alone does not make a process a replica.
    pub fn vetting(mut self, vetting: Vetting) -> Self {
        let links = Arc::get_mut(&mut self.links).expect("it has made no call yet");
        links.vetting = Some(Arc::new(vetting));
        self
    }

    /// More lines that lead to its key, for a replica of another history than the first one's.
    pub fn or_by(mut self, lines: impl IntoIterator<Item = Vec<Succession>>) -> Self {
        let links = Arc::get_mut(&mut self.links).expect("it has made no call yet");
        links.lines.extend(lines);
        self
    }

    /// For a replica that has forgotten that its key took office.
    pub fn showing(mut self, receipts: Receipts) -> Self {
        let links = Arc::get_mut(&mut self.links).expect("it has made no call yet");
        links.receipts = receipts;
        self
    }

    /// Asks the replicas in turn. [`Answer::Pending`], or a status that is not confirmed, means that none knew better.
    pub async fn call(&self, call: Call) -> Result<Answer, Unreachable> {
        self.ask(None, call).await
    }

    /// How many requests it has sent. One call can go to several replicas.
    pub fn sent(&self) -> u64 {
        self.links.sent.load(Relaxed)
    }

    /// Asks only the replica in `slot`, at whichever address it is.
    pub async fn call_replica(&self, slot: u8, call: Call) -> Result<Answer, Unreachable> {
        self.ask(Some(slot), call).await
    }

    async fn ask(&self, slot: Option<u8>, call: Call) -> Result<Answer, Unreachable> {
        let best = *self.links.best.lock();
        let stagger = match (&call, best) {
            (Call::Order(_) | Call::Insist(_) | Call::Recover(..), Some(_)) => ORDER_STAGGER,
            _ => STAGGER,
        };
        if !fits(&split_line(call.clone()).0) {
            return Ok(Answer::Refused(
                "the order is over 1 MiB; split it into smaller ones".into(),
            ));
        }
        let mut addresses = self.replicas.clone();
        addresses.rotate_left(usize::from(slot.or(best).unwrap_or(0)).min(self.replicas.len()));
        let is_unknown = Arc::new(AtomicBool::new(false));
        let questions = addresses.into_iter().map(|address| {
            let exchange = (self.links.clone()).exchange(address.clone(), slot, call.clone());
            let is_unknown = is_unknown.clone();
            let question = async move {
                match exchange.await? {
                    // This replica may have missed the order that named the key, so any other answer is better.
                    (_, Answer::Refused(why)) if why.denial() == Some(Denial::NoAdmin) => {
                        is_unknown.store(true, Relaxed);
                        bail!(why)
                    }
                    answer => Ok(answer),
                }
            };
            (address, question)
        });
        let conclusive = |(_, answer): &(u8, Answer)| match answer {
            _ if slot.is_some() => true,
            Answer::Status(status) => status.confirmed,
            Answer::Pending(_) => false,
            _ => true,
        };
        let answer = ask_each(questions, stagger, conclusive).await;
        if answer.is_err() && is_unknown.load(Relaxed) {
            return Ok(no_admin());
        }
        let answer = answer.map_err(|failures| Unreachable(failures.to_string()))?;
        *self.links.best.lock() = conclusive(&answer).then_some(answer.0);
        Ok(answer.1)
    }
}

fn fits(parts: &impl Serialize) -> bool {
    wire::encode(parts).len() + ENVELOPE_BYTES <= STRANGER_MESSAGE_BYTES
}

/// Takes an order's line out, and returns it if it counts. A registry counts an order's signers among the admins that it
/// knows. Only a recovery or a migration may bring its own.
fn split_line(mut call: Call) -> (Call, Option<Vec<Succession>>) {
    let (Call::Order(order) | Call::Insist(order) | Call::Recover(order, _)) = &mut call else {
        return (call, None);
    };
    let line = std::mem::take(&mut order.successions);
    let counts = matches!(
        order.statement.action,
        Action::Recover(_) | Action::RaiseFormat(_)
    );
    (call, counts.then_some(line))
}

fn request(
    call: Call,
    mut session: Session,
    (line, receipts): (&[Succession], &Receipts),
) -> Request {
    let call = match split_line(call.clone()) {
        (bare, None) => bare,
        (_, Some(_)) => call,
    };
    // † The line grows for ever, and only a registry that has forgotten this admin needs it.
    if fits(&(&call, line, receipts)) {
        (session.successions, session.receipts) = (line.into(), receipts.clone());
    }
    Request {
        id: 0,
        session,
        call,
    }
}

fn is_no_admin(answer: &Answer) -> bool {
    matches!(answer, Answer::Refused(it) if it.denial() == Some(Denial::NoAdmin))
}

fn no_admin() -> Answer {
    Answer::Refused(Worded::new(Denial::NoAdmin, Format::NEWEST))
}

impl Links {
    /// Returns the replica's slot with its answer.
    async fn exchange(
        self: Arc<Self>,
        address: String,
        wanted: Option<u8>,
        call: Call,
    ) -> Result<(u8, Answer)> {
        let mut link = match self.take_idle(&address) {
            Some(link) => link,
            None => self.open(&address).await?,
        };
        let Role::Replica { slot } = link.connection.peer().role else {
            return Err(LinkError::Unexpected(link.connection.peer()).into());
        };
        ensure!(
            wanted.is_none_or(|wanted| wanted == slot),
            "it is slot {slot}"
        );
        let mut answer = no_admin();
        for line in &self.lines {
            let Request {
                session,
                call: plain,
                ..
            } = request(call.clone(), link.session.clone(), (line, &self.receipts));
            let mut has_lines = false;
            if fits(&plain) {
                has_lines = session.successions.len() == line.len();
                answer = self.send(&mut link, session, plain).await?;
            }
            if !has_lines && is_no_admin(&answer) {
                answer = self.send_after_line(&mut link, call.clone(), line).await?;
            }
            if !is_no_admin(&answer) {
                break;
            }
        }
        link.used_at = Instant::now();
        self.idle.lock().entry(address).or_default().push(link);
        Ok((slot, answer))
    }

    async fn send(&self, link: &mut Link, session: Session, call: Call) -> Result<Answer> {
        let request = wire::encode(&Request {
            id: 0,
            session,
            call,
        });
        self.sent.fetch_add(1, Relaxed);
        link.connection.send(request.into()).await?;
        let reply: Reply = wire::decode(&link.connection.receive(MAX_FRAME_BYTES).await?)?;
        Ok(reply.answer)
    }

    /// For a call that has no room for its line. It only names that, and shows it first if the replica lacks it.
    async fn send_after_line(
        &self,
        link: &mut Link,
        call: Call,
        line: &[Succession],
    ) -> Result<Answer> {
        let (call, orders_line) = split_line(call);
        let line = orders_line.as_deref().unwrap_or(line);
        let mut session = link.session.clone();
        session.line_start = Some(LineStart::of(line).into());
        if fits(&(&call, &self.receipts)) {
            session.receipts = self.receipts.clone();
        }
        let mut answer = self.send(link, session.clone(), call.clone()).await?;
        if matches!(answer, Answer::HasLine(false)) && self.show(link, line).await? {
            answer = self.send(link, session, call).await?;
        }
        Ok(match answer {
            Answer::HasLine(_) => no_admin(),
            answer => answer,
        })
    }

    /// Returns whether the replica has taken it all.
    async fn show(&self, link: &mut Link, line: &[Succession]) -> Result<bool> {
        let mut shown = 0;
        while shown < line.len() {
            let (mut session, mut bytes) = (link.session.clone(), 0);
            session.line_start = Some(LineStart::of(&line[..shown]).into());
            while let Some(next) = line.get(shown).filter(|_| bytes < PIECE_BYTES) {
                session.successions.push(next.clone());
                (shown, bytes) = (shown + 1, bytes + wire::encode(next).len());
            }
            if !matches!(
                self.send(link, session, Call::Show).await?,
                Answer::HasLine(true)
            ) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    async fn open(&self, address: &str) -> Result<Link> {
        let key = BootKey::generate();
        let mut endpoint = Endpoint::new(&key, Badge::Admin, self.cluster, self.registry);
        if let Some(vetting) = &self.vetting {
            endpoint = vetting.guard(endpoint);
        }
        let mut opened = Connection::open(&endpoint, address).await;
        if let (Err(LinkError::Unvetted(_)), Some(vetting)) = (&opened, &self.vetting)
            && successions::fetch(vetting, &[address.into()]).await
        {
            opened = Connection::open(&endpoint, address).await;
        }
        Ok(Link {
            connection: opened?,
            session: Session::new(&self.key, &self.cluster, key.id(), Vec::new()),
            used_at: Instant::now(),
        })
    }

    fn take_idle(&self, address: &str) -> Option<Link> {
        let mut idle = self.idle.lock();
        let idle = idle.get_mut(address)?;
        idle.retain(|link| link.used_at.elapsed() < IDLE_FOR);
        idle.pop()
    }
}

#[test]
fn an_order_fits_its_message_however_often_the_admins_have_changed() {
    use kedge_core::{
        crypto::SecretKey,
        ids::{IncarnationId, Nonce},
        trust::Endorsed,
    };
    use kedge_registry::admin::{Order, Revocation};

    let (trust, key) = (
        TrustRoot::empty(Format::NEWEST),
        SigningKey::from_seed(&SecretKey::from_bytes([1; 32])),
    );
    let mut admins = trust.admins.clone();
    admins.keys = vec![key.public(); 64];
    let change = Succession {
        admins,
        signatures: Default::default(),
    };
    let order = Order {
        nonce: Nonce::default(),
        era: 0,
        after: 0,
        action: Action::Revoke(Revocation::ClientCa(Default::default())),
        basis: None,
    };
    let session = Session::new(&key, &trust.cluster(), IncarnationId([0; 32]), Vec::new());
    for (changes, shown) in [(3, 3), (300, 300), (3000, 0)] {
        let line = vec![change.clone(); changes];
        let call = Call::Order(Box::new(Endorsed::unsigned(order.clone(), line.clone())));
        let request = request(call, session.clone(), (&line, &Receipts::default()));
        assert!(wire::encode(&request).len() <= STRANGER_MESSAGE_BYTES);
        assert_eq!(request.session.successions.len(), shown);
    }
}
