//! Empty files that hold back inodes, as the ballast does blocks.

use std::{fs::File, io};

use kedge_folder::{Folder, if_found};

use crate::ballast::is_no_room;

const FOLDER: &str = "ballast-files";
/// More than the segments that fit into the ballast, with a checkpoint and the small files' drafts.
const COUNT: usize = 32;
/// Whatever took the other inodes may be quicker.
const TRIES: usize = 4;

/// Makes those that are missing. Returns whether the disk then has inodes for other files too.
pub(super) fn hold(data: &Folder) -> bool {
    let hold = || {
        let folder = if_found(data.folder(FOLDER))?.map_or_else(|| data.make_folder(FOLDER), Ok)?;
        let held = folder.names()?;
        for name in (0..COUNT).map(|it| it.to_string()) {
            if !held.contains(&name) {
                folder.create(&name)?;
            }
        }
        let about = nix::sys::statvfs::fstatvfs(data)?;
        match about.files_available() {
            _ if about.files() == 0 => Ok(true),
            // Some file systems say so only because they don't count.
            0 => (folder.create("trial").and_then(|_| folder.remove("trial"))).map(|()| true),
            free => io::Result::Ok(free >= COUNT as u64),
        }
    };
    hold().unwrap_or_else(|error| !is_no_room(&error))
}

/// Gives up one of them, if that is what it takes.
pub(super) fn create(data: &Folder, name: &str) -> io::Result<File> {
    let give_one = || {
        let folder = data.folder(FOLDER).ok()?;
        folder.remove(folder.names().ok()?.last()?).ok()
    };
    let mut made = data.create(name);
    for _ in 0..TRIES {
        if made.as_ref().is_err_and(is_no_room) && give_one().is_some() {
            made = data.create(name);
        }
    }
    made
}
