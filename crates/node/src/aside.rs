//! Keeping a state that this node gives up, until it can show that nothing in it is lost.
//!
//! | Label | Made | Removed |
//! |---|---|---|
//! | `recovery-ERA-HEIGHT-HASH` | On hearing of a recovery, unless that went on from its last write or further along its chain | Once the recovered chain has passed through the same state. Otherwise only by hand |
//! | `recovery-ERA-unread` | In place of that, if the recovery has given up some of the disk's keys | Only by hand |
//! | `unread-ERA-HEIGHT` | For files that the node had no key for or could not open, once it has caught up without them | Only by hand |
//! | `copy-ERA-HEIGHT` | Before a copy over a usable state, whose source may die half way, or when a damaged store goes on without an app | Once a later state of that era is whole and on disk, or the disk can't hold both |
//!
//! A folder's label gets `+damaged` if its state lacks records, and [can end](set_aside) in `+2` and so on. It goes with the first.

use std::sync::Arc;

use kedge_core::{
    branches::{Branch, TermEnd, are_near},
    log::{Digest, ERA_SHIFT, Header},
    view::View,
};
use kedge_store::{Disk, Store, is_store_file, set_aside};

use crate::{
    parting::shared_version,
    sealed_files::{KEYS_FILE, MARK_FILE, SECRET_FILE, VIEW_FILE},
};

const DAMAGED: &str = "+damaged";
/// With these, what is set aside boots as a data folder.
const OTHER_FILES: &[&str] = &[SECRET_FILE, VIEW_FILE, KEYS_FILE];

pub(crate) struct Asides {
    disk: Arc<dyn Disk>,
    /// The newest that the disk or the view has shown.
    era: u32,
    /// The label and the state of what was set aside for a recovery, until that state comes again.
    in_doubt: Option<(String, Digest)>,
    /// The version above which recoveries have given up the store's writes, until it copies.
    given_up_above: Option<u64>,
    /// Labels whose states came again.
    cleared: Vec<String>,
    /// Files that the store had no key for, or could not open.
    unread: Vec<String>,
    /// True at first, since an earlier process may have left some.
    may_have_copies: bool,
    /// The log's position and the height since which the state has been whole, while something waits to be tidied.
    pub whole_at: Option<(u64, u64)>,
}

/// Removes what has been superseded.
pub(crate) struct Tidying {
    disk: Arc<dyn Disk>,
    cleared: Vec<String>,
    unread: Vec<String>,
    era: u32,
    height: u64,
}

/// † A store would set aside only the files that it has keys for, and the others may have the last writes.
/// They can't stay either: a later revocation makes their key again, and the store would take them for its own.
pub(crate) fn start_empty(disk: &dyn Disk, era: u32) -> std::io::Result<()> {
    let (label, mut names) = (format!("recovery-{era}-unread"), disk.list()?);
    // It is overwritten where it lies, so a link to it would tell of the later history.
    names.retain(|it| !it.starts_with(MARK_FILE));
    tracing::warn!("keeps its data in set-aside/{label}, since the recovery has given up its keys");
    move_aside(disk, &label, &names)
}

/// Those that are not the store's also stay where they are.
fn move_aside(disk: &dyn Disk, label: &str, names: &[String]) -> std::io::Result<()> {
    set_aside(disk, label, names)?;
    names
        .iter()
        .filter(|it| is_store_file(it))
        .try_for_each(|it| disk.remove(it))?;
    disk.sync()
}

/// Returns the folder's name, which tells the admins whether going back to it would bring every app back.
fn keep(store: &mut Store, label: &str) -> String {
    let folder = match store.has_all_records() && store.lost_app().is_none() {
        true => label.to_owned(),
        false => format!("{label}{DAMAGED}"),
    };
    store.set_aside(folder.clone(), OTHER_FILES);
    folder
}

fn copy_prefix(era: u32) -> String {
    format!("copy-{era}-")
}

/// Whether this history has gone on from that block or a later one. A node that is far behind copies, and so never sees its own state come again.
fn was_passed(tip: &Header, view: &View) -> bool {
    let branches = &view.branches.0;
    let later = &branches[branches.partition_point(|it| it.epoch <= tip.floor)..];
    // The chains of these terms, and of their branches' later ones, have what was anchored of it.
    let mut terms = vec![tip.term];
    let keeps = |branch: &Branch| {
        let follows = |end: &&TermEnd| {
            terms
                .iter()
                .any(|&it| it <= end.term && are_near(it, end.term))
        };
        let reached = match branch.is_recovery() {
            true => (branch
                .weighed
                .chain
                .iter()
                .filter(follows)
                .map(|it| it.height))
            .min(),
            false => Some(branch.after.head.height),
        };
        terms.push(branch.term);
        let head = branch.after.head;
        head == tip.head() || (reached >= Some(tip.height) && head.height > tip.height)
    };
    let is_listed = later.first().is_some_and(|it| tip.floor <= it.after.epoch);
    let is_complete = later.last().is_some_and(|it| it.era == view.era);
    // † Any one of them may have gone on without it.
    is_listed && is_complete && later.iter().any(Branch::is_recovery) && later.iter().all(keeps)
}

impl Asides {
    pub fn new(disk: Arc<dyn Disk>, store: &Store) -> Self {
        Self {
            disk,
            era: (store.applied().version >> ERA_SHIFT) as u32,
            unread: store.unread_files().to_vec(),
            in_doubt: None,
            given_up_above: None,
            cleared: Vec::new(),
            may_have_copies: true,
            whole_at: None,
        }
    }

    /// † A recovery may have resumed from a chain that lacks this node's writes, so they are set aside first.
    pub fn on_era(&mut self, view: &View, tip: &Header, store: &mut Store) {
        let era = view.era;
        // The blocks that it has only stored may all be empty.
        let is_kept =
            |it: &&Header| it.digest == tip.digest && it.height > 0 && was_passed(it, view);
        if era > self.era && tip.height > 0 && ![tip, store.applied()].iter().any(is_kept) {
            let label = format!("recovery-{era}-{}-{:.8}", tip.height, tip.head().hash);
            let folder = keep(store, &label);
            tracing::warn!(
                "keeps its data in set-aside/{folder}, which goes only if the recovery has kept all of it"
            );
            self.in_doubt = Some((label, tip.digest));
        }
        if era > self.era {
            self.given_up_above = shared_version(store, view);
        }
        self.era = self.era.max(era);
    }

    /// † A copy breaks up the old state before the new one is here, and the old may be the last there is.
    pub fn before_copy(&mut self, store: &mut Store) {
        let height = store.applied().height;
        if height > 0 && store.has_all_records() && self.in_doubt.is_none() {
            self.keep_until_whole(store);
        }
        // † By their higher versions, those records would replace the right ones at peers that lack an app.
        if let Some(shared) = self.given_up_above.take() {
            store.give_up_above(shared);
        }
    }

    pub fn keep_until_whole(&mut self, store: &mut Store) {
        let height = store.applied().height;
        keep(store, &format!("{}{height}", copy_prefix(self.era)));
        self.may_have_copies = true;
    }

    /// `header` is anchored in the present era.
    pub fn on_reached(&mut self, header: &Header) {
        self.given_up_above = None;
        let cleared = (self.in_doubt).take_if(|(_, digest)| *digest == header.digest);
        self.whole_at.take_if(|_| cleared.is_some());
        self.cleared.extend(cleared.map(|(label, _)| label));
    }

    pub fn may_tidy(&self) -> bool {
        self.may_have_copies || !self.cleared.is_empty()
    }

    /// For a copy that a peer is answering, and that could never end beside the state from before it.
    pub fn make_room(&mut self) -> Option<Tidying> {
        std::mem::take(&mut self.may_have_copies).then(|| Tidying {
            disk: self.disk.clone(),
            cleared: Vec::new(),
            unread: Vec::new(),
            era: self.era,
            height: u64::MAX,
        })
    }

    /// For such a copy too, if the state from before it is still to be set aside, and the disk refuses that.
    pub fn do_without(&self, store: &mut Store) {
        store.call_off_asides(&copy_prefix(self.era));
    }

    /// For once the state at `height`, anchored in the present era, is whole and on disk.
    pub fn tidy(&mut self, height: u64) -> Tidying {
        self.may_have_copies = false;
        Tidying {
            disk: self.disk.clone(),
            cleared: std::mem::take(&mut self.cleared),
            // † A later revocation can make their key again, and the next open would take them for the newest state.
            unread: std::mem::take(&mut self.unread),
            era: self.era,
            height,
        }
    }
}

impl Tidying {
    pub fn run(self) {
        if !self.unread.is_empty() {
            let label = format!("unread-{}-{}", self.era, self.height);
            match move_aside(&*self.disk, &label, &self.unread) {
                Ok(()) => tracing::warn!("keeps files that it could not read in set-aside/{label}"),
                Err(error) => tracing::warn!("cannot make set-aside/{label}: {error}"),
            }
        }
        let prefix = copy_prefix(self.era);
        let is_superseded = |label: &String| {
            let label = label.split('+').next().unwrap_or(label);
            let height = label.strip_prefix(&prefix).and_then(|it| it.parse().ok());
            self.cleared.iter().any(|it| it == label)
                || height.is_some_and(|it: u64| it < self.height)
        };
        let labels = self.disk.list_aside().unwrap_or_default();
        for label in labels.into_iter().filter(is_superseded) {
            match self.disk.remove_aside(&label) {
                Ok(()) => {
                    tracing::info!("removed set-aside/{label}, whose place a later state takes")
                }
                Err(error) => tracing::warn!("cannot remove set-aside/{label}: {error}"),
            }
        }
    }
}
