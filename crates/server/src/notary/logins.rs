//! Who the holder of an issuer's token is, whether it then gets a certificate or a token of the registry's.

use std::time::Duration;

use kedge_core::{
    error::{Code, Error},
    ids::{AppName, Hash},
    policy::{CaName, Caller, ClientId, ClientUri, Policy, RoleName},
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
    /// `app` and `role` are those that the client means, and `secret` the hash of the only master secret that it takes.
    pub fn judge(
        name: &CaName,
        token: &str,
        (app, role): (Option<&AppName>, Option<&RoleName>),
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
        for uri in uris.iter().flat_map(|it| ClientUri::parse(it)) {
            let place = ca.uris.mappings().deciding(uri.name, app);
            callers.extend(place.zip(Caller::naming(app, hash, ca, uri)));
        }
        let first = choose(callers, (app, role), &view.policy)?;
        let unmapped = || {
            let (uri, more) = (
                &uris[0],
                if uris.len() > 1 {
                    " or the token's other names"
                } else {
                    ""
                },
            );
            if let Err(why) = ClientUri::parse(uri) {
                return forbid(why);
            }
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
        let mut caller = first.ok_or_else(unmapped)?;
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
        let segments_of = |claim: &str| tokens::segments_of(&claims, claim);
        caller.chain.aliases = view.policy.aliases_of(&caller, &uris, segments_of)?;
        Ok(Self {
            caller,
            uri,
            anchor,
            is_app_named: app.is_some(),
            lifetime: Duration::from_secs(terms.lifetime_seconds.into()),
        })
    }
}

/// Among the clients that a list's elements stand for, each with the place of its mapping.
///
/// Plans and restores judge each URI by itself. So no element keeps its holder from what another gives.
fn choose(
    mut callers: Vec<(usize, Caller)>,
    (app, role): (Option<&AppName>, Option<&RoleName>),
    policy: &Policy,
) -> Result<Option<Caller>, Error> {
    let live = |it: &Caller| policy.apps.get(&it.app).filter(|it| !it.revoked);
    let is_meant = |it: &Caller| app.map_or(live(it).is_some(), |app| *app == it.app);
    // Otherwise the first will be refused, with its reason.
    if callers.iter().any(|it| is_meant(&it.1)) {
        callers.retain(|it| is_meant(&it.1));
        let gives_any = |it: &Caller| {
            (it.role.as_ref())
                .is_none_or(|role| live(it).is_some_and(|it| it.roles.contains_key(role)))
        };
        // † A role that does not exist gives nothing, and so must hide nothing.
        if callers.iter().any(|it| gives_any(&it.1)) {
            callers.retain(|it| gives_any(&it.1));
        }
        let first = &callers[0].1.app;
        // † A mapping for one of its groups would move it to another app's secrets, under the same names.
        if let Some((_, other)) = callers.iter().find(|it| it.1.app != *first) {
            let other = &other.app;
            return Err(forbid(format!(
                "the token's list gives several apps, such as {first} and {other}: name one, as with `kedge ca profile --app`"
            )));
        }
        callers.retain(|it| role.is_none_or(|role| it.1.role.as_ref() == Some(role)));
        if let Some(role) = role.filter(|_| callers.is_empty()) {
            return Err(forbid(format!(
                "no mapping gives this token the role {role}"
            )));
        }
    }
    // † The widest, so that no login gains a right when a mapping goes. A role can be had by its name.
    let rank = |(place, it): &(usize, Caller)| (!it.may_write, it.role.is_some(), *place);
    Ok(callers.into_iter().min_by_key(rank).map(|it| it.1))
}

fn forbid(why: impl Into<String>) -> Error {
    Error::new(Code::Forbidden, why)
}
