//! Ending a proposal. Whoever adds the last signature has its papers, with or without its order, so those are revoked.

use anyhow::{Result, bail, ensure};
use kedge_core::{attest::Platform, ids::NodeId, policy::Subject, trust::Endorsed};
use kedge_registry::admin::{Action, Revocation, Status};
use kedge_server::overview::Overview;

use super::{Change, order};
use crate::{
    operator::{Operator, Registry},
    report::Report,
};

impl Change {
    pub(super) fn withdraw(&self, operator: &mut Operator) -> Result<Report> {
        let status = Registry::connect(operator)?.status(operator)?;
        let hash = match self {
            Self::Escrow(escrow) => Some(escrow.statement.hash()),
            _ => self.order().map(|it| it.statement.hash()),
        };
        // The papers go first, so that a second try is not refused as a repeat.
        let revocation = self.revocation(&status)?.map(Action::Revoke);
        let actions = Vec::from_iter(revocation.into_iter().chain(hash.map(Action::Withdraw)));
        let mut report: Option<Report> = None;
        for action in actions {
            let mut next = order(operator, action)?;
            if let Some(earlier) = report {
                next.text = format!("{}\n{}", earlier.text, next.text);
            }
            report = Some(next);
        }
        let why = "the cluster has this release already; `kedge release revoke` bars it";
        report.ok_or_else(|| anyhow::anyhow!(why))
    }

    /// Why its papers would be worthless, as after a withdrawal. They can be made without the registry, so `None` then.
    pub(super) fn end_of_papers(&self, operator: &Operator) -> Option<String> {
        let subject = match self {
            Self::Node(_, it, _) | Self::OwnNode(it, _) => {
                Subject::Node(NodeId::of_platform(&it.statement.key))
            }
            Self::Issuer(_, it) | Self::OwnIssuer(it) => Subject::Issuer(it.statement.key),
            Self::Release(it, None) => Subject::Release(it.statement.measurement),
            _ => return None,
        };
        let status = Registry::connect(operator).ok()?.any_status().ok()?;
        (status.confirmed && status.view.policy.is_revoked(&subject))
            .then(|| format!("this proposal was withdrawn, or {subject} has been revoked"))
    }

    fn revocation(&self, status: &Status) -> Result<Option<Revocation>> {
        let id = |platform: &Endorsed<Platform>| NodeId::of_platform(&platform.statement.key);
        let (policy, mut slots) = (&status.view.policy, status.view.slots.values());
        Ok(match self {
            Self::Order(_) | Self::Raise(..) => None,
            Self::Escrow(escrow) => {
                let present = policy.custody.escrow.as_ref();
                ensure!(
                    present.is_none_or(|it| it.statement.number < escrow.statement.number),
                    "this or a later escrow has been carried out; `kedge backup escrow` shows and replaces it"
                );
                None
            }
            Self::Node(_, platform, _) | Self::OwnNode(platform, _) => {
                ensure!(
                    slots.all(|it| it.node != id(platform)),
                    "nothing was revoked, since that node is in the cluster; `kedge node revoke` cuts it off"
                );
                Some(Revocation::Node(id(platform)))
            }
            Self::Replica(_, platform, ..) | Self::OwnReplica(platform, ..) => {
                ensure!(
                    !policy.replicas.contains(&id(platform)),
                    "that proposal has been carried out already"
                );
                Some(Revocation::Node(id(platform)))
            }
            Self::Issuer(_, issuer) | Self::OwnIssuer(issuer) => {
                ensure!(
                    slots.all(|it| it.issuer != Some(issuer.statement.key)),
                    "nothing was revoked, since that issuer has nodes in the cluster; `kedge platform revoke-issuer` cuts them off"
                );
                Some(Revocation::Issuer(issuer.statement.key))
            }
            // The registry holds a release that it lists to its own word, and servers may be running it.
            Self::Release(release, _) => Some(release.statement.measurement)
                .filter(|it| !Overview::of(status).releases.contains_key(it))
                .map(Revocation::Release),
            Self::Admins(_) => bail!(
                "this proposal ends with the next `kedge admin set`, which may name the present admins"
            ),
            Self::First(_) => {
                bail!("a cluster's first proposal can't be withdrawn; run `kedge init` again")
            }
        })
    }
}
