//! The files that make up trails, deposits included, as a hand-over sees them.

use std::{
    collections::BTreeMap, fs::File, io, ops::Range, os::unix::fs::FileExt as _, time::SystemTime,
};

use kedge_core::ids::NodeId;
use kedge_folder::{Folder, Subfolder, if_found};

use crate::{deposits, files::Name};

/// The most that one check covers.
pub const CHECK_BYTES: u64 = 4 << 20;

/// A trail's file.
#[derive(Clone, Copy)]
pub struct Listed {
    pub node: NodeId,
    pub bytes: u64,
    pub written: SystemTime,
}

/// By name.
pub type Files = BTreeMap<String, Listed>;

/// One node's files.
pub fn own(folder: &Subfolder, node: NodeId) -> io::Result<Files> {
    let mut files = if_found(folder.open())?.map_or(Ok(Files::new()), |it| list(&it))?;
    files.retain(|_, it| it.node == node);
    Ok(files)
}

pub fn list(folder: &Folder) -> io::Result<Files> {
    let mut files = Files::new();
    for name in folder.names()? {
        if let Some(node) = node_of(&name)
            && let Some(about) = if_found(folder.file(&name).and_then(|it| it.metadata()))?
        {
            let (bytes, written) = (about.len(), about.modified()?);
            let listed = Listed {
                node,
                bytes,
                written,
            };
            files.insert(name, listed);
        }
    }
    Ok(files)
}

/// `None` for a name that no node gives to a file of its trail.
pub fn node_of(name: &str) -> Option<NodeId> {
    let batches = Name::parse(name.as_ref()).filter(|it| it.to_string() == name);
    batches
        .map(|it| it.node)
        .or_else(|| deposits::node_of(name))
}

pub fn read(file: &File, range: &Range<u64>) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; (range.end - range.start) as usize];
    file.read_exact_at(&mut bytes, range.start)?;
    Ok(bytes)
}
