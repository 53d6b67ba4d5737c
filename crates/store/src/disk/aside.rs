//! Which folder a state is set aside in.

use std::io;

use super::{Disk, File};

const COMPARED_AT_ONCE: usize = 1 << 16;

/// Such a file does not change once it is set aside. The others are replaced now and then.
pub fn is_store_file(name: &str) -> bool {
    ["log-v", "index-v"].iter().any(|it| name.starts_with(it))
}

/// Completes the folder `label`. If that has other bytes under a store file's name, one of the two is damaged,
/// so these go in `label+2`, and so on.
pub fn set_aside(disk: &dyn Disk, label: &str, names: &[String]) -> io::Result<()> {
    let (mut folder, mut number) = (label.to_owned(), 1);
    while has_other_bytes(disk, &folder, names)? {
        number += 1;
        folder = format!("{label}+{number}");
    }
    disk.link_aside(&folder, names)
}

fn has_other_bytes(disk: &dyn Disk, folder: &str, names: &[String]) -> io::Result<bool> {
    for name in names.iter().filter(|it| is_store_file(it)) {
        let compare = || are_equal(&*disk.open_aside(folder, name)?, &*disk.open(name)?);
        match compare() {
            Ok(false) => return Ok(true),
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => {}
        }
    }
    Ok(false)
}

fn are_equal(kept: &dyn File, file: &dyn File) -> io::Result<bool> {
    if kept.identity()? == file.identity()? {
        return Ok(true);
    }
    let size = file.size()?;
    if kept.size()? != size {
        return Ok(false);
    }
    for at in (0..size).step_by(COMPARED_AT_ONCE) {
        let read = |it: &dyn File| {
            let mut bytes = vec![0; COMPARED_AT_ONCE.min((size - at) as usize)];
            it.read_at(at, &mut bytes).map(|()| bytes)
        };
        if read(kept)? != read(file)? {
            return Ok(false);
        }
    }
    Ok(true)
}
