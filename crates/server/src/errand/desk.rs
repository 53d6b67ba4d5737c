//! A key node's side of errands. Each runs on a thread of its own, which no client waits for.

use std::{
    collections::HashMap,
    sync::{Arc, OnceLock, mpsc},
    thread,
    time::{Duration, Instant, SystemTime},
};

use kedge_audit::{Handed, Past, Unseen};
use kedge_core::{
    custody::Duty,
    ids::{IncarnationId, PublicKey},
    trust::TrustRoot,
    wire,
};
use kedge_folder::Subfolder;
use kedge_front::Front;
use kedge_net::{Lane, Network};
use kedge_node::Gate;
use parking_lot::Mutex;

use super::{Errand, NOT_SERVING, PATIENCE, Reply, Request};

/// Each may keep a few cores busy.
const MAX_ERRANDS: usize = 2;
/// A serving node hears of a new block or epoch well within this.
const CATCH_UP: Duration = Duration::from_secs(3);
const CATCH_UP_CHECK: Duration = Duration::from_millis(20);
const PIECE_BYTES: usize = 256 << 10;

type Answer = Box<dyn Iterator<Item = Result<Vec<u8>, String>>>;

pub(crate) struct Desk {
    gate: Arc<Gate>,
    trust: Arc<TrustRoot>,
    /// The folder with the trail.
    audit: Subfolder,
    handed: Arc<Handed>,
    past: Past,
    pub network: OnceLock<Network>,
    pub front: OnceLock<Front>,
    /// Tells each running errand that its caller wants the next piece.
    running: Mutex<HashMap<IncarnationId, mpsc::SyncSender<()>>>,
}

impl Desk {
    pub fn new(
        gate: Arc<Gate>,
        trust: Arc<TrustRoot>,
        audit: Subfolder,
        handed: Arc<Handed>,
    ) -> Arc<Self> {
        Arc::new(Self {
            gate,
            trust,
            audit,
            handed,
            past: Past::default(),
            network: OnceLock::new(),
            front: OnceLock::new(),
            running: Mutex::default(),
        })
    }

    pub fn receive(self: &Arc<Self>, from: IncarnationId, request: Request) {
        let Request::Begin(session, epoch, errand) = request else {
            if let Some(wanted) = self.running.lock().get(&from) {
                let _ = wanted.try_send(());
            }
            return;
        };
        if !session.is_for(from, &self.trust.cluster()) {
            return;
        }
        let key = session.admin;
        if let Err(why) = self.allow(&key, &errand) {
            return self.send(from, &Err(why));
        }
        // Only one piece may be on its way, since an admin's link drops what is sent behind a long message.
        let (wanted, wishes) = mpsc::sync_channel(1);
        let mut running = self.running.lock();
        if running.len() >= MAX_ERRANDS || running.contains_key(&from) {
            return self.send(from, &Err("it is busy with two other such jobs".into()));
        }
        running.insert(from, wanted);
        let desk = self.clone();
        thread::spawn(move || {
            kedge_front::yield_to_links();
            let ending = desk.run(from, (&key, epoch, &errand), &wishes);
            desk.running.lock().remove(&from);
            desk.send(from, &ending.map(|()| None));
        });
    }

    fn run(
        &self,
        to: IncarnationId,
        (key, epoch, errand): (&PublicKey, u64, &Errand),
        wishes: &mpsc::Receiver<()>,
    ) -> Result<(), String> {
        let deadline = Instant::now() + CATCH_UP;
        let mut answer = loop {
            match (self.gate.standing().epoch() >= epoch).then(|| self.begin(errand)) {
                Some(Ok(Some(answer))) => break answer,
                Some(Err(why)) => return Err(why),
                _ if Instant::now() > deadline => return Err("it is behind the others".into()),
                _ => thread::sleep(CATCH_UP_CHECK),
            }
        };
        let mut next = answer.next();
        while let Some(piece) = next {
            // A key that is dismissed gets no more, and a node that has lost its place gives none.
            self.allow(key, errand)?;
            self.send(to, &Ok(Some(piece?.into())));
            next = answer.next();
            (wishes.recv_timeout(PATIENCE)).map_err(|_| "the caller took too long")?;
        }
        Ok(())
    }

    fn begin(&self, errand: &Errand) -> Result<Option<Answer>, String> {
        let failed = |error| format!("it cannot read its trail: {error}");
        let one_by_one =
            |pieces: Unseen| Box::new(pieces.map(move |it| it.map_err(failed))) as Answer;
        let copies = || self.handed.begin_export(SystemTime::now()).map_err(failed);
        match *errand {
            Errand::HandedTrails => {
                let nodes = Vec::from_iter(copies()?.into_keys());
                Ok(Some(in_pieces(&nodes)))
            }
            Errand::HandedBytes => Ok(Some(in_pieces(&copies()?))),
            Errand::HandedTrail(node, ref seen) => {
                let pieces = Unseen::of_copy(&self.handed, node, seen.clone());
                Ok(Some(one_by_one(pieces.map_err(failed)?)))
            }
            Errand::Usage => Ok(self.front.get().map(|it| in_pieces(&it.usages()))),
            Errand::SlowRequests => Ok(self.front.get().map(|it| in_pieces(&it.slow_requests()))),
            Errand::OldClients => Ok(self.front.get().map(|it| in_pieces(&it.old_clients()))),
            Errand::Audit(ref seen, since_ms) => {
                let keys = self.gate.audit_keys();
                let old = (self.past).before(since_ms, &self.audit, &keys);
                let mut pieces = Unseen::new(&self.audit, seen.clone()).map_err(failed)?;
                // Otherwise its keys may be of a history that the registry has lost.
                if self.gate.standing().refusal().is_none() {
                    pieces = pieces.without_deposits_of(&keys);
                }
                Ok(Some(one_by_one(pieces.without(old.map_err(failed)?))))
            }
            Errand::Backup { height, ref base } => {
                let backup =
                    (self.gate).backup(&self.trust, height, base.clone(), &mut rand::rng())?;
                Ok(backup.map(|it| Box::new(it) as Answer))
            }
        }
    }

    fn allow(&self, key: &PublicKey, errand: &Errand) -> Result<(), String> {
        let standing = self.gate.standing();
        // A trail is sealed already, and is most wanted from a node that is in trouble.
        if let (Some(refusal), Errand::Backup { .. }) = (standing.refusal(), errand) {
            return Err(format!("{NOT_SERVING}, because {refusal}"));
        }
        let duty = match errand {
            Errand::Backup { .. } => Duty::Backup,
            Errand::Audit(..)
            | Errand::HandedTrails
            | Errand::HandedBytes
            | Errand::HandedTrail(..)
            | Errand::Usage
            | Errand::SlowRequests
            | Errand::OldClients => Duty::Audit,
        };
        let policy = standing.view.as_ref().map(|view| &view.policy);
        match policy.is_some_and(|it| it.admins.keys.contains(key) || it.custody.has(key, &duty)) {
            true => Ok(()),
            false => Err(format!("this key may not {duty}")),
        }
    }

    fn send(&self, to: IncarnationId, reply: &Reply) {
        if let Some(network) = self.network.get() {
            network.reply_on(Lane::Bulk, to, wire::encode(reply).into());
        }
    }
}

fn in_pieces(value: &impl serde::Serialize) -> Answer {
    let bytes = wire::encode(value);
    Box::new(Vec::from_iter(bytes.chunks(PIECE_BYTES).map(|it| Ok(it.into()))).into_iter())
}
