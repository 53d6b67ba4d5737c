//! What a node's client port does with a request: all of it goes through the gate.

use std::time::Duration;

use kedge_core::{
    derive::DeriveRequest,
    error::{Code, Error},
    frames::LEASE_IS_STALE,
    lease::nonce_leaf,
    limits::{DEFAULT_KEY_LENGTH, MAX_PAGE},
};
use kedge_node::{Keys, Permit, Reply, Request, TakenWrite};
use kedge_store::Which;

use super::{
    Attempt,
    operation::{ClientEvent, Kind, Served},
};
use crate::{
    violation::Checked,
    world::{Event, Input, Pid, World, clock::true_wall_ms},
};

impl World {
    /// An attempt has reached its node. Returns what to ask the protocol, if anything.
    pub(crate) fn admit(&mut self, pid: Pid, attempt: usize) -> Checked<Option<Request>> {
        let Attempt {
            operation, epoch, ..
        } = self.clients.attempts[attempt];
        let operation = &self.clients.operations[operation];
        let caller = self.clients.all[operation.client].caller.clone();
        let gate = self.processes[pid].gate().expect("it runs").clone();
        match (&operation.kind, epoch) {
            (Kind::Write(_), Some(epoch)) => {
                return match self.check_lease(attempt, Code::Unavailable) {
                    Ok(()) => self.write(pid, attempt, epoch),
                    Err(error) => self.respond(attempt, Err(error)).map(|()| None),
                };
            }
            (Kind::Derive(path), Some(epoch)) => {
                let unix_ms = self.machines[self.processes[pid].machine]
                    .clock
                    .unix_ms(self.now);
                if let Some(keys) = gate.leased(&caller, epoch, 1, unix_ms).transpose() {
                    let answer = derive(keys, path);
                    return self.respond(attempt, answer).map(|()| None);
                }
            }
            _ => {}
        }
        Ok(Some(Request::Confirm {
            token: attempt as u64,
            read: matches!(
                operation.kind,
                Kind::Get(_) | Kind::List(_) | Kind::Watch(..)
            ),
            nonces: match &operation.kind {
                Kind::Lease(nonce) => Some(nonce_leaf(nonce)),
                _ => None,
            },
        }))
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

    pub(crate) fn on_reply(&mut self, pid: Pid, reply: Reply) -> Checked {
        match reply {
            Reply::Written { token, result } => {
                self.respond(token as usize, result.map(Served::Written))
            }
            Reply::Confirmed { token, result } => match result {
                Ok(permit) => self.serve(pid, token as usize, permit),
                Err(refusal) => self.respond(token as usize, Err(refusal.into())),
            },
        }
    }

    fn serve(&mut self, pid: Pid, attempt: usize, mut permit: Permit) -> Checked {
        let operation = &self.clients.operations[self.clients.attempts[attempt].operation];
        let caller = &self.clients.all[operation.client].caller;
        let answer = match &operation.kind {
            Kind::Lease(_) => {
                let lease = permit.lease.take().expect("nonces get a lease");
                (permit.keys(caller, 0)).map(|_| Served::Lease(Box::new(lease)))
            }
            Kind::Derive(path) => derive(permit.keys(caller, 1), path),
            Kind::Get(name) => match permit.get(caller, name, Which::Current) {
                Err(error) if error.code == Code::NotFound => Ok(Served::Value(None)),
                found => found.map(|found| Served::Value(Some(found))),
            },
            Kind::List(prefix) => (permit.list(caller, prefix, None, MAX_PAGE)).map(Served::Page),
            Kind::Watch(prefix, after) => {
                let history = self.processes[pid].history();
                permit.list(caller, prefix, None, 1).and_then(|_| {
                    history.check_current(permit.head)?;
                    let told = history.since(caller.app.id(), prefix, *after)?;
                    Ok(Served::Changes(told.into()))
                })
            }
            Kind::Write(_) => {
                if let Some(request) = self.write(pid, attempt, permit.epoch)? {
                    let request = Input::Request(Box::new(request));
                    self.after(Duration::ZERO, Event::Input(pid, request));
                }
                return Ok(());
            }
        };
        self.respond(attempt, answer)
    }

    /// The node reads the body.
    fn write(&mut self, pid: Pid, attempt: usize, floor: u64) -> Checked<Option<Request>> {
        self.p3_no_revoked_party(pid, attempt)?;
        let operation = &self.clients.operations[self.clients.attempts[attempt].operation];
        let Kind::Write(write) = &operation.kind else {
            unreachable!("only writes have a body");
        };
        let caller = self.clients.all[operation.client].caller.clone();
        let gate = self.processes[pid].gate().expect("it runs");
        let tells_time = operation.tells_time(self.clients.attempts[attempt].operation);
        let dated = |mut write: TakenWrite| {
            write.clock_ms = tells_time.then(|| true_wall_ms(operation.started_at));
            gate.check_date(write.clock_ms).map(|()| write)
        };
        match gate.take_write(write.clone()).and_then(dated) {
            Ok(write) => Ok(Some(Request::Write {
                token: attempt as u64,
                caller,
                floor,
                id: operation.id,
                write,
            })),
            Err(error) => self.respond(attempt, Err(error)).map(|()| None),
        }
    }

    /// As the service layer does, for a lease from before the registry's last cold start.
    fn check_lease(&self, attempt: usize, code: Code) -> Result<(), Error> {
        let attempt = &self.clients.attempts[attempt];
        let operation = &self.clients.operations[attempt.operation];
        let gate = self.processes[attempt.node].gate();
        let view = gate.and_then(|it| it.standing().view.clone());
        let (Some(view), Some(epoch @ 1..)) = (view, attempt.epoch) else {
            return Ok(());
        };
        let seen = operation.frame.map(|it| it.seen).unwrap_or_default();
        let is_behind = view.branches.has_forgotten(epoch, seen.version)
            || view.branches.has_lost_block(epoch, seen.height);
        match operation.kind {
            Kind::Lease(_) if is_behind => {
                Err(Error::new(code, "the cluster is behind this client"))
            }
            Kind::Lease(_) | Kind::Derive(_) => Ok(()),
            _ if epoch < view.branches.least_lease() => Err(Error::new(code, LEASE_IS_STALE)),
            _ => Ok(()),
        }
    }

    fn respond(&mut self, attempt: usize, answer: Result<Served, Error>) -> Checked {
        let answer = answer.and_then(|served| {
            let code = match served {
                Served::Written(_) => Code::OutcomeUnknown,
                _ => Code::Unavailable,
            };
            self.check_lease(attempt, code).map(|()| served)
        });
        if let Ok(served) = &answer {
            self.see_serving(attempt, served)?;
        }
        let delay = self.client_delay(attempt);
        self.after(
            delay,
            Event::Client(ClientEvent::Answer(attempt, Box::new(answer))),
        );
        Ok(())
    }
}

fn derive(keys: Result<Keys<'_>, Error>, path: &str) -> Result<Served, Error> {
    let request = DeriveRequest {
        path,
        context: "",
        length: DEFAULT_KEY_LENGTH,
        generation: 0,
    };
    let mut key = Vec::new();
    keys?.derive(&request, &mut key)?;
    Ok(Served::Key(key))
}
