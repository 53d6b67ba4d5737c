//! `kedge ca`: the CAs whose client certificates are trusted, and which app each URI stands for.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::Subcommand;
use kedge_core::{
    format::Format,
    ids::Hash,
    policy::{ClientCa, Policy, UriMapping, UriScheme},
    view::View,
};
use kedge_registry::admin::{Action, Revocation, Status};
use kedge_server::{files, genesis::Memory};
use serde_json::json;

use super::{Operator, Registry, naming, proposal};
use crate::report::{Report, table};

#[derive(Subcommand)]
pub enum Command {
    /// Trust a CA, or replace its mappings
    Add {
        /// The CA's certificate, in PEM
        certificate: PathBuf,
        /// Such as 'spiffe://example.org/ns/prod/sa/{app}' or 'spiffe://example.org/ns/*/sa/api,app=payments,write'.
        /// A segment * matches any, and {app} names the app. Repeat for several; the first match decides
        #[arg(
            long = "map",
            required = true,
            value_name = "PATTERN[,app=NAME][,write|,role=NAME]"
        )]
        #[arg(value_parser = parse_mapping)]
        mappings: Vec<UriMapping>,
    },
    /// Stop trusting a CA and all its certificates
    Revoke {
        /// As `ca list` prints it
        id: Hash,
        /// Even though another listed CA goes on admitting some of its clients
        #[arg(long)]
        only: bool,
    },
    /// Trust a revoked CA again, with the mappings that it had
    Restore {
        /// As `ca list` prints it
        id: Hash,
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
            } => {
                let der = read_ca(&certificate)
                    .with_context(|| format!("cannot use {} as a CA", certificate.display()))?;
                let uris = UriScheme::Mapped(mappings);
                let (ca, registry) = (ClientCa::new(der, uris), Registry::connect(operator)?);
                let status = registry.status(operator)?;
                let is_own = ca.der == operator.trust().client_ca;
                check_revives_none(&ca, is_own, &status.view.policy)?;
                operator.check_genesis(&status.view)?;
                remember_genesis(operator, &certificate, &status.view)?;
                proposal::order_at(operator, Action::AddClientCa(ca), &status)
            }
            Self::Revoke { id, only } => {
                let status = Registry::connect(operator)?.status(operator)?;
                let action = Action::Revoke(Revocation::ClientCa(id));
                if let Some(why) = other_way_in(&status.view, &id).filter(|_| !only) {
                    bail!(
                        "nothing was revoked, since clients of this CA would still be served: {why}. \
                         Revoke both, the first with --only"
                    );
                }
                proposal::order_at(operator, action, &status)
            }
            Self::Restore { id } => {
                proposal::order(operator, Action::Restore(Revocation::ClientCa(id)))
            }
            Self::List => Ok(list(&Registry::connect(operator)?.status(operator)?)),
        }
    }
}

/// Another trusted CA through which some clients of CA `id` would come in after its revocation.
fn other_way_in(view: &View, id: &Hash) -> Option<String> {
    let cas = &view.policy.client_cas;
    let ca = cas.get(id)?;
    let has_issued = |issuer: &ClientCa, issued: &ClientCa| {
        let parsed = [issuer, issued].map(|it| x509_parser::parse_x509_certificate(&it.der));
        matches!(parsed, [Ok((_, issuer)), Ok((_, issued))]
            if issued.verify_signature(Some(issuer.public_key())).is_ok())
    };
    cas.iter().filter(|it| it.0 != id).find_map(|(id, other)| {
        let relation = if other.key() == ca.key() {
            "has the same key"
        } else if has_issued(ca, other) {
            "is an intermediate under it"
        } else if view.format < Format::V3 && has_issued(other, ca) {
            "is its root, and the cluster is not yet at format 3"
        } else {
            return None;
        };
        Some(format!("the listed CA {id} {relation}"))
    })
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
             cluster was restored from before its genesis; see \"Two master secrets\" in docs/recovery.md"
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

/// In format 1 a revocation holds only for the app and the name that the client had at the time.
fn check_revives_none(ca: &ClientCa, is_own: bool, policy: &Policy) -> Result<()> {
    for (app, rules) in policy.apps.iter() {
        for instance in &rules.revoked_instances {
            let own = ["read", "write"].map(|it| format!("kedge://{app}/{instance}/{it}"));
            for uri in own.iter().filter(|_| is_own).chain([instance]) {
                let named = ca.uris.grant(uri);
                let now = named.and_then(|(app, ..)| policy.apps.get(&app));
                ensure!(
                    now.is_none_or(|it| it.revoked || it.revoked_instances.contains(uri)),
                    "these mappings would let in the revoked instance {instance:?} of app {app}; \
                     run `kedge format raise` first"
                );
            }
        }
    }
    Ok(())
}

fn read_ca(path: &Path) -> Result<Vec<u8>> {
    let certificates = naming::certificates_in(path)?;
    let [der] = &certificates[..] else {
        bail!(
            "it holds {} certificates; give one at a time",
            certificates.len()
        );
    };
    let (_, certificate) = x509_parser::parse_x509_certificate(der)?;
    ensure!(
        certificate.is_ca(),
        "it is not a CA's certificate; give its issuer's"
    );
    Ok(der.clone())
}

fn parse_mapping(text: &str) -> Result<UriMapping> {
    let mut parts = text.split(',').map(str::trim);
    let mut mapping = UriMapping {
        pattern: parts.next().unwrap_or_default().into(),
        app: None,
        may_write: false,
        role: None,
    };
    for part in parts {
        match part.strip_prefix("app=") {
            Some(app) => mapping.app = Some(app.parse()?),
            None if part == "write" => mapping.may_write = true,
            None => match part.strip_prefix("role=") {
                Some(role) => mapping.role = Some(role.parse()?),
                None => bail!("{part:?} is none of `app=NAME`, `role=NAME` and `write`"),
            },
        }
    }
    ensure!(
        mapping.pattern.contains("://") && mapping.pattern.bytes().all(|it| it.is_ascii_graphic()),
        "the pattern is not a URI, which has `://` and only printable ASCII with no spaces"
    );
    ensure!(
        !mapping.may_write || mapping.role.is_none(),
        "give `write` or a role, not both"
    );
    let segments = || mapping.pattern.split('/');
    ensure!(
        segments().all(|it| it == "*" || it == "{app}" || !it.contains(['*', '{', '}'])),
        "* and {{app}} must each be a whole segment"
    );
    let named = segments().filter(|&it| it == "{app}").count();
    ensure!(
        named + usize::from(mapping.app.is_some()) == 1,
        "name the app exactly once: with {{app}} in the pattern, or with `,app=NAME`"
    );
    Ok(mapping)
}

fn list(status: &Status) -> Report {
    let (mut rows, mut cas) = (Vec::new(), Vec::new());
    let policy = &status.view.policy;
    let mut revoked = Vec::new();
    for (id, ca) in policy.client_cas.iter().chain(&policy.revoked_cas) {
        let parsed = x509_parser::parse_x509_certificate(&ca.der);
        let subject = parsed.map_or(String::new(), |(_, it)| it.subject().to_string());
        let mappings = match &ca.uris {
            UriScheme::Native => vec![ca.uris.to_string()],
            UriScheme::Mapped(mappings) => mappings.iter().map(UriMapping::to_string).collect(),
        };
        let (uris, list) = match policy.revoked_cas.contains_key(id) {
            true => ("(revoked)".into(), &mut revoked),
            false => (mappings.join(" "), &mut cas),
        };
        rows.push([id.to_string(), subject.clone(), uris]);
        list.push(json!({"id": id, "subject": subject, "mappings": mappings}));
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
