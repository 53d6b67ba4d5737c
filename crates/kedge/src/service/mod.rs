//! The commands of services and their authors. All go through the client library.

mod agent;
mod credentials;
mod exec;
mod import;
mod keeper;
mod key;
mod key_source;
mod log;
mod old_copies;
pub mod patience;
pub mod present;
mod rollback;
mod secrets;
pub mod together;
pub mod vouch;
mod web;
mod write;

use std::{io::Write as _, process::ExitCode};

use anyhow::Result;
use clap::Subcommand;
use kedge_client::{Client, Code, Profile, RequestId};
use kedge_core::beacon::SEED_PREFIX;

use crate::{exit, report::print_line};

#[derive(Subcommand)]
pub enum Command {
    /// Print a derived key in base64; the same inputs always give the same key
    Derive(secrets::Derive),
    /// Store standard input, byte for byte, as a secret
    Put(secrets::Put),
    /// Store and delete several secrets, all or none
    Write(write::WriteAll),
    /// Print a secret, byte for byte
    Get(secrets::Get),
    /// Print a secret's versions, with their times and writers
    History(secrets::History),
    /// Make the secrets under a prefix as they were at some time
    Rollback(rollback::Rollback),
    /// Print many secrets, read in one round trip: each name, version and value in base64
    Read(secrets::ReadMany),
    /// Erase a secret with all its history
    Delete(secrets::Delete),
    /// Print the names of secrets
    List(secrets::List),
    /// Print each change to secrets as it happens
    Watch(secrets::Watch),
    /// Make and use named keys, which never leave the cluster
    #[command(subcommand)]
    Keys(key::Command),
    /// Serve Kedge's HTTP interface and Vault's KV v2 to local programs
    Agent(agent::Agent),
    /// Run a command with secrets in its environment
    Exec(exec::Exec),
    /// Load secrets from a .env file, a JSON file or Vault
    Import(import::Import),
    #[command(flatten)]
    Credentials(credentials::Command),
}

impl Command {
    pub fn run(self, profile: &Profile, id: Option<RequestId>, json: bool) -> Result<ExitCode> {
        let done = match self {
            Self::Credentials(command) => {
                block_on(after_look_ups(profile, command.run(profile, json)))
            }
            // It listens at once, and outlasts a slow name server by itself.
            Self::Agent(agent) => block_on(using_client(profile, async |client| {
                agent.run(client, profile, json).await
            })),
            request => return request.ask(profile, id, json),
        };
        done.map(|()| ExitCode::SUCCESS)
    }

    fn ask(self, profile: &Profile, id: Option<RequestId>, json: bool) -> Result<ExitCode> {
        with_client(profile, async |client| {
            let client = id.map(|id| client.with_request_id(id)).unwrap_or(client);
            match self {
                Self::Credentials(_) | Self::Agent(_) => unreachable!("`run` keeps those"),
                Self::Derive(derive) => derive.run(&client, json).await?,
                Self::Put(put) => put.run(&client, json).await?,
                Self::Write(write) => write.run(&client, json).await?,
                Self::Get(get) => get.run(&client, json).await?,
                Self::History(history) => history.run(&client, json).await?,
                Self::Rollback(rollback) => return rollback.run(&client, json).await,
                Self::Read(read) => read.run(&client, json).await?,
                Self::Delete(delete) => delete.run(&client, json).await?,
                Self::List(list) => list.run(&client, json).await?,
                Self::Watch(watch) => watch.run(&client, json).await?,
                Self::Keys(keys) => keys.run(&client, json).await?,
                Self::Exec(exec) => return exec.run(&client, json).await,
                Self::Import(import) => import.run(&client, json).await?,
            }
            Ok(ExitCode::SUCCESS)
        })
    }
}

/// `status` with an app's profile: that of the node which serves it.
pub fn node_status(profile: &Profile) -> Result<()> {
    let status = with_client(profile, async |client| Ok(client.status().await?))?;
    print_line(status.json)
}

pub fn with_client<T>(profile: &Profile, work: impl AsyncFnOnce(Client) -> Result<T>) -> Result<T> {
    let work = async |client: Client| work(client.for_one_app(None)).await;
    block_on(after_look_ups(profile, using_client(profile, work)))
}

async fn after_look_ups<T>(profile: &Profile, work: impl Future<Output = Result<T>>) -> Result<T> {
    let address = |seed: &String| seed.trim_start_matches(SEED_PREFIX).to_owned();
    let found = kedge_sockets::look_up_any(profile.seeds.iter().map(address)).await;
    work.await.map_err(|error| match found {
        Err(why) if exit::code_of(&error) == Some(Code::Unavailable) => error.context(why),
        _ => error,
    })
}

async fn using_client<T>(
    profile: &Profile,
    work: impl AsyncFnOnce(Client) -> Result<T>,
) -> Result<T> {
    let client = Client::from_profile(profile)?;
    let done = work(client.clone()).await;
    if let Some(warning) = client.unsaved_renewal() {
        let _ = writeln!(std::io::stderr(), "kedge: {warning}");
    }
    if client.may_have_written() {
        exit::note_change();
    }
    done
}

fn block_on<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    // One thread starts soonest, and spares each request a hop.
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    let result = runtime.block_on(work);
    // A name lookup that is still under way must not hold up the exit.
    runtime.shutdown_background();
    result
}
