//! What the last signature sets off: an order, a new folder, or both.

use std::{fs, path::Path};

use anyhow::{Context, Result, bail};
use kedge_core::{
    attest::{Issuer, Platform, Release, Role},
    crypto::SecretKey,
    custody::Escrow,
    trust::{AdminSet, Endorsed, Succession},
};
use kedge_registry::admin::{Action, Order};
use kedge_server::files::{self, IssuerCredential, SealedRoot, Stored};
use serde_json::json;

use super::{
    Change, Proposal, clients_that_stay, draft, escrow_action, order,
    submit::{submit, submit_recovery},
    takes_accounts,
};
use crate::{
    exit,
    operator::{
        Operator, RELEASES, Registry,
        machine::{self, Custodian, NodeOptions, Papers},
        migration, old_clients,
        profile::{ISSUER_PROFILE, Settings},
    },
    report::{Report, count, quoted},
};

impl Proposal {
    pub(super) fn carry_out(&self, operator: &mut Operator, out: Option<&Path>) -> Result<Report> {
        if let Change::Order(order) = &self.change
            && let Action::Recover(terms) = &order.statement.action
        {
            let mut logbook = operator.logbook()?;
            if takes_accounts(&order.statement) {
                let all = self.accounts.of_signers(order, &self.cluster)?;
                all.into_iter().for_each(|it| logbook.note_rosters(it));
            }
            return submit_recovery(operator, &logbook, order, terms);
        }
        if let Some(order) = self.change.order()
            && let Action::RaiseFormat(_) = order.statement.action
        {
            migration::carry_out(operator, order)?;
            old_clients::check_none_run(operator, &self.cut_off)?;
        }
        self.change.carry_out(operator, out)
    }
}

impl Change {
    pub(super) fn carry_out(&self, operator: &mut Operator, out: Option<&Path>) -> Result<Report> {
        let out = || {
            out.context("your signature completes it, so say where to put the folder: --out FOLDER")
        };
        let seed = self.seed();
        match self {
            Self::Order(order) => submit(operator, order),
            Self::Release(release, order) => finish_release(operator, release, order.as_ref()),
            Self::Node(_, platform, options) | Self::OwnNode(platform, options) => {
                let papers = Papers::endorsed(Custodian::of(seed), platform.clone());
                finish_node(operator, &papers, options, out()?)
            }
            Self::Replica(_, platform, address, order)
            | Self::OwnReplica(platform, address, order) => {
                finish_replica(operator, (seed, platform), address, order, out()?)
            }
            Self::Issuer(_, issuer) | Self::OwnIssuer(issuer) => {
                finish_issuer(operator, seed, issuer, out()?)
            }
            Self::First(first) => first.finish(operator),
            Self::Escrow(escrow) => finish_escrow(operator, escrow),
            Self::Admins(admins) => finish_admins(operator, admins),
            Self::Raise(order, admins) => finish_raise(operator, order, admins),
        }
    }
}

pub fn finish_node(
    operator: &Operator,
    papers: &Papers,
    options: &NodeOptions,
    out: &Path,
) -> Result<Report> {
    let fill = |folder: &Path| machine::write_node(folder, operator, papers, options);
    let config = machine::create_folder(out, fill)?.join(machine::CONFIG);
    let id = papers.node();
    let text = format!(
        "Made node {id}. Move its folder to {}, and start it there:\n  kedge serve node {}",
        options.address,
        quoted(out.join(machine::CONFIG)),
    );
    let text = match papers.key {
        Custodian::Folder(_) => {
            text + "\nThe folder has the node's key, so any copy of it can be that node. With --key it has none: see docs/operate/install.md."
        }
        _ => text,
    };
    let json = json!({"id": id, "config": config.to_string_lossy()});
    Ok(Report::new(text, json))
}

fn finish_issuer(
    operator: &Operator,
    seed: Option<&SecretKey>,
    endorsed: &Endorsed<Issuer>,
    out: &Path,
) -> Result<Report> {
    let issuer = Operator {
        profile: operator.profile.clone(),
        settings: Settings {
            issuer: Some(match seed.cloned() {
                Some(seed) => IssuerCredential {
                    seed,
                    issuer: endorsed.clone(),
                }
                .to_text(),
                None => endorsed.to_text(),
            }),
            key_file: seed.is_none().then(|| machine::key_path("issuer")),
            ..operator.settings.public()
        },
    };
    let folder = machine::create_folder(out, |folder| {
        machine::copy_releases(&operator.releases(), &folder.join(RELEASES))?;
        operator.memory()?.copy_to(folder)?;
        issuer.save(&folder.join(ISSUER_PROFILE))
    })?;
    let Issuer { key, cap } = endorsed.statement;
    let text = format!(
        "Made issuer {key}, for up to {} at once. For each new machine, the autoscaler runs:\n  \
         kedge --profile {} platform issue --region REGION --address HOST:PORT --leave-on-stop --out FOLDER",
        count(cap.into(), "node"),
        quoted(out.join(ISSUER_PROFILE)),
    );
    let profile = folder.join(ISSUER_PROFILE);
    let json = json!({"issuer": key, "cap": cap, "profile": profile.to_string_lossy()});
    Ok(Report::new(text, json))
}

fn finish_admins(operator: &mut Operator, admins: &Endorsed<AdminSet>) -> Result<Report> {
    let succession = Succession {
        admins: admins.statement.clone(),
        signatures: admins.signatures.clone(),
    };
    let status = Registry::connect(operator)?.status(operator)?;
    let order = draft(Action::ReplaceAdmins(succession.clone()), &status)
        .signed_by(&operator.key()?.signer(), &operator.trust().cluster());
    let mut report = submit(operator, &order)?;
    report.text += "\nThe nodes in the cluster stay. Issuers, and folders of nodes that have not yet joined, must be made again.";
    if let Some(note) = clients_that_stay(operator, admins) {
        report.text += &format!("\n{note}");
        report.json["clients_stay"] = true.into();
    }
    if let Some(done) = (operator.logbook()?.receipts).complete(succession, operator.trust()) {
        let line = [&admins.successions[..], &[done]].concat();
        operator.note(|it| it.note_line(&line, status.view.founding()))?;
    }
    let present = &status.view.policy.admins.keys;
    if admins.statement.keys.iter().any(|it| !present.contains(it)) {
        report.text += "\nEach new admin should now run `kedge admin list`, so that their profile can prove their office after a rollback.";
    }
    Ok(report)
}

fn finish_raise(
    operator: &mut Operator,
    order: &Endorsed<Order>,
    admins: &Endorsed<AdminSet>,
) -> Result<Report> {
    let mut report = submit(operator, order)?;
    let unfinished =
        "the format is raised, but no new node can join until you run `kedge format raise` again";
    report.text += &format!(
        "\n{}",
        finish_admins(operator, admins).context(unfinished)?.text
    );
    report.json["ended_issuers"] = json!(true);
    Ok(report)
}

fn finish_escrow(operator: &mut Operator, escrow: &Endorsed<Escrow>) -> Result<Report> {
    let mut report = order(operator, escrow_action(escrow))?;
    report.text += "\nEarlier backups still open with the earlier holders.";
    Ok(report)
}

fn finish_release(
    operator: &mut Operator,
    release: &Endorsed<Release>,
    order: Option<&Endorsed<Order>>,
) -> Result<Report> {
    let ordered = order.map(|it| submit(operator, it)).transpose()?;
    let saved = ordered.and_then(|it| it.json["saved"].as_bool());
    let (mut release, measurement) = (release.clone(), release.statement.measurement);
    if release.statement.awaits_order {
        let receipt = Registry::connect(operator)?.receipt_for(measurement);
        let receipt = receipt.context("the release's file is not made yet; run this again")?;
        (release.signatures).insert(operator.trust().registry, receipt);
    }
    let file = files::release_path(&operator.releases(), &measurement);
    release.write(&file)?;
    let start = match saved {
        Some(false) => "In the registry only: allowed",
        _ => "Allowed",
    };
    let text = format!(
        "{start} release {measurement}. Copy this file into each machine's releases folder:\n  {}",
        file.display()
    );
    let mut json = json!({"measurement": measurement, "file": file.to_string_lossy()});
    if let Some(saved) = saved {
        json["saved"] = saved.into();
    }
    Ok(Report::new(text, json))
}

const UNFINISHED: &str = "the slot's old machine may be shut out, and the new folder can't start yet; \
                          run `kedge registry replace` again with the same --out";

fn finish_replica(
    operator: &mut Operator,
    (seed, platform): (Option<&SecretKey>, &Endorsed<Platform>),
    address: &str,
    order: &Endorsed<Order>,
    out: &Path,
) -> Result<Report> {
    let (papers, parsed) = (
        Papers::endorsed(Custodian::of(seed), platform.clone()),
        address.parse()?,
    );
    let registry = Registry::connect(operator)?;
    let has_slot = |operator: &mut Operator| {
        let replicas = registry.status(operator)?.view.policy.replicas.clone();
        let Role::Replica { slot } = platform.statement.role else {
            bail!("this proposal certifies no replica");
        };
        Ok(replicas.get(usize::from(slot)) == Some(&papers.node()))
    };
    let is_ordered = has_slot(operator)?;
    // The folder comes first, so that no slot is pinned to a key that was never saved.
    let fill = |folder: &Path| machine::write_replica(folder, operator, &papers, &parsed);
    let folder = machine::create_folder(out, fill)?;
    let (saved, root) = match (!is_ordered).then(|| submit(operator, order)).transpose() {
        Ok(report) => (report.and_then(|it| it.json["saved"].as_bool()), None),
        // The quorum that could tell of the order may take the new replica.
        Err(error) if exit::may_have_changed(&error) => match registry.root_for(platform) {
            Ok(root) => (Some(false), Some(root)),
            Err(_) => return Err(error.context(UNFINISHED)),
        },
        Err(error) => {
            fs::remove_dir_all(&folder)?;
            return Err(error);
        }
    };
    exit::note_change();
    // The registry gives it only once the order has passed.
    let root = root.map_or_else(|| registry.root_for(platform), Ok);
    let root = SealedRoot(root.context(UNFINISHED)?);
    root.write(&folder.join(machine::SEALED_ROOT))
        .context(UNFINISHED)?;
    let config = folder.join(machine::CONFIG);
    let start = match saved {
        _ if is_ordered => {
            "Nothing changed, since that key had the slot already: whoever has it is not shut out"
        }
        Some(false) => "In the registry only: the slot's old machine is shut out",
        _ => "The slot's old machine is shut out",
    };
    let text = format!(
        "{start}. Move the folder to {address}, and start it there:\n  \
         kedge serve registry {}\n\
         The registry makes a new root for each new key, to which clients must move before `kedge root retire`.",
        quoted(out.join(machine::CONFIG))
    );
    let mut json = json!({"id": papers.node(), "config": config.to_string_lossy()});
    json["changed"] = (!is_ordered).into();
    if let Some(saved) = saved {
        json["saved"] = saved.into();
    }
    Ok(Report::new(text, json))
}
