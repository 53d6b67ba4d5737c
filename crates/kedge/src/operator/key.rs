//! `kedge key`: a key that is made on its holder's machine, and never leaves it.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use clap::Subcommand;
use kedge_core::crypto::{SecretKey, SigningKey, UnsealKey};
use kedge_server::files::Stored;
use serde::{Deserialize, Serialize};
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

#[derive(Clone, Serialize, Deserialize)]
pub struct OwnKey(pub SecretKey);

impl Stored for OwnKey {
    const KIND: &'static str = "key";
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

impl OwnKey {
    pub fn generate() -> Self {
        Self(SecretKey::random(&mut rand::rng()))
    }

    pub fn load(path: &Path) -> Result<Self> {
        let key = Self::read(path)?;
        kedge_client::files::check_private(path)?;
        Ok(key)
    }

    pub fn signer(&self) -> SigningKey {
        SigningKey::from_seed(&self.0)
    }

    /// Opens its shares of backups.
    pub fn keeper(&self) -> UnsealKey {
        UnsealKey::of_signer(&self.0)
    }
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
