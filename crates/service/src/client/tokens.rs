//! What only a caller with a [token](kedge_core::bearer) needs: having it judged, and ending it.

use std::time::Duration;

use kedge_audit::Event;
use kedge_core::{
    bearer::{Bearer, TokenText, invalid_token},
    ended::Ending,
    error::{Code, Error},
    login::{Petition, Ruling},
    status::Refusal,
};
use tokio::time::{Instant, sleep, timeout_at};

use super::Client;
use crate::{account::Rate, call::Call, petitions::Source, ticket::Need, turns::Step};

/// Between two looks at the view, for a token that is being ended.
const LOOK_EVERY: Duration = Duration::from_millis(25);
/// An idle cluster's next block, whose sync takes the marks along, is a few of these away.
const POLL_EVERY: Duration = Duration::from_millis(75);
/// The leader may have changed meanwhile.
const ASK_EVERY: Duration = Duration::from_secs(1);

impl Client {
    /// Whether this client may ask at all with its token, as far as the node knows.
    pub fn check_token(&self, token: &Bearer) -> Result<(), Error> {
        let (gate, standing) = (self.gate(), self.gate().standing());
        token.check(standing.view.as_ref().ok_or(Refusal::Registering)?)?;
        gate.authorize(&self.caller)
            .map(drop)
            .map_err(|error| match error.code {
                Code::Forbidden if gate.time_ms() > self.caller.expires_ms => {
                    invalid_token("it has expired")
                }
                Code::Forbidden => invalid_token(&error.message),
                _ => error,
            })
    }

    /// The same for a request to `path`, whose denial is recorded.
    pub fn admit(&self, token: &Bearer, path: &str) -> Result<(), Error> {
        self.check_token(token).inspect_err(|error| {
            if error.code == Code::Forbidden {
                self.denied("vault", path, error);
            }
        })
    }

    /// Returns once no node serves the token, whatever its clock shows, and no rollback of the registry can bring it back.
    pub async fn end_token(&self, token: &Bearer, text: &str, call: Call) -> Result<(), Error> {
        (self.payer().account).spend(Rate::Writes, 1, Step::current().began)?;
        let (ending, unknown) = (token.ending(), |why| Error::new(Code::OutcomeUnknown, why));
        let ended = timeout_at(call.deadline(), self.until_ended(&ending, text)).await;
        let epoch = ended.map_err(|_| {
            unknown("the token's end was not confirmed in time, so it may still work; ask again")
        })??;
        self.record(Event::LoggedOut);
        // † Until then, the replicas' disks could go back to before it, and no node would notice.
        let kept = timeout_at(call.deadline(), self.until_kept(ending, epoch)).await;
        kept.map_err(|_| {
            unknown("the token has ended, but most key nodes' disks don't show that yet, so a rollback could bring it back")
        })
    }

    /// Returns the epoch of a view that has the end.
    async fn until_ended(&self, ending: &Ending, text: &str) -> Result<u64, Error> {
        let mut ask_at = Instant::now();
        loop {
            let view = self.gate().standing().view.clone();
            if let Some(view) = view.filter(|it| it.has_ended(ending)) {
                return Ok(view.epoch);
            }
            if Instant::now() >= ask_at {
                let petition = Petition::LogOut(TokenText::from(text.to_owned()));
                if let Ruling::Unheard(error) = self.ask_registry(petition).await
                    && error.code != Code::Unavailable
                {
                    return Err(error);
                }
                ask_at = Instant::now() + ASK_EVERY;
            }
            sleep(LOOK_EVERY).await;
            _ = (self.lane.rounds.confirm(Need::View)).permit().await;
        }
    }

    async fn until_kept(&self, ending: Ending, epoch: u64) {
        loop {
            sleep(POLL_EVERY).await;
            let ruling = self.ask_registry(Petition::IsEndKept(ending, epoch.into()));
            if let Ruling::EndKept(true) = ruling.await {
                return;
            }
        }
    }

    async fn ask_registry(&self, petition: Petition) -> Ruling {
        let service = &self.lane.service;
        service.petition(Source::VaultPort, petition).await
    }
}
