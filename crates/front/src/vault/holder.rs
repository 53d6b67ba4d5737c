//! The requests of a caller with a token. Each is judged, charged and audited as that client's.

use std::sync::Arc;

use kedge_api::{Body, Response, stamp};
use kedge_core::{
    bearer::{Bearer, Signers, TokenText, invalid_token},
    error::{Code, Error},
    format::Format,
    status::Refusal,
};
use kedge_service::{Client, Lane, Op, turns};
use kedge_vault::{
    Call,
    answer::{self, Answer, unsupported},
    tokens,
};

use super::{
    source::Node,
    stranger::{describe, needs_no_token},
    visit::{Asked, Visit},
};
use crate::http::{until_sent, with_advice};

pub struct Holder {
    pub client: Arc<Client>,
    bearer: Bearer,
    token: TokenText,
}

fn token_in(asked: &Asked) -> Option<&str> {
    let mut shown = tokens::shown(&asked.parts.headers).map(str::trim);
    shown.find(|it| !it.is_empty())
}

impl Holder {
    pub fn of(
        lane: &Arc<Lane>,
        signers: &Signers,
        visit: &Visit,
        asked: &Asked,
    ) -> Result<Self, Error> {
        let why = "permission denied: missing client token; log in at auth/ISSUER/login";
        let token = token_in(asked).ok_or_else(|| Error::new(Code::Forbidden, why))?;
        let view = (lane.service.gate.standing().view.clone()).ok_or(Refusal::Registering)?;
        let refused = |error: &Error| lane.token_refused(visit.from, &error.message);
        let bearer = signers.read(token, &view).inspect_err(refused)?;
        let caller = bearer.caller(&view).inspect_err(refused)?;
        let why = "this app has its share of the node's connections; try again";
        let client = Client::new(lane.clone(), caller, Format::NEWEST);
        Ok(Self {
            client: client.ok_or_else(|| Error::new(Code::Overloaded, why))?,
            bearer,
            token: token.to_owned().into(),
        })
    }

    /// Returns the first request that is not this holder's, unless the connection ends before.
    pub async fn serve(self, visit: &mut Visit, mut asked: Asked) -> Option<Asked> {
        loop {
            self.client.touch();
            let response = self.respond(visit, &asked).await;
            let is_good = self.client.check_token(&self.bearer).is_ok();
            let stays = is_good && !self.client.lane.service.is_draining();
            if !visit.answer(asked, response, stays).await {
                return None;
            }
            turns::pause().await;
            asked = visit.next().await?;
            // The token is a secret, and another client's request may come on this connection.
            let is_same = token_in(&asked).is_some_and(|it| self.token.is(it));
            if !is_same || needs_no_token(&asked) {
                return Some(asked);
            }
        }
    }

    async fn respond(&self, visit: &mut Visit, asked: &Asked) -> Response {
        let (answer, trace) = asked.traced(self.answer(visit, asked)).await;
        trace.annotate(answer.unwrap_or_else(|failure| {
            let error = failure.error().clone();
            with_advice(failure.into(), &self.client, Op::Get, &error)
        }))
    }

    async fn answer(&self, visit: &mut Visit, asked: &Asked) -> Answer {
        let (client, bearer, token) = (&*self.client, &self.bearer, self.token.expose());
        let admit = || client.admit(bearer, asked.parts.uri.path());
        admit()?;
        let (call, gate) = (Call::parse(&asked.parts)?, &client.lane.service.gate);
        let view = gate.standing().view.clone();
        let terms = view.as_ref().and_then(|it| it.vault_terms());
        let mounts = &terms
            .ok_or_else(|| invalid_token("the port is closed"))?
            .mounts;
        let (body, _held) = visit.body(call.body_limit(mounts)?, client).await?;
        let node = Node::new(
            client,
            visit.take_ticket(),
            stamp::date_ms(&asked.parts.headers)?,
        );
        let answer = match call.of_token() {
            Some(("POST", "revoke-self")) => {
                let call = kedge_service::Call::new(0);
                let ended = client.end_token(bearer, token, call).await;
                client.count(Op::Other, call, ended.as_ref().err().map(|it| it.code));
                return Ok(ended.map(|()| answer::done())?);
            }
            Some(("GET", "lookup-self")) => {
                Ok(describe(bearer, token, gate.time_ms() / 1000, |it| {
                    it.looked_up()
                }))
            }
            Some(("POST", "renew-self")) => Err(tokens::not_renewable()),
            Some(_) => Err(unsupported(
                "this request at a key node; a token can only be looked up and revoked by its holder, and each login makes one",
            )),
            None => Box::pin(call.answer(&node, mounts, &body)).await,
        };
        // † Its host may have held the request up, so the token must be good by a view no older than the data.
        admit()?;
        let mut response = answer?;
        if let Body::Whole(bytes) = response.body_mut() {
            *bytes = until_sent(client, std::mem::take(bytes))?;
        }
        Ok(response)
    }
}
