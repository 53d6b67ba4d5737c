//! Who may open a backup, and the keys that the admins have trusted with one duty each.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    sync::LazyLock,
    time::Duration,
};

use serde::{Deserialize, Serialize};

use crate::{
    branches::BranchId,
    clock::spell_time,
    crypto::Statement,
    guard::Guard,
    ids::{AppName, ClusterId, Hash, Nonce, PublicKey},
    policy::{Anchors, ClientId, Policy, RoleName, Standing},
    roots::{RootChange, Roots},
    trust::{AdminSet, Endorsed, NotEndorsed, TrustRoot},
    witnesses::Witnesses,
};

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Custody {
    /// Without one, the admins are the holders.
    pub escrow: Option<Endorsed<Escrow>>,
    pub delegates: BTreeMap<PublicKey, BTreeSet<Duty>>,
    pub last_backup: Option<BackupNote>,
    /// Keys that were admins or delegates, and have been told to go.
    pub dismissed: BTreeSet<PublicKey>,
    pub roots: Roots,
    /// The certifiers of the cluster that this one was restored from. What they certified counts until they are dismissed here.
    #[serde(with = "crate::format::since_4")]
    pub upheld: BTreeSet<(PublicKey, AppName)>,
    /// New data is stored under the last.
    #[serde(with = "crate::format::since_4")]
    pub guards: Vec<Guard>,
    /// When the certificates of each dismissed key end at the latest, in cluster time. Those of an
    /// app that it was a certifier of have their own entry.
    #[serde(with = "crate::format::since_4")]
    pub graces: BTreeMap<PublicKey, BTreeMap<Option<AppName>, u64>>,
    /// As [`Self::upheld`], for that cluster's admins, who may have certified for any app.
    #[serde(with = "crate::format::since_4")]
    pub upheld_admins: BTreeSet<PublicKey>,
    /// The [founding](crate::foundings) that the next admin set must name. Sets of format 4 name none.
    #[serde(with = "crate::format::since_5")]
    pub founding: u64,
    /// It was restored as a rehearsal, beside the cluster that its backup is of.
    #[serde(with = "crate::format::since_5")]
    pub is_drill: bool,
    /// Renewed certificates count only with this. It is new each time that renewals are turned on or off.
    #[serde(with = "crate::format::since_6")]
    pub renewal_mark: Option<ClientId>,
    /// The last word on renewals since the raise to format 6. It is `revoked` if they are off.
    #[serde(with = "crate::format::since_6")]
    pub renewals: Option<Standing>,
    /// The last of those words that turned them off.
    #[serde(with = "crate::format::since_6")]
    pub renewals_ended: Option<Standing>,
    #[serde(with = "crate::format::since_7")]
    pub witnesses: Witnesses,
    /// From format 7: each new admin set [awaits its order](AdminSet::awaits_order).
    #[serde(with = "crate::format::since_7")]
    pub sets_await_orders: bool,
    /// The backups that this cluster comes from, oldest first.
    #[serde(with = "crate::format::since_8")]
    pub origins: Vec<Origin>,
    /// When each key last lost its duties, in cluster time. One that gets them back looks the same after each time.
    #[serde(with = "crate::format::since_8")]
    pub dismissed_ms: BTreeMap<PublicKey, u64>,
    /// Those of [`Self::upheld`] whose duties had limits.
    #[serde(with = "crate::format::since_8")]
    pub upheld_visitors: BTreeSet<(PublicKey, AppName)>,
    /// The CAs that a restore has revoked as a precaution.
    #[serde(with = "crate::format::since_8")]
    pub barred: BTreeMap<Hash, Barred>,
    /// The keys that a CA's listing of this date had too, and that a restore's backup lacked.
    #[serde(with = "crate::format::since_8")]
    pub keys_left_out: BTreeMap<Hash, (u64, Anchors)>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Barred {
    pub word: Standing,
    /// Whether its revoked listing is that of a cluster which was later than the backup.
    pub has_later_listing: bool,
}

/// The policy that a restore began with.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    pub cluster: ClusterId,
    pub epoch: u64,
    pub branch: Option<BranchId>,
}

/// How long a certificate can outlast its certifier: the default lifetime, so that the usual ones run their course.
pub const GRACE_MS: u64 = 90 * 24 * 3_600_000;

/// The organizational unit in the subject of a certificate that may renew itself.
pub const RENEWABLE: &str = "renewable";

/// The end of a disowned key's certificates, whatever the clocks say.
pub const ENDED: u64 = 0;

/// Any `threshold` of the holders can open a backup together.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Escrow {
    /// Rises with each change, so that no earlier one can be brought back.
    pub number: u32,
    pub holders: Vec<PublicKey>,
    pub threshold: u8,
    /// Its proposal's era and nonce. A recovery can lose a withdrawal, so it ends the proposal.
    #[serde(with = "crate::format::since_4")]
    pub proposed: Option<(u32, Nonce)>,
    /// The view's [`last_recovery`](crate::view::View::last_recovery) then.
    #[serde(with = "crate::format::since_8")]
    pub last_recovery: Option<crate::branches::BranchId>,
}

impl Statement for Escrow {
    const LABEL: &'static str = "kedge escrow";
}

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Duty {
    /// Take backups, which it can't open.
    Backup,
    /// Read the audit trails and the admin log.
    Audit,
    /// Have the registry certify clients of this app.
    Certify(AppName),
    /// The same within limits, and none that can renew itself.
    CertifyWithin(AppName, Box<Limits>),
}

#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Limits {
    pub role: Option<RoleName>,
    /// The Unix time by which each certificate ends.
    pub until_s: Option<u32>,
}

impl Duty {
    /// The app whose clients it can certify.
    pub fn app(&self) -> Option<&AppName> {
        match self {
            Self::Certify(app) | Self::CertifyWithin(app, _) => Some(app),
            Self::Backup | Self::Audit => None,
        }
    }

    pub fn limits(&self) -> Option<&Limits> {
        match self {
            Self::CertifyWithin(_, limits) => Some(limits),
            _ => None,
        }
    }

    /// Whether it allows all that `other` does.
    pub fn covers(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Certify(app), _) => other.app() == Some(app),
            (Self::CertifyWithin(app, own), Self::CertifyWithin(other_app, other)) => {
                // † A limited grant certifies no other role.
                let is_its_role = own.role.is_none() || own.role == other.role;
                // † No certificate outlasts its grant.
                let is_in_time = own
                    .until_s
                    .is_none_or(|end| other.until_s.is_some_and(|it| it <= end));
                app == other_app && is_its_role && is_in_time
            }
            _ => self == other,
        }
    }
}

/// A backup that is whole on its taker's disk.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupNote {
    pub id: Nonce,
    /// In cluster time.
    pub time_ms: u64,
    pub version: u64,
    /// The newest of the master secret that it has.
    pub generation: u32,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum CustodyChange {
    Escrow(Endorsed<Escrow>),
    Grant(PublicKey, BTreeSet<Duty>),
    /// Ends all of a key's duties.
    Dismiss(PublicKey),
    BackedUp(BackupNote),
    Roots(RootChange),
    /// The registry's own.
    Guard(Guard),
    /// The registry's own, for [`Custody::graces`].
    Grace(PublicKey, Option<AppName>, u64),
    /// The registry's own, for [`Custody::renewal_mark`].
    MarkRenewals(ClientId, Standing),
    /// As `Dismiss`, and what the key has certified ends at once.
    Disown(PublicKey),
    /// The registry's own.
    Witnesses(Witnesses),
    /// The registry's own, for [`Custody::dismissed_ms`].
    DateDismissal(PublicKey, u64),
}

impl Custody {
    pub fn has(&self, key: &PublicKey, duty: &Duty) -> bool {
        (self.delegates.get(key)).is_some_and(|duties| duties.contains(duty))
    }

    /// Whether it has that duty, or a wider one.
    pub fn allows(&self, key: &PublicKey, needed: &Duty) -> bool {
        let Some((duties, app)) = self.delegates.get(key).zip(needed.app()) else {
            return self.has(key, needed);
        };
        let limited = duties.range(Duty::CertifyWithin(app.clone(), Box::default())..);
        let mut limited = limited.take_while(|it| it.app() == Some(app));
        duties.contains(&Duty::Certify(app.clone())) || limited.any(|it| it.covers(needed))
    }

    /// What stands for the present [mark](Self::renewal_mark) in a renewed client's chain.
    pub fn renewal_anchor(&self) -> ClientId {
        static UNMARKED: LazyLock<ClientId> = LazyLock::new(|| ClientId::of(RENEWABLE));
        self.renewal_mark.unwrap_or(*UNMARKED)
    }

    /// Whether what `certifier` had certified for the app may still be renewed.
    pub fn stands_by(&self, certifier: &PublicKey, app: &AppName) -> bool {
        !self.dismissed.contains(certifier)
            || self.has(certifier, &Duty::Certify(app.clone()))
            || self.upheld.contains(&(*certifier, app.clone()))
    }

    /// Whether it is too late for what `certifier` had certified for the app, whatever lifetime it chose.
    pub fn has_ended(&self, certifier: &PublicKey, app: &AppName, time_ms: u64) -> bool {
        let ends = self.graces.get(certifier);
        let end = ends.and_then(|it| it.get(&Some(app.clone())).or(it.get(&None)));
        end.is_some_and(|it| *it == ENDED || time_ms > *it) && !self.stands_by(certifier, app)
    }

    /// Whether it was dismissed, and none of its clients were kept.
    pub fn has_ended_all(&self, key: &PublicKey) -> bool {
        (self.graces.get(key)).is_some_and(|it| it.values().all(|end| *end == ENDED))
    }

    /// For a restore, which is no raise: a backup from before format 4 has no ends.
    pub fn end_undated_graces(&mut self, dismissed_by_ms: u64) {
        for key in &self.dismissed {
            let ends = self.graces.entry(*key).or_default();
            ends.entry(None)
                .or_insert(dismissed_by_ms.saturating_add(GRACE_MS));
        }
    }

    /// A restored cluster has no delegates, and renews just what the old one did.
    pub fn inherit(&mut self, old: &Self) {
        // With no `..`, so that a new field is not forgotten here.
        let Self {
            delegates,
            dismissed,
            upheld,
            upheld_admins,
            upheld_visitors,
            graces,
            renewal_mark,
            renewals,
            renewals_ended,
            origins,
            dismissed_ms,
            barred,
            keys_left_out,
            // These are of the old admins and servers.
            escrow: _,
            last_backup: _,
            roots: _,
            guards: _,
            founding: _,
            is_drill: _,
            witnesses: _,
            sets_await_orders: _,
        } = old;
        self.dismissed.clone_from(dismissed);
        self.upheld.clone_from(upheld);
        self.upheld_admins.clone_from(upheld_admins);
        self.upheld_visitors.clone_from(upheld_visitors);
        self.graces.clone_from(graces);
        self.origins.clone_from(origins);
        self.dismissed_ms.clone_from(dismissed_ms);
        self.barred.clone_from(barred);
        self.keys_left_out.clone_from(keys_left_out);
        (self.renewal_mark, self.renewals) = (*renewal_mark, *renewals);
        self.renewals_ended = *renewals_ended;
        for (key, duties) in delegates {
            for app in duties.iter().filter_map(Duty::app) {
                let entry = (*key, app.clone());
                if duties.contains(&Duty::Certify(app.clone())) {
                    self.upheld_visitors.remove(&entry);
                } else if !self.upheld.contains(&entry) {
                    self.upheld_visitors.insert(entry.clone());
                }
                self.upheld.insert(entry);
            }
        }
    }

    /// One who is an admin here too is dismissed by `admin set`.
    pub fn uphold_admins(&mut self, old: &[PublicKey], new: &[PublicKey]) {
        self.upheld_admins.extend(old);
        self.upheld_admins.retain(|it| !new.contains(it));
    }

    /// The apps that it is a certifier of, or was before a restore.
    pub fn certified_by(&self, key: &PublicKey) -> impl Iterator<Item = &AppName> {
        let duties = self.delegates.get(key).into_iter().flatten();
        duties.filter_map(Duty::app).chain(
            self.upheld
                .iter()
                .filter(move |it| it.0 == *key)
                .map(|it| &it.1),
        )
    }

    /// Whether there is anything of this key's to end.
    pub fn can_dismiss(&self, key: &PublicKey) -> bool {
        self.delegates.contains_key(key)
            || self.upheld_admins.contains(key)
            || self.upheld.iter().any(|it| it.0 == *key)
    }

    pub fn apply(&mut self, change: CustodyChange) {
        match change {
            CustodyChange::Escrow(escrow) => self.escrow = Some(escrow),
            CustodyChange::Grant(key, duties) => {
                self.delegates.entry(key).or_default().extend(duties);
            }
            CustodyChange::Dismiss(key) => {
                self.delegates.remove(&key);
                self.upheld.retain(|it| it.0 != key);
                self.upheld_visitors.retain(|it| it.0 != key);
                self.upheld_admins.remove(&key);
                self.dismissed.insert(key);
            }
            CustodyChange::Disown(key) => {
                self.apply(CustodyChange::Dismiss(key));
                self.graces.insert(key, [(None, ENDED)].into());
            }
            CustodyChange::MarkRenewals(mark, mut word) => {
                word.at = self.renewals.map_or(word.at, |last| word.at.after(last.at));
                (self.renewal_mark, self.renewals) = (Some(mark), Some(word));
                self.renewals_ended = Some(word).filter(|it| it.revoked).or(self.renewals_ended);
            }
            CustodyChange::DateDismissal(key, time_ms) => {
                let last = self.dismissed_ms.entry(key).or_default();
                *last = time_ms.max(last.saturating_add(1));
            }
            CustodyChange::Witnesses(witnesses) => self.witnesses = witnesses,
            CustodyChange::BackedUp(note) => self.last_backup = Some(note),
            CustodyChange::Roots(change) => self.roots.apply(change),
            CustodyChange::Guard(guard) => self.guards.push(guard),
            CustodyChange::Grace(key, app, end_ms) => {
                self.graces.entry(key).or_default().insert(app, end_ms);
            }
        }
    }
}

impl Policy {
    /// The hash of the CA under which the registry certifies clients for `app issue`.
    pub fn own_ca(&self, trust: &TrustRoot) -> Hash {
        let newest = self.custody.roots.later.last();
        Hash::of_bytes(newest.map_or(&trust.client_ca, |it| &it.client_ca))
    }

    /// Who can open the next backup, checked back to the trust root.
    pub fn escrow(&self, trust: &TrustRoot) -> Result<Escrow, NotEndorsed> {
        // † The registry's word alone must not name who gets the master secret.
        let Some(escrow) = &self.custody.escrow else {
            return trust.admins_after(&self.successions).map(|admins| Escrow {
                number: 0,
                proposed: None,
                last_recovery: None,
                holders: admins.keys.clone(),
                threshold: admins.threshold,
            });
        };
        escrow.verify(trust).map(|_| escrow.statement.clone())
    }
}

impl AdminSet {
    /// For an admin whom it leaves out.
    pub fn dismissal_of(&self, key: PublicKey) -> CustodyChange {
        match self.disowns {
            true => CustodyChange::Disown(key),
            false => CustodyChange::Dismiss(key),
        }
    }
}

impl Escrow {
    pub const MAX_HOLDERS: usize = 64;

    /// By which its proposal is withdrawn.
    pub fn hash(&self) -> Hash {
        Hash::of(Self::LABEL, self)
    }

    pub fn check(&self) -> Result<(), String> {
        if let Some(key) = self.holders.iter().find(|key| key.seal_key().is_err()) {
            return Err(format!("{key} is not a public key: copy it again"));
        }
        let count = self.holders.len();
        let is_sound = BTreeSet::from_iter(&self.holders).len() == count
            && count <= Self::MAX_HOLDERS
            && (1..=count).contains(&self.threshold.into());
        let why = "an escrow needs 1 to 64 different keys, and a threshold that they can meet";
        is_sound.then_some(()).ok_or(why.into())
    }
}

impl fmt::Display for Escrow {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let threshold = self.threshold;
        write!(f, "let any {threshold} of these open later backups:")?;
        self.holders.iter().try_for_each(|key| write!(f, " {key}"))
    }
}

impl fmt::Display for Duty {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Backup => f.write_str("take backups"),
            Self::Audit => f.write_str("read the audit trail"),
            Self::Certify(app) => write!(f, "certify clients of app {app}"),
            Self::CertifyWithin(app, limits) => {
                write!(f, "certify unrenewable clients of app {app}")?;
                (limits.role.iter()).try_for_each(|role| write!(f, " with role {role}"))?;
                limits.until_s.iter().try_for_each(|&end| {
                    let end = spell_time(Duration::from_secs(end.into()));
                    write!(f, " that end by {end}")
                })
            }
        }
    }
}

impl fmt::Display for CustodyChange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Escrow(escrow) => escrow.statement.fmt(f),
            Self::Roots(change) => change.fmt(f),
            Self::Guard(_) => f.write_str("do what only the registry may do with the disks' keys"),
            Self::Witnesses(_) => {
                f.write_str("do what only the registry may do with the witnesses")
            }
            Self::Grace(..) | Self::MarkRenewals(..) | Self::DateDismissal(..) => {
                f.write_str("do what only the registry may do with certificates' ends")
            }
            Self::Grant(key, duties) => {
                let duties = Vec::from_iter(duties.iter().map(Duty::to_string));
                write!(f, "let key {key} {}", duties.join(", "))
            }
            Self::Dismiss(key) => write!(f, "end the duties of key {key}"),
            Self::Disown(key) => write!(
                f,
                "end the duties of key {key}, and cut off any clients that it has certified"
            ),
            Self::BackedUp(BackupNote { id, version, .. }) => {
                write!(f, "note backup {id}, through version {version}")
            }
        }
    }
}

#[test]
fn an_admin_from_before_a_restore_can_be_dismissed_once() {
    let ([gone, stays], pay) = ([1, 2].map(|it| PublicKey([it; 32])), "pay".parse().unwrap());
    let [mut first, mut second] = [(); 2].map(|()| Custody::default());
    first.uphold_admins(&[gone, stays], &[stays]);
    second.inherit(&first);
    assert!(second.can_dismiss(&gone) && !second.can_dismiss(&stays));
    assert!(second.stands_by(&gone, &pay));
    second.apply(CustodyChange::Dismiss(gone));
    assert!(!second.stands_by(&gone, &pay) && !second.can_dismiss(&gone));
}
