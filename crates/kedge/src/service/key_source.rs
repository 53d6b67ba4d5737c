//! Where `kedge keys import` reads a key. It is never an argument, which other users could see.

use std::{
    fs::File,
    io::{Read, stdin},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use clap::{ArgGroup, Args};
use kedge_client::{KeyImport, files::decode_text};
use kedge_import::{
    key_file::{self, Encoding},
    vault_backup,
};
use zeroize::Zeroizing;

use crate::exit::invalid;

/// Holds Vault's backup of 1,000 versions of RSA.
const MAX_FILE_BYTES: u64 = 32 << 20;

#[derive(Args)]
#[command(group(ArgGroup::new("file").required(true)))]
pub struct KeySource {
    /// An AES-GCM key of 16 or 32 bytes. Any FILE may be `-`, for standard input
    #[arg(long, value_name = "FILE", group = "file", requires = "encoding")]
    aes: Option<PathBuf>,
    /// A key for HMAC-SHA256, of at least 16 bytes
    #[arg(long, value_name = "FILE", group = "file", requires = "encoding")]
    hmac: Option<PathBuf>,
    /// An Ed25519, P-256, P-384 or RSA private key, in PEM or DER
    #[arg(long, value_name = "FILE", group = "file")]
    pkcs8: Option<PathBuf>,
    /// The same, for an RSA key that is only to encrypt and decrypt
    #[arg(long, value_name = "FILE", group = "file")]
    oaep: Option<PathBuf>,
    /// What `vault read -field=backup transit/backup/NAME` prints. Its versions keep their numbers
    #[arg(long, value_name = "FILE", group = "file")]
    vault_backup: Option<PathBuf>,
    /// How an AES or HMAC key is written: hex, base64 or raw
    #[arg(long, conflicts_with_all = ["pkcs8", "oaep", "vault_backup"])]
    encoding: Option<Encoding>,
}

impl KeySource {
    pub fn read(&self) -> Result<KeyImport> {
        let paths = [
            &self.aes,
            &self.hmac,
            &self.pkcs8,
            &self.oaep,
            &self.vault_backup,
        ];
        let path = (paths.into_iter().flatten().next()).expect("clap requires one");
        let import = read_file(path).and_then(|file| Ok(self.parse(&file)?));
        import.with_context(|| format!("cannot import {path:?}"))
    }

    fn parse(&self, file: &[u8]) -> Result<KeyImport, kedge_client::Error> {
        Ok(match self.encoding {
            Some(encoding) if self.aes.is_some() => key_file::aes(file, encoding)?.into(),
            Some(encoding) => key_file::hmac(file, encoding)?.into(),
            None if self.pkcs8.is_some() => key_file::private_key(file)?.into(),
            None if self.oaep.is_some() => key_file::oaep_key(file)?.into(),
            None => vault_backup::parse(&decode_text(file).unwrap_or_default())?.1,
        })
    }
}

fn read_file(path: &Path) -> Result<Zeroizing<Vec<u8>>> {
    let mut file = Zeroizing::new(Vec::new());
    let read = match path.to_str() {
        Some("-") => stdin().take(MAX_FILE_BYTES).read_to_end(&mut file),
        _ => File::open(path)?
            .take(MAX_FILE_BYTES)
            .read_to_end(&mut file),
    };
    match read? as u64 {
        MAX_FILE_BYTES => Err(invalid(
            "it has 32 MiB or more; check that it is the right file",
        )),
        _ => Ok(file),
    }
}
