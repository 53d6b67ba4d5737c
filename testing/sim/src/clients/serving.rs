//! The simulator's transport: it translates an attempt into a request to the real service, and the answer back.

use std::{
    sync::{Arc, mpsc},
    time::Duration,
};

use kedge_core::{
    derive::DeriveRequest,
    error::{Code, Error},
    frames::Which,
    ids::Hash,
    limits::{DEFAULT_KEY_LENGTH, MAX_PAGE},
};
use kedge_service::{
    Answer, Answered, Call, Client, LeaseRequest, Request, Writing, history::Changes,
};
use kedge_store::Page;

use super::{
    Attempt,
    operation::{ClientEvent, Frame, Kind, PROBE_CLIENT, Report, Served},
    pipes::at_once,
};
use crate::{
    violation::Checked,
    world::{Event, Input, Pid, World, clock::true_wall_ms},
};

/// Tokio does not tell when its next timer is due. So a service with requests runs this soon after it last had
/// work, and then ever more seldom.
const LOOK_AGAIN: [Duration; 2] = [Duration::from_millis(3), Duration::from_millis(48)];

/// All that a client sends with an attempt.
struct Sent {
    attempt: usize,
    kind: Kind,
    epoch: u64,
    clock_ms: Option<u64>,
    id: Option<kedge_core::write::WriteId>,
    frame: Option<Frame>,
    has_roster: bool,
}

impl World {
    /// An attempt has reached its node.
    pub(crate) fn admit(&mut self, pid: Pid, attempt: usize) -> Checked {
        let Attempt {
            operation: number,
            epoch,
            ..
        } = self.clients.attempts[attempt];
        let operation = &self.clients.operations[number];
        let client = &self.clients.all[operation.client];
        let sent = Sent {
            attempt,
            kind: operation.kind.clone(),
            epoch: epoch.unwrap_or(0),
            clock_ms: match operation.frame {
                Some(frame) => frame.clock_ms,
                // Its reads must be answered also while cluster time is wrong.
                None if operation.client == PROBE_CLIENT
                    && !matches!(operation.kind, Kind::Write(_)) =>
                {
                    None
                }
                None => (operation.tells_time(number)).then(|| true_wall_ms(operation.started_at)),
            },
            id: operation.id,
            frame: operation.frame,
            has_roster: (operation.frame).map_or(client.lease.is_some(), |it| it.has_roster),
        };
        let now = self.read_clocks(pid).since_boot;
        let port = self.processes[pid].port();
        if sent.epoch == 0 {
            port.lookout.on_unleased_request(now);
        }
        let task = (port.serving).connect((*client.caller).clone(), |client, tell| {
            serve(client, sent, tell)
        });
        port.tasks.push(task);
        self.run_service(pid)
    }

    /// The service has been given work.
    pub(crate) fn run_service(&mut self, pid: Pid) -> Checked {
        self.processes[pid].port().busy_at = self.now;
        self.poll_service(pid)
    }

    pub(crate) fn poll_service(&mut self, pid: Pid) -> Checked {
        let (clock, now) = (self.read_clocks(pid), self.now);
        let port = self.processes[pid].port();
        let (requests, reports) = port.serving.run(clock);
        for ended in port.tasks.extract_if(.., |task| task.is_finished()) {
            at_once(ended)
                .expect("it has ended")
                .expect("the service does not panic");
        }
        let wait = (now - port.busy_at).clamp(LOOK_AGAIN[0], LOOK_AGAIN[1]);
        let is_planned = now < port.polled_at && port.polled_at <= now + wait;
        if !port.tasks.is_empty() && !is_planned {
            port.polled_at = now + wait;
            self.after(wait, Event::Input(pid, Input::ServiceTimer));
        }
        for request in requests {
            let request = Input::Request(Box::new(request));
            self.after(Duration::ZERO, Event::Input(pid, request));
        }
        reports.into_iter().try_for_each(|report| match report {
            Report::ReadsBody(attempt) => self.p3_no_revoked_party(pid, attempt),
            Report::Answer(attempt, answer, reached) => self.respond(attempt, answer, reached),
        })
    }

    /// The number and the key that a node would give a leased client now, for one fixed path.
    pub(crate) fn derive_at(&self, pid: Pid, generation: u32) -> Option<(u32, Vec<u8>)> {
        let request = DeriveRequest {
            path: "rotated",
            context: "",
            length: 32,
            generation,
        };
        let (gate, mut answer) = (self.processes[pid].gate()?, Vec::new());
        let keys = gate.leased(&self.clients.all[0].caller, 0, 1, 0).ok()??;
        keys.derive(&request, &mut answer).ok()?;
        let (key, generation) = request.split(&mut &answer[..])?;
        Some((generation, key.to_vec()))
    }

    fn respond(
        &mut self,
        attempt: usize,
        answer: Result<Served, Error>,
        reached: Option<u64>,
    ) -> Checked {
        if let Ok(served) = &answer {
            self.see_serving(attempt, served)?;
        }
        let delay = self.client_delay(attempt);
        let answer = ClientEvent::Answer(attempt, Box::new(answer), reached);
        self.after(delay, Event::Client(answer));
        Ok(())
    }
}

async fn serve(client: Arc<Client>, sent: Sent, tell: mpsc::Sender<Report>) {
    let call = Call::new(sent.epoch).dated(sent.clock_ms);
    let Answered { result, reached } = ask(&client, &sent, call, &tell).await;
    let served = match result {
        Ok(answer) => translate(&client, answer, call).await,
        Err(error) if error.code == Code::NotFound && matches!(sent.kind, Kind::Get(_)) => {
            Ok(Served::Value(None))
        }
        Err(error) => Err(error),
    };
    let _ = tell.send(Report::Answer(sent.attempt, served, reached));
}

async fn ask(client: &Client, sent: &Sent, call: Call, tell: &mpsc::Sender<Report>) -> Answered {
    let request = match &sent.kind {
        Kind::Lease(nonce) => Request::Lease(Box::new(LeaseRequest {
            nonce: *nonce,
            // No roster has this hash, so the whole one comes.
            roster: sent.has_roster.then_some(Hash([0; 32])),
            signer: None,
            seen: sent.frame.map(|it| it.seen).unwrap_or_default(),
            begun: None,
        })),
        Kind::Derive(path) => Request::Derive(&[DeriveRequest {
            path,
            context: "",
            length: DEFAULT_KEY_LENGTH,
            generation: 0,
        }]),
        Kind::Get(name) => Request::Get {
            name,
            which: Which::Current,
        },
        Kind::List(prefix) => Request::List {
            prefix,
            after: None,
            limit: MAX_PAGE as u32,
        },
        Kind::Watch(prefix, after) => Request::Watch {
            prefix,
            after: Some(*after),
        },
        Kind::Write(write) => Request::write(Writing {
            birth: None,
            write: write.clone(),
            body: Some(Box::pin(async {
                let _ = tell.send(Report::ReadsBody(sent.attempt));
                Ok(write.action.clone())
            })),
            id: sent.id,
            held: match client.hold(write.weight()) {
                Ok(held) => held,
                Err(error) => return error.into(),
            },
        }),
    };
    client.answer(request, call).await
}

async fn translate(client: &Client, answer: Answer, call: Call) -> Result<Served, Error> {
    Ok(match answer {
        Answer::Lease(leased) => {
            let roster = leased.1.apply(&Default::default());
            Served::Lease(Box::new((leased.0, roster.into(), leased.3)))
        }
        Answer::Keys(key) => Served::Key(key),
        Answer::Secret { version, value } => Served::Value(Some((version, value))),
        Answer::Page(page) => Served::Page(Page {
            secrets: Vec::from_iter(page.0.secrets.into_iter().map(|it| (it.name, it.version))),
            next: page.0.next,
            version: page.0.version,
        }),
        Answer::Written(outcome) => Served::Written(outcome),
        Answer::Watching(mut watch) => {
            let first = client.answer(Request::Changes(&mut watch), call).await;
            let Answer::Changes { changes, through } = first.result? else {
                unreachable!("an answer is of its request's kind")
            };
            let more = !watch.has_caught_up();
            Served::Changes(Arc::new(Changes {
                changes,
                through,
                more,
            }))
        }
        _ => unreachable!("no simulated caller asks for it"),
    })
}
