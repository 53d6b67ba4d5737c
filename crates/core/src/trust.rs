//! Who is trusted: the trust root, the admins and what they endorse, and the registry's root.

use std::collections::BTreeMap;

use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use crate::{
    audit::AuditKey,
    crypto::{BadSeal, Sealed, SecretKey, Signature, SigningKey, Statement, UnsealKey},
    format::Format,
    frozen,
    ids::{ClusterId, Hash, IncarnationId, NodeId, PublicKey, SealKey},
    wire::{self, DecodeError},
};

/// The public facts that `init` fixes. Its hash names the cluster, and is part of every attestation.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "StoredRoot", try_from = "StoredRoot")]
pub struct TrustRoot {
    pub admins: AdminSet,
    pub authority: PublicKey,
    /// Signs leases, views and replica passes.
    pub registry: PublicKey,
    /// DER of the CA that certifies key nodes to plain clients.
    pub node_ca: Vec<u8>,
    /// The first platform of each registry slot.
    pub replicas: Vec<NodeId>,
    /// DER of the CA behind `app issue`.
    pub client_ca: Vec<u8>,
    pub min_nodes: u16,
    pub charter: Charter,
}

/// What a trust root fixes beyond what release 0.1.0's did. Those roots have the default.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Charter {
    /// The format at which the cluster began.
    pub format: Format,
}

impl Charter {
    pub fn of(format: Format) -> Self {
        Self { format }
    }
}

/// The one layout that every client can read and hash. So a charter travels inside `client_ca`,
/// which only servers look into.
#[derive(Serialize, Deserialize)]
struct StoredRoot {
    admins: AdminSet,
    authority: PublicKey,
    registry: PublicKey,
    node_ca: Vec<u8>,
    replicas: Vec<NodeId>,
    /// DER, or the mark, a charter, and then DER.
    client_ca: Vec<u8>,
    min_nodes: u16,
}

const CHARTER_MARK: &[u8] = b"kedge charter";

impl From<TrustRoot> for StoredRoot {
    fn from(root: TrustRoot) -> Self {
        let mut client_ca = root.client_ca;
        if root.charter != Charter::default() {
            client_ca = [CHARTER_MARK, &frozen::encode(&root.charter), &client_ca].concat();
        }
        Self {
            admins: root.admins,
            authority: root.authority,
            registry: root.registry,
            node_ca: root.node_ca,
            replicas: root.replicas,
            client_ca,
            min_nodes: root.min_nodes,
        }
    }
}

impl TryFrom<StoredRoot> for TrustRoot {
    type Error = DecodeError;

    fn try_from(root: StoredRoot) -> Result<Self, DecodeError> {
        let (charter, client_ca) = match root.client_ca.strip_prefix(CHARTER_MARK) {
            Some(rest) => wire::decode_prefix(rest)?,
            None => (Charter::default(), &root.client_ca[..]),
        };
        Ok(Self {
            client_ca: client_ca.to_vec(),
            admins: root.admins,
            authority: root.authority,
            registry: root.registry,
            node_ca: root.node_ca,
            replicas: root.replicas,
            min_nodes: root.min_nodes,
            charter,
        })
    }
}

impl TrustRoot {
    /// For tests: it trusts nobody.
    #[doc(hidden)]
    pub fn empty(format: Format) -> Self {
        Self {
            admins: AdminSet {
                disowns: false,
                awaits_order: false,
                generation: 0,
                keys: Vec::new(),
                threshold: 1,
                founding: 0,
            },
            authority: PublicKey::default(),
            registry: PublicKey::default(),
            node_ca: Vec::new(),
            replicas: Vec::new(),
            client_ca: Vec::new(),
            min_nodes: 1,
            charter: Charter::of(format),
        }
    }

    /// The admins to whom these lead, if each is signed by the set before it.
    pub fn admins_after<'a>(
        &'a self,
        successions: &'a [Succession],
    ) -> Result<&'a AdminSet, NotEndorsed> {
        let mut admins = &self.admins;
        for next in successions {
            self.check_change(admins, next)?;
            admins = &next.admins;
        }
        Ok(admins)
    }

    pub fn check_change(&self, admins: &AdminSet, next: &Succession) -> Result<(), NotEndorsed> {
        if !Format::all().any(|it| admins.next_generation(it) == next.admins.generation) {
            return Err(NotEndorsed::BrokenSuccession);
        }
        admins.check(&self.cluster(), &next.admins, &next.signatures)?;
        let receipt = next.signatures.get(&self.registry);
        // † Whoever adds the last signature has the set, also if it is never carried out.
        if next.admins.awaits_order && !self.is_receipt(receipt, &next.admins) {
            return Err(NotEndorsed::NeverInOffice);
        }
        Ok(())
    }

    pub fn is_receipt(&self, signature: Option<&Signature>, admins: &AdminSet) -> bool {
        let (cluster, statement) = (self.cluster(), InOffice(admins.hash()));
        signature.is_some_and(|it| it.verify(&self.registry, &cluster, &statement).is_ok())
    }

    /// Whether papers that were signed for an earlier set can pass for those of the last of these.
    pub fn revives_papers(&self, successions: &[Succession]) -> bool {
        let Some((Succession { admins, .. }, before)) = successions.split_last() else {
            return false;
        };
        let could_sign = |earlier: &AdminSet| {
            let stayed = earlier.keys.iter().filter(|it| admins.keys.contains(it));
            stayed.count() >= admins.threshold.into()
        };
        let mut earlier = before.iter().map(|it| &it.admins).chain([&self.admins]);
        admins.generation < FIRST_BINDING_GENERATION && earlier.any(could_sign)
    }

    /// Drops each signature that is neither a receipt nor by one of the admins before. Anyone can add such entries.
    pub fn trim(&self, successions: &mut [Succession]) {
        let mut before = &self.admins;
        for Succession { admins, signatures } in successions {
            let is_receipt = |key: &PublicKey| admins.awaits_order && *key == self.registry;
            signatures.retain(|key, _| before.keys.contains(key) || is_receipt(key));
            before = admins;
        }
    }

    /// The CA under which the first root may certify clients that log in or renew. Empty if it may not.
    pub fn ca_for_clients(&self) -> &[u8] {
        // † Before format 3 every admin had that root.
        if self.charter.format.has_custody() {
            &self.node_ca
        } else {
            &[]
        }
    }

    pub fn cluster(&self) -> ClusterId {
        ClusterId(Hash::of("kedge trust root", self).0)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdminSet {
    /// 0 in the trust root, and then by [`Self::next_generation`].
    pub generation: u32,
    pub keys: Vec<PublicKey>,
    pub threshold: u8,
    /// The number of the [founding](crate::foundings) under which they were named.
    #[serde(with = "crate::format::since_5")]
    pub founding: u64,
    /// Whether what the admins whom it leaves out have certified ends at once.
    #[serde(with = "crate::format::since_6")]
    pub disowns: bool,
    /// It counts only with its [receipt](InOffice) among its signatures.
    #[serde(with = "crate::format::since_7")]
    pub awaits_order: bool,
}

impl std::fmt::Display for AdminSet {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        if self.disowns {
            f.write_str("cut off any clients that the departing admins have certified, and ")?;
        }
        write!(f, "make admins of any {} of:", self.threshold)?;
        self.keys.iter().try_for_each(|key| write!(f, " {key}"))
    }
}

impl Statement for AdminSet {
    const LABEL: &'static str = "kedge admin set";
}

/// The registry's receipt: the admin set of this hash was carried out.
#[derive(Serialize)]
struct InOffice(Hash);

impl Statement for InOffice {
    const LABEL: &'static str = "kedge admins in office";
}

pub type Signatures = BTreeMap<PublicKey, Signature>;

/// A set that is made from format 4 on has at least this generation. Papers carry their sets, and
/// are checked with no view at hand, so the set itself must say how it signs.
const FIRST_BINDING_GENERATION: u32 = 1 << 20;

/// A statement, as these very admins give it.
#[derive(Serialize)]
struct Bound<'a, T>(&'a AdminSet, &'static str, &'a T);

impl<T: Statement> Statement for Bound<'_, T> {
    const LABEL: &'static str = "kedge endorsement";
}

impl AdminSet {
    /// Of the set that follows this one, in a cluster at `format`.
    pub fn next_generation(&self, format: Format) -> u32 {
        let next = self.generation.saturating_add(1);
        match format >= Format::V4 {
            true => next | FIRST_BINDING_GENERATION,
            false => next,
        }
    }

    /// † Successions are public, so with a bare signature they would revive what `admin set` ended.
    fn bind<'a, T: Statement>(&'a self, statement: &'a T) -> Option<Bound<'a, T>> {
        (T::ENDS_WITH_ITS_ADMINS && self.generation >= FIRST_BINDING_GENERATION).then_some(Bound(
            self,
            T::LABEL,
            statement,
        ))
    }

    /// How many of these admins have signed the statement.
    pub fn signers<T: Statement>(
        &self,
        cluster: &ClusterId,
        statement: &T,
        signatures: &Signatures,
    ) -> usize {
        let signed = signatures.iter();
        (signed.filter(|it| self.has_signed(cluster, statement, *it))).count()
    }

    fn has_signed<T: Statement>(
        &self,
        cluster: &ClusterId,
        statement: &T,
        (key, signature): (&PublicKey, &Signature),
    ) -> bool {
        self.keys.contains(key)
            && match self.bind(statement) {
                Some(bound) => signature.verify(key, cluster, &bound).is_ok(),
                None => signature.verify(key, cluster, statement).is_ok(),
            }
    }

    fn check<T: Statement>(
        &self,
        cluster: &ClusterId,
        statement: &T,
        signatures: &Signatures,
    ) -> Result<(), NotEndorsed> {
        let signed = self.signers(cluster, statement, signatures);
        let needed = usize::from(self.threshold.max(1));
        if signed < needed {
            return Err(NotEndorsed::TooFewSigners { signed, needed });
        }
        Ok(())
    }
}

/// A new admin set, signed by the one before it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Succession {
    pub admins: AdminSet,
    pub signatures: Signatures,
}

impl Succession {
    /// As lines have it once it is carried out. `registry` is the trust root's key.
    pub fn with_receipt(mut self, registry: PublicKey, receipt: Signature) -> Self {
        if self.admins.awaits_order {
            self.signatures.insert(registry, receipt);
        }
        self
    }
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum NotEndorsed {
    #[error("{signed} of this cluster's admins signed it, and {needed} must")]
    TooFewSigners { signed: usize, needed: usize },
    #[error("its admin sets do not follow one another")]
    BrokenSuccession,
    #[error("one of its admin sets was signed, and never carried out")]
    NeverInOffice,
}

/// A statement that the admins signed, with the successions that lead to them from the trust root,
/// so that it can be checked while the registry is down.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endorsed<T> {
    pub statement: T,
    pub successions: Vec<Succession>,
    pub signatures: Signatures,
}

impl<T: Statement> Endorsed<T> {
    pub fn unsigned(statement: T, successions: Vec<Succession>) -> Self {
        Self {
            statement,
            successions,
            signatures: Signatures::new(),
        }
    }

    pub fn signed_by(mut self, admin: &SigningKey, cluster: &ClusterId) -> Self {
        self.sign(admin, cluster);
        self
    }

    pub fn sign(&mut self, admin: &SigningKey, cluster: &ClusterId) {
        let admins = self.successions.last().map(|it| &it.admins);
        let signature = match admins.and_then(|it| it.bind(&self.statement)) {
            Some(bound) => admin.signature(cluster, &bound),
            None => admin.signature(cluster, &self.statement),
        };
        self.signatures.insert(admin.public(), signature);
    }

    /// Drops all that counts for nothing, and would travel with it.
    pub fn trim(&mut self, root: &TrustRoot) {
        root.trim(&mut self.successions);
        let admins = (self.successions.last()).map_or(&root.admins, |it| &it.admins);
        let (cluster, statement) = (root.cluster(), &self.statement);
        (self.signatures).retain(|key, it| admins.has_signed(&cluster, statement, (key, it)));
    }

    /// Those of the last set that it names, whose signatures are good.
    pub fn signers(&self, root: &TrustRoot) -> Vec<PublicKey> {
        let admins = (self.successions.last()).map_or(&root.admins, |it| &it.admins);
        let is_good = |it: &_| admins.has_signed(&root.cluster(), &self.statement, *it);
        self.signatures
            .iter()
            .filter(is_good)
            .map(|it| *it.0)
            .collect()
    }

    /// Returns the admin set that endorsed it. Only the registry knows if that set is still current.
    pub fn verify<'a>(&'a self, root: &'a TrustRoot) -> Result<&'a AdminSet, NotEndorsed> {
        let admins = root.admins_after(&self.successions)?;
        admins.check(&root.cluster(), &self.statement, &self.signatures)?;
        Ok(admins)
    }
}

/// The secret from which all of the registry's keys derive. Of a [later one](crate::roots), only those for clients and auditors are used.
#[derive(Debug, Clone)]
pub struct RegistryRoot(SecretKey);

const ROOT_BINDING: &[u8] = b"kedge registry root";

impl RegistryRoot {
    /// Nobody may see it before these admins are in office.
    pub fn receipt(&self, admins: &AdminSet, cluster: &ClusterId) -> Signature {
        (self.signing_key()).signature(cluster, &InOffice(admins.hash()))
    }

    pub fn random(rng: &mut impl CryptoRng) -> Self {
        Self(SecretKey::random(rng))
    }

    pub fn seal_to(&self, keeper: &SealKey, rng: &mut impl CryptoRng) -> Result<Sealed, BadSeal> {
        Sealed::new(&self.0, keeper, ROOT_BINDING, rng)
    }

    pub fn unseal(sealed: &Sealed, key: &UnsealKey) -> Result<Self, BadSeal> {
        key.open(sealed, ROOT_BINDING).map(Self)
    }

    pub fn signing_key(&self) -> SigningKey {
        SigningKey::from_seed(&self.0.subkey("kedge registry signing key", &[]))
    }

    pub fn node_ca_seed(&self) -> SecretKey {
        self.0.subkey("kedge node ca", &[])
    }

    /// Of the CA behind `app issue`, where the admins made their own keys.
    pub fn client_ca_seed(&self) -> SecretKey {
        self.0.subkey("kedge client ca", &[])
    }

    /// Stands in for the sealing key of a platform whose key `init` never had.
    pub fn first_log_key(&self) -> SecretKey {
        self.0.subkey("kedge first log", &[])
    }

    /// Opens what clients [seal to the registry](crate::login).
    pub fn petition_key(&self) -> UnsealKey {
        UnsealKey::from_seed(&self.0.subkey("kedge petition key", &[]))
    }

    pub fn admin_log_key(&self) -> SecretKey {
        self.0.subkey("kedge admin log", &[])
    }

    /// A later root's keys to all nodes' audit trails, one for each generation up to `newest`.
    pub fn audit_keys(&self, newest: u32) -> impl Iterator<Item = AuditKey> {
        (0..=newest).map(|generation| self.audit_key(generation))
    }

    pub fn audit_key(&self, generation: u32) -> AuditKey {
        let key = (self.0).subkey("kedge audit keys", &generation.to_be_bytes());
        AuditKey { generation, key }
    }

    /// A node's keys, one for each generation up to `newest`.
    pub fn node_keys(&self, node: &NodeId, newest: u32) -> Vec<SecretKey> {
        (0..=newest).map(self.node_key(node)).collect()
    }

    /// By generation.
    pub fn node_key(&self, node: &NodeId) -> impl Fn(u32) -> SecretKey {
        let base = self.0.subkey("kedge node key", &node.0);
        move |generation| base.subkey("generation", &generation.to_be_bytes())
    }
}

/// Signed with the registry's key, it shows that a link ends in one of this cluster's replicas.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaPass {
    pub slot: u8,
    pub incarnation: IncarnationId,
}

impl Statement for ReplicaPass {
    const LABEL: &'static str = "kedge replica pass";
}
