//! `kedge platform`: credentials for key nodes, from the admins or from an autoscaler's issuer.

use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::{Subcommand, value_parser};
use kedge_core::{
    attest::{Issuer, PlatformCertificate, Role},
    crypto::SigningKey,
    error::{Code, Error},
    ids::PublicKey,
    trust::Endorsed,
};
use kedge_registry::admin::{Action, Revocation, Status};

use super::{
    Operator, Registry, key,
    machine::{self, Custodian, NodeOptions, Papers},
    proposal::{self, Change, carry_out::finish_node},
};
use crate::report::Report;

#[derive(Subcommand)]
pub enum Command {
    /// Make a new key node's folder. Takes an admin's profile or an issuer's, and needs no network
    Issue {
        #[arg(long, value_parser = machine::parse_region)]
        region: String,
        #[command(flatten)]
        options: NodeOptions,
        /// The key that `kedge key new` made on that machine [default: make one, in the folder]
        #[arg(long, value_parser = key::parse_public)]
        key: Option<PublicKey>,
        /// The new folder to make
        #[arg(long, value_name = "FOLDER")]
        out: PathBuf,
    },
    /// Make an issuer's profile, with which an autoscaler can run `platform issue`
    Delegate {
        /// How many of its nodes may be in the cluster at once
        #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..))]
        cap: u16,
        /// The key that `kedge key new` made on the autoscaler's machine [default: make one, in the profile]
        #[arg(long, value_parser = key::parse_public)]
        key: Option<PublicKey>,
        /// The new folder to make
        #[arg(long, value_name = "FOLDER")]
        out: PathBuf,
    },
    /// Revoke an issuer, and every node that it has certified
    RevokeIssuer {
        /// As `platform delegate` and `node list --json` print it
        key: PublicKey,
        // Bans ahead of time. Off, since a mistyped key would say Done and ban nothing. Use it for an issuer whose nodes
        // have not joined. See journal/trying-it-as-a-new-user.md.
        /// Revoke an issuer that has no node in the cluster
        #[arg(long)]
        unlisted: bool,
    },
    /// Undo an issuer's revocation. Its nodes then need a restart
    RestoreIssuer { key: PublicKey },
}

impl Command {
    pub fn run(self, operator: &mut Operator) -> Result<Report> {
        match self {
            Self::Issue {
                region,
                options,
                key,
                out,
            } => issue(operator, &region, options, key, &out),
            Self::Delegate { cap, key, out } => {
                let (seed, key) = machine::key_or_new(key);
                let issuer =
                    Endorsed::unsigned(Issuer { key, cap }, operator.present_successions()?);
                let change = match seed {
                    Some(seed) => Change::Issuer(seed, issuer),
                    None => Change::OwnIssuer(issuer),
                };
                proposal::propose(operator, change, Some(&out))
            }
            Self::RestoreIssuer { key } => {
                proposal::order(operator, Action::Restore(Revocation::Issuer(key)))
            }
            Self::RevokeIssuer { key, unlisted } => {
                let status = Registry::connect(operator)?.status(operator)?;
                if !unlisted {
                    check_listed(&status, key)?;
                }
                let order = proposal::draft(Action::Revoke(Revocation::Issuer(key)), &status);
                proposal::propose(operator, Change::Order(order), None)
            }
        }
    }
}

/// A mistyped key must fail, or an operator would believe that a stolen issuer was cut off.
fn check_listed(status: &Status, key: PublicKey) -> Result<(), Error> {
    let (view, mut in_use) = (&status.view, status.issuers_of_dropped.clone());
    in_use.extend(view.slots.values().filter_map(|slot| slot.issuer));
    if in_use.contains(&key) || view.policy.revoked_issuers.contains(&key) {
        return Ok(());
    }
    let others = in_use.iter().map(|it| format!("\n  in use: {it}"));
    let why = format!(
        "no node is from issuer {key}; if the key is right, add --unlisted{}",
        String::from_iter(others)
    );
    Err(Error::new(Code::NotFound, why))
}

pub fn issue(
    operator: &mut Operator,
    region: &str,
    options: NodeOptions,
    key: Option<PublicKey>,
    out: &Path,
) -> Result<Report> {
    let (seed, platform) = machine::new_platform(region, Role::Node, key);
    let Some(issuer) = operator.issuer()? else {
        let platform = Endorsed::unsigned(platform, operator.present_successions()?);
        let change = match seed {
            Some(seed) => Change::Node(seed, platform, options),
            None => Change::OwnNode(platform, options),
        };
        return proposal::propose(operator, change, Some(out));
    };
    let certificate = PlatformCertificate::ByIssuer {
        platform: SigningKey::from_seed(&issuer.seed).sign(&operator.trust().cluster(), platform),
        issuer: issuer.issuer,
    };
    let key = Custodian::of(seed.as_ref());
    finish_node(operator, &Papers { key, certificate }, &options, out)
}
