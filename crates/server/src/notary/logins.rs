//! Who the holder of an issuer's token is, whether it then gets a certificate or a token of the registry's.

use std::time::Duration;

use kedge_core::{
    error::{Code, Error},
    ids::{AppName, Hash},
    policy::{CaName, Caller, ClientId, ClientUri},
};

use super::{Facts, tokens};

pub(super) struct Login {
    pub caller: Caller,
    pub uri: String,
    /// The issuer's key that signed its token.
    pub anchor: ClientId,
    /// The longest that its issuer allows.
    pub lifetime: Duration,
}

impl Login {
    /// `app` is the one that the client means, and `secret` the hash of the only master secret that it takes.
    pub fn judge(
        name: &CaName,
        token: &str,
        app: Option<&AppName>,
        secret: Option<Hash>,
        Facts { view, time_ms, .. }: Facts<'_>,
    ) -> Result<Self, Error> {
        let unknown = || {
            forbid(format!(
                "no token issuer named {name} is trusted; an admin can run `kedge ca list`"
            ))
        };
        let (hash, ca) = view.policy.ca_named(name).ok_or_else(unknown)?;
        let (named, terms) = (ca.named.as_ref().zip(ca.tokens())).ok_or_else(unknown)?;
        let (uri, anchor, claims) = tokens::verify(token, named, terms, time_ms).map_err(forbid)?;
        let parsed = ClientUri::parse(&uri).map_err(forbid)?;
        let unmapped = || {
            forbid(format!(
                "no mapping of issuer {name} matches {uri}; an admin can run `kedge ca add-issuer`"
            ))
        };
        let mut caller = Caller::of(hash, ca, parsed).ok_or_else(unmapped)?;
        // † It would read another app's secrets under the names of its own.
        if let Some(meant) = app.filter(|it| **it != caller.app) {
            let given = &caller.app;
            return Err(forbid(format!(
                "{uri} is a client of app {given}, and not of {meant}"
            )));
        }
        (caller.chain.anchor, caller.secret) = (Some(anchor), secret);
        // † Whoever is revoked, or has keys from another master secret, gets no certificate.
        view.authorize(&caller, time_ms)?;
        // Another listing may name its clients by claims that only the token has.
        (view.policy).check_other_names(&hash, |claim| tokens::segment_of(&claims, claim).ok())?;
        Ok(Self {
            caller,
            uri,
            anchor,
            lifetime: Duration::from_secs(terms.lifetime_seconds.into()),
        })
    }
}

fn forbid(why: impl Into<String>) -> Error {
    Error::new(Code::Forbidden, why)
}
