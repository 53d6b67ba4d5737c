//! The `kedge` command: [`service`] has what an app may do, [`operator`] what an admin may do, [`serve`]
//! runs one server, and [`dev`] a whole cluster.

/// The standard one panics if standard error is a full disk or a closed pipe.
macro_rules! eprintln {
    ($($line:tt)*) => {{
        use std::io::Write as _;
        let _ = writeln!(std::io::stderr(), $($line)*);
    }};
}

mod dev;
mod exit;
mod operator;
mod outputs;
mod report;
mod serve;
mod service;

use std::{path::PathBuf, process::ExitCode};

use anyhow::{Context, Result};
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use kedge_client::{Profile, RequestId};
use mimalloc::MiMalloc;
use zeroizing_alloc::ZeroAlloc;

use exit::required;

/// It wipes what is freed. A value that moves leaves a copy behind, as TLS's secrets do, and no `Drop` wipes that.
#[global_allocator]
static ALLOCATOR: ZeroAlloc<MiMalloc> = ZeroAlloc(MiMalloc);

/// A key management cluster on attested nodes. Try `kedge dev` first.
#[derive(Parser)]
#[command(name = "kedge", version, after_help = exit::HELP)]
struct Cli {
    /// The TOML file with the cluster's addresses, its trust root and your credential
    #[arg(long, global = true, env = "KEDGE_PROFILE", value_name = "FILE")]
    #[arg(help_heading = "Options for every command")]
    profile: Option<PathBuf>,
    /// Print results and errors as JSON
    #[arg(long, global = true, help_heading = "Options for every command")]
    json: bool,
    /// Give an app's reads and writes this id in the audit trail
    #[arg(long, global = true, value_name = "ID")]
    #[arg(help_heading = "Options for every command")]
    request_id: Option<RequestId>,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run a whole cluster on this machine
    Dev(dev::Dev),
    #[command(flatten)]
    Service(service::Command),
    #[command(flatten)]
    Operator(operator::Command),
    /// Run one server
    Serve(serve::Serve),
    /// Print a shell's completion script
    Completions { shell: clap_complete::Shell },
}

fn main() -> ExitCode {
    let given = outputs::refuse_dash(Cli::command()).try_get_matches();
    let cli = match given.and_then(|it| Cli::from_arg_matches(&it)) {
        Ok(cli) => cli,
        Err(error) => return exit::usage(&error),
    };
    let json = cli.json;
    run(cli).unwrap_or_else(|error| exit::report(&error, json))
}

fn run(cli: Cli) -> Result<ExitCode> {
    kedge_server::memory::keep_private().context("cannot keep this process's memory private")?;
    let given = || Ok(cli.profile.as_ref().map(Profile::load).transpose()?);
    let profile = || required(given()?);
    match cli.command {
        Command::Dev(dev) => dev.run(cli.json)?,
        Command::Service(command) => return command.run(&profile()?, cli.request_id, cli.json),
        Command::Operator(operator::Command::Status(_)) if profile()?.admin.is_none() => {
            service::node_status(&profile()?)?;
        }
        Command::Operator(command) => return command.run(given)?.print(cli.json),
        Command::Serve(serve) => serve.run()?,
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Cli::command(), "kedge", &mut script);
            report::print(&script)?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

#[test]
fn the_command_line_is_consistent() {
    Cli::command().debug_assert();
}
