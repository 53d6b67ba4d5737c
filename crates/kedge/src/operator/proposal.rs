//! A change on its way through the admins' hands.
//!
//! Whoever adds the last signature carries it out. Until then it is a private file, so one admin
//! with a threshold of one, and many admins, take the same path.

mod accounts;
pub(super) mod carry_out;
mod recovered;
pub(super) mod saved;
pub(super) mod submit;
mod withdraw;

use std::{
    fs,
    path::{Path, PathBuf},
};

use accounts::Accounts;
use anyhow::{Context, Result, ensure};
use clap::Subcommand;
use kedge_core::{
    attest::{Issuer, Platform, Release, Role},
    crypto::{SecretKey, SigningKey, Statement},
    custody::{CustodyChange, Escrow},
    format::Format,
    foundings::extends,
    ids::{AppName, ClusterId, Hash, NodeId, Nonce, PublicKey},
    policy::App,
    trust::{AdminSet, Endorsed, Succession, TrustRoot},
    view::View,
};
use kedge_registry::admin::{Action, Order, Status};
use kedge_server::files::{self, Stored};
use serde::{Deserialize, Serialize};
use serde_json::json;
use zeroize::Zeroizing;

use super::{
    Operator, Registry, charter,
    machine::{self, NodeOptions},
    naming::find,
    old_clients::CutOff,
    origin::{self, Origin},
};
use crate::{
    exit,
    report::{Report, count, one_line, quoted},
};

#[derive(Subcommand)]
pub enum Command {
    /// Say who made a proposal and when, what it would do, and what it would take away
    Show { file: PathBuf },
    /// Add your signature. The last one needed also carries the proposal out
    Sign {
        file: PathBuf,
        /// The new folder to make, if the proposal is for a machine or an issuer
        #[arg(long, value_name = "FOLDER")]
        out: Option<PathBuf>,
        #[command(flatten)]
        cut_off: CutOff,
    },
    /// End a proposal that you have signed, so that no copy of it can be carried out
    Withdraw { file: PathBuf },
}

#[derive(Serialize, Deserialize)]
pub enum Change {
    Order(Endorsed<Order>),
    /// Without an order while the cluster is stopped.
    Release(Endorsed<Release>, Option<Endorsed<Order>>),
    Node(SecretKey, Endorsed<Platform>, NodeOptions),
    /// With the replica's address.
    Replica(SecretKey, Endorsed<Platform>, String, Endorsed<Order>),
    Issuer(SecretKey, Endorsed<Issuer>),
    Admins(Endorsed<AdminSet>),
    Escrow(Endorsed<Escrow>),
    /// These three are for keys that were made on their own machines.
    OwnNode(Endorsed<Platform>, NodeOptions),
    OwnReplica(Endorsed<Platform>, String, Endorsed<Order>),
    OwnIssuer(Endorsed<Issuer>),
    First(charter::First),
    /// With the present admins as a new set, where papers from before them would otherwise still count.
    Raise(Endorsed<Order>, Endorsed<AdminSet>),
}

#[derive(Serialize, Deserialize)]
struct Proposal {
    cluster: ClusterId,
    change: Change,
    /// A PEM block of its own in the file.
    #[serde(skip)]
    origin: Option<Origin>,
    /// For a recovery: what its signers so far know of the members.
    #[serde(with = "kedge_core::format::since_5")]
    accounts: Accounts,
    /// For a raise of the format: the last signer's choice.
    #[serde(skip)]
    cut_off: CutOff,
}

impl Stored for Proposal {
    const KIND: &'static str = "proposal";
}

/// Signs a change, and carries it out if that is enough. `out` is the folder that it makes.
pub fn propose(operator: &mut Operator, change: Change, out: Option<&Path>) -> Result<Report> {
    begin(operator, change, out, CutOff::default())
}

pub fn propose_raise(operator: &mut Operator, change: Change, cut_off: CutOff) -> Result<Report> {
    begin(operator, change, None, cut_off)
}

fn begin(
    operator: &mut Operator,
    mut change: Change,
    out: Option<&Path>,
    cut_off: CutOff,
) -> Result<Report> {
    let cluster = operator.trust().cluster();
    if let Change::Order(order) = &mut change
        && matches!(order.statement.action, Action::Revoke(_))
    {
        // A registry that went back may have forgotten this admin.
        let key = operator.key()?.signer().public();
        if !operator.admins(&order.successions).keys.contains(&key) {
            order.successions = operator.logbook()?.line_for(operator.trust(), &key, None);
        }
    }
    let order = change.order_mut().map(|it| &mut it.statement);
    order.map(|it| origin::bind(operator, it)).transpose()?;
    let origin = Some(Origin::new(operator, change.hash())?);
    let name = format!("kedge-{:.8}.proposal", Nonce::random(&mut rand::rng()));
    Proposal {
        cluster,
        change,
        origin,
        accounts: Accounts::default(),
        cut_off,
    }
    .sign(operator, Path::new(&name), out)
}

/// Writes a proposal that nobody has signed yet.
pub fn write_unsigned(cluster: ClusterId, change: Change, file: &Path) -> Result<()> {
    let origin = None;
    Proposal {
        cluster,
        change,
        origin,
        accounts: Accounts::default(),
        cut_off: CutOff::default(),
    }
    .write(file)
}

/// Proposes an action that only the registry has to carry out.
pub fn order(operator: &mut Operator, action: Action) -> Result<Report> {
    let status = Registry::connect(operator)?.status(operator)?;
    if !matches!(action, Action::Revoke(_)) {
        operator.check_genesis(&status.view)?;
    }
    order_at(operator, action, &status)
}

/// Like [`order`], for an action that was made from `status`.
pub fn order_at(operator: &mut Operator, action: Action, status: &Status) -> Result<Report> {
    propose(operator, Change::Order(draft(action, status)), None)
}

pub fn draft(action: Action, status: &Status) -> Endorsed<Order> {
    let order = Order::new(action, status, Nonce::random(&mut rand::rng()));
    Endorsed::unsigned(order, status.view.policy.successions.clone())
}

impl Command {
    pub fn run(self, operator: &mut Operator) -> Result<Report> {
        let (Self::Show { file } | Self::Sign { file, .. } | Self::Withdraw { file }) = &self;
        let mut proposal = Proposal::read(file)?;
        ensure!(
            proposal.cluster == operator.trust().cluster(),
            "this proposal is for another cluster; check the profile"
        );
        proposal.origin = Origin::read(file, &proposal.cluster, proposal.change.hash())?;
        match &self {
            Self::Show { .. } => {
                proposal.address_present_admins(operator)?;
                let mut report = proposal.summary(operator);
                if let Some(why) = proposal.change.end_of_papers(operator) {
                    origin::add_end(&why, &mut report);
                }
                Ok(report)
            }
            Self::Withdraw { .. } => proposal.withdraw(operator),
            Self::Sign { out, cut_off, .. } => {
                proposal.cut_off = cut_off.clone();
                if let Change::Admins(admins) = &proposal.change
                    // Only the registry can say so: the profile also knows of orders that were lost.
                    && let Some(status) = operator.confirmed_status()?
                    && status.view.policy.admins == admins.statement
                {
                    super::registry::Registry::connect(operator)?.vouch_for(&status)?;
                    let text = "Nothing changed, since these are the admins already.";
                    return Ok(Report::new(text, json!({"changed": false})));
                }
                proposal.check_is_current(operator)?;
                proposal.address_present_admins(operator)?;
                let report = proposal.sign(operator, file, out.as_deref())?;
                if report.exit == 0 && proposal.change.seed().is_some() {
                    fs::remove_file(file)
                        .context("cannot delete the proposal, which holds a key")?;
                }
                Ok(report)
            }
        }
    }
}

/// Release 0.4.0 must be able to read a proposal at format 4.
fn takes_accounts(order: &Order) -> bool {
    matches!(&order.action, Action::Recover(it) if it.known.format >= Format::V5)
}

impl Proposal {
    fn withdraw(&mut self, operator: &mut Operator) -> Result<Report> {
        let key = operator.key()?.signer().public();
        ensure!(
            self.change
                .parts()
                .iter()
                .all(|it| it.has_signature_of(&key)),
            "only an admin who has signed a proposal can withdraw it; give the file that has your signature"
        );
        self.change.withdraw(operator)
    }

    /// The registry counts an order's signers among the admins of today, whoever they were when it was made.
    fn address_present_admins(&mut self, operator: &mut Operator) -> Result<()> {
        if let Change::Order(order) = &mut self.change
            && !matches!(order.statement.action, Action::Recover(_))
            && let Some(status) = operator.confirmed_status()?
            && extends(&status.view.policy.successions, &order.successions)
        {
            (order.successions).clone_from(&status.view.policy.successions);
        }
        Ok(())
    }

    /// Its drafter chose what it was made against, and may keep this signature for a later day.
    fn check_is_current(&mut self, operator: &mut Operator) -> Result<()> {
        let known = operator.present_successions()?.len();
        let is_last = self.missing(operator) <= 1;
        let has_papers = !matches!(self.change, Change::Order(_));
        for part in self.change.parts() {
            (operator.trust().admins_after(part.successions()))
                .context("this proposal's list of admins is not this cluster's")?;
            ensure!(
                !has_papers || part.successions().len() >= known,
                "this proposal was made for admins who have since been replaced; make it again"
            );
        }
        if let Some(Action::Recover(terms)) = self.change.order().map(|it| &it.statement.action) {
            // † Or versions could fall, and an earlier founding outrank this one.
            let logbook = operator.note(|it| it.note_highest(terms.known))?;
            ensure!(
                !logbook.knows_more_than(terms),
                "your profile knows of a recovery that this proposal's does not, or of a later format; run the `kedge recover` command yourself, and pass your proposal on"
            );
        }
        if let Change::Release(release, Some(_)) = &self.change {
            ensure!(
                release.statement.awaits_order,
                "this proposal would allow its release even if its order lapsed; make it again"
            );
        }
        if let Some(why) = self.change.end_of_papers(operator) {
            anyhow::bail!(why);
        }
        match self.change.order_to_come() {
            // The registry judges what the last signer sends it.
            Some(order) if !is_last => origin::check_early(operator, &order),
            _ => Ok(()),
        }
    }

    fn sign(&mut self, operator: &mut Operator, file: &Path, out: Option<&Path>) -> Result<Report> {
        let key = operator.key()?.signer();
        out.map(machine::check_unused).transpose()?;
        if let Change::First(first) = &self.change {
            first.check(operator.trust())?;
        }
        let has_key = self.change.seed().is_some();
        for part in self.change.parts() {
            if has_key {
                operator.check_may_make_keys(part.successions())?;
            }
            let is_among =
                |chain: &[Succession]| operator.admins(chain).keys.contains(&key.public());
            let (is_admin, known) = (is_among(part.successions()), operator.successions()?);
            ensure!(
                is_admin || known.len() <= part.successions().len() || !is_among(&known),
                "this is for admins from before this profile's key. Make it again; if the registry has gone back, run `kedge recover` first"
            );
            ensure!(
                is_admin,
                "this profile's key, {}, is not an admin's in the set that this proposal is for; if `kedge admin list` shows it, make the proposal with this profile",
                key.public()
            );
            part.sign(&key, operator.trust());
        }
        self.note_in_logbook(operator)?;
        if self.missing(operator) == 0 {
            return self.carry_out(operator, out);
        }
        let origin = self.origin.as_ref().map(Origin::to_text);
        let text = Zeroizing::new(self.to_text() + &origin.unwrap_or_default());
        files::write_private(file, text.as_bytes())?;
        let mut report = self.summary(operator);
        let out = if self.change.makes_folder() {
            " --out FOLDER"
        } else {
            ""
        };
        report.text += &format!(
            "Pass the file privately to another admin, who runs:\n  kedge proposal show {0}\n  kedge proposal sign {0}{out}",
            quoted(file)
        );
        report.json["proposal"] = json!(std::path::absolute(file)?.to_string_lossy());
        report.exit = exit::AWAITS_SIGNATURES;
        Ok(report)
    }

    /// † Whichever signers a later recovery has, it learns from them who may have lost a slot.
    fn note_in_logbook(&mut self, operator: &mut Operator) -> Result<()> {
        let Change::Order(order) = &self.change else {
            return Ok(());
        };
        let (logbook, is_saved) = operator.note_and_tell(|it| it.note_order(&order.statement))?;
        // A revocation must never wait for a folder.
        let revokes = matches!(order.statement.action, Action::Revoke(_));
        ensure!(
            revokes || is_saved,
            "nothing was ordered: a later recovery must know of this order, and your profile's folder can't note it; use a folder that you can write, and keep it"
        );
        if takes_accounts(&order.statement) {
            let (key, hash) = (operator.key()?.signer(), order.statement.hash());
            let rosters = logbook.rosters().unwrap_or_default();
            self.accounts.add(&key, &self.cluster, hash, rosters);
        }
        Ok(())
    }

    fn missing(&mut self, operator: &Operator) -> usize {
        let missing = |part: &mut dyn Part| {
            let admins = operator.admins(part.successions());
            let needed = part.needed(admins);
            needed.saturating_sub(part.signers(admins, &self.cluster))
        };
        self.change
            .parts()
            .into_iter()
            .map(missing)
            .max()
            .unwrap_or(0)
    }

    /// Made from the signed statements alone, so that it can't say one thing and do another.
    fn summary(&mut self, operator: &Operator) -> Report {
        let missing = self.missing(operator);
        let parts = self.change.parts().into_iter();
        let mut effects: Vec<_> = parts
            .flat_map(|part| part.effects())
            .map(|it| one_line(&it))
            .collect();
        if let Change::First(_) = self.change {
            effects.insert(0, charter::terms(operator.trust()));
        }
        let mut text = format!(
            "This proposal needs {}. It would:\n  {}\n",
            count(missing, "more signature"),
            effects.join("\n  ")
        );
        let mut json = json!({"effects": effects, "missing_signatures": missing});
        if let Change::Admins(admins) = &self.change
            && let Some(note) = clients_that_stay(operator, admins)
        {
            text += &format!("{note}\n");
            json["clients_stay"] = true.into();
        }
        origin::describe(
            operator,
            self.change.order_to_come().as_ref(),
            self.origin.as_ref(),
            Report::new(text, json),
        )
    }
}

impl Change {
    fn parts(&mut self) -> Vec<&mut dyn Part> {
        match self {
            Self::Order(order) => vec![order],
            Self::Release(release, None) => vec![release],
            Self::Release(release, Some(order)) => vec![release, order],
            Self::Node(_, platform, _) | Self::OwnNode(platform, _) => vec![platform],
            Self::Replica(_, platform, _, order) | Self::OwnReplica(platform, _, order) => {
                vec![platform, order]
            }
            Self::Issuer(_, issuer) | Self::OwnIssuer(issuer) => vec![issuer],
            Self::First(first) => {
                let platforms = first.platforms.iter_mut().map(|it| it as &mut dyn Part);
                platforms.chain([&mut first.release as _]).collect()
            }
            Self::Admins(admins) => vec![admins],
            Self::Raise(order, admins) => vec![order, admins],
            Self::Escrow(escrow) => vec![escrow],
        }
    }

    fn order(&self) -> Option<&Endorsed<Order>> {
        match self {
            Self::Order(order)
            | Self::Replica(.., order)
            | Self::OwnReplica(.., order)
            | Self::Raise(order, _) => Some(order),
            Self::Release(_, order) => order.as_ref(),
            _ => None,
        }
    }

    /// To ask the registry about. An escrow's true order is made only at its last signature.
    fn order_to_come(&self) -> Option<Order> {
        match self {
            Self::Escrow(escrow) => Some(Order {
                nonce: Nonce::default(),
                era: 0,
                after: 0,
                action: escrow_action(escrow),
                basis: None,
            }),
            _ => self.order().map(|it| it.statement.clone()),
        }
    }

    fn order_mut(&mut self) -> Option<&mut Endorsed<Order>> {
        match self {
            Self::Order(order)
            | Self::Replica(.., order)
            | Self::OwnReplica(.., order)
            | Self::Raise(order, _) => Some(order),
            Self::Release(_, order) => order.as_mut(),
            _ => None,
        }
    }

    /// Of its statements, whoever has signed them.
    fn hash(&mut self) -> Hash {
        let parts = Vec::from_iter(self.parts().iter().map(|it| it.hash()));
        Hash::of("kedge proposal", &parts)
    }

    fn makes_folder(&self) -> bool {
        self.seed().is_some()
            || matches!(
                self,
                Self::OwnNode(..) | Self::OwnReplica(..) | Self::OwnIssuer(_)
            )
    }

    fn seed(&self) -> Option<&SecretKey> {
        match self {
            Self::Node(seed, ..) | Self::Replica(seed, ..) | Self::Issuer(seed, _) => Some(seed),
            _ => None,
        }
    }
}

/// One statement that the admins sign.
trait Part {
    fn successions(&self) -> &[Succession];
    fn sign(&mut self, key: &SigningKey, trust: &TrustRoot);
    fn signers(&self, admins: &AdminSet, cluster: &ClusterId) -> usize;
    fn needed(&self, admins: &AdminSet) -> usize;
    fn effects(&self) -> Vec<String>;
    fn hash(&self) -> Hash;
    fn has_signature_of(&self, key: &PublicKey) -> bool;
}

impl<T: Effect> Part for Endorsed<T> {
    fn successions(&self) -> &[Succession] {
        &self.successions
    }

    fn sign(&mut self, key: &SigningKey, trust: &TrustRoot) {
        self.trim(trust);
        Endorsed::sign(self, key, &trust.cluster());
    }

    fn signers(&self, admins: &AdminSet, cluster: &ClusterId) -> usize {
        admins.signers(cluster, &self.statement, &self.signatures)
    }

    fn needed(&self, admins: &AdminSet) -> usize {
        match self.statement.needs_one_admin() {
            true => 1,
            false => admins.threshold.into(),
        }
    }

    fn effects(&self) -> Vec<String> {
        self.statement.effects()
    }

    fn hash(&self) -> Hash {
        Hash::of(T::LABEL, &self.statement)
    }

    fn has_signature_of(&self, key: &PublicKey) -> bool {
        self.signatures.contains_key(key)
    }
}

trait Effect: Statement {
    fn effect(&self) -> String;

    fn effects(&self) -> Vec<String> {
        vec![self.effect()]
    }

    fn needs_one_admin(&self) -> bool {
        false
    }
}

impl Effect for Order {
    fn effect(&self) -> String {
        match &self.action {
            // There are only 8,192 eras, so the signers should see what the drafter claims.
            Action::Recover(terms) if terms.known.era > self.era => {
                format!(
                    "{}, skipping from era {} past {}",
                    self.action, self.era, terms.known.era
                )
            }
            action => action.to_string(),
        }
    }

    fn effects(&self) -> Vec<String> {
        match &self.action {
            Action::ApplyPolicy(settings) if let Ok(list) = settings.list() => {
                list.iter().map(ToString::to_string).collect()
            }
            _ => vec![self.effect()],
        }
    }

    fn needs_one_admin(&self) -> bool {
        self.action.needs_one_admin()
    }
}

impl Effect for Release {
    fn effect(&self) -> String {
        let terms = match self.awaits_order {
            true => "once the registry has taken its order",
            false => "with or without an order, so that it never lapses",
        };
        format!(
            "endorse the executable that measures {}, {terms}",
            self.measurement
        )
    }
}

impl Effect for Platform {
    fn effect(&self) -> String {
        let id = format!("{} (key {})", NodeId::of_platform(&self.key), self.key);
        let region = &self.region;
        match self.role {
            Role::Node => format!("certify {id} as a key node in {region}"),
            Role::Replica { slot } => format!("certify {id} for registry slot {slot} in {region}"),
        }
    }
}

impl Effect for Issuer {
    fn effect(&self) -> String {
        let nodes = count(self.cap.into(), "key node");
        format!("let issuer {} run up to {nodes} at once", self.key)
    }
}

impl Effect for Escrow {
    fn effect(&self) -> String {
        format!("{self}, and so get the master secret and all the data")
    }
}

impl Effect for AdminSet {
    fn effect(&self) -> String {
        self.to_string()
    }
}

pub(super) fn change(
    operator: &mut Operator,
    name: &AppName,
    action: impl FnOnce(&View, &App) -> Result<Action>,
) -> Result<Report> {
    let status = Registry::connect(operator)?.status(operator)?;
    let action = action(&status.view, find(&status.view, name)?)?;
    order_at(operator, action, &status)
}

pub(super) fn escrow_action(escrow: &Endorsed<Escrow>) -> Action {
    Action::Custody(CustodyChange::Escrow(escrow.clone()))
}

/// For a set that was made with `--keep-clients`.
fn clients_that_stay(operator: &Operator, next: &Endorsed<AdminSet>) -> Option<String> {
    let present = operator.admins(&next.successions).keys.iter();
    let leavers = present.filter(|it| !next.statement.keys.contains(it));
    let leavers = Vec::from_iter(leavers.map(ToString::to_string)).join(" ");
    (!leavers.is_empty() && !next.statement.disowns).then(|| {
        format!(
            "Any clients that the departing admins have certified stay in for up to 90 days. \
             To end them, revoke them, or run `kedge delegate remove KEY` for each of: {leavers}"
        )
    })
}
