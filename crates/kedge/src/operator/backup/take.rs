//! `kedge backup --out`: streams one key node's state into a file, which appears whole or not at all.

use std::{
    fs,
    io::{Seek, Write},
    path::Path,
};

use anyhow::{Context, Result, bail, ensure};
use kedge_backup::{Base, Label};
use kedge_core::{
    custody::{BackupNote, CustodyChange},
    error::{Code, Error},
    ids::NodeId,
};
use kedge_registry::admin::{Action, Member, Members};
use kedge_server::{
    errand::{Errand, NOT_SERVING},
    files,
};
use tempfile::NamedTempFile;

use super::open::{self, describe};
use crate::{
    operator::{Operator, Registry, drafts},
    report::{Report, one_line},
};

/// Each failure may have cost most of a backup's time.
const MAX_TRIES: usize = 5;

pub fn take(operator: &Operator, out: &Path, after: Option<&Path>) -> Result<Report> {
    ensure!(
        !out.exists(),
        "{} exists, and may be a backup; choose a new path",
        out.display()
    );
    let earlier = after.map(|path| base_in(operator, path)).transpose()?;
    let (base, for_node) = earlier.unzip();
    let registry = Registry::connect(operator)?;
    let mut members = registry.members()?;
    let is_far = |it: &Member| Some(&it.region) != operator.profile.region.as_ref();
    (members.nodes)
        .sort_by_cached_key(|it| (!it.serves, it.sequences, is_far(it), rand::random::<u32>()));

    let cannot_write = || format!("cannot write {}", out.display());
    let folder = files::folder_of(out);
    let fetch = |base| {
        fetch(operator, &registry, &members, base, || drafts::file(folder))
            .with_context(|| format!("no backup was written to {}", out.display()))
    };
    // A lost value may have come back, and an increment would go on without it.
    let lacks_values = base
        .as_ref()
        .is_some_and(|it| it.lost_values > 0 || it.lost_app.is_some());
    let flaw = lacks_values.then_some("the earlier one lacks values");
    let mut draft = fetch(for_node.filter(|_| flaw.is_none()))?;
    let mut why_full =
        flaw.unwrap_or("the cluster was recovered, rolled back or raised after the earlier one");
    let first = open::file(draft.path())?.label;
    // The present holders can't open the base, and an increment is worth nothing without it.
    if first.base.is_some() && !base.as_ref().is_some_and(|it| has_same_holders(it, &first)) {
        drop(draft);
        (draft, why_full) = (fetch(None)?, "the earlier one has other escrow holders");
    }
    draft.as_file().sync_all().with_context(cannot_write)?;
    let bytes = draft.stream_position()?;
    draft.persist_noclobber(out).with_context(cannot_write)?;
    fs::File::open(folder)?.sync_all()?;

    let label = open::file(out)?.label;
    let (mut text, mut json) = describe(&label);
    text += &format!("\nWrote {bytes} bytes to {}.", out.display());
    if base.is_some() && label.base.is_none() {
        text += &format!(" It is a full backup, since {why_full}.");
    }
    json["bytes"] = bytes.into();
    let note = BackupNote {
        id: label.id,
        time_ms: label.time_ms,
        version: label.version,
        generation: members.generation,
    };
    let order = registry.own_order(operator, Action::Custody(CustodyChange::BackedUp(note)));
    if let Err(error) = order.and_then(|order| registry.carry_out(&order)) {
        text += &format!("\nIt is whole, but `kedge status` may not know of it: {error:#}");
    }
    Ok(Report::new(text, json))
}

fn has_same_holders(Label { escrow: a, .. }: &Label, Label { escrow: b, .. }: &Label) -> bool {
    (&a.holders, a.threshold) == (&b.holders, b.threshold)
}

/// An increment is worth nothing without its base, so that must be whole.
fn base_in(operator: &Operator, path: &Path) -> Result<(Label, Base)> {
    let (label, base) = open::checked(path)?;
    ensure!(
        label.cluster == operator.trust().cluster(),
        "{} is a backup of another cluster; take a full one of this cluster first",
        path.display()
    );
    Ok((label, base))
}

/// A node that fails is replaced by the next, from the start.
fn fetch(
    operator: &Operator,
    registry: &Registry,
    members: &Members,
    base: Option<Base>,
    new_draft: impl Fn() -> std::io::Result<NamedTempFile>,
) -> Result<NamedTempFile> {
    from_any(members.nodes.iter().map(|it| (it.node, it)), |member| {
        let mut draft = new_draft()?;
        let errand = Errand::Backup {
            height: members.height,
            base: base.clone(),
        };
        let write = |piece: &[u8]| {
            let start = draft.stream_position()?;
            draft.write_all(piece)?;
            // Linux then starts to write it out, so the sync at the end has little left to do.
            #[cfg(target_os = "linux")]
            let _ = rustix::fs::fadvise(&draft, start, None, rustix::fs::Advice::DontNeed);
            Ok(())
        };
        let outcome = registry.errand(operator, (members, member), errand, write)?;
        Ok(outcome.map(|()| draft))
    })
}

/// The inner error is the node's.
fn from_any<N, T>(
    nodes: impl Iterator<Item = (NodeId, N)>,
    mut ask: impl FnMut(N) -> Result<Result<T, String>>,
) -> Result<T> {
    let (mut failures, mut refusals) = (Vec::new(), Vec::new());
    for (id, node) in nodes {
        let why = match ask(node)? {
            Ok(given) => return Ok(given),
            Err(why) => format!("\n  node {id}: {}", one_line(&why)),
        };
        // A joiner passes for serving before it has the data, and says so at no cost.
        match why.contains(NOT_SERVING) {
            true => refusals.push(why),
            false => failures.push(why),
        }
        if failures.len() == MAX_TRIES {
            break;
        }
    }
    let reasons = String::from_iter(failures.into_iter().chain(refusals).take(MAX_TRIES));
    let why = format!("no key node gave one; `kedge status` says why{reasons}");
    bail!(Error::new(Code::Unavailable, why))
}

#[test]
fn a_crowd_of_joiners_uses_up_no_try() {
    let is_reached = |why: &str| {
        let nodes = (0..=140).map(|it| (NodeId([it; 16]), it));
        from_any(nodes, |it| Ok((it == 140).then_some(()).ok_or(why.into()))).is_ok()
    };
    assert!(is_reached(
        "it is not serving, because it is copying the data from its peers"
    ));
    assert!(!is_reached("the link broke"));
}
