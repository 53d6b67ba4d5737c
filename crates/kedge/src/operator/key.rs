//! `kedge key`: a key that is made on its holder's machine, and never leaves it.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use clap::Subcommand;
use kedge_core::ids::PublicKey;
pub use kedge_server::files::OwnKey;
use kedge_server::files::Stored;
use serde_json::json;

use super::Operator;
use crate::report::Report;

#[derive(Subcommand)]
pub enum Command {
    /// Make a key in a new file, and print its public half. Takes no profile
    New { file: PathBuf },
    /// Print the public half of the key in this file [default: of the profile's key]
    Show { file: Option<PathBuf> },
}

impl Command {
    pub fn run(self, operator: impl Fn() -> Result<Operator>) -> Result<Report> {
        let key = match self {
            Self::New { file } => {
                check_new(&file)?;
                let key = OwnKey::generate();
                key.write(&file)?;
                key
            }
            Self::Show { file: Some(file) } => OwnKey::load(&file)?,
            Self::Show { file: None } => operator()?.key()?,
        };
        let key = key.signer().public();
        Ok(Report::new(key.to_string(), json!({"key": key})))
    }
}

/// One that can be sealed to, as most mistyped keys can't.
pub fn parse_public(text: &str) -> Result<PublicKey> {
    let key: PublicKey = text.parse()?;
    ensure!(
        key.seal_key().is_ok(),
        "it is not a public key; copy it again"
    );
    Ok(key)
}

/// Keys are never overwritten.
pub fn check_new(path: &Path) -> Result<()> {
    ensure!(
        !path.exists(),
        "{} exists, and may hold a key; choose a new path",
        path.display()
    );
    Ok(())
}
