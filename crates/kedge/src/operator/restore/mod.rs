//! `kedge restore`: a new `cluster` from a backup, or one `app`'s secrets or one `key` into a running cluster.

mod app;
pub mod cluster;
mod key;
mod old;
mod revoked;

use std::{
    collections::BTreeSet,
    io::{IsTerminal, stderr, stdin},
    path::PathBuf,
};

use anyhow::{Result, bail, ensure};
use clap::{ArgGroup, Args};
use kedge_client::Profile;
use kedge_core::ids::AppName;
pub use old::Purpose;

use super::{
    backup::open::Files,
    init::{self, Init, Shape},
    key::OwnKey,
    machine::{Address, NodeOptions},
};
use crate::{dev, report::Report};

#[derive(Args)]
#[command(group(ArgGroup::new("target").required(true).args(["out", "dev", "app"])))]
#[command(mut_arg("authorities", |it| it.required(false).requires("out")))]
#[command(mut_arg("replicas", |it| it.required(false).requires("out")))]
#[command(mut_arg("seeds", |it| it.required(false).requires("out")))]
#[command(mut_arg("admins", |it| it.requires("out")))]
#[command(mut_arg("admin_keys", |it| it.requires("out")))]
#[command(mut_arg("threshold", |it| it.requires("out")))]
#[command(mut_arg("min_nodes", |it| it.requires("out")))]
pub struct Restore {
    #[command(flatten)]
    files: Files,
    // Lets a script run under a terminal. Off, since the question guards against a loss. See journal/switches-that-stay-off.md.
    /// Don't ask at a terminal before --prune erases
    #[arg(long)]
    yes: bool,
    /// Make a development cluster in this new folder, for `kedge dev --dir`
    #[arg(long, value_name = "FOLDER")]
    dev: Option<PathBuf>,

    /// Write this app's secrets to the profile's cluster, as they were
    #[arg(long, value_name = "NAME", help_heading = "Into a running cluster")]
    app: Option<AppName>,
    #[command(flatten, next_help_heading = "Into a running cluster")]
    selection: app::Selection,
    #[command(flatten, next_help_heading = "Into a running cluster")]
    one_key: key::OneKey,

    /// Make a new cluster's folders here, as `kedge init` does
    #[arg(long, value_name = "FOLDER", help_heading = "On new machines")]
    #[arg(requires_all = ["authorities", "replicas", "nodes"])]
    out: Option<PathBuf>,
    /// A key node whose folder gets the data; repeat for several. Others copy from them
    #[arg(long = "node", value_name = "REGION=HOST:PORT", requires = "out")]
    #[arg(value_parser = init::parse_placed, help_heading = "On new machines")]
    nodes: Vec<(String, Address)>,
    // Lets the old cluster's clients move to the new one. Off, since two clusters would take writes if the old one
    // still ran. Use it once that is destroyed or shut off. See journal/bugs/old-cluster-after-a-restore.md.
    /// Replace the old cluster, which must never serve again. Refused if the profile finds it serving
    #[arg(
        long,
        requires = "out",
        conflicts_with = "drill",
        help_heading = "On new machines"
    )]
    old_is_dead: bool,
    // Proves a backup while the old cluster serves. Off, since a drill can never become the real cluster. Use it for
    // every rehearsal. See journal/bugs/old-cluster-after-a-restore.md.
    /// Rehearse, while the old cluster goes on. The new one refuses its clients
    #[arg(long, requires = "out", help_heading = "On new machines")]
    drill: bool,
    /// With --admin: for each --node, the file on this machine that has its key
    #[arg(
        long = "node-key",
        value_name = "FILE",
        requires = "out",
        help_heading = "On new machines"
    )]
    node_keys: Vec<PathBuf>,
    #[command(flatten, next_help_heading = "On new machines")]
    shape: Shape,
}

impl Restore {
    pub fn run(mut self, profile: Option<Profile>) -> Result<Report> {
        let mut opened = self.files.open(profile.as_ref())?;
        let asks = !self.yes && stdin().is_terminal() && stderr().is_terminal();
        if let Some(app) = &self.app {
            self.selection.asks = asks;
            let profile = crate::exit::required(profile)?;
            // A drill has the real cluster's master secret, so nothing else would tell them apart.
            ensure!(
                !opened.contents.policy.custody.is_drill
                    || opened.contents.label.cluster == profile.trust_root.cluster(),
                "the backup is of a drill, whose writes are thrown away; nothing was changed. Use one of the real cluster"
            );
            ensure!(
                opened.contents.label.lost_app.as_ref() != Some(app),
                "the backup leaves out app {app}, of which the cluster had lost records; nothing was changed. Use an earlier one"
            );
            return match &self.one_key.named_key {
                Some(name) => {
                    (self.one_key).restore((app, name), opened, profile, self.selection.dry_run)
                }
                None => self.selection.restore(app, opened, profile),
            };
        }
        if let Some(folder) = &self.dev {
            return dev::restore(folder, opened);
        }
        let addresses = self.nodes.iter().map(|(_, address)| address.to_string());
        ensure!(
            BTreeSet::from_iter(addresses).len() == self.nodes.len(),
            "two --node have the same address"
        );
        if self.shape.seeds.is_empty() {
            self.shape.seeds = self.nodes.iter().map(|it| it.1.clone()).collect();
        }
        ensure!(
            self.node_keys.len() == self.nodes.len()
                || (self.node_keys.is_empty() && self.shape.admin_keys.is_empty()),
            "give one --node-key for each --node"
        );
        let keys = self
            .node_keys
            .iter()
            .map(|it| Ok(OwnKey::load(it)?.signer().public()));
        ensure!(
            Result::<BTreeSet<_>>::from_iter(keys)?.len() == self.node_keys.len(),
            "two --node-key are the same key"
        );
        self.shape.machine_key = self.shape.machine_key.or(self.node_keys.first().cloned());
        let mut keys = self.node_keys.into_iter();
        let options = |(region, address)| (region, NodeOptions::at(address), keys.next());
        let init = Init {
            folder: self.out.expect("clap requires one target"),
            shape: self.shape,
        };
        let purpose = match (self.old_is_dead, self.drill) {
            (true, _) => Purpose::Replacement,
            (_, true) => Purpose::Drill,
            _ if asks => Purpose::ask(stdin().lock())?,
            _ => bail!(old::UNDECLARED),
        };
        let contents = &mut opened.contents;
        let serves = old::serves(profile.clone(), &contents.label);
        let purpose = purpose.check(serves)?;
        let mut since =
            revoked::Since::take(profile.clone(), &contents.label, &mut contents.policy);
        let earlier = cluster::EarlierClusters::of(&opened, profile, since.era)?;
        since.heed_restore_in(earlier.restored_era()?);
        let nodes = self.nodes.into_iter().map(options).collect();
        let mut report = cluster::restore(&init, nodes, opened, purpose, &earlier)?;
        since.add_to(&mut report);
        report.json["old_cluster_serves"] = serves.into();
        Ok(report)
    }
}
