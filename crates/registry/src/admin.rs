//! What an admin and a replica say to each other.
//!
//! A request may be lost. Repeat it, unchanged, until the answer is not [`Answer::Pending`].

mod certify;
mod delegates;
mod grounds;
mod line_start;
mod logbook;
mod loss;
mod outlook;
mod receipts;
mod revocations;
mod rosters;
mod sentences;
mod settings;
mod status;
#[deny(clippy::wildcard_enum_match_arm)]
mod tenures;
mod terms;
mod worded;

use std::{collections::BTreeSet, fmt};

pub use certify::{Certify, may_have_forgotten_certifiers};
pub use delegates::{Lineup, Member, Members};
pub use grounds::{Denial, Obstacle};
use kedge_core::{
    attest::{Issuer, Platform},
    audit::{AuditHead, AuditKey},
    crypto::{Sealed, Signature, SigningKey, Statement},
    custody::CustodyChange,
    epoch::ForeignEpoch,
    format::{Format, since_2, since_3, since_5},
    ids::{AppName, ClusterId, Hash, IncarnationId, NodeId, Nonce, PublicKey},
    policy::{Caller, ClientCa, Issued, Quota, Rates, Role, RoleName, UriScheme},
    roots::RootChange,
    trust::{Endorsed, Succession},
    view::View,
    witnesses::Witness,
};
pub use line_start::LineStart;
pub use logbook::Logbook;
pub use loss::{Loss, Missing};
pub use outlook::{Footing, Outlook};
pub use receipts::Receipts;
pub(crate) use revocations::Target;
pub use revocations::{Destruction, Instances, Revocation};
pub use rosters::Rosters;
use serde::{Deserialize, Serialize};
pub use settings::{Setting, Settings};
pub use status::{
    AuthorityStatus, Margin, NodeStatus, Outsider, Removal, ReplicaProcess, ReplicaStatus, Status,
    WitnessReport, WitnessStatus,
};
pub use tenures::{Leavers, Tenure, TenureEnd, Tenures};
pub(crate) use terms::{Delegates, When};
pub use worded::Worded;

/// Follows the advice to start them.
pub const LOST_WITNESSES: &str =
    "or if two are lost for good, run `kedge witness remove --accept-loss`";
/// To heirs without a receipt.
pub const NOT_IN_OFFICE: &str = "the `admin set` that names this key has not been carried out here: have a present admin finish it, or if the cluster has gone back, use another admin's logbook file or run `kedge recover` first";
pub(crate) const OVERTAKEN: &str =
    "a later `kedge recover` has taken this one's place: run it again if it is still wanted";
pub const CHANGED_SINCE: &str = "what this proposal would change has changed since it was made: \
                                 see `kedge admin log`, and make it again if it is still wanted";

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Request {
    /// Repeated in the reply.
    pub id: u64,
    pub session: Session,
    pub call: Call,
}

/// One admin's signature over the caller's end of the link.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Session {
    pub admin: PublicKey,
    pub signature: Signature,
    /// Lets a replica that has lost its state recognise a later admin.
    pub successions: Vec<Succession>,
    #[serde(with = "kedge_core::format::since_6")]
    pub receipts: Receipts,
    /// What comes before `successions`, and was [shown](Call::Show) earlier. A recovery then has the same line.
    #[serde(with = "kedge_core::format::since_8")]
    pub line_start: Option<Box<LineStart>>,
}

#[derive(Serialize)]
struct SessionLink(IncarnationId);

impl Statement for SessionLink {
    const LABEL: &'static str = "kedge admin session";
}

impl Session {
    /// Whether its key has signed for the link that it came by.
    pub fn is_for(&self, link: IncarnationId, cluster: &ClusterId) -> bool {
        (self
            .signature
            .verify(&self.admin, cluster, &SessionLink(link)))
        .is_ok()
    }

    /// `link` is the id of the caller's own TLS key.
    pub fn new(
        admin: &SigningKey,
        cluster: &ClusterId,
        link: IncarnationId,
        successions: Vec<Succession>,
    ) -> Self {
        Self {
            admin: admin.public(),
            signature: admin.signature(cluster, &SessionLink(link)),
            successions,
            receipts: Receipts::default(),
            line_start: None,
        }
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Call {
    /// Answered without a quorum too, after about a second.
    Status,
    /// The newest admin actions, oldest first.
    Actions,
    Order(Box<Endorsed<Order>>),
    /// The audit trails of these nodes, and of all others that have reported one. Its work grows with their keys.
    Audit(Vec<NodeId>),
    /// Some admin actions, oldest first, that end with the one of this number.
    ActionsThrough(u64),
    /// An order again, from an admin whose own clock says that it is taking too long. If it waits
    /// for the sequencer to take it up, this ends the term.
    Insist(Box<Endorsed<Order>>),
    /// Answered by [`Answer::Barred`].
    Admits(Box<Caller>),
    /// Answered by [`Answer::Foreseen`].
    Foresee(Box<Action>),
    /// For a delegate too.
    Members,
    /// The registry's root, sealed to a replica's platform that the admins have certified.
    RootFor(Box<Endorsed<Platform>>),
    /// Whether a majority of members have saved a view that descends from this epoch's. Refused if the registry's does not.
    Saved(ForeignEpoch),
    /// The registry's signature on [`Listed`](kedge_core::attest::Listed), for an allowed release.
    Receipt(Hash),
    /// Every change of admins. For anyone, since each proves itself, and it takes them to check a replica.
    Successions,
    /// As `Order`, for a recovery at format 5.
    Recover(Box<Endorsed<Order>>, Rosters),
    /// From format 6: whether a proposal has ended. Answered by [`Answer::Barred`].
    Stands(Footing),
    /// From format 6: as `Status`, with the revoked clients' ids.
    WholeStatus,
    /// From format 7: the key in it. Answered by [`Answer::AuditKey`].
    OpenDeposit(Box<kedge_core::crypto::Signed<kedge_core::deposit::Deposit>>),
    /// From format 7.
    Tenures,
    /// From format 8: every trail that has a head, without its keys. Answered by [`Answer::Audit`].
    AuditHeads,
    /// From format 8: one node's trail, with the keys of at most [`GENERATIONS_IN_A_CALL`]. Answered by [`Answer::AuditWith`].
    AuditOf(NodeId, Vec<u32>),
    /// Only shows the session's line, for anyone. A registry that has forgotten format 8 takes it too.
    Show,
    /// From format 8.
    Leavers,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Reply {
    pub id: u64,
    pub answer: Answer,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Answer {
    Status(Box<Status>),
    Actions(Vec<ActionRecord>),
    /// The order was carried out, now or earlier, by this epoch.
    Done {
        epoch: u64,
        /// For an `admin set`, whose last signer may be among those who leave.
        #[serde(with = "kedge_core::format::since_7")]
        receipts: Receipts,
    },
    /// The cause and the next step. Nothing was changed.
    Refused(Worded<Denial>),
    /// What the order waits for. It may still be carried out.
    Pending(Worded<Obstacle>),
    Audit(Vec<Trail>),
    /// A recovery that may accept a loss has found this one, and waits for an order that names it.
    WouldLose(Loss),
    /// Why the client or the proposal is turned away, if it is.
    Barred(Option<String>),
    Foreseen(Outlook),
    Members(Box<Members>),
    Root(Sealed),
    /// With the master secret's hash. The replica's driver sends a [`Self::Certificate`] in its place.
    MayCertify(Box<Certify>, Option<Hash>),
    /// PEM.
    Certificate(String),
    /// False if too few members store blocks, so that waiting would not help.
    Saved(bool),
    Receipt(Signature),
    Successions(Vec<Succession>),
    /// As `Audit`, with the later roots' keys to every trail.
    AuditWith(Vec<Trail>, Vec<AuditKey>),
    /// `None` if the deposit has no copy for this replica.
    AuditKey(Option<AuditKey>),
    Tenures(Tenures),
    /// Whether the replica has the session's line. Any other call gets this only if it lacks the [start](LineStart).
    HasLine(bool),
    Leavers(Leavers),
}

impl Answer {
    /// Those of an answer to [`Call::Audit`], each with all of its keys.
    pub fn trails(&self) -> Option<Vec<Trail>> {
        let (mut trails, later) = match self {
            Self::Audit(trails) => (trails.clone(), &[][..]),
            Self::AuditWith(trails, later) => (trails.clone(), &later[..]),
            _ => return None,
        };
        for Trail { node, keys, .. } in &mut trails {
            keys.extend(later.iter().map(|it| it.of_node(node)));
        }
        Some(trails)
    }
}

pub const GENERATIONS_IN_A_CALL: usize = 32;

/// What it takes to read one key node's audit trail, and to see that none of it is missing.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Trail {
    pub node: NodeId,
    pub keys: Vec<AuditKey>,
    /// One for each boot, oldest first.
    pub heads: Vec<AuditHead>,
    /// If it has left: a cluster time after which it made no record.
    #[serde(with = "kedge_core::format::since_6")]
    pub ended_ms: Option<u64>,
}

/// An action, made unique so that it is carried out at most once.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Order {
    pub nonce: Nonce,
    /// With `after`, from a [`Status`]. The order lapses at a recovery, or after 1,024
    /// others that needed the threshold. Revocations and recoveries ignore both.
    pub era: u32,
    pub after: u64,
    pub action: Action,
    /// From [`Call::Foresee`]. The order lapses once what it would replace has changed.
    #[serde(with = "since_3")]
    pub basis: Option<Hash>,
}

impl Statement for Order {
    const LABEL: &'static str = "kedge order";
}

impl Order {
    pub fn new(action: Action, status: &Status, nonce: Nonce) -> Self {
        Self {
            nonce,
            era: status.view.era,
            after: status.actions,
            action,
            basis: None,
        }
    }

    pub fn hash(&self) -> Hash {
        Hash::of(Self::LABEL, self)
    }

    /// The hash by which it is withdrawn. An escrow gets its order only with its last signature.
    pub fn proposal(&self) -> Hash {
        match &self.action {
            Action::Custody(CustodyChange::Escrow(escrow)) => escrow.statement.hash(),
            _ => self.hash(),
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    /// All or none. An app that exists with the same quota is left as it is.
    CreateApps(Vec<(AppName, Quota)>),
    SetQuota(AppName, Quota),
    AllowRelease(Hash),
    DeprecateRelease(Hash),
    AddClientCa(ClientCa),
    ReplaceAdmins(Succession),
    ReplaceReplica {
        slot: u8,
        platform: NodeId,
    },
    SetMinNodes(u16),
    /// Done once it is pending. [`Status::removal`] shows it until an anchor completes it.
    Remove(Vec<NodeId>),
    CancelRemoval,
    /// Needs one admin, whatever the threshold.
    Revoke(Revocation),
    /// Send it to the replica whose challenge it carries.
    Recover(Recover),
    /// Ends the way back to releases that can't read this format.
    RaiseFormat(Format),
    SetTime(SetTime),
    /// Undoes a revocation.
    Restore(Revocation),
    Destroy(AppName, Destruction),
    SetRates(AppName, Rates),
    /// Or without one, deletes it.
    SetRole(AppName, RoleName, Option<Role>),
    /// The owner, the other app, and all the prefixes that it may read from now on.
    Share(AppName, AppName, BTreeSet<String>),
    /// Ends the order with this hash, which only those who were given its proposal know.
    Withdraw(Hash),
    /// Drops the revoked clients whose certificates had all expired by this Unix time of the admin's.
    Prune {
        clock_ms: u64,
    },
    Custody(CustodyChange),
    Certify(Certify),
    /// Done once it is ordered. The view shows when its generation is anchored.
    Rotate,
    /// A generation, and whether the app is refused it from now on.
    Retire(AppName, u32, bool),
    /// As `Remove`, even if they may have the last copy of a value that the others have lost.
    RemoveWithLoss(Vec<NodeId>),
    /// As `SetMinNodes`, and silent members are [dropped](kedge_core::dropping) until the next of those.
    DropSilentAbove(u16),
    /// As `Remove`, for the issuer's own nodes. It signs the order itself.
    RemoveAsIssuer(Box<Endorsed<Issuer>>, Vec<NodeId>),
    /// All the prefixes of the app's named keys that decrypt under a lease from now on.
    LeaseDecrypts(AppName, BTreeSet<String>),
    /// All or none.
    ApplyPolicy(Settings),
    /// Whether restarts and recoveries go on without the members that are off, from now on.
    ExcuseAbsent(bool),
    /// Whether nodes give the app's keys under a lease, or only after a confirm.
    LeaseDerives(AppName, bool),
    /// Or changes its terms.
    OpenVaultPort(kedge_core::policy::VaultTerms),
    /// It ends every token.
    CloseVaultPort,
    /// Three, or none. Done once most of them know of it, and most of those before.
    SetWitnesses(Vec<Witness>),
    /// Goes on without any, and without telling them.
    AbandonWitnesses,
}

impl Action {
    /// The format that the cluster must be at. A variant that a later format adds must be named here.
    pub fn format(&self) -> Format {
        match self {
            // An old or empty registry may have forgotten the format too.
            Self::Recover(_) => Format::OLDEST_REPLAYED,
            Self::DropSilentAbove(_) | Self::RemoveAsIssuer(..) => Format::V5,
            Self::LeaseDecrypts(..) | Self::ApplyPolicy(_) => Format::V5,
            Self::ExcuseAbsent(_) => Format::V6,
            Self::Custody(CustodyChange::DateDismissal(..)) => Format::V8,
            Self::LeaseDerives(..) | Self::OpenVaultPort(_) | Self::CloseVaultPort => Format::V7,
            Self::SetWitnesses(_)
            | Self::AbandonWitnesses
            | Self::Custody(CustodyChange::Witnesses(_)) => Format::V7,
            Self::Custody(
                CustodyChange::Disown(_)
                | CustodyChange::MarkRenewals(..)
                | CustodyChange::Roots(RootChange::GaveCa(_)),
            ) => Format::V6,
            Self::Custody(CustodyChange::Grant(_, duties))
                if duties.iter().any(|it| it.limits().is_some()) =>
            {
                Format::V7
            }
            Self::SetRole(.., Some(role)) if role.needs_format_5() => Format::V5,
            _ => Format::needed_by(self).max(Format::OLDEST_REPLAYED),
        }
    }
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recover {
    /// From [`Status::challenge`].
    pub challenge: Nonce,
    /// The admin's Unix time. It numbers the new group above any that a lost disk may name.
    pub clock_ms: u64,
    /// Registry slots to answer for.
    pub dead: Vec<u8>,
    /// Go on although the registry's disks are empty.
    pub accept_empty: bool,
    /// Go on although acknowledged writes may be missing.
    pub accept_loss: bool,
    /// The hash of the only master secret that it may keep, if the admin knows it.
    #[serde(with = "since_2")]
    pub secret: Option<Hash>,
    /// From [`Answer::WouldLose`]. No other known loss is accepted.
    #[serde(with = "since_2")]
    pub told: Option<Loss>,
    /// With `accept_loss`: the key node whose history is to go on.
    #[serde(with = "since_5")]
    pub keep: Option<NodeId>,
    /// From the admin's [`Logbook`]. The recovery starts above these.
    #[serde(with = "since_5")]
    pub known: Highest,
    /// From [`Status::under_way`]. With `accept_loss`, it takes the place of no other recovery.
    #[serde(with = "since_5")]
    pub replaces: Option<Nonce>,
}

impl Recover {
    /// Group numbers count seconds from the start of 2026, and so last until 2094.
    pub(crate) fn group_by_clock(&self) -> Option<u64> {
        (self.clock_ms / 1000).checked_sub(1_767_225_600)
    }
}

/// The highest of each number that a registry may have forgotten.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Highest {
    pub format: Format,
    pub founding: u64,
    pub era: u32,
    pub group: u64,
}

impl Highest {
    pub fn of(view: &View) -> Self {
        Self {
            format: view.format,
            founding: view.founding(),
            era: view.era,
            group: view.branches.highest_group().unwrap_or(0),
        }
    }

    pub fn max(self, other: Self) -> Self {
        Self {
            format: self.format.max(other.format),
            founding: self.founding.max(other.founding),
            era: self.era.max(other.era),
            group: self.group.max(other.group),
        }
    }
}

/// What the admin who drafted the order saw.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetTime {
    pub cluster_ms: u64,
    /// The admin's own clock.
    pub clock_ms: u64,
}

/// One link in the chain of admin actions.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ActionRecord {
    /// Counts from 1.
    pub number: u64,
    /// The hash of the record before.
    pub previous: Hash,
    pub order: Hash,
    pub signers: Vec<PublicKey>,
    pub description: String,
    /// In cluster time.
    pub time_ms: u64,
    pub epoch: u64,
    /// Why it changed nothing, if so.
    pub refusal: Option<String>,
    /// Stands for the setting that it replaced.
    #[serde(with = "since_3")]
    pub topic: Option<Hash>,
}

/// `records` are the admin log's newest, in its order.
pub fn issued_in<'a>(records: impl DoubleEndedIterator<Item = &'a ActionRecord>) -> Issued {
    let mut issued = Issued {
        newest: Vec::new(),
        is_all: true,
    };
    for record in records.rev() {
        issued.is_all = record.number == 1;
        let uri = Certify::uri_in(&record.description).filter(|_| record.refusal.is_none());
        issued
            .newest
            .extend(uri.map(|it| (it, record.signers.clone())));
    }
    issued
}

impl ActionRecord {
    pub fn hash(&self) -> Hash {
        Hash::of("kedge admin action", self)
    }
}

impl fmt::Display for Action {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::CreateApps(apps) => {
                write!(f, "create app{}", plural(apps.len()))?;
                let usual = [Quota::default(), Quota::of_new_app()];
                apps.iter()
                    .try_for_each(|(app, quota)| match usual.contains(quota) {
                        true => write!(f, " {app}"),
                        false => write!(f, " {app} ({quota})"),
                    })
            }
            Self::SetQuota(app, quota) => write!(f, "limit app {app} to {quota}"),
            Self::AllowRelease(release) => write!(f, "allow release {release}"),
            Self::DeprecateRelease(release) => write!(f, "deprecate release {release}"),
            Self::AddClientCa(ca) => write!(f, "trust {ca}"),
            Self::ReplaceAdmins(next) => write!(f, "{}", next.admins),
            Self::ReplaceReplica { slot, platform } => {
                write!(f, "give registry slot {slot} to platform {platform}")
            }
            Self::SetMinNodes(count) => write!(f, "set min_nodes to {count}"),
            Self::DropSilentAbove(count) => write!(
                f,
                "set min_nodes to {count}, and drop silent members down to that"
            ),
            Self::Remove(nodes) | Self::RemoveAsIssuer(_, nodes) => {
                write!(f, "remove node{}", plural(nodes.len()))?;
                nodes.iter().try_for_each(|node| write!(f, " {node}"))
            }
            Self::RemoveWithLoss(nodes) => {
                let removal = Self::Remove(nodes.clone());
                write!(
                    f,
                    "{removal}, and give up the values that the others have lost"
                )
            }
            Self::Custody(change) => change.fmt(f),
            Self::ApplyPolicy(settings) => settings.fmt(f),
            Self::Certify(certify) => certify.fmt(f),
            Self::Rotate => f.write_str("make a new generation of the master secret"),
            Self::Retire(app, number, true) => {
                write!(f, "retire generation {number} for app {app}")
            }
            Self::Retire(app, number, false) => {
                write!(f, "restore generation {number} for app {app}")
            }
            Self::ExcuseAbsent(true) => f.write_str(
                "let restarts and recoveries go on without the members that are off, so that old disks \
                 under the other servers can bring back older values and revoked clients unnoticed",
            ),
            Self::ExcuseAbsent(false) => {
                f.write_str("let restarts and recoveries wait for the members that are off")
            }
            Self::SetWitnesses(members) if members.is_empty() => f.write_str(
                "remove the witnesses, so that a rollback of every disk goes unnoticed",
            ),
            Self::SetWitnesses(members) => {
                f.write_str("make these the witnesses:")?;
                members.iter().try_for_each(|it| write!(f, " {it}"))
            }
            Self::AbandonWitnesses => f.write_str(
                "go on without the witnesses' word, although the cluster may have lost writes and revocations that only they remember",
            ),
            Self::CancelRemoval => f.write_str("cancel the pending removal"),
            Self::SetTime(SetTime {
                cluster_ms,
                clock_ms,
            }) => write!(
                f,
                "set cluster time {} by {} s, to Unix time {}",
                if clock_ms < cluster_ms {
                    "back"
                } else {
                    "forward"
                },
                clock_ms.abs_diff(*cluster_ms) / 1000,
                clock_ms / 1000
            ),
            Self::RaiseFormat(format) => write!(f, "raise the format to {format}"),
            Self::Revoke(revocation) => write!(f, "revoke {revocation}"),
            Self::Restore(revocation) => write!(f, "restore {revocation}"),
            Self::SetRole(app, name, Some(role)) => {
                write!(f, "let role {name} of app {app} {role}")
            }
            Self::SetRole(app, name, None) => write!(f, "delete role {name} of app {app}"),
            Self::Share(owner, with, prefixes) if prefixes.is_empty() => {
                write!(f, "let app {with} read nothing of app {owner}")
            }
            Self::Share(owner, with, prefixes) => {
                write!(f, "let app {with} read {prefixes:?} of app {owner}")
            }
            Self::LeaseDecrypts(app, prefixes) if prefixes.is_empty() => {
                write!(f, "lease no decrypts of app {app}")
            }
            Self::LeaseDecrypts(app, prefixes) => write!(
                f,
                "lease decrypts with the keys {prefixes:?} of app {app}, so that a revoked client may still get {} from each frozen process",
                kedge_core::limits::MAX_LEASED_DECRYPTS
            ),
            Self::LeaseDerives(app, true) => write!(
                f,
                "turn leases on for app {app}, so that a revoked client may still get some keys from each frozen process"
            ),
            Self::LeaseDerives(app, false) => write!(
                f,
                "turn leases off for app {app}, so that each of its keys waits for the registry"
            ),
            Self::OpenVaultPort(terms) => write!(
                f,
                "let key nodes serve Vault's protocol at {}, with tokens of {}. Nodes then see their callers' tokens, so one \
                 that is broken into can replay them, also once it is revoked: Vault's until they end, and an issuer's until \
                 it expires, to log in with all of its client's rights",
                terms.mounts,
                kedge_core::clock::spell_seconds(terms.lifetime_s)
            ),
            Self::CloseVaultPort => f.write_str("close Vault's port, and end all of its tokens"),
            Self::Withdraw(order) => write!(f, "withdraw the proposal {order}"),
            Self::Prune { clock_ms } => write!(
                f,
                "drop the revoked clients that had expired by Unix time {}",
                clock_ms / 1000
            ),
            Self::Destroy(app, step) => step.describe(app, f),
            Self::SetRates(app, rates) => write!(f, "limit app {app} at each node to {rates}"),
            Self::Recover(recover) => {
                write!(
                    f,
                    "recover (dead slots: {:?}, accept empty disks: {}, accept loss: {})",
                    recover.dead, recover.accept_empty, recover.accept_loss
                )?;
                if let Some(node) = recover.keep {
                    write!(f, ", keep the history of node {node}")?;
                }
                (recover.told).map_or(Ok(()), |loss| write!(f, ", and lose {loss}"))
            }
        }
    }
}

impl fmt::Display for Setting {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let action = match self.clone() {
            Self::NewApp(app, quota) => Action::CreateApps(vec![(app, quota)]),
            Self::Quota(app, quota) => Action::SetQuota(app, quota),
            Self::Rates(app, rates) => Action::SetRates(app, rates),
            Self::Role(app, name, role) => Action::SetRole(app, name, role),
            Self::Share(owner, with, prefixes) => Action::Share(owner, with, prefixes),
            Self::LeasedDecrypts(app, prefixes) => Action::LeaseDecrypts(app, prefixes),
            Self::LeasedDerives(app, are_leased) => Action::LeaseDerives(app, are_leased),
            Self::Mappings(ca, mappings) => {
                return write!(
                    f,
                    "trust client CA {ca} for {}",
                    UriScheme::Mapped(mappings)
                );
            }
        };
        action.fmt(f)
    }
}

fn plural(count: usize) -> &'static str {
    if count == 1 { "" } else { "s" }
}
