//! Changing one copy. What an answer says of it is read from its file, after a sync.

use std::{
    fs::File,
    io::{self, Write as _},
    os::unix::fs::FileExt as _,
};

use kedge_core::{
    ids::Hash,
    stewards::{Piece, Purpose},
    wire,
};
use kedge_folder::{Folder, forget_cached, if_found};

use crate::{
    deposits,
    files::Name,
    listing::{CHECK_BYTES, read},
};

const PAGE_BYTES: u64 = 4 << 10;

#[derive(Default)]
pub struct Stored {
    pub bytes: u64,
    /// Its name is yet to be synced.
    pub is_new: bool,
    pub has_changed: bool,
    /// The offsets and purposes of the checks that it has passed.
    passed: Vec<(u64, Purpose)>,
}

impl Stored {
    pub fn fails(&self, piece: &Piece) -> bool {
        matches!(piece.purpose, Purpose::Check { .. })
            && !self.passed.contains(&(piece.offset, piece.purpose))
    }
}

pub fn store(folder: &Folder, name: &str, pieces: &[&Piece]) -> io::Result<Stored> {
    let Some(parsed) = Name::parse(name.as_ref()) else {
        return store_deposit(folder, name, pieces);
    };
    if pieces.iter().any(|it| it.purpose == Purpose::Remove) {
        return folder.remove(name).map(|()| Stored::default());
    }
    let mut stored = Stored::default();
    let file = match open(folder, parsed)? {
        Some(file) => file,
        None if (pieces.iter()).any(|it| it.offset == 0 && !it.bytes.is_empty()) => {
            stored.is_new = true;
            folder.create(name)?
        }
        None => return Ok(stored),
    };
    let before = file.metadata()?.len();
    // Its sender's disk may be gone as soon as it has the answer.
    let written = write(&file, before, pieces).and_then(|it| file.sync_data().map(|()| it));
    (stored.bytes, stored.has_changed) = written.inspect_err(|_| {
        // Linux goes on showing the pages that it failed to write, and the next sync succeeds.
        _ = file.set_len(before);
        _ = forget_cached(&file);
    })?;
    for piece in pieces {
        if let Purpose::Check { end, hash } = piece.purpose
            && (piece.offset..=stored.bytes.min(piece.offset.saturating_add(CHECK_BYTES)))
                .contains(&end)
            // † A length says nothing of the bytes, as after a power cut.
            && Hash::of_bytes(&read(&file, &(piece.offset..end))?) == hash
        {
            stored.passed.push((piece.offset, piece.purpose));
        }
    }
    Ok(stored)
}

/// Returns the file's new length, and whether it has written anything.
fn write(file: &File, mut length: u64, pieces: &[&Piece]) -> io::Result<(u64, bool)> {
    let mut has_changed = false;
    for piece in pieces {
        let Some(repeated) = length.checked_sub(piece.offset) else {
            continue;
        };
        let skipped = match piece.purpose {
            Purpose::Append | Purpose::Refill => repeated,
            Purpose::Mend => 0,
            Purpose::Check { .. } | Purpose::Remove => continue,
        };
        if let Some(new @ [_, ..]) = piece.bytes.get(skipped as usize..) {
            file.write_all_at(new, piece.offset + skipped)?;
            length = length.max(piece.offset + piece.bytes.len() as u64);
            has_changed = true;
        }
    }
    Ok((length, has_changed))
}

/// It is named by its content, so a torn one is never read, and is written again.
fn store_deposit(folder: &Folder, name: &str, pieces: &[&Piece]) -> io::Result<Stored> {
    let deposit = pieces.first().and_then(|it| wire::decode(&it.bytes).ok());
    let deposit = deposit.filter(|it| deposits::name_of(it) == name);
    let bytes = wire::encode(&deposit.ok_or(io::ErrorKind::InvalidData)?);
    let is_new = deposits::read(folder, name).is_none();
    let file = match is_new {
        true => folder.create(name)?,
        false => folder.file(name)?,
    };
    let written = (&file).write_all(if is_new { &bytes } else { &[] });
    (written.and_then(|()| file.sync_data())).inspect_err(|_| _ = forget_cached(&file))?;
    Ok(Stored {
        bytes: bytes.len() as u64,
        is_new,
        has_changed: is_new,
        passed: Vec::new(),
    })
}

/// A power cut can leave zeros in place of a file's last bytes. Without those it is its original's start again.
pub fn cut_zeros(folder: &Folder, name: &str) -> io::Result<()> {
    let Some(file) = Name::parse(name.as_ref()).map_or(Ok(None), |it| open(folder, it))? else {
        return Ok(());
    };
    let length = file.metadata()?.len();
    let mut end = length;
    loop {
        let page = read(&file, &(end.saturating_sub(PAGE_BYTES)..end))?;
        let zeros = page.iter().rev().take_while(|it| **it == 0).count() as u64;
        end -= zeros;
        if zeros < PAGE_BYTES {
            break;
        }
    }
    // A batch ends with its tag, of which a few bytes can be zeros.
    match length - end >= size_of::<u64>() as u64 {
        true => file.set_len(end),
        false => Ok(()),
    }
}

/// For writing, if it is what its name says.
fn open(folder: &Folder, name: Name) -> io::Result<Option<File>> {
    let start = if_found(name.open_in(folder).and_then(|it| name.start_of(&it)))?;
    let known = (start.flatten()).map(|start| folder.marked_file(&name.to_string(), &start));
    Ok(known.transpose()?.flatten())
}
