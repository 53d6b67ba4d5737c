//! The file `genesis-CLUSTER.pem`, by which a server's or an admin's folder remembers the master secret's hash.
//!
//! `replicas-CLUSTER.pem` beside it remembers who the registry is, and a replica's `receipts-CLUSTER.pem` that those
//! admins took office. All are outside the data folder, so they are still there when that is wiped or restored.

use std::{
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    time::Duration,
};

use anyhow::Result;
use kedge_core::{
    format::Format,
    foundings::{extends, leads_to_heirs, sets},
    genesis::Genesis,
    ids::{Hash, NodeId},
    roots::Roots,
    trust::{Succession, TrustRoot},
    view::View,
};
use kedge_registry::admin::{Lineup, Logbook, Receipts};
use serde::{Deserialize, Serialize};

use crate::files::Stored;

/// How long a server's protocol waits for its folder, which is enough for a disk that works.
const SAVE_PATIENCE: Duration = Duration::from_millis(100);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Memo {
    pub secret: Hash,
    /// The highest seen.
    pub format: Format,
}

impl Stored for Memo {
    const KIND: &'static str = "genesis";
}

impl Stored for Logbook {
    const KIND: &'static str = "logbook";
}

impl Stored for Receipts {
    const KIND: &'static str = "receipts";
}

/// From the newest view that was seen.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegistryMemo {
    epoch: u64,
    pub successions: Vec<Succession>,
    pub replicas: Vec<NodeId>,
    pub roots: Roots,
    #[serde(with = "kedge_core::format::since_5")]
    founding: u64,
}

impl RegistryMemo {
    pub(crate) fn departs_from(&self, root: &TrustRoot) -> bool {
        self.replicas != root.replicas || !self.successions.is_empty()
    }

    /// If so many of `all` have its replicas and its admins: no more than each of those says.
    pub(crate) fn as_agreed_by<'a>(
        &self,
        all: impl Iterator<Item = &'a Arc<Self>>,
        quorum: usize,
    ) -> Option<Self> {
        let alike =
            all.filter(|it| (&it.replicas, &it.successions) == (&self.replicas, &self.successions));
        let (mut agreed, mut count) = (self.clone(), 0);
        for other in alike {
            count += 1;
            agreed.epoch = agreed.epoch.min(other.epoch);
            agreed.founding = agreed.founding.min(other.founding);
            (agreed.roots.former_replicas).retain(|it| other.roots.former_replicas.contains(it));
        }
        (count >= quorum).then_some(agreed)
    }

    /// Or their heirs, or a later founding has given them up.
    pub(crate) fn has_admins_of(&self, other: &Self) -> bool {
        extends(&self.successions, &other.successions) || self.founding > other.founding
    }
}

impl Stored for RegistryMemo {
    const KIND: &'static str = "registry memo";
}

#[derive(Clone)]
pub struct Memory {
    folder: PathBuf,
    name: String,
    registry_name: String,
    registry: Option<Arc<RegistryMemo>>,
    receipts_name: String,
    receipts: Receipts,
    /// The format at which the cluster began.
    first: Format,
    first_replicas: Vec<NodeId>,
    memo: Option<Memo>,
    /// Takes copies to save, each with a channel that it closes once that or a later one is done.
    writer: Option<mpsc::Sender<(Self, mpsc::Sender<()>)>>,
}

impl Memory {
    pub fn of(folder: &Path, root: &TrustRoot) -> Result<Self> {
        // Profiles of several clusters may share a folder.
        let name = format!("genesis-{:.8}.pem", root.cluster());
        let memo = read_if_there(&folder.join(&name))?;
        let registry_name = format!("replicas-{:.8}.pem", root.cluster());
        let registry = read_if_there(&folder.join(&registry_name))?;
        let receipts_name = format!("receipts-{:.8}.pem", root.cluster());
        Ok(Self {
            receipts: read_if_there(&folder.join(&receipts_name))?.unwrap_or_default(),
            receipts_name,
            folder: folder.into(),
            registry_name,
            registry: registry.map(Arc::new),
            name,
            first: root.charter.format,
            first_replicas: root.replicas.clone(),
            memo,
            writer: None,
        })
    }

    /// For a server, which must go on while its disk hangs.
    pub(crate) fn saving_aside(self) -> Result<Self> {
        self.saving_by(Self::save_now)
    }

    fn saving_by(mut self, save: impl Fn(&Self) + Send + 'static) -> Result<Self> {
        let (writer, copies) = mpsc::channel();
        self.writer = Some(writer);
        let write = move || {
            while let Ok(first) = copies.recv() {
                let waiting = Vec::from_iter([first].into_iter().chain(copies.try_iter()));
                waiting.last().into_iter().for_each(|(it, _)| save(it));
            }
        };
        std::thread::Builder::new()
            .name("memory".into())
            .spawn(write)?;
        Ok(self)
    }

    pub fn memo(&self) -> Option<Memo> {
        self.memo
    }

    pub fn registry(&self) -> Option<&Arc<RegistryMemo>> {
        self.registry.as_ref()
    }

    /// The highest seen.
    pub fn format(&self) -> Format {
        let noted = self.memo.map_or(self.first, |it| it.format);
        noted.max(
            self.registry
                .as_ref()
                .map_or(self.first, |_| Format::FIRST_WITH_CUSTODY),
        )
    }

    pub fn genesis(&self) -> Genesis {
        match self.memo {
            Some(memo) => Genesis::Made(memo.secret),
            // † Its clients' certificates name no secret, and its first log may still be in a backup.
            None if !self.first.pins_secret() => Genesis::Past,
            None => Genesis::Unknown,
        }
    }

    pub fn note(&mut self, view: &View) {
        let (policy, has_lineup) = (&view.policy, view.format.has_custody());
        let is_news =
            has_lineup && self.note_registry(view.epoch, Lineup::of(policy), &policy.custody.roots);
        if self.note_secret(view) | is_news {
            self.save();
        }
    }

    pub(crate) fn receipts(&self) -> &Receipts {
        &self.receipts
    }

    pub(crate) fn note_receipts(&mut self, receipts: &Receipts) {
        let before = self.receipts.clone();
        self.receipts.include(receipts);
        if self.receipts != before {
            self.save();
        }
    }

    /// For a delegate, which gets no view.
    pub fn note_lineup(&mut self, epoch: u64, lineup: Lineup, roots: &Roots) {
        if self.note_registry(epoch, lineup, roots) {
            self.save();
        }
    }

    /// For an authority, which hears only what the replicas' folders remember.
    pub(crate) fn note_memo(&mut self, memo: &RegistryMemo) {
        let lineup = Lineup {
            successions: memo.successions.clone(),
            replicas: memo.replicas.clone(),
            banned: Default::default(),
            founding: memo.founding,
        };
        self.note_lineup(memo.epoch, lineup, &memo.roots);
    }

    fn save(&self) {
        let Some(writer) = &self.writer else {
            return self.save_now();
        };
        let (done, is_done) = mpsc::channel();
        let _ = writer.send((self.clone(), done));
        let _ = is_done.recv_timeout(SAVE_PATIENCE);
    }

    /// A folder that can't be written goes without.
    fn save_now(&self) {
        if let Err(error) = self.copy_to(&self.folder) {
            tracing::warn!(
                "cannot note the master secret's hash, and who the registry is: {error:#}"
            );
        }
    }

    /// Only the first secret is noted. Returns whether it is news.
    fn note_secret(&mut self, view: &View) -> bool {
        let format = view.format;
        let seen = view
            .secret
            .anchored_hash()
            .map(|secret| Memo { secret, format });
        let news = seen.filter(|new| {
            (self.memo).is_none_or(|it| it.secret == new.secret && it.format < format)
        });
        self.memo = news.or(self.memo);
        news.is_some()
    }

    fn note_registry(&mut self, epoch: u64, lineup: Lineup, roots: &Roots) -> bool {
        let old = self.registry.as_deref();
        if old.is_some_and(|it| (it.founding, it.epoch) >= (lineup.founding, epoch)) {
            return false;
        }
        let mut new = RegistryMemo {
            epoch: old.map_or(0, |it| it.epoch),
            successions: lineup.successions,
            replicas: lineup.replicas,
            roots: roots.clone(),
            founding: lineup.founding,
        };
        // The view notes no departure from before format 3, and a withdrawn replica only as revoked.
        let left = (self.first_replicas.iter()).chain(&lineup.banned);
        (new.roots.former_replicas).extend(left.filter(|it| !new.replicas.contains(it)));
        // A registry that was rolled back counts its epochs up again.
        if let Some(old) = old {
            new.roots.keep(&old.roots);
            if (new.replicas.iter()).any(|it| old.roots.former_replicas.contains(it)) {
                new.replicas.clone_from(&old.replicas);
            }
            if leads_to_heirs(&new.successions, new.founding, sets(&old.successions)) {
                new.successions.clone_from(&old.successions);
            }
        }
        let is_news = old != Some(&new);
        if is_news {
            new.epoch = epoch;
            self.registry = Some(Arc::new(new));
        }
        is_news
    }

    /// Hands it on to a new machine's or issuer's folder.
    pub fn copy_to(&self, folder: &Path) -> Result<()> {
        (self.memo).map_or(Ok(()), |it| it.write(&folder.join(&self.name)))?;
        if self.receipts != Receipts::default() {
            self.receipts.write(&folder.join(&self.receipts_name))?;
        }
        (self.registry.as_ref()).map_or(Ok(()), |it| it.write(&folder.join(&self.registry_name)))
    }
}

fn read_if_there<T: Stored>(path: &Path) -> Result<Option<T>> {
    path.exists().then(|| T::read(path)).transpose()
}

#[cfg(test)]
mod tests {
    use kedge_core::view::SecretState;

    use super::*;

    #[test]
    fn a_server_goes_on_while_its_folder_hangs_and_saves_the_newest_afterwards() {
        let (root, folder) = (TrustRoot::empty(Format::V2), tempfile::tempdir().unwrap());
        let ((mend, mended), (saved, was_saved)) = (mpsc::channel::<()>(), mpsc::channel());
        let slowly = move |memory: &Memory| {
            let _ = mended.recv();
            memory.save_now();
            saved.send(memory.format()).unwrap();
        };
        let recall = || Memory::of(folder.path(), &root).unwrap();
        let (mut memory, mut view) = (recall().saving_by(slowly).unwrap(), View::first(&root));
        let (generation, hash) = (0, Hash([1; 32]));
        view.secret = SecretState::Anchored { generation, hash };
        for format in [Format::V2, Format::V3, Format::V4] {
            view.format = format;
            memory.note(&view);
        }
        assert_eq!(recall().genesis(), Genesis::Unknown);
        drop(mend);
        assert!(was_saved.iter().any(|it| it == Format::V4));
        assert_eq!(recall().memo(), memory.memo());
    }

    #[test]
    fn a_folder_remembers_the_first_secret_and_an_old_root_allows_none() {
        for (format, at_first) in [(Format::V1, Genesis::Past), (Format::V2, Genesis::Unknown)] {
            let root = TrustRoot::empty(format);
            let folder = tempfile::tempdir().unwrap();
            let recall = || Memory::of(folder.path(), &root).unwrap();
            let mut view = View::first(&root);
            view.secret = SecretState::Claimed(Hash([0; 32]));
            recall().note(&view);
            assert_eq!(recall().genesis(), at_first);
            for byte in [1, 2] {
                let (generation, hash) = (0, Hash([byte; 32]));
                view.secret = SecretState::Anchored { generation, hash };
                recall().note(&view);
                assert_eq!(recall().genesis(), Genesis::Made(Hash([1; 32])));
            }
        }
    }
}
