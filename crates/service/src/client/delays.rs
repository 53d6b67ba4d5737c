//! The log of slow requests. It stays in memory, since it names apps and instances, which the host must not learn.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use kedge_core::{
    error::{Code, Error},
    query::Query,
    timing::DERIVE_ON_TIME,
    trace::Phase,
    usage::SlowRequest,
};
use tokio::time::Instant;

use super::{Answer, Client, Request};
use crate::{
    call::Call,
    trace::{self, Stopwatch},
    turns::Step,
};

const KEPT: usize = 4096;
/// For all but derives. A plain write between far regions takes over half of it.
const SLOW: Duration = Duration::from_millis(500);
/// From one app on one lane, so that an overload neither pays for the log nor wipes it at once.
const SLOW_REQUESTS_A_TICK: u64 = 8;
const INSTANCE_BYTES: usize = 255;

/// Logs its request if that was slow, also if its client has left.
pub(super) struct Timed<'a> {
    client: &'a Client,
    pub watch: Stopwatch,
    /// `None` if it is never logged, or has ended.
    kind: Option<&'static str>,
    slow_at: Instant,
}

impl<'a> Timed<'a> {
    pub fn new(client: &'a Client, request: &Request<'_>, watch: Stopwatch) -> Self {
        let (kind, limit) = match request {
            Request::Derive(_) | Request::DeriveEach(_) => (Some("derive"), DERIVE_ON_TIME),
            Request::Lease(_) => (Some("lease"), SLOW),
            Request::Query(Query::Use(_)) | Request::UnreadUses { .. } => (Some("use"), SLOW),
            Request::Get { .. } | Request::Query(_) => (Some("read"), SLOW),
            Request::List { .. } => (Some("list"), SLOW),
            Request::Write(_) => (Some("write"), SLOW),
            Request::Watch { .. } => (Some("watch"), SLOW),
            Request::Ping | Request::Status | Request::Changes(_) => (None, SLOW),
        };
        Self {
            client,
            kind,
            slow_at: watch.counted_to + limit,
            watch,
        }
    }

    pub fn answered(&mut self, result: &Result<Answer, Error>) {
        self.end(|| {
            Some(match result {
                Ok(Answer::Written(outcome)) => {
                    outcome.into_result().map(drop).map_err(|it| it.code)
                }
                result => result.as_ref().map(drop).map_err(|it| it.code),
            })
        });
    }

    fn end(&mut self, result: impl FnOnce() -> Option<Result<(), Code>>) {
        let Some(kind) = self.kind.take() else { return };
        self.watch.catch_up();
        if self.watch.counted_to > self.slow_at {
            self.log(kind, result());
        }
    }

    #[cold]
    fn log(&self, kind: &str, result: Option<Result<(), Code>>) {
        match &trace::request_ids()[..] {
            [] => self.log_one(kind, result, None),
            ids => (ids.iter()).for_each(|id| self.log_one(kind, result, Some(id.as_str()))),
        }
    }

    fn log_one(&self, kind: &str, result: Option<Result<(), Code>>, id: Option<&str>) {
        let Client {
            lane, caller, app, ..
        } = self.client;
        if app.slow_requests.fetch_add(1, Relaxed) >= SLOW_REQUESTS_A_TICK {
            return;
        }
        let request = SlowRequest {
            time_ms: lane.service.gate.time_ms(),
            app: caller.app.clone(),
            instance: caller.instance[..caller.instance.floor_char_boundary(INSTANCE_BYTES)].into(),
            request_id: id.map(Into::into),
            kind: kind.into(),
            result,
            spent: self.watch.spent,
        };
        let mut log = lane.service.slow_requests.lock();
        if log.len() == KEPT {
            log.pop_front();
        }
        log.push_back(request.into());
    }
}

impl Drop for Timed<'_> {
    fn drop(&mut self) {
        self.end(|| None);
    }
}

impl Client {
    /// A late derive that was answered in the step that read it did not pass [`Self::answer`], and has only queued.
    #[cold]
    pub(super) fn log_if_leased(&self, call: Call, failure: Option<Code>) {
        if call.lease > 0 && call.arrived == Step::current().woken {
            let watch = Stopwatch::new(call.arrived, Phase::Queue);
            Timed::new(self, &Request::Derive(&[]), watch)
                .end(|| Some(failure.map_or(Ok(()), Err)));
        }
    }
}
