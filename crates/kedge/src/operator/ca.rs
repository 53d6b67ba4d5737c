//! `kedge ca`: the CAs whose client certificates are trusted, and which app each URI stands for.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Subcommand;
use kedge_client::files::read_text;
use kedge_core::{
    ids::Hash,
    policy::{ClientCa, Policy, UriMapping, UriScheme},
};
use kedge_registry::admin::{Action, Revocation, Status};
use serde_json::json;

use super::{Operator, Registry, proposal};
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
                let (ca, registry) = (ClientCa { der, uris }, Registry::connect(operator)?);
                let status = registry.status(operator)?;
                let is_own = ca.der == operator.trust().client_ca;
                check_revives_none(&ca, is_own, &status.view.policy)?;
                proposal::order_at(operator, Action::AddClientCa(ca), &status)
            }
            Self::Revoke { id } => {
                proposal::order(operator, Action::Revoke(Revocation::ClientCa(id)))
            }
            Self::Restore { id } => {
                proposal::order(operator, Action::Restore(Revocation::ClientCa(id)))
            }
            Self::List => Ok(list(&Registry::connect(operator)?.status(operator)?)),
        }
    }
}

/// In format 1 a revocation holds only for the app and the name that the client had at the time.
fn check_revives_none(ca: &ClientCa, is_own: bool, policy: &Policy) -> Result<()> {
    for (app, rules) in policy.apps.iter() {
        for instance in &rules.revoked_instances {
            let own = ["read", "write"].map(|it| format!("kedge://{app}/{instance}/{it}"));
            for uri in own.iter().filter(|_| is_own).chain([instance]) {
                let named = kedge_front::identity::name(&ca.uris, uri);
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
    let blocks = pem::parse_many(&*read_text(path)?).map_err(|_| anyhow!("it is not PEM"))?;
    let certificates: Vec<_> = blocks
        .iter()
        .filter(|it| it.tag() == "CERTIFICATE")
        .collect();
    ensure!(!certificates.is_empty(), "it has no CERTIFICATE block");
    let [block] = certificates[..] else {
        bail!(
            "it holds {} certificates; give one at a time",
            certificates.len()
        );
    };
    let (_, certificate) = x509_parser::parse_x509_certificate(block.contents())?;
    ensure!(
        certificate.is_ca(),
        "it is not a CA's certificate; give its issuer's"
    );
    Ok(block.contents().into())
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
