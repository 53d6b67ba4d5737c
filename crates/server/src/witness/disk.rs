//! A witness's data folder.

use std::{
    fs::File,
    io::{Read, Seek, Write},
    os::unix::fs::FileExt,
};

use anyhow::{Context, Result};
use kedge_folder::{Folder, Home};
use kedge_net::BootKey;
use kedge_witness::{
    Record,
    file::{Contents, FILE_BYTES, FileError, MARK},
};

const RECORD_FILE: &str = "record";
/// For the admins, who name a witness by it.
pub const ID_FILE: &str = "id";

pub(super) struct Disk {
    file: File,
    contents: Contents,
}

impl Disk {
    /// An empty folder makes a new witness, with a new key.
    pub fn open(home: &Home) -> Result<(Self, BootKey)> {
        let open = || {
            let folder = home.folder()?;
            if kedge_folder::if_found(folder.file(RECORD_FILE))?.is_none() {
                let contents = Contents::new(BootKey::generate().private_key().secret_der().into());
                put(&folder, RECORD_FILE, &contents.whole()?)?;
            }
            let mut file = (folder.marked_file(RECORD_FILE, MARK)?).ok_or(FileError::Damaged)?;
            // A killed process may have left a write that a power cut would still undo.
            file.sync_data()?;
            let mut bytes = Vec::new();
            file.rewind()?;
            (&file).take(FILE_BYTES as u64).read_to_end(&mut bytes)?;
            let contents = Contents::read(&bytes)?;
            let key = BootKey::from_pkcs8(&contents.key).ok_or(FileError::Damaged)?;
            let id = format!("{}\n", key.id()).into_bytes();
            // It needs no room otherwise, so a full disk must not keep it down.
            if (folder.read(ID_FILE, id.len() as u64)).ok().as_ref() != Some(&id)
                && let Err(error) = put(&folder, ID_FILE, &id)
            {
                tracing::warn!(%error, "cannot write the file `{ID_FILE}`; check the disk");
            }
            anyhow::Ok((Self { file, contents }, key))
        };
        open().map_err(|error| {
            let advice = match error.downcast_ref() {
                Some(FileError::Damaged) => {
                    "Never put a copy back: if it is lost, empty the folder, and give the new id to `kedge witness set`"
                }
                _ => "Check the disk and its room, and keep the folder",
            };
            let path = home.path().join(RECORD_FILE);
            error.context(format!("cannot use {}. {advice}", path.display()))
        })
    }

    pub fn record(&self) -> &Record {
        &self.contents.record
    }

    pub fn write(&mut self, record: Record) -> Result<()> {
        let (offset, bytes) = self.contents.replace(record)?;
        let written = (self.file.write_all_at(&bytes, offset)).and_then(|()| self.file.sync_data());
        written.context("cannot store the record")
    }
}

/// Whole or not at all.
fn put(folder: &Folder, name: &str, bytes: &[u8]) -> Result<()> {
    let draft = format!("{name}.new");
    let mut file = folder.create(&draft)?;
    file.write_all(bytes)?;
    file.sync_all()?;
    folder.rename(&draft, name)?;
    Ok(folder.sync()?)
}
