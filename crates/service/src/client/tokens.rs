//! What only a caller with a [token](kedge_core::bearer) needs: having it judged, and ending it.

use std::time::Duration;

use kedge_audit::Event;
use kedge_core::{
    bearer::{Bearer, TokenText, invalid_token},
    error::{Code, Error},
    login::{Petition, Ruling},
    status::Refusal,
};
use tokio::time::{Instant, sleep};

use super::Client;
use crate::{account::Rate, call::Call, petitions::Source, ticket::Need, turns::Step};

/// Between two looks at the view, for a token that is being ended.
const LOOK_EVERY: Duration = Duration::from_millis(25);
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

    /// Returns once the registry's view says so. No node serves the token after that, whatever its clock shows.
    pub async fn end_token(&self, token: &Bearer, text: &str, call: Call) -> Result<(), Error> {
        (self.payer().account).spend(Rate::Writes, 1, Step::current().began)?;
        let (ending, mut ask_at) = (token.ending(), Instant::now());
        // A new series ends it too, since none comes back.
        let has_ended = || {
            let standing = self.gate().standing();
            (standing.view.as_ref()).is_some_and(|it| {
                it.ended_tokens.has(&ending) || it.token_series() != Some(ending.series)
            })
        };
        while !has_ended() {
            if Instant::now() >= call.deadline() {
                let why =
                    "the token's end was not confirmed in time, so it may still work; ask again";
                return Err(Error::new(Code::OutcomeUnknown, why));
            }
            if Instant::now() >= ask_at {
                let petition = Petition::LogOut(TokenText::from(text.to_owned()));
                let ruling = self
                    .lane
                    .service
                    .petition(Source::VaultPort, petition)
                    .await;
                if let Ruling::Unheard(error) = ruling
                    && error.code != Code::Unavailable
                {
                    return Err(error);
                }
                ask_at = Instant::now() + ASK_EVERY;
            }
            sleep(LOOK_EVERY).await;
            _ = (self.lane.rounds.confirm(Need::View)).permit().await;
        }
        self.record(Event::LoggedOut);
        Ok(())
    }
}
