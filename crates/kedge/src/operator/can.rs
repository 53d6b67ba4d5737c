//! `kedge app can`: asks the very rules that the key nodes use.

use std::{path::PathBuf, time::SystemTime};

use anyhow::{Context, Result, anyhow, bail};
use clap::Args;
use kedge_core::{
    error::{Code, Error},
    ids::{AppName, Hash},
    policy::{Access, App, Caller, Chain, ClientCa, Right, RoleName, UriScheme},
    view::View,
};
use kedge_front::identity::identify;
use rustls::crypto::aws_lc_rs;
use serde_json::json;

use super::{
    Operator, Registry,
    naming::{self, Presented, find},
};
use crate::{
    exit,
    report::{Report, one_line},
};

#[derive(Args)]
pub struct Can {
    #[arg(value_name = "APP")]
    app: AppName,
    /// read, write, list, watch or derive; or for a named key, any other option of `app role`
    right: Right,
    /// A secret's name, a listing's or a watch's prefix, or a key's path
    name: String,
    /// For a certificate with this role
    #[arg(long, group = "access")]
    role: Option<RoleName>,
    /// For one issued with --write
    #[arg(long, group = "access")]
    write: bool,
    /// For one issued with neither
    #[arg(long, group = "access")]
    read_only: bool,
    /// For this client: its instance name, or its whole URI
    #[arg(long)]
    instance: Option<String>,
    /// For the client with this certificate
    #[arg(long, value_name = "FILE", conflicts_with_all = ["instance", "access"])]
    certificate: Option<PathBuf>,
}

impl Can {
    pub fn run(self, operator: &mut Operator) -> Result<Report> {
        let registry = Registry::connect(operator)?;
        let view = registry.status(operator)?.view;
        let app = find(&view, &self.app)?;
        let verdict = match self.caller(operator, &registry, &view) {
            Ok(caller) => self.judge(&registry, &view, app, &caller)?,
            Err(error) => Err(error.downcast::<Error>().and_then(|it| match it.code {
                Code::Forbidden => Ok(it),
                _ => Err(it.into()),
            })?),
        };
        let (word, why, exit) = match verdict {
            Ok(why) => ("Yes", why, 0),
            Err(error) => ("No", error.message, exit::FORBIDDEN),
        };
        let text = format!("{word}: {}", one_line(&why));
        let json = json!({"allowed": exit == 0, "why": why});
        Ok(Report { text, json, exit })
    }

    /// Fails with [`Code::Forbidden`] for a client that is turned away whatever its rights are.
    fn caller(&self, operator: &Operator, registry: &Registry, view: &View) -> Result<Caller> {
        let (policy, app) = (&view.policy, &self.app);
        let caller = match (&self.certificate, self.instance.as_deref()) {
            (Some(path), _) => {
                let chain =
                    Vec::from_iter(Presented::read(path)?.chain.into_iter().map(Into::into));
                let now_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
                let refused = |why| format!("the nodes refuse this certificate: {why}");
                let algorithms = aws_lc_rs::default_provider().signature_verification_algorithms;
                let caller = identify(
                    (policy, operator.trust().ca_for_clients()),
                    &chain[0],
                    &chain[1..],
                    now_ms,
                    algorithms.all,
                )
                .map_err(|why| Error::new(Code::Forbidden, refused(why)))?;
                // The registry is asked without the time, or the certifier.
                view.authorize(&caller, registry.any_status()?.stamp.time_ms)?;
                caller
            }
            (None, Some(uri)) if uri.contains("://") => self.by_uri(view, app, uri)?,
            (None, instance) => {
                instance.map(naming::check_instance).transpose()?;
                let told = (self.role.is_some() || self.write || self.read_only)
                    .then(|| Access::of(self.write, self.role.as_ref()));
                let known = told.or_else(|| naming::last_issued(operator, app, instance?));
                let access = known.as_ref().unwrap_or(&Access::Read);
                let caller = Caller {
                    app: app.clone(),
                    instance: instance.unwrap_or_default().into(),
                    may_write: *access == Access::Write,
                    role: access.role(),
                    ca: match operator.client_ca_key()? {
                        Some(_) => Hash::of_bytes(&operator.trust().client_ca),
                        None => policy.own_ca(operator.trust()),
                    },
                    expires_ms: u64::MAX,
                    secret: None,
                    chain: Chain::default(),
                };
                let matters = self.right.is_to_change() || !find(view, app)?.roles.is_empty();
                if let (Some(instance), None, true) = (instance, known, matters) {
                    admits(registry, view, &caller)??;
                    bail!(
                        "only its certificate says which rights {instance} has, and that was not \
                         issued from this folder; give --certificate, --role, --write or --read-only"
                    );
                }
                caller
            }
        };
        match caller.app == *app {
            true => Ok(caller),
            false => Err(anyhow!("that is a client of app {}", caller.app)),
        }
    }

    fn by_uri(&self, view: &View, app: &AppName, uri: &str) -> Result<Caller> {
        let policy = &view.policy;
        let mut all =
            naming::callers(policy, uri).with_context(|| format!("cannot use {uri:?}"))?;
        // Where a login has a choice, it is the one that names this app.
        let chosen = std::collections::BTreeMap::from_iter(
            all.iter()
                .filter(|it| it.app == *app)
                .map(|it| (it.ca, it.clone())),
        );
        all.retain(|it| chosen.get(&it.ca).is_none_or(|own| own == it));
        let mut trusted = all
            .iter()
            .filter(|it| policy.client_cas.contains_key(&it.ca));
        let caller = trusted.next().unwrap_or(&all[0]);
        if trusted.any(|it| (&it.app, it.access()) != (&caller.app, caller.access())) {
            bail!("several CAs admit that URI, with different rights; give --certificate");
        }
        let (mut caller, ca) = (caller.clone(), policy.client_cas.get(&caller.ca));
        let keys = ca.and_then(|it| it.named.as_ref()).map(|it| &it.anchors);
        caller.chain.anchor = keys.and_then(|it| it.keys().next().copied());
        Ok(caller)
    }

    fn judge(
        &self,
        registry: &Registry,
        view: &View,
        app: &App,
        caller: &Caller,
    ) -> Result<Result<String, Error>> {
        let mut policy = (*view.policy).clone();
        let admitted = if self.instance.is_some() || self.certificate.is_some() {
            admits(registry, view, caller)?
        } else {
            // No particular client is meant, so no CA or mapping stands in its way.
            let ca = ClientCa::new(Vec::new(), UriScheme::Native);
            policy.client_cas.insert(caller.ca, ca.into());
            policy.authorize(caller, 0).map(drop)
        };
        let place = admitted.and_then(|()| policy.allow(app, caller, self.right, &self.name));
        Ok(place.map(|place| self.reason(app, caller, place.mount)))
    }

    fn reason(&self, app: &App, caller: &Caller, mount: &str) -> String {
        let grant = |name| {
            let grant = app.roles.get(name)?.grant_for(self.right, &self.name)?;
            Some((name, grant))
        };
        let own = match caller.role.as_ref().and_then(grant) {
            Some((name, grant)) => format!("role {name} may {grant}"),
            None => format!(
                "a certificate without a role may {} all that its app may",
                self.right
            ),
        };
        match mount.trim_matches(['@', '/']) {
            "" => own,
            owner => format!("app {owner} shares it, and {own}"),
        }
    }
}

fn admits(registry: &Registry, view: &View, caller: &Caller) -> Result<Result<(), Error>> {
    let here = view.authorize(caller, 0).map(drop);
    if here.is_err() {
        return Ok(here);
    }
    // Only the registry has the whole list of revoked instances.
    let barred = registry.bar_to(caller)?;
    Ok(barred.map_or(Ok(()), |why| Err(Error::new(Code::Forbidden, why))))
}
