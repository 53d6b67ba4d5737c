//! `kedge serve`: runs one server until it is told to stop.

use std::{io, path::PathBuf, process, thread};

use anyhow::Result;
use clap::{Args, ValueEnum};
use kedge_server::{authority, node, replica, witness};

#[derive(Args)]
pub struct Serve {
    role: Role,
    /// The server.toml in the machine's folder
    config: PathBuf,
    // Off, since systemd gives a server an empty standard input. Use it under a parent that holds a pipe open, as
    // `kedge dev` does. See journal/switches-that-stay-off.md.
    /// Exit at once when standard input closes, so that a supervisor that dies leaves no orphan
    #[arg(long)]
    stop_with_stdin: bool,
}

#[derive(Clone, Copy, ValueEnum)]
enum Role {
    /// The attestation authority
    Authority,
    /// A replica of the registry
    Registry,
    /// A key node
    Node,
    /// A witness, outside the cluster
    Witness,
}

impl Serve {
    pub fn run(self) -> Result<()> {
        if self.stop_with_stdin {
            thread::spawn(|| {
                let _ = io::copy(&mut io::stdin(), &mut io::sink());
                process::exit(1);
            });
        }
        match self.role {
            Role::Authority => authority::run(&self.config),
            Role::Registry => replica::run(&self.config),
            Role::Node => node::run(&self.config),
            Role::Witness => witness::run(&self.config),
        }
    }
}
