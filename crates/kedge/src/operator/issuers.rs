//! `kedge ca add-issuer` and `ca profile`: clients that log in with a token. Also what bundles share with them.

use std::{
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use kedge_client::{Login, files::read_text};
use kedge_core::{
    format::Format,
    ids::{AppName, Hash},
    policy::{
        Anchors, Bond, CaName, ClientCa, Named, Policy, Tokens, UriMapping, is_open, uri_prefix,
    },
    view::View,
};
use kedge_registry::admin::{Action, Status, issued_in, may_have_forgotten_certifiers};
use kedge_registry::overlap::{check_revives_none, twins_of};
use kedge_server::{
    files,
    notary::{anchors, tokens::KUBERNETES_CLAIMS},
};
use serde_json::json;

use super::{Operator, Registry, admins, issue, naming, proposal, root};
use crate::report::{Report, quoted};

const MAX_LIFETIME: Duration = Duration::from_secs(24 * 60 * 60);
/// Cluster time trails by a second or so.
pub const MIN_LIFETIME: Duration = Duration::from_secs(5);
const MAX_LEAD_MS: u64 = 5000;
/// Of the admin log, for a keeper's certifier. They take some 12 MB.
const RECORDS_SEARCHED: u64 = 1 << 16;

#[derive(Args)]
pub struct AddIssuer {
    /// Your name for it. Its clients' URIs are oidc://NAME/, and then their claims
    name: CaName,
    /// Its tokens' `iss`
    #[arg(long, value_name = "URL", value_parser = parse_text)]
    issuer: String,
    /// The `aud` that its tokens must have. No other cluster may have it [default: as it is, or else kedge- and the start of this cluster's id]
    #[arg(long, value_parser = parse_text)]
    audience: Option<String>,
    /// Its JSON Web Key Set
    #[arg(long, value_name = "FILE")]
    keys: PathBuf,
    /// Name each client oidc://NAME/NAMESPACE/SERVICE-ACCOUNT/POD
    #[arg(long, conflicts_with = "claims")]
    kubernetes: bool,
    /// A claim's name or JSON pointer, for the next segment of the URI. Repeat for several
    #[arg(long = "claim", default_value = "sub", value_name = "CLAIM", value_parser = parse_text)]
    claims: Vec<String>,
    /// Such as 'oidc://prod/shop/api/*,app=shop,role=api'. Repeat for several; the first match decides
    #[arg(
        long = "map",
        required = true,
        value_name = "PATTERN[,app=NAME][,write|,role=NAME][,choice]"
    )]
    #[arg(value_parser = naming::parse_mapping)]
    mappings: Vec<UriMapping>,
    /// Of the certificates that logins get, from 5s to 24h
    #[arg(long, default_value = "1h", value_name = "TIME", value_parser = kedge_core::clock::parse_duration)]
    lifetime: Duration,
    /// Clients with a URI like this may replace its keys, with `kedge publish`
    #[arg(long, value_name = "PATTERN", value_parser = naming::parse_pattern)]
    keeper: Option<String>,
    // Keeps two Kubernetes clusters' pods of one name apart. Off, since a renamed issuer's revoked clients would log in
    // again. Use it when two issuers share a URL. See journal/bugs/an-issuer-with-a-new-name-and-keys.md.
    /// It is another issuer than those listed with the same --issuer, so their clients' revocations are not its own
    #[arg(long)]
    separate: bool,
}

#[derive(Args)]
pub struct WriteProfile {
    /// As given to `ca add-issuer`
    name: CaName,
    /// Where each client finds its token
    #[arg(
        long,
        default_value = "/var/run/secrets/kedge/token",
        value_name = "FILE"
    )]
    token_file: PathBuf,
    /// The app that its logins name [default: whichever the mappings give]
    #[arg(long, value_name = "NAME")]
    app: Option<AppName>,
    /// The role that they name, where a token's list gives several
    #[arg(long, value_name = "NAME")]
    role: Option<AppName>,
    #[arg(long, default_value = "kedge.toml", value_name = "FILE")]
    out: PathBuf,
}

impl AddIssuer {
    pub fn run(self, operator: &mut Operator) -> Result<Report> {
        ensure!(
            (MIN_LIFETIME..=MAX_LIFETIME).contains(&self.lifetime),
            "--lifetime is from 5s to 24h"
        );
        let claims = match self.kubernetes {
            true => KUBERNETES_CLAIMS.map(String::from).into(),
            false => self.claims,
        };
        (self.mappings.iter()).try_for_each(|it| check_can_match(&self.name, &claims, it))?;
        let anchors = read(&self.keys, anchors::of_issuer)?;
        let status = Registry::connect(operator)?.status(operator)?;
        operator.check_genesis(&status.view)?;
        let policy = &status.view.policy;
        let listed = last_listing(policy, &self.name);
        let listed = listed.and_then(|it| Some(it.tokens.as_ref()?.audience.clone()));
        // † With one default for all, whoever saw a token for one cluster could log in at another.
        let own = || format!("kedge-{:.16}", operator.trust().cluster().to_string());
        let audience = self.audience.or(listed).unwrap_or_else(own);
        let tokens = Tokens {
            issuer: self.issuer,
            audience: audience.clone(),
            claims,
            lifetime_seconds: self.lifetime.as_secs() as u32,
        };
        let mut ca = named(self.name, anchors, self.keeper, Some(tokens), self.mappings)?;
        naming::check_mappings(&ca, &status.view)?;
        check_not_outdated(&self.keys, &ca, policy)?;
        let kin = presume_twins(&mut ca, &status.view, self.separate);
        let mut report = order(operator, ca, &status)?;
        if !kin.is_empty() {
            report.text += &format!(
                "\nIt has the --issuer of {kin}, so a client that is revoked under one name is revoked under all. \
                 If it is another issuer, run this again with --separate."
            );
        }
        report.text += &format!("\nIts tokens need the audience {audience:?}.");
        report.json["audience"] = audience.into();
        Ok(report)
    }
}

impl WriteProfile {
    pub fn run(self, operator: &mut Operator) -> Result<Report> {
        let Self {
            name,
            token_file,
            app,
            role,
            out,
        } = self;
        let view = Registry::connect(operator)?.status(operator)?.view;
        operator.check_genesis(&view)?;
        ensure!(
            view.policy
                .ca_named(&name)
                .is_some_and(|it| it.1.tokens().is_some()),
            "no token issuer named {name} is trusted; run `kedge ca add-issuer`"
        );
        ensure!(
            !out.exists(),
            "{} exists; choose another --out",
            out.display()
        );
        let secret = view.secret.anchored_hash();
        ensure!(
            secret.is_some(),
            "the cluster has no master secret yet; start its key nodes"
        );
        let mut profile = issue::blank_profile(operator)?;
        let roots = Registry::roots(operator)?;
        root::note_first_move(operator, &roots)?;
        profile.node_cas = issue::later_cas(operator, &roots);
        profile.login = Some(Login {
            issuer: name,
            token_file,
            app,
            role,
            secret,
        });
        files::write_private(&out, profile.to_toml().as_bytes())?;
        let text = format!(
            "Wrote {0}. It holds no secret, and serves every client of this issuer. With a token in place, try:\n  \
             kedge --profile {0} status",
            quoted(&out)
        );
        Ok(Report::new(
            text,
            json!({"profile": std::path::absolute(&out)?.to_string_lossy()}),
        ))
    }
}

/// † An issuer can change its name and all its keys at once, and only the admins can tell that from two issuers.
/// Returns the names of the listings that a new one is taken to continue.
fn presume_twins(ca: &mut ClientCa, view: &View, is_separate: bool) -> String {
    let (policy, hash) = (&view.policy, Hash::of_bytes(&ca.der));
    let by_keys = twins_of(policy, ca);
    let new = ca.named.as_mut().expect("an issuer has a name");
    if is_separate {
        new.is_separate = view.format >= Format::V7;
        return String::new();
    }
    if let Some((_, listed)) = policy.listings().find(|it| it.0 == hash) {
        new.presumed_twins.clone_from(&listed.presumed_twins);
        return String::new();
    }
    let kin = Vec::from_iter(policy.listings().filter(|it| it.1.has_iss_of(new)));
    let in_doubt =
        (kin.iter()).filter(|it| !by_keys.contains(&it.0) && policy.client_cas.contains_key(&it.0));
    let names = Vec::from_iter(in_doubt.map(|it| it.1.name.as_str())).join(", ");
    new.presumed_twins = kin.iter().map(|it| it.0).collect();
    names
}

pub fn check_can_match(issuer: &CaName, claims: &[String], mapping: &UriMapping) -> Result<()> {
    let (prefix, pattern) = (uri_prefix(issuer) + "/", &mapping.pattern);
    let is_possible = |it: &str| is_open(it) || Tokens::is_segment(it);
    let segments = pattern
        .strip_prefix(&prefix)
        .map(|it| it.split('/').count());
    ensure!(
        segments == Some(claims.len()) && pattern.split('/').all(is_possible),
        "no client could match {pattern}: give {prefix} and then one segment for each of {claims:?}, \
         with all but letters, digits and -._:@ percent-encoded, as %2F for a slash"
    );
    Ok(())
}

pub fn read(path: &Path, parse: fn(&str) -> Result<anchors::Listing>) -> Result<Anchors> {
    let listing =
        parse(&read_text(path)?).with_context(|| format!("cannot use {}", path.display()))?;
    for why in &listing.left_out {
        eprintln!("kedge: nobody could log in with this, so it is left out: {why}");
    }
    Ok(listing.anchors)
}

/// An order for a new mapping replaces the keys too, which would count until its keeper has put its own back.
pub fn check_not_outdated(path: &Path, ca: &ClientCa, policy: &Policy) -> Result<()> {
    // A pipe is as new as its command.
    let file = path.metadata().ok().filter(|it| it.is_file());
    let Some((new, file)) = ca.named.as_ref().zip(file) else {
        return Ok(());
    };
    let trusted = Vec::from_iter(
        policy
            .client_cas
            .values()
            .filter_map(|it| it.named.as_deref()),
    );
    let is_current =
        |it: &&&Named| it.has_iss_of(new) && it.keeper.is_some() && it.anchors == new.anchors;
    let own = (trusted.iter().find(|it| it.name == new.name)).or(trusted.iter().find(is_current));
    // An issuer that is not listed under this name has the keys of its other names.
    let kin = policy.listings().map(|it| it.1).filter(|it| match own {
        Some(own) => it == own,
        None => it.name == new.name || it.has_iss_of(new),
    });
    for listed in kin {
        let listed_at = SystemTime::UNIX_EPOCH + Duration::from_millis(listed.as_of_ms);
        let is_older = file.modified()? < listed_at;
        // † It would bring back keys that the keeper has withdrawn, and cut off the clients of its new ones.
        ensure!(
            listed.keeper.is_none() || listed.anchors == new.anchors || !is_older,
            "{} has other keys, which are newer than {}: fetch that file again, or if it is right, `touch` it",
            listed.name,
            quoted(path)
        );
    }
    Ok(())
}

/// A revoked listing has missed what its keeper has published under the issuer's other names.
pub fn check_keys_not_withdrawn(policy: &Policy, id: &Hash) -> Result<()> {
    let Some(own) = policy.revoked_cas.get(id).and_then(|it| it.named.as_ref()) else {
        return Ok(());
    };
    for (hash, other) in policy.listings() {
        let is_twin = own.twins.contains(&hash) || other.twins.contains(id);
        ensure!(
            !is_twin
                || other.keeper.is_none()
                || other.as_of_ms <= own.as_of_ms
                || own.anchors.keys().all(|it| other.anchors.contains_key(it)),
            "this would bring back a key that {} has withdrawn: run `kedge ca add-issuer` with the present keys instead",
            other.name
        );
    }
    Ok(())
}

/// A trusted one if there is any, and otherwise a revoked one. Of several, that with the newest keys.
fn last_listing<'a>(policy: &'a Policy, name: &CaName) -> Option<&'a Named> {
    let listings = policy.listings().filter(|it| it.1.name == *name);
    let last = listings.max_by_key(|it| (policy.client_cas.contains_key(&it.0), it.1.as_of_ms));
    last.map(|it| it.1)
}

pub fn named(
    name: CaName,
    anchors: Anchors,
    keeper: Option<String>,
    tokens: Option<Tokens>,
    mappings: Vec<UriMapping>,
) -> Result<ClientCa> {
    let as_of_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
    Ok(ClientCa::named(
        Named {
            name,
            anchors,
            as_of_ms,
            keeper,
            tokens,
            twins: Default::default(),
            presumed_twins: Default::default(),
            is_separate: false,
            bond: None,
        },
        mappings,
    ))
}

pub fn order(operator: &mut Operator, mut ca: ClientCa, status: &Status) -> Result<Report> {
    let policy = &status.view.policy;
    // Until a date that is ahead has come, nobody could replace the keys.
    if let Some(named) =
        (ca.named.as_mut()).filter(|it| it.as_of_ms > status.stamp.time_ms + MAX_LEAD_MS)
    {
        named.as_of_ms = status.stamp.time_ms;
    }
    let (twins, bond) = (
        twins_of(policy, &ca),
        bond_for(operator, &ca, &status.view)?,
    );
    let mut is_overruled = false;
    if let Some(named) = &mut ca.named {
        let listed = last_listing(policy, &named.name).filter(|it| it.keeper.is_some());
        is_overruled = bond.is_some() && listed.is_some_and(|it| it.anchors != named.anchors);
        (named.twins, named.bond) = (twins, bond.filter(|_| status.view.format >= Format::V8));
    }
    check_revives_none(policy, &ca).map_err(anyhow::Error::msg)?;
    let mut report = proposal::order_at(operator, Action::AddClientCa(ca), status)?;
    if is_overruled {
        report.text += "\nA running keeper can put the keys of its own source back. To overrule it, leave out --keeper.";
    }
    Ok(report)
}

/// Who could vouch for the keeper that this order names.
fn bond_for(operator: &Operator, ca: &ClientCa, view: &View) -> Result<Option<Bond>> {
    let pattern = ca.named.as_ref().and_then(|it| it.keeper.as_ref());
    let issued = || {
        let registry = Registry::connect(operator)?;
        let count = registry.actions(None)?.last().map_or(0, |it| it.number);
        let log = admins::actions_from(&registry, count.saturating_sub(RECORDS_SEARCHED))?;
        let mut issued = issued_in(log.iter());
        issued.is_all &= !may_have_forgotten_certifiers(view);
        anyhow::Ok(issued)
    };
    let Some((pattern, bond)) = pattern.zip(view.policy.next_bond(ca, issued)?) else {
        return Ok(None);
    };
    ensure!(
        !bond.cas.is_empty(),
        "no client could be the keeper {pattern}: no trusted CA admits it, or several do for different apps; `kedge ca list` shows their mappings"
    );
    Ok(Some(bond))
}

/// A stray space or line end would make every login fail.
fn parse_text(text: &str) -> Result<String> {
    ensure!(
        (1..=1024).contains(&text.len()) && text.trim() == text && !text.contains(char::is_control),
        "give 1 to 1,024 bytes, with no control characters, and no spaces at the ends; this is {text:?}"
    );
    Ok(text.into())
}
