//! A *passing* node, an issuer's or one that leaves at its stop, may go with its disk. So it hands its audit
//! trail to a [steward](super::steward) as it grows, and stops only once that has all of it.

use std::{
    io,
    sync::{Arc, mpsc},
    thread,
    time::Duration,
};

use kedge_audit::{Outbox, Taken};
use kedge_core::{format::Format, ids::IncarnationId, stewards::Handover};
use kedge_node::Gate;
use tokio::{sync::watch, time::timeout};

use super::{
    sending::{Answer, Sender},
    steward::{Closing, Offer, Offers, Steward},
};

/// At a stop, since a steward last took anything.
const LAST_PATIENCE: Duration = Duration::from_secs(10);
/// Several times the offers that a sender has on their way.
const WAITING_ANSWERS: usize = 256;

/// Where the peers' messages go. One that finds no room is sent again.
#[derive(Clone)]
pub(super) struct Mail {
    offers: Arc<Offers>,
    answers: mpsc::SyncSender<Answer>,
}

pub(super) struct Mailboxes(Arc<Offers>, mpsc::Receiver<Answer>);

pub(super) struct Handing {
    gate: Arc<Gate>,
    closing: Arc<Closing>,
    /// Only at a passing node: it asks the sender for an outcome. That changes with each piece that is taken.
    asking: Option<mpsc::Sender<watch::Sender<Option<bool>>>>,
}

impl Mail {
    pub fn new() -> (Self, Mailboxes) {
        let offers = Arc::<Offers>::default();
        let (answers, answered) = mpsc::sync_channel(WAITING_ANSWERS);
        let mailboxes = Mailboxes(offers.clone(), answered);
        (Self { offers, answers }, mailboxes)
    }

    pub fn receive(&self, from: IncarnationId, message: Handover) {
        match message {
            Handover::Pieces {
                id,
                insists,
                pieces,
            } => self.offers.add(Offer {
                from,
                id,
                insists,
                pieces,
            }),
            Handover::Held {
                id,
                held,
                differing,
                recorded,
            } => {
                _ = self.answers.try_send(Answer {
                    from,
                    id,
                    at: std::time::Instant::now(),
                    taken: held.map(|lengths| Taken { lengths, differing }),
                    recorded,
                })
            }
        }
    }
}

impl Handing {
    pub fn start(
        steward: Steward,
        outbox: Outbox,
        region: String,
        Mailboxes(offers, answers): Mailboxes,
    ) -> io::Result<Self> {
        let (asking, asked) = mpsc::channel();
        let handing = Self {
            gate: steward.gate.clone(),
            closing: steward.closing.clone(),
            asking: steward.is_passing.then_some(asking),
        };
        if steward.is_passing {
            let mut sender = Sender::new(&steward, region, outbox, answers);
            let closing = steward.closing.clone();
            spawn("audit-hand", move || sender.run(&closing, &asked))?;
        }
        spawn("audit-keep", move || steward.run(&offers))?;
        Ok(handing)
    }

    pub fn is_passing(&self) -> bool {
        self.asking.is_some()
    }

    /// Whether it may have a trail to hand over.
    pub fn is_due(&self) -> bool {
        let format = self.gate.standing().view.as_ref().map(|it| it.format);
        self.is_passing() && format.is_none_or(|it| it >= Format::V7)
    }

    /// Once the trail is closed and on the disk. False if this disk may still have the only copy of something.
    ///
    /// A second call asks the same steward once more.
    pub async fn finish(&self) -> bool {
        self.closing.close();
        let Some(asking) = &self.asking else {
            return true;
        };
        let (tell, mut outcome) = watch::channel(None);
        _ = asking.send(tell);
        while let Ok(Ok(())) = timeout(LAST_PATIENCE, outcome.changed()).await {}
        *outcome.borrow() == Some(true)
    }
}

fn spawn(name: &str, run: impl FnOnce() + Send + 'static) -> io::Result<()> {
    let thread = thread::Builder::new().name(name.into());
    let behind_the_links = || {
        kedge_front::yield_to_links();
        run();
    };
    thread.spawn(behind_the_links).map(drop)
}
