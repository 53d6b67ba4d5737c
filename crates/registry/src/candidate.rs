//! Checks a node's attestation, and then whether the policy lets it in.

use kedge_core::{
    attest::{Issuer, PlatformCertificate, Role},
    format::{Format, since_2, since_4},
    ids::{Hash, IncarnationId, NodeId, Nonce},
    policy::{Policy, ReleaseState},
    session::Registration,
    status::Refusal,
    trust::{AdminSet, Succession, TrustRoot},
    view::{Incarnation, SignedView, View},
};
use serde::{Deserialize, Serialize};

/// Five times what has been simulated. It bounds the view and every set of seats.
pub(crate) const MAX_SLOTS: usize = 5000;
/// The longest host name, and a port.
const MAX_TEXT_BYTES: usize = 260;
const MAX_NAMES: usize = 32;

/// A process whose attestation a replica has verified.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Candidate {
    pub node: NodeId,
    pub region: String,
    pub issuer: Option<Issuer>,
    /// Until it is seated, its `since_epoch` is the one after its nonce's.
    pub incarnation: Incarnation,
    platform_lineage: Lineage,
    release_lineage: Lineage,
    /// The view's format when it asked, or its own newest if that is older.
    #[serde(with = "since_2")]
    pub reads: Format,
    /// The join window's verdict, that its slot must not count yet.
    #[serde(with = "since_4")]
    pub is_on_trial: bool,
    /// The admins who have certified its platform, or its issuer.
    #[serde(with = "kedge_core::format::since_7")]
    pub certifiers: Vec<kedge_core::ids::PublicKey>,
}

/// The admin sets, after the trust root's, through which an endorsement was verified.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Lineage(Vec<AdminSet>);

impl Lineage {
    pub fn of(successions: &[Succession]) -> Self {
        Self(successions.iter().map(|next| next.admins.clone()).collect())
    }

    /// Whether the present admins made the endorsement, or their heirs.
    pub fn is_current(&self, policy: &Policy) -> bool {
        policy.obeys(&self.0)
    }

    /// What replaced admins allowed stands only if the registry saw it in their time.
    pub fn check_release(&self, release: &Hash, policy: &Policy) -> Result<(), Refusal> {
        match policy.releases.get(release) {
            Some(ReleaseState::Revoked) => Err(Refusal::Revoked),
            None if !self.is_current(policy) => {
                rejected("its release is signed by admins who have since been replaced")
            }
            _ => Ok(()),
        }
    }
}

impl Candidate {
    /// Returns it with the nonce that it attested to.
    pub fn verify(
        registration: &Registration,
        from: IncarnationId,
        trust: &TrustRoot,
    ) -> Result<(Self, Nonce), Refusal> {
        let attestation = &registration.attestation;
        let attested = attestation
            .verify(trust, &from)
            .map_err(|error| Refusal::Rejected(error.to_string()))?;
        if attested.platform.role != Role::Node {
            return rejected("its platform credential is a registry replica's");
        }
        if IncarnationId::of_tls_key(&registration.tls_key) != from {
            return rejected("the key to certify is not the key of its link");
        }
        let (peer, client) = (&registration.peer_address, &registration.client_address);
        let texts = [peer, client, &attested.platform.region];
        let mut texts = texts.iter().copied().chain(&registration.names);
        if registration.names.len() > MAX_NAMES || !texts.all(|text| is_plain(text)) {
            return rejected(
                "an address, name or region is over 260 bytes or has a control character, \
                 or it has over 32 names",
            );
        }
        let (successions, certifiers) = match &attestation.certificate {
            PlatformCertificate::ByAdmins(it) => (&it.successions, it.signers(trust)),
            PlatformCertificate::ByIssuer { issuer: it, .. } => {
                (&it.successions, it.signers(trust))
            }
        };
        let candidate = Self {
            node: attested.node,
            region: attested.platform.region,
            issuer: attested.issuer,
            incarnation: Incarnation {
                id: from,
                seal_key: attested.claims.boot.seal_key,
                release: attested.claims.measurement,
                peer_address: peer.clone(),
                client_address: client.clone(),
                since_epoch: 0,
            },
            platform_lineage: Lineage::of(successions),
            release_lineage: Lineage::of(&attestation.release.successions),
            reads: Format::default(),
            is_on_trial: false,
            certifiers,
        };
        Ok((candidate, attested.claims.nonce))
    }

    /// Another process that has its platform's slot.
    pub fn rival<'a>(&self, view: &'a View) -> Option<&'a Incarnation> {
        let holder = view.incarnation(view.seat_of_node(&self.node)?)?;
        (holder.id != self.incarnation.id).then_some(holder)
    }

    /// Whether nothing shows that it has lived since its rival was seated. It may be a dead, earlier boot.
    pub fn is_overtaken(&self, view: &View) -> bool {
        let since_epoch = self.incarnation.since_epoch;
        (self.rival(view)).is_some_and(|it| (1..=it.since_epoch).contains(&since_epoch))
    }

    /// Its issuer's cap, if other nodes fill that.
    pub fn full_cap(&self, view: &View) -> Option<u16> {
        let Issuer { key, cap } = self.issuer.as_ref()?;
        // A silent member that can't be spared goes only once another has taken its place.
        let counted = view.slots.values().filter(|it| !it.is_silent || it.leaving);
        let others = counted.filter(|it| it.issuer == Some(*key) && it.node != self.node);
        (others.count() >= usize::from(*cap)).then_some(*cap)
    }

    /// Whether the present admins stand behind its release, and behind its platform unless that `is_known`.
    pub fn is_endorsed(&self, policy: &Policy, is_known: bool) -> bool {
        (is_known || self.platform_lineage.is_current(policy))
            && (policy.releases.contains_key(&self.incarnation.release)
                || self.release_lineage.is_current(policy))
    }

    /// Whether it may have a slot, the join window aside.
    pub fn check(&self, view: &View, was_member: bool) -> Result<(), Refusal> {
        let (policy, release) = (&view.policy, &self.incarnation.release);
        let issuer = self.issuer.as_ref();
        if policy.banned_platforms.contains(&self.node)
            || issuer.is_some_and(|issuer| policy.revoked_issuers.contains(&issuer.key))
        {
            return Err(Refusal::Revoked);
        }
        self.release_lineage.check_release(release, policy)?;
        // † It would take its platform's slot, and then understand nothing.
        if self.reads < view.format {
            let format = view.format;
            return rejected(&format!(
                "its release can't read this cluster's format, {format}: run a newer one"
            ));
        }
        if view.seat_of_node(&self.node).is_some() {
            return Ok(());
        }
        let is_as_a_reboot = was_member && view.format >= Format::V5;
        if policy.releases.get(release) == Some(&ReleaseState::Deprecated) && !is_as_a_reboot {
            return rejected("its release is deprecated, and may only reboot existing nodes");
        }
        if !self.platform_lineage.is_current(policy) && !was_member {
            return rejected("its platform credential is from admins who have since been replaced");
        }
        if let Some(cap) = self.full_cap(view) {
            return rejected(&format!("its issuer already has its cap of {cap} nodes"));
        }
        if view.slots.len() >= MAX_SLOTS {
            return rejected("the cluster already has 5,000 nodes");
        }
        Ok(())
    }
}

/// Whether the registry signed this view that a node shows, and admins its line of admins.
pub(crate) fn is_genuine(SignedView { view, seal }: &SignedView, trust: &TrustRoot) -> bool {
    (seal.verify(&trust.registry, &trust.cluster())).is_ok_and(|it| *it == view.seal())
        && trust.admins_after(&view.policy.successions).is_ok()
}

/// Text from an unverified sender, made fit to show.
pub(crate) fn shown(text: &str) -> String {
    if is_plain(text) { text } else { "?" }.to_owned()
}

fn is_plain(text: &str) -> bool {
    text.len() <= MAX_TEXT_BYTES && !text.contains(char::is_control)
}

fn rejected<T>(why: &str) -> Result<T, Refusal> {
    Err(Refusal::Rejected(why.to_owned()))
}
