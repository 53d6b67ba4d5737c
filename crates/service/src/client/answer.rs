//! The one way from a request to its answer.

use std::{future::poll_fn, pin::pin};

use kedge_core::{error::Error, trace::Phase};

use super::{Answer, Answered, Client, Order, Request, Watch, delays::Timed};
use crate::{call::Call, rush::Rush, ticket::Ticket, trace::Stopwatch};

impl Client {
    /// Checks a request, charges its app, waits for a confirm if it needs one, has the gate authorize and answer it,
    /// and audits it. A ping and a status wait for nothing.
    pub fn answer(&self, request: Request<'_>, call: Call) -> impl Future<Output = Answered> {
        self.answer_after(request, call, None)
    }

    /// A get or a query needs no confirm of its own, if it had arrived when [`Self::confirm_reads`] was asked for `ticket`.
    pub async fn answer_after(
        &self,
        mut request: Request<'_>,
        call: Call,
        ticket: Option<&Ticket>,
    ) -> Answered {
        let watch = Stopwatch::new(call.arrived, ticket.map_or(Phase::Work, |_| Phase::Quorum));
        let mut timed = Timed::new(self, &request, watch);
        let result = {
            let mut serving = pin!(self.serve(&mut request, call, ticket));
            poll_fn(|cx| timed.watch.poll(|| serving.as_mut().poll(cx))).await
        };
        timed.answered(&result);
        if let Err(error) = &result {
            self.record_denial(&request, error);
        }
        self.tie_to_branch(result, call)
    }

    /// The larger futures are boxed, since thousands of derives and reads wait for each confirm.
    async fn serve(
        &self,
        request: &mut Request<'_>,
        call: Call,
        ticket: Option<&Ticket>,
    ) -> Result<Answer, Error> {
        self.check_release(request)?;
        let is_recorded = matches!(
            request,
            Request::Get { .. }
                | Request::List { .. }
                | Request::Query(_)
                | Request::UnreadUses { .. }
                | Request::Watch { .. }
        );
        if is_recorded && self.lane.audit.is_overdue() {
            Box::pin(self.lane.audit.await_seal(call.deadline())).await?;
        }
        Ok(match request {
            Request::Ping => self.ping().map(|()| Answer::Pong)?,
            Request::Status => Answer::Status(self.status()?),
            Request::Lease(asked) => Answer::Lease(Box::pin(self.lease(asked, call)).await?.into()),
            Request::Derive(_) | Request::DeriveEach(_)
                if call.lease == 0 && self.lane.rush().swamps =>
            {
                self.order(Order::Close);
                return Err(Rush::refusal());
            }
            Request::Derive(asked) => Answer::Keys(self.derive(asked, call).await?),
            Request::DeriveEach(asked) => Box::pin(self.derive_each(asked, call)).await?,
            Request::Get { name, which } => {
                let (version, value) = self.get(name, *which, call, ticket).await?;
                Answer::Secret { version, value }
            }
            Request::List {
                prefix,
                after,
                limit,
            } => Answer::Page(
                Box::pin(self.list(prefix, *after, *limit, call))
                    .await?
                    .into(),
            ),
            Request::Query(query) => Box::pin(self.ask(query, 0, call, ticket)).await?,
            Request::UnreadUses {
                query,
                is_held_back,
            } => {
                // Plaintext that has not been sent yet is kept from a revoked node.
                let confirmed = match is_held_back {
                    true => Some(Box::pin(self.confirm_for_uses(call)).await?),
                    false => None,
                };
                let query = query.await?;
                *request = Request::Query(query);
                let (call, height) = match confirmed {
                    Some(confirmed) => confirmed,
                    None => Box::pin(self.lease_for_uses(query, call)).await?,
                };
                Box::pin(self.ask(query, height, call, None)).await?
            }
            Request::Write(writing) => Answer::Written(Box::pin(self.write(writing, call)).await?),
            Request::Watch { prefix, after } => Answer::Watching(
                Box::pin(Watch::start(self, prefix, *after, call))
                    .await?
                    .into(),
            ),
            Request::Changes(watch) => {
                let (changes, through) = Box::pin(watch.next(self)).await?;
                Answer::Changes { changes, through }
            }
        })
    }
}
