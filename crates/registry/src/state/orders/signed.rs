//! Who has signed an order, and whether that is enough.

use std::collections::BTreeSet;

use kedge_core::{
    crypto::Statement,
    custody::CustodyChange,
    format::{Format, since_2, since_5},
    ids::{ClusterId, Hash, NodeId, PublicKey},
    policy::Policy,
    trust::{Endorsed, Signatures, Succession, TrustRoot},
    view::View,
};
use serde::{Deserialize, Serialize};

use crate::{
    admin::{Action, Certify, Order, Rosters},
    candidate::Lineage,
};

pub(super) const MAX_ADMINS: usize = 64;

/// An order whose signatures a replica has verified.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct SignedOrder {
    pub order: Order,
    pub(in crate::state) signers: Vec<PublicKey>,
    /// For a recovery or a revocation that some admin set endorses: the registry may have forgotten that set.
    pub(super) heirs: Option<Lineage>,
    /// For a succession or an escrow: who signed the new set.
    pub(in crate::state) appointers: Vec<PublicKey>,
    /// For a raise of the format: the releases that are known to read it.
    #[serde(with = "since_2")]
    pub readers: BTreeSet<Hash>,
    /// For an order about roots: the trust root's client CA.
    #[serde(with = "kedge_core::format::since_3")]
    pub(super) first_ca: Option<Hash>,
    /// For a replica's replacement: those among whom a replica found that it can be spared.
    #[serde(with = "kedge_core::format::since_4")]
    pub spared_among: Option<Vec<NodeId>>,
    /// For a recovery: what it takes to put the heirs in office.
    #[serde(with = "since_5")]
    pub line: Vec<Succession>,
    /// For an issuer's order: the admins who made that issuer.
    #[serde(with = "since_5")]
    issuers_admins: Option<Lineage>,
    /// For a recovery: what its signers know of the members.
    #[serde(with = "since_5")]
    pub rosters: Rosters,
    /// For a succession: the same with its receipt, which leaves the log only in the view that it makes.
    #[serde(with = "kedge_core::format::since_7")]
    pub succession: Option<Succession>,
}

impl SignedOrder {
    pub fn verify(endorsed: &Endorsed<Order>, trust: &TrustRoot, format: Format) -> Self {
        let (cluster, order) = (trust.cluster(), &endorsed.statement);
        let mut appointers = Vec::new();
        if let Action::ReplaceAdmins(Succession { admins, signatures }) = &order.action {
            appointers = valid_signers(admins, signatures, &cluster);
        }
        if let Action::Custody(CustodyChange::Escrow(escrow)) = &order.action {
            appointers = valid_signers(&escrow.statement, &escrow.signatures, &cluster);
        }
        let is_recovery = matches!(order.action, Action::Recover(_));
        let line = (is_recovery && endorsed.verify(trust).is_ok()).then_some(&endorsed.successions);
        // The admins may know of a raise that the registry has forgotten.
        let has_room = || format.max(Format::needed_by(endorsed)) >= Format::V5;
        let mut issuers_admins = None;
        if let Action::RemoveAsIssuer(issuer, _) = &order.action
            && issuer.verify(trust).is_ok()
        {
            issuers_admins = Some(Lineage::of(&issuer.successions));
        }
        Self {
            order: order.clone(),
            issuers_admins,
            signers: valid_signers(order, &endorsed.signatures, &cluster),
            heirs: line.map(|it| Lineage::of(it)),
            line: line.filter(|_| has_room()).cloned().unwrap_or_default(),
            appointers,
            readers: BTreeSet::new(),
            spared_among: None,
            rosters: Rosters::default(),
            succession: None,
            first_ca: matches!(order.action, Action::Custody(CustodyChange::Roots(_)))
                .then(|| Hash::of_bytes(&trust.client_ca)),
        }
    }

    /// Lets a revocation count by the signature of this one heir, whose line has been verified.
    pub fn revoke_as_heir(&mut self, heir: &PublicKey, line: &[Succession]) {
        if matches!(self.order.action, Action::Revoke(_)) && self.signers.contains(heir) {
            self.heirs = Some(Lineage::of(line));
        }
    }

    /// Whether it is a revocation that no admin in office has signed.
    pub fn rests_on_heirs(&self, policy: &Policy) -> bool {
        matches!(self.order.action, Action::Revoke(_))
            && self.heirs.is_some()
            && enough(&self.signers, 1, policy, "").is_err()
    }

    /// For a preview: as if every admin had signed it, and every server could read it.
    pub(super) fn supposed(order: Order, view: &View) -> Self {
        Self {
            order,
            signers: view.policy.admins.keys.clone(),
            heirs: None,
            issuers_admins: None,
            line: Vec::new(),
            appointers: view.policy.admins.keys.clone(),
            readers: view.policy.releases.keys().copied().collect(),
            first_ca: None,
            spared_among: None,
            rosters: Rosters::default(),
            succession: None,
        }
    }

    pub fn check_signers(&self, policy: &Policy) -> Result<(), String> {
        if (self.heirs.as_ref()).is_some_and(|heirs| heirs.is_current(policy)) {
            return Ok(());
        }
        if let Action::RemoveAsIssuer(issuer, _) = &self.order.action {
            let key = &issuer.statement.key;
            // † An issuer's nodes keep their slots after its own end, and it must have no more say over them.
            let is_in_office = (self.issuers_admins.as_ref())
                .is_some_and(|it| it.is_current(policy))
                && !policy.revoked_issuers.contains(key);
            return require(
                is_in_office && self.signers.contains(key),
                "this issuer is revoked, or the present admins have not made it: have them remove its nodes",
            );
        }
        let terms = self.order.action.terms();
        let may_give_it = |key| terms.delegates.include(key, &policy.custody);
        if self.signers.iter().any(may_give_it) {
            return Ok(());
        }
        let needed = match terms.needs_one_admin {
            true => 1,
            false => policy.admins.threshold,
        };
        let signed = enough(&self.signers, needed, policy, "this order");
        if let (Err(_), Action::Certify(Certify { app, .. })) = (&signed, &self.order.action) {
            return Err(format!(
                "this key may not certify clients of app {app}: the admins can run `kedge delegate add KEY --certify {app}`"
            ));
        }
        signed
    }
}

pub(in crate::state) fn enough(
    signers: &[PublicKey],
    needed: u8,
    policy: &Policy,
    what: &str,
) -> Result<(), String> {
    let admins = &policy.admins.keys;
    let signed = signers.iter().filter(|key| admins.contains(key)).count();
    let needed = usize::from(needed.max(1));
    require(
        signed >= needed,
        format!("{signed} of the present admins signed {what}, and {needed} must: have more sign"),
    )
}

fn valid_signers(
    statement: &impl Statement,
    signatures: &Signatures,
    cluster: &ClusterId,
) -> Vec<PublicKey> {
    let signatures = signatures.iter().take(MAX_ADMINS);
    let valid = signatures.filter(|(key, sign)| sign.verify(key, cluster, statement).is_ok());
    valid.map(|(&key, _)| key).collect()
}

pub(in crate::state) fn require(holds: bool, why: impl Into<String>) -> Result<(), String> {
    if holds { Ok(()) } else { Err(why.into()) }
}
