//! `kedge ca`: the CAs whose client certificates are trusted, and which app each URI stands for.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, bail, ensure};
use clap::Subcommand;
use kedge_client::files::read_text;
use kedge_core::{
    ids::Hash,
    policy::{CaName, ClientCa, UriMapping, UriScheme},
    view::View,
};
use kedge_registry::{
    admin::{Action, Revocation, Status},
    overlap::{check_order, check_revives_none, other_way_in},
};
use kedge_server::{files, genesis::Memory, notary::anchors};
use serde_json::json;

use super::{
    Operator, Registry, issuers,
    naming::{check_mappings, parse_mapping, parse_pattern},
    proposal,
};
use crate::report::{Report, count, table};

#[derive(Subcommand)]
pub enum Command {
    /// Trust a CA, or replace its mappings
    Add {
        /// The CA's certificate, in PEM
        certificate: PathBuf,
        /// Such as 'spiffe://example.org/ns/prod/sa/{app}' or 'spiffe://example.org/ns/*/sa/api,app=payments,write'.
        /// A segment * matches any, {app} names the app, and {role} the role. Repeat for several; the first match decides
        #[arg(
            long = "map",
            required = true,
            value_name = "PATTERN[,app=NAME][,write|,role=NAME]"
        )]
        #[arg(value_parser = parse_mapping)]
        mappings: Vec<UriMapping>,
        /// Take a whole bundle of roots, in PEM or SPIFFE's JSON, under this name. The next replaces it
        #[arg(long)]
        name: Option<CaName>,
        // Lets roots rotate with no admin. Off, since the keeper can then admit any of this CA's clients. Turn it on
        // where roots rotate often, as SPIRE's do. See journal/logging-in.md.
        /// Clients with a URI like this may replace the bundle, with `kedge publish`
        #[arg(long, requires = "name", value_name = "PATTERN", value_parser = parse_pattern)]
        keeper: Option<String>,
    },
    /// Let clients log in with the tokens of a Kubernetes cluster or another OIDC issuer, or change how
    AddIssuer(issuers::AddIssuer),
    /// Write the profile with which an issuer's clients log in
    Profile(issuers::WriteProfile),
    // Spares admins all renewals. Off, since a stolen certificate then lasts until it is revoked. Turn it on before `app
    // issue --renewable`. See journal/logging-in.md.
    /// Let certificates from `app issue --renewable` renew themselves. `off` also ends those that did
    Renewals {
        #[arg(value_name = "on|off", action = clap::ArgAction::Set)]
        #[arg(value_parser = clap::builder::BoolishValueParser::new(), hide_possible_values = true)]
        are_allowed: bool,
    },
    /// Stop trusting a CA and all its certificates
    Revoke {
        /// Its hash or its name, as `ca list` prints them
        id: String,
        // Lets one of two overlapping CAs go. Off, since the admin may think that all its clients are cut off. Use it
        // when the other is meant to go on. See journal/switches-that-stay-off.md.
        /// Even though another listed CA goes on admitting some of its clients
        #[arg(long)]
        only: bool,
    },
    /// Trust a revoked CA again, with the mappings that it had
    Restore {
        /// Its hash or its name, as `ca list` prints them
        id: String,
        /// Also if it shares some roots or keys with another revoked CA, whose clients under those then come back
        #[arg(long)]
        shared: bool,
    },
    /// List the trusted CAs, and the revoked ones
    List,
}

impl Command {
    pub fn run(self, operator: &mut Operator) -> Result<Report> {
        match self {
            Self::Add {
                certificate,
                mappings,
                name,
                keeper,
            } => {
                let status = Registry::connect(operator)?.status(operator)?;
                let policy = &status.view.policy;
                let mut ca = match name {
                    Some(name) => {
                        let roots = issuers::read(&certificate, anchors::of_bundle)?;
                        let ca = issuers::named(name, roots, keeper, None, mappings)?;
                        issuers::check_not_outdated(&certificate, &ca, policy)?;
                        ca
                    }
                    None => {
                        let der = read_ca(&certificate).with_context(|| {
                            format!("cannot use {} as a CA", certificate.display())
                        })?;
                        ClientCa::new(der, UriScheme::Mapped(mappings.into()))
                    }
                };
                let listed = policy.client_cas.get(&Hash::of_bytes(&ca.der));
                ca.renewers = listed.map(|it| it.renewers.clone()).unwrap_or_default();
                operator.check_genesis(&status.view)?;
                check_mappings(&ca, &status.view)?;
                remember_genesis(operator, &certificate, &status.view)?;
                issuers::order(operator, ca, &status)
            }
            Self::AddIssuer(issuer) => issuer.run(operator),
            Self::Profile(profile) => profile.run(operator),
            Self::Renewals { are_allowed } => {
                let status = Registry::connect(operator)?.status(operator)?;
                let (policy, trust) = (&status.view.policy, operator.trust());
                let own = policy.client_cas.get(&policy.own_ca(trust));
                let mut ca = ClientCa::clone(own.context("the cluster's own CA is revoked")?);
                if ca.renews() != are_allowed {
                    let newest = policy.custody.roots.node_cas(trust.ca_for_clients()).last();
                    ca.renewers =
                        Vec::from_iter(newest.filter(|_| are_allowed).map(|it| it.1.into()));
                }
                issuers::order(operator, ca, &status)
            }
            Self::Revoke { id, only } => {
                let status = Registry::connect(operator)?.status(operator)?;
                let policy = &status.view.policy;
                let mut barred = policy.revoked_cas.clone();
                barred.retain(|it, _| policy.is_barred(it));
                // A later restore may lift a precaution, unless the admins make it a revocation.
                let id = find(&policy.client_cas, &id)
                    .or_else(|why| find(&barred, &id).map_err(|_| why))?;
                let action = Action::Revoke(Revocation::ClientCa(id));
                if let Some(why) = other_way_in(&status.view.policy, &id).filter(|_| !only) {
                    bail!(
                        "nothing was revoked, since clients of this CA could still be served: {why}. \
                         Revoke this one with --only, and then that one unless it is to stay"
                    );
                }
                let report = proposal::order_at(operator, action, &status)?;
                // An order or a keeper's file may have overtaken it.
                let now = Registry::connect(operator)?.status(operator)?;
                if let Some(why) = other_way_in(&now.view.policy, &id).filter(|_| !only) {
                    bail!(
                        "it is revoked, but its clients may still be served, since meanwhile {why}. Revoke that one too, unless it is to stay"
                    );
                }
                Ok(report)
            }
            Self::Restore { id, shared } => {
                let status = Registry::connect(operator)?.status(operator)?;
                let id = find(&status.view.policy.revoked_cas, &id)?;
                issuers::check_keys_not_withdrawn(&status.view.policy, &id)?;
                let (policy, action) = (
                    &status.view.policy,
                    Action::Restore(Revocation::ClientCa(id)),
                );
                if let Some(ca) = policy.revoked_cas.get(&id)
                    && let Err(why) = check_revives_none(policy, ca)
                    && check_order(policy, &action).is_ok()
                    && !shared
                {
                    bail!(
                        "{why}. Since each of the two bars the other, --shared restores this one with the clients that they have in common"
                    );
                }
                proposal::order(operator, action)
            }
            Self::List => Ok(list(&Registry::connect(operator)?.status(operator)?)),
        }
    }
}

/// By its hash, or by its name.
pub fn find(cas: &BTreeMap<Hash, Arc<ClientCa>>, given: &str) -> Result<Hash> {
    let is_named = |ca: &ClientCa| {
        ca.named
            .as_ref()
            .is_some_and(|it| it.name.as_str() == given)
    };
    match Vec::from_iter(cas.iter().filter(|it| is_named(it.1)))[..] {
        [(hash, _)] => Ok(*hash),
        _ => (given.parse().ok()).with_context(|| {
            format!("{given:?} names no one CA that this could change; `kedge ca list` shows their hashes")
        }),
    }
}

/// † These clients' certificates name no master secret, and after a restore of all of Kedge's folders
/// only their CA's folder remembers the one from which they have keys.
fn remember_genesis(operator: &Operator, certificate: &Path, view: &View) -> Result<()> {
    ensure!(
        view.secret.is_anchored(),
        "the cluster has no master secret yet, to which this CA's clients could be bound; start its key nodes"
    );
    let recall = || Memory::of(files::folder_of(certificate), operator.trust());
    let mut memory = recall()?;
    let known = memory.memo().map(|it| it.secret);
    if let Some(known) = known.filter(|it| view.secret.anchored_hash() != Some(*it)) {
        bail!(
            "this CA's clients have keys from the master secret {known}, and would get others: the \
             cluster was restored from before its genesis; see \"Two master secrets\" in docs/operate/recovery.md"
        );
    }
    // A pipe has no folder of its own.
    if certificate.is_file() && !certificate.starts_with("/dev") {
        memory.note(view);
    }
    if recall()?.memo().is_none() {
        eprintln!(
            "kedge: cannot note the master secret's hash beside the certificate, so nothing guards \
             these clients' keys against a restore; add it again from a folder that you keep"
        );
    }
    Ok(())
}

fn read_ca(path: &Path) -> Result<Vec<u8>> {
    let certificates = anchors::certificates(&read_text(path)?)?;
    let [der] = &certificates[..] else {
        bail!(
            "it holds {} certificates; give one, or add --name to take them as a bundle",
            certificates.len()
        );
    };
    let (_, certificate) = x509_parser::parse_x509_certificate(der)?;
    ensure!(
        certificate.is_ca(),
        "it is not a CA's certificate; give its issuer's"
    );
    anchors::check_can_verify(&certificate)?;
    Ok(der.clone())
}

fn list(status: &Status) -> Report {
    let (mut rows, mut cas) = (Vec::new(), Vec::new());
    let policy = &status.view.policy;
    let mut revoked = Vec::new();
    for (id, ca) in policy.client_cas.iter().chain(&policy.revoked_cas) {
        let subject = match &ca.named {
            Some(named) => match &named.tokens {
                Some(tokens) => format!("{}: tokens from {}", named.name, tokens.issuer),
                None => format!("{}: {}", named.name, count(named.anchors.len(), "root")),
            },
            None => (x509_parser::parse_x509_certificate(&ca.der))
                .map_or(String::new(), |(_, it)| it.subject().to_string()),
        };
        let mappings = match &ca.uris {
            UriScheme::Native => vec![ca.uris.to_string()],
            UriScheme::Mapped(mappings) => mappings.iter().map(UriMapping::to_string).collect(),
        };
        let (uris, list) = match policy.revoked_cas.contains_key(id) {
            true => ("(revoked)".into(), &mut revoked),
            false => (mappings.join(" "), &mut cas),
        };
        rows.push([id.to_string(), subject.clone(), uris]);
        list.push(
            json!({"id": id, "subject": subject, "mappings": mappings, "terms": ca.to_string()}),
        );
    }
    Report::new(
        table(["CA", "SUBJECT", "URIS"], rows),
        json!({"cas": cas, "revoked": revoked}),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mapping_is_shown_as_it_was_given() {
        for text in [
            "spiffe://a/ns/*/sa/{app}",
            "spiffe://a/api,app=pay,write",
            "spiffe://a/{app},role=reader",
        ] {
            assert_eq!(parse_mapping(text).unwrap().to_string(), text);
        }
    }

    #[test]
    fn a_mapping_names_exactly_one_app() {
        for text in [
            "spiffe://a/*",
            "spiffe://a/{app},app=pay",
            "spiffe://a/{app}/{app}",
            "spiffe://a/x-{app}",
            "spiffe://a/{app},admin",
            "spiffe://a b/{app}",
            "spiffe://a\x1b[2J/{app}",
        ] {
            assert!(parse_mapping(text).is_err(), "{text}");
        }
    }
}
