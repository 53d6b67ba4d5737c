//! The operators' commands. Those that change the cluster's rules go through a [`proposal`].

mod admins;
pub mod app;
mod audit;
pub mod backup;
mod ca;
mod can;
mod certifier;
mod charter;
mod delegate;
mod drafts;
pub mod format;
pub mod init;
pub mod issue;
mod issuers;
mod key;
pub mod machine;
mod migration;
mod naming;
mod node;
mod old_clients;
mod origin;
pub mod platform;
mod policy;
mod profile;
mod proposal;
mod recover;
mod registry;
pub mod release;
mod replica;
mod repoint;
pub mod restore;
mod revocation;
mod roles;
mod root;
mod secret;
mod status;
mod tenures;
mod time;
mod usage;
mod vault;
pub mod witness;

use anyhow::Result;
use clap::Subcommand;
use kedge_client::Profile;
pub use profile::{Operator, RELEASES};
pub use registry::{Registry, is_unavailable};

use crate::report::Report;

#[derive(Subcommand)]
pub enum Command {
    /// Make a new cluster's keys, admin profiles, and folders for its authority and registry
    Init(init::Init),
    /// Say whether the cluster is safe, and what to do if it is not
    Status(status::Status),
    /// List, revoke or remove key nodes
    #[command(subcommand)]
    Node(node::Command),
    /// Manage applications and their clients' certificates
    #[command(subcommand)]
    App(app::Command),
    /// Keep the apps, their limits, roles and shares, and the CAs' mappings in a file
    #[command(subcommand)]
    Policy(policy::Command),
    /// Trust your own CAs, or issuers of tokens, to say who a client is
    #[command(subcommand)]
    Ca(ca::Command),
    /// Serve Vault's clients at the key nodes, with no agent
    #[command(subcommand)]
    Vault(vault::Command),
    /// Choose which executables may run
    #[command(subcommand)]
    Release(release::Command),
    /// Finish an upgrade
    #[command(subcommand)]
    Format(format::Command),
    /// Issue credentials to new key nodes, or let an autoscaler do so
    #[command(subcommand)]
    Platform(platform::Command),
    /// Replace a registry machine
    #[command(subcommand)]
    Registry(replica::Command),
    /// Set up the servers outside the cluster that notice a rollback of every disk
    #[command(subcommand)]
    Witness(witness::Command),
    /// Replace the registry's root, and retire the earlier ones
    #[command(subcommand)]
    Root(root::Command),
    /// Replace admin keys, and see what admins have done
    #[command(subcommand)]
    Admin(admins::Command),
    /// Check or search the key nodes' audit trails
    #[command(subcommand)]
    Audit(audit::Command),
    /// Compare cluster time with this machine's clock, or correct it
    #[command(subcommand)]
    Time(time::Command),
    /// Read or sign a change that needs several admins
    #[command(subcommand)]
    Proposal(proposal::Command),
    /// Rebuild the registry from the key nodes, after it has lost its state
    Recover(recover::Recover),
    /// Take a backup, check one, or say who can open them
    Backup(backup::Backup),
    /// Make a new cluster from a backup, or put back one app's secrets
    Restore(Box<restore::Restore>),
    /// Move clients' profiles to this cluster, after a restore
    Repoint(repoint::Repoint),
    /// Give a job or a person one duty, without an admin's key
    #[command(subcommand)]
    Delegate(delegate::Command),
    /// Make a key on its holder's own machine
    #[command(subcommand)]
    Key(key::Command),
    /// Make a new generation of the master secret, or retire an old one
    #[command(subcommand)]
    Secret(secret::Command),
}

impl Command {
    pub fn run(self, profile: impl Fn() -> Result<Option<Profile>>) -> Result<Report> {
        let operator = || Operator::new(crate::exit::required(profile()?)?);
        match self {
            Self::Init(init) => init.run(),
            Self::Status(status) => status.run(&mut operator()?),
            Self::Node(command) => command.run(&mut operator()?),
            Self::App(command) => command.run(&mut operator()?),
            Self::Policy(command) => command.run(&mut operator()?),
            Self::Ca(command) => command.run(&mut operator()?),
            Self::Vault(command) => command.run(&mut operator()?),
            Self::Release(command) => command.run(operator),
            Self::Format(command) => command.run(&mut operator()?),
            Self::Platform(command) => command.run(&mut operator()?),
            Self::Registry(command) => command.run(&mut operator()?),
            Self::Witness(command) => command.run(&mut operator()?),
            Self::Root(command) => command.run(&mut operator()?),
            Self::Admin(command) => command.run(&mut operator()?),
            Self::Audit(command) => command.run(crate::exit::required(profile()?)?),
            Self::Time(command) => command.run(&mut operator()?),
            Self::Proposal(command) => command.run(&mut operator()?),
            Self::Backup(backup) => backup.run(&profile),
            Self::Restore(restore) => restore.run(profile()?),
            Self::Repoint(repoint) => repoint.run(&operator()?),
            Self::Delegate(command) => command.run(&mut operator()?),
            Self::Secret(command) => command.run(&mut operator()?),
            Self::Key(command) => command.run(operator),
            Self::Recover(recover) => recover.run(&mut operator()?),
        }
    }
}
