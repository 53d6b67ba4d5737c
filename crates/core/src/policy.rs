//! The admins' rules: who administers, which code runs, and which clients may ask.

mod apps;
mod bond;
mod clients;
mod copies;
mod endings;
mod identity;
mod keepers;
mod later;
mod mappings;
mod moment;
mod named;
mod pattern;
mod roles;
mod shared;
mod sight;
mod standing;
mod tables;
mod teams;
mod twins;

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    sync::Arc,
};

pub use apps::{Apps, Share};
pub use bond::Bond;
pub use clients::{ClientId, Expiry, RevokedClients, Scope};
pub use copies::{CopyDates, Heard, KeyHistory, SetId};
pub use identity::{Chain, ClientUri};
pub use keepers::Issued;
pub use mappings::{Mappings, UriMapping};
pub use moment::Moment;
pub use named::{Anchors, CaName, Named, Tokens, check_anchors, uri_prefix};
pub use pattern::{bind_uri, is_open, split_uri};
pub use roles::{Access, Grant, Place, Right, Role, RoleName};
use serde::{Deserialize, Serialize};
pub use shared::{Shared, digest};
pub use sight::Sight;
pub use standing::{Standing, Subject};
pub use tables::Tables;

use crate::{
    audit::Verb,
    clock::spell_seconds,
    custody::{Custody, CustodyChange},
    error::{Code, Error, Reason},
    format::{since_2, since_3, since_6},
    generations::{GenerationChange, Generations},
    ids::{AppId, AppName, Hash, NodeId, PublicKey},
    revise::KEPT_BY_REVISE,
    trust::{AdminSet, Succession, TrustRoot},
    write::Write,
};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Policy {
    pub admins: AdminSet,
    /// How `admins` follows from the trust root.
    pub successions: Vec<Succession>,
    /// The platform pinned to each registry slot.
    pub replicas: Vec<NodeId>,
    pub min_nodes: u16,
    pub releases: BTreeMap<Hash, ReleaseState>,
    pub banned_platforms: BTreeSet<NodeId>,
    pub revoked_issuers: BTreeSet<PublicKey>,
    /// By the hash of the certificate.
    pub client_cas: BTreeMap<Hash, Arc<ClientCa>>,
    /// A revoked app stays, so that its name is never reused.
    pub apps: Apps,
    /// Kept for the day that they are restored.
    #[serde(with = "since_2")]
    pub revoked_cas: BTreeMap<Hash, Arc<ClientCa>>,
    #[serde(with = "since_2")]
    pub revoked_clients: Tables,
    /// The last word on all that was ever revoked. The fields above follow it.
    #[serde(with = "since_2")]
    pub standings: Shared<BTreeMap<Subject, Standing>>,
    #[serde(with = "crate::format::since_3")]
    pub custody: Shared<Custody>,
    #[serde(with = "crate::format::since_3")]
    pub generations: Shared<Generations>,
    /// The admins' latest corrections of cluster time, from and to, in seconds. A date between those two may be wrong.
    #[serde(with = "crate::format::since_4")]
    pub time_corrections: Vec<(u32, u32)>,
    /// The head's height at the last of them. What was written up to there came before it, whatever its date.
    #[serde(with = "crate::format::since_4")]
    pub corrected_at_height: u64,
    /// Silent members are [dropped](crate::dropping) while more than this many stay. It is kept apart from
    /// `min_nodes`, which a restore sets anew.
    #[serde(with = "crate::format::since_5")]
    pub drop_silent_above: Option<u16>,
    /// The admins have given up, ahead of time, whatever only the members that are off at a restart have.
    #[serde(with = "since_6")]
    pub excuses_absent: bool,
    /// What the admins last opened Vault's port with. They may have [closed it](crate::view::View::vault_terms) since.
    #[serde(with = "crate::format::since_7")]
    pub vault: Option<VaultTerms>,
}

/// How key nodes serve Vault's protocol. They don't at first, since a node then sees its callers' tokens, which no
/// node otherwise does. Open the port for tools that can't run an agent. See journal/one-address-for-vaults-clients.md.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct VaultTerms {
    /// Of a token, unless its issuer's lifetime is shorter.
    pub lifetime_s: u32,
    pub mounts: crate::mounts::Mounts,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReleaseState {
    Allowed,
    /// May only reboot existing slots.
    Deprecated,
    Revoked,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientCa {
    pub der: Vec<u8>,
    pub uris: UriScheme,
    /// With one, `der` is no certificate, and only gives the CA its hash.
    #[serde(with = "crate::format::since_3")]
    pub named: Option<Box<Named>>,
    /// The CAs of the registries that may renew its certificates: this cluster's, and any it was restored from.
    #[serde(with = "crate::format::since_3")]
    pub renewers: Vec<Vec<u8>>,
    #[serde(skip)]
    key: identity::KeyId,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum UriScheme {
    /// `kedge://APP/INSTANCE/ACCESS`: see [`Access`].
    Native,
    /// The first mapping that matches decides, and the whole URI is the instance's name.
    Mapped(Mappings),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct App {
    pub id: AppId,
    pub quota: Quota,
    pub revoked: bool,
    /// Only in format 1. Later they are in [`Policy::revoked_clients`].
    pub revoked_instances: BTreeSet<String>,
    #[serde(with = "since_2")]
    pub fate: Fate,
    #[serde(with = "since_2")]
    pub rates: Rates,
    #[serde(with = "since_2")]
    pub roles: BTreeMap<RoleName, Role>,
    /// The prefixes that each other app may read. An entry stays when it is empty, so that the
    /// other's names under `@OWNER/` are refused, and never quietly become its own.
    #[serde(with = "since_2")]
    pub shares: BTreeMap<AppName, BTreeSet<String>>,
    /// The prefixes of the named keys that decrypt under a lease: in about 1 ms, where a confirm across regions
    /// takes 70. There are none at first, since a revoked client then still gets a few decryptions from a frozen
    /// node. Name the keys that a request's path waits for. See journal/leased-decrypts.md.
    #[serde(with = "crate::format::since_5")]
    pub leased_decrypts: BTreeSet<String>,
    /// Every key waits for a confirm, so a revoked client gets none from a frozen node. It is off at first, since a
    /// derive across regions then takes a round trip, and waits out an election. Turn it on for an app whose thief
    /// must not choose paths after its revocation. See journal/derives-without-leases.md.
    #[serde(with = "crate::format::since_7")]
    pub confirms_derives: bool,
}

/// Whether a revoked app's keys and secrets are to go for good.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fate {
    #[default]
    Kept,
    /// The admins may confirm `order` from this Unix time on. No clock completes it.
    Doomed {
        order: Hash,
        from_ms: u64,
    },
    Destroyed,
}

/// How many requests a second an app may make at each node. `None` is the node's own default.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rates {
    /// Each key of a batch counts.
    pub derives: Option<u32>,
    pub reads: Option<u32>,
    pub writes: Option<u32>,
}

/// What an app may store, and how soon it may lose that.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    pub secrets: u64,
    pub bytes: u64,
    /// How many a secret keeps while there is room. 0 is as in format 2: see [`crate::revise::KEPT_BY_PUT`].
    #[serde(with = "since_3")]
    pub versions: u32,
    #[serde(with = "crate::format::since_5")]
    pub min_destroy_wait_s: LeastWait,
    /// For how long a delete can be undone.
    #[serde(with = "crate::format::since_5")]
    pub keep_deleted_s: u32,
}

/// The least time between the announcement of a named key's destruction and its end, in seconds.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LeastWait(pub u32);

impl Default for LeastWait {
    fn default() -> Self {
        Self(24 * 60 * 60)
    }
}

impl fmt::Display for UriScheme {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Native => f.write_str("kedge://APP/INSTANCE/ACCESS"),
            Self::Mapped(mappings) => {
                let mappings: Vec<_> = mappings.iter().map(UriMapping::to_string).collect();
                f.write_str(&mappings.join(" "))
            }
        }
    }
}

impl fmt::Display for Rates {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [derives, reads, writes] = [self.derives, self.reads, self.writes]
            .map(|rate| rate.map_or("the default".into(), |rate| rate.to_string()));
        write!(
            f,
            "{derives} derives, {reads} reads and {writes} writes a second"
        )
    }
}

impl fmt::Display for Quota {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} secrets and {} bytes", self.secrets, self.bytes)?;
        if self.versions > 0 {
            write!(f, ", with {} versions of each secret", self.versions)?;
        }
        if self.min_destroy_wait_s != LeastWait::default() {
            let wait = spell_seconds(self.min_destroy_wait_s.0);
            write!(f, ", with keys destroyed after {wait} at the soonest")?;
        }
        if self.keep_deleted_s > 0 {
            let time = spell_seconds(self.keep_deleted_s);
            write!(f, ", with deleted secrets kept for {time}")?;
        }
        Ok(())
    }
}

impl Quota {
    pub fn of_new_app() -> Self {
        Self {
            versions: KEPT_BY_REVISE,
            ..Self::default()
        }
    }
}

impl Default for Quota {
    fn default() -> Self {
        Self {
            secrets: 1_000_000,
            bytes: 2 << 30,
            versions: 0,
            min_destroy_wait_s: LeastWait::default(),
            keep_deleted_s: 0,
        }
    }
}

/// Who asks, as a verified client certificate says.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Caller {
    pub app: AppName,
    pub instance: String,
    pub may_write: bool,
    /// With one, it has that role's rights and no others.
    #[serde(with = "since_2")]
    pub role: Option<RoleName>,
    /// Its key in [`Policy::client_cas`].
    pub ca: Hash,
    /// In cluster time.
    pub expires_ms: u64,
    /// The hash of the master secret that the certificate names. The first node checks it, so it stays there.
    #[serde(skip)]
    pub secret: Option<Hash>,
    pub chain: Chain,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum PolicyChange {
    Admins(Succession),
    Replica {
        slot: u8,
        platform: NodeId,
    },
    MinNodes(u16),
    Release(Hash, ReleaseState),
    BanPlatform(NodeId),
    RevokeIssuer(PublicKey),
    AddClientCa(ClientCa),
    RemoveClientCa(Hash),
    /// Creates the app, or sets its quota.
    App(AppName, Quota),
    RevokeApp(AppName),
    RevokeInstance(AppName, String),
    /// From format 2 on, this and `Clients` take the place of the revocations above.
    Standing(Subject, Standing),
    /// Revokes them until the expiry, or without one restores them.
    /// The first moment orders it. The last is a revocation's time in the admin log.
    Clients(
        Scope,
        Vec<ClientId>,
        Moment,
        Option<Expiry>,
        #[serde(with = "since_6")] Option<Moment>,
    ),
    /// Drops the revoked clients that expire by then.
    Lapse(Expiry),
    Fate(AppName, Fate),
    Rates(AppName, Rates),
    /// Sets the role, or deletes it.
    Role(AppName, RoleName, Option<Role>),
    /// The owner, and the app that it shares with.
    Share(AppName, AppName, BTreeSet<String>),
    Custody(CustodyChange),
    Generations(GenerationChange),
    TimeCorrections(Vec<(u32, u32)>),
    CorrectedAtHeight(u64),
    DropSilentAbove(Option<u16>),
    LeasedDecrypts(AppName, BTreeSet<String>),
    ExcuseAbsent(bool),
    ConfirmDerives(AppName, bool),
    Vault(VaultTerms),
}

impl Policy {
    pub fn first(root: &TrustRoot) -> Self {
        let mut policy = Self {
            admins: root.admins.clone(),
            successions: Vec::new(),
            replicas: root.replicas.clone(),
            min_nodes: root.min_nodes,
            releases: BTreeMap::new(),
            banned_platforms: BTreeSet::new(),
            revoked_issuers: BTreeSet::new(),
            client_cas: BTreeMap::new(),
            apps: Apps::default(),
            revoked_cas: BTreeMap::new(),
            revoked_clients: Tables::default(),
            standings: Shared::default(),
            custody: Shared::default(),
            generations: Shared::default(),
            time_corrections: Vec::new(),
            corrected_at_height: 0,
            drop_silent_above: None,
            excuses_absent: false,
            vault: None,
        };
        policy.custody.edit().sets_await_orders = root.charter.format >= crate::format::Format::V7;
        let ca = ClientCa::new(root.client_ca.clone(), UriScheme::Native);
        policy.apply(PolicyChange::AddClientCa(ca));
        policy
    }

    /// Returns the caller's app if it may ask at all at cluster time `time_ms`. [`Self::allow`] says what for.
    pub fn authorize(&self, caller: &Caller, time_ms: u64) -> Result<&App, Error> {
        let app = self.authorize_by_own_name(caller, time_ms)?;
        if caller.chain.anchor.is_some() {
            self.check_other_names_of(caller)?;
        }
        Ok(app)
    }

    /// As release 0.5.0 judges, which knows of no other names of a token issuer.
    pub fn authorize_by_own_name(&self, caller: &Caller, time_ms: u64) -> Result<&App, Error> {
        let forbid = |why: &str| Err(Error::new(Code::Forbidden, why));
        let Some(app) = self.apps.get_often(&caller.app) else {
            return forbid(
                "this certificate's app does not exist; an admin can run `kedge app create`",
            );
        };
        if app.revoked {
            return forbid("this app has been revoked");
        }
        let (scope, name) = Scope::of(app.id, &caller.instance);
        let revoked = self.revoked_clients.get(&scope);
        if app.revoked_instances.contains(&caller.instance)
            || revoked.is_some_and(|revoked| revoked.contains(ClientId::of(name)))
        {
            return forbid(
                "this instance has been revoked; ask for a certificate under a new instance name",
            );
        }
        // † A serial number is in both, since a new mapping can give its certificate another app.
        let tables = [Scope::App(app.id), Scope::Uris].map(|it| self.revoked_clients.get(&it));
        let tables = || tables.iter().flatten();
        if (caller.chain.serial).is_some_and(|id| tables().any(|it| it.contains(id))) {
            return forbid("this certificate has been revoked; ask for a new one");
        }
        if !self.client_cas.contains_key(&caller.ca) || self.has_revoked_issuer(caller) {
            return forbid("this certificate's CA is no longer trusted; ask for a new certificate");
        }
        // † Whoever had that root may have certified themselves, and be connected still.
        if (caller.chain.root).is_some_and(|it| it < self.custody.roots.retired_below) {
            return forbid("the root that signed this certificate is retired; get a new one");
        }
        // Hosts can keep a connection open while renewals go off and on.
        if self.has_ended_renewal(caller) {
            return forbid("`kedge ca renewals off` has ended this certificate; get a new one");
        }
        // † It chose the certificate's lifetime itself.
        if (caller.chain.certifier.or(caller.chain.forwarded_certifier))
            .is_some_and(|it| self.custody.has_ended(&it, &caller.app, time_ms))
        {
            return forbid(
                "the key that certified this client has been dismissed; get a new certificate",
            );
        }
        if self.has_nearer_ca(caller) {
            let why = "a listed intermediate CA now decides who this is; connect again, or have its present certificate added";
            return Err(Error::new(Code::Forbidden, why).because(Reason::Reconnect));
        }
        self.remapped(caller)?;
        if time_ms > caller.expires_ms || tables().any(|it| it.has_outlived(caller.expires_ms)) {
            return forbid("this certificate has expired; ask for a new one");
        }
        Ok(app)
    }

    pub fn authorize_write(
        &self,
        caller: &Caller,
        write: &Write,
        time_ms: u64,
    ) -> Result<&App, Error> {
        let app = self.authorize(caller, time_ms)?;
        for (verb, name) in Verb::each(write) {
            self.allow(app, caller, verb.right(), name)?;
        }
        Ok(app)
    }

    /// What the revoked clients add to a whole view.
    pub fn revoked_client_bytes(&self) -> usize {
        16 * self.revoked_clients.clients()
    }

    /// Trusted, and then revoked.
    pub fn all_cas(&self) -> impl Iterator<Item = &Arc<ClientCa>> {
        self.client_cas.values().chain(self.revoked_cas.values())
    }

    /// No more than it adds to a whole view, and most of that if it is large.
    pub fn least_bytes(&self) -> usize {
        let mappings: usize = self.all_cas().map(|it| it.uris.mappings().bytes()).sum();
        let custody = &self.custody;
        self.revoked_client_bytes()
            + self.apps.rights_bytes()
            + 20 * (self.apps.len() + self.revoked_clients.len())
            + 32 * (custody.delegates.len() + custody.dismissed.len())
            + 8 * self.standings.len()
            + mappings
    }

    pub fn index(&self) {
        self.revoked_clients.index();
        (self.client_cas.values()).for_each(|it| _ = it.uris.mappings().index());
    }

    /// Without the revoked clients' ids, which may be millions. It is fit only to be shown.
    pub fn outline(&self) -> Self {
        let mut outline = self.clone();
        (outline.revoked_clients.edit_all()).for_each(|(_, table)| table.outline());
        outline
    }

    /// The registry checks a change before it makes it; this only carries it out.
    pub fn apply(&mut self, change: PolicyChange) {
        match change {
            PolicyChange::Admins(succession) => {
                self.admins = succession.admins.clone();
                self.successions.push(succession);
            }
            PolicyChange::Replica { slot, platform } => {
                if let Some(pinned) = self.replicas.get_mut(usize::from(slot)) {
                    *pinned = platform;
                }
            }
            PolicyChange::MinNodes(count) => self.min_nodes = count,
            PolicyChange::DropSilentAbove(floor) => self.drop_silent_above = floor,
            PolicyChange::ExcuseAbsent(stands) => self.excuses_absent = stands,
            PolicyChange::Vault(terms) => self.vault = Some(terms),
            PolicyChange::Release(measurement, state) => {
                self.releases.insert(measurement, state);
            }
            PolicyChange::BanPlatform(node) => {
                self.banned_platforms.insert(node);
            }
            PolicyChange::RevokeIssuer(key) => {
                self.revoked_issuers.insert(key);
            }
            PolicyChange::AddClientCa(ca) => {
                self.client_cas
                    .insert(Hash::of_bytes(&ca.der), Arc::new(ca));
            }
            PolicyChange::RemoveClientCa(hash) => {
                self.client_cas.remove(&hash);
            }
            PolicyChange::App(name, quota) => self.app_mut(name).quota = quota,
            PolicyChange::RevokeApp(name) => self.app_mut(name).revoked = true,
            PolicyChange::RevokeInstance(name, instance) => {
                self.app_mut(name).revoked_instances.insert(instance);
            }
            PolicyChange::Standing(subject, standing) => self.pronounce(subject, standing),
            PolicyChange::Clients(scope, ids, at, expiry, logged) => {
                let revoked = self.revoked_clients.edit(scope);
                match expiry {
                    Some(expiry) => revoked.revoke(&ids, at, expiry, logged),
                    None => revoked.restore(&ids, at),
                }
            }
            PolicyChange::Lapse(by) => {
                let tables = self.revoked_clients.edit_all().map(|it| it.1);
                (tables.filter(|it| it.has_lapses(by))).for_each(|it| it.lapse(by));
            }
            PolicyChange::Fate(name, fate) => {
                if fate == Fate::Destroyed {
                    self.revoked_clients.remove(&Scope::App(name.id()));
                }
                let app = self.app_mut(name);
                app.fate = fate;
                app.revoked |= fate != Fate::Kept;
            }
            PolicyChange::Role(app, name, role) => {
                let roles = &mut self.app_mut(app).roles;
                roles.remove(&name);
                roles.extend(role.map(|role| (name, role)));
            }
            PolicyChange::Share(owner, with, prefixes) => {
                self.app_mut(owner).shares.insert(with, prefixes);
            }
            PolicyChange::Generations(change) => self.generations.edit().apply(change),
            PolicyChange::Custody(change) => self.custody.edit().apply(change),
            PolicyChange::TimeCorrections(all) => self.time_corrections = all,
            PolicyChange::CorrectedAtHeight(height) => self.corrected_at_height = height,
            PolicyChange::Rates(name, rates) => self.app_mut(name).rates = rates,
            PolicyChange::LeasedDecrypts(name, all) => self.app_mut(name).leased_decrypts = all,
            PolicyChange::ConfirmDerives(name, is_on) => {
                self.app_mut(name).confirms_derives = is_on
            }
        }
    }

    fn app_mut(&mut self, name: AppName) -> &mut App {
        self.apps.get_or_insert_with(name, |name| App {
            id: name.id(),
            quota: Quota::default(),
            revoked: false,
            revoked_instances: BTreeSet::new(),
            fate: Fate::Kept,
            rates: Rates::default(),
            roles: BTreeMap::new(),
            shares: BTreeMap::new(),
            leased_decrypts: BTreeSet::new(),
            confirms_derives: false,
        })
    }
}
