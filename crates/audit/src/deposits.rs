//! The files that hold a trail's [deposits](kedge_core::deposit). Each is named by its content.

use std::{
    io::{self, Write as _},
    path::Path,
};

use kedge_core::{
    crypto::Signed,
    deposit::Deposit,
    ids::{Hash, NodeId},
    wire,
};
use kedge_folder::Folder;
use parking_lot::Mutex;

const SUFFIX: &str = ".key.audit";
/// Several times the largest.
const MAX_BYTES: u64 = 64 << 10;
const DRAFT: &str = "key.tmp";

pub fn is_name(name: &str) -> bool {
    name.ends_with(SUFFIX)
}

pub fn name_of(deposit: &Signed<Deposit>) -> String {
    let hash = Hash::of_bytes(&wire::encode(deposit));
    format!("{}-{hash}{SUFFIX}", deposit.unverified().terms.node)
}

/// `None` unless it is a name that [`name_of`] gives.
pub fn node_of(name: &str) -> Option<NodeId> {
    let (node, hash) = name.strip_suffix(SUFFIX)?.split_once('-')?;
    hash.parse::<Hash>().ok().and(node.parse().ok())
}

/// Those that are undamaged, and so no other file under such a name. Their signatures are yet to be checked.
pub fn list(folder: &Folder) -> io::Result<Vec<Signed<Deposit>>> {
    Ok(among(folder, &folder.names()?))
}

/// The same, of only these files.
pub fn among(folder: &Folder, names: &[String]) -> Vec<Signed<Deposit>> {
    let names = names.iter().filter(|it| node_of(it).is_some());
    names.filter_map(|name| read(folder, name)).collect()
}

/// Writes those that the folder lacks, or has damaged.
pub fn keep(folder: &Folder, deposits: &[Signed<Deposit>]) -> io::Result<()> {
    static DRAFTING: Mutex<()> = Mutex::new(());
    let _only_writer = DRAFTING.lock();
    for deposit in deposits {
        let name = name_of(deposit);
        if read(folder, &name).is_none() {
            let mut file = folder.create(DRAFT)?;
            file.write_all(&wire::encode(deposit))?;
            file.sync_all()?;
            folder.rename(DRAFT, &name)?;
            folder.sync()?;
        }
    }
    Ok(())
}

/// For a copy that is read at once, and needs no sync.
pub fn spool(folder: &Path, bytes: &[u8]) -> io::Result<()> {
    let deposit = wire::decode(bytes).map_err(io::Error::other)?;
    std::fs::write(folder.join(name_of(&deposit)), bytes)
}

pub fn read(folder: &Folder, name: &str) -> Option<Signed<Deposit>> {
    let deposit = wire::decode(&folder.read(name, MAX_BYTES).ok()?).ok();
    deposit.filter(|it| name_of(it) == name)
}
