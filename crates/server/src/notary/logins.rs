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
    pub is_app_named: bool,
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
        let (uris, anchor, claims) =
            tokens::verify(token, named, terms, time_ms).map_err(forbid)?;
        let mut callers = Vec::new();
        for uri in &uris {
            let uri = ClientUri::parse(uri).map_err(forbid)?;
            let place = ca.uris.mappings().deciding(uri.name, app);
            callers.extend(place.zip(Caller::naming(app, hash, ca, uri)));
        }
        // Of a list's elements, that with the earliest mapping decides, among those that give a real app or the named one.
        let first = callers.into_iter().min_by_key(|(place, it)| {
            let is_meant = app.map_or_else(
                || view.policy.apps.contains_key(&it.app),
                |app| *app == it.app,
            );
            (!is_meant, *place)
        });
        let unmapped = || {
            let (uri, more) = (
                &uris[0],
                if uris.len() > 1 {
                    " or the token's other names"
                } else {
                    ""
                },
            );
            let choices = uris
                .iter()
                .any(|it| ca.uris.mappings().choices(it).next().is_some());
            forbid(match choices {
                true => format!("{uri} must name an app that a mapping of issuer {name} gives it"),
                false => format!(
                    "no mapping of issuer {name} matches {uri}{more}; an admin can run `kedge ca add-issuer`"
                ),
            })
        };
        let (_, mut caller) = first.ok_or_else(unmapped)?;
        let uri = caller.instance.clone();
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
        // † A revoked client must not come back by another element of a list, or by claims that only another listing uses.
        (view.policy)
            .check_other_names(&hash, &uris, |claim| tokens::segments_of(&claims, claim))?;
        Ok(Self {
            caller,
            uri,
            anchor,
            is_app_named: app.is_some(),
            lifetime: Duration::from_secs(terms.lifetime_seconds.into()),
        })
    }
}

fn forbid(why: impl Into<String>) -> Error {
    Error::new(Code::Forbidden, why)
}
