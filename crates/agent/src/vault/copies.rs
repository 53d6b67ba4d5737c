//! Release 0.1.0's agent keeps what it deletes as the secrets `.vault-deleted/NAME/VERSION`.
//! This moves them into their secrets' histories, where they keep their numbers.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use kedge_client::{Action, Code, Condition, Error, Write};
use kedge_core::{
    limits,
    revise::{COPIES_FOLDER, Revise, copied_from, copy_name},
};

use crate::backend::{Backend, Copies};

/// While the cluster is at format 1, or out of reach.
const RETRY: Duration = Duration::from_secs(30);

impl Copies {
    /// Runs until it has seen them all once.
    pub async fn adopt_all(&self, backend: &Backend) {
        while !self.is_done.load(Relaxed) {
            let adopt = async {
                let can = backend.keeps_histories().await?;
                self.must_wait.store(!can, Relaxed);
                let copies = if can {
                    list(backend, "").await?
                } else {
                    Vec::new()
                };
                adopt(backend, copies).await.map(|()| can)
            };
            match adopt.await {
                Ok(true) => self.is_done.store(true, Relaxed),
                Err(error) if error.code == Code::Forbidden => self.is_done.store(true, Relaxed),
                _ => tokio::time::sleep(RETRY).await,
            }
        }
    }

    /// Like [`Self::settle`], but costs nothing while there are no histories to move into.
    pub async fn settle_for_read(&self, backend: &Backend, name: &str) -> Result<(), Error> {
        match self.must_wait.load(Relaxed) {
            true => Ok(()),
            false => self.settle(backend, name).await,
        }
    }

    /// So that no request for this name sees its history half moved.
    pub async fn settle(&self, backend: &Backend, name: &str) -> Result<(), Error> {
        if self.is_done.load(Relaxed) {
            return Ok(());
        }
        match adopt_name(backend, name).await {
            Err(error) if error.code == Code::Forbidden => Ok(()),
            adopted => adopted,
        }
    }
}

/// An old agent may have made more since this one started.
pub(super) async fn adopt_name(backend: &Backend, name: &str) -> Result<(), Error> {
    if !backend.keeps_histories().await? {
        return Ok(());
    }
    adopt(backend, of_name(backend, name).await?).await
}

/// Erases a secret with its history and its copies.
pub(super) async fn purge(backend: &Backend, name: &str) -> Result<(), Error> {
    let mut has_begun = false;
    let purge = async {
        for (name, version) in of_name(backend, name).await? {
            delete(backend, &copy_name(&name, version)).await?;
            has_begun = true;
        }
        match backend.keeps_histories().await? {
            true => backend.revise(name, Revise::Purge).await.map(drop),
            false => delete(backend, name).await,
        }
    };
    purge.await.map_err(|error| match has_begun {
        true => error.in_doubt("some of its versions are erased"),
        false => error,
    })
}

/// For good, and without complaint if it is missing.
async fn delete(backend: &Backend, name: &str) -> Result<(), Error> {
    let delete = Write::new(name, Action::Delete, Condition::Always);
    match backend.write(delete).await {
        Err(error) if error.code == Code::NotFound => Ok(()),
        deleted => deleted.map(drop),
    }
}

async fn adopt(backend: &Backend, copies: Vec<(String, u64)>) -> Result<(), Error> {
    for (name, version) in copies {
        let moved = async {
            let value = backend.client.get(&copy_name(&name, version)).await?.value;
            backend
                .revise(&name, Revise::Adopt { version, value })
                .await
        };
        match moved.await {
            // Another agent was first.
            Err(error) if error.code == Code::NotFound => {}
            Err(error) if error.code == Code::QuotaExceeded => {
                tracing::warn!("a secret has too many versions, so one stays in {COPIES_FOLDER}");
            }
            moved => drop(moved?),
        }
    }
    Ok(())
}

async fn of_name(backend: &Backend, name: &str) -> Result<Vec<(String, u64)>, Error> {
    let mut copies = match list(backend, &format!("{name}/")).await {
        // A client with no right to the folder can have put nothing there.
        Err(error) if error.code == Code::Forbidden => Vec::new(),
        copies => copies?,
    };
    copies.retain(|(its, _)| its == name);
    Ok(copies)
}

/// Names and versions, lowest first.
async fn list(backend: &Backend, prefix: &str) -> Result<Vec<(String, u64)>, Error> {
    let prefix = format!("{COPIES_FOLDER}{prefix}");
    if prefix.len() > limits::MAX_NAME_BYTES {
        return Ok(Vec::new());
    }
    let parse = |copy: &str| copied_from(copy).map(|(name, version)| (name.into(), version));
    let listed = match backend.client.list(&prefix).await {
        // A role seldom reaches this folder.
        Err(error) if error.code == Code::Forbidden => return Ok(Vec::new()),
        page => page?.secrets,
    };
    let mut copies: Vec<_> = listed.iter().filter_map(|it| parse(&it.name)).collect();
    copies.sort_unstable();
    Ok(copies)
}
