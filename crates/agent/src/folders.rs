//! Keeps a folder of secrets current. [`volume`](crate::volume) has its layout.

use std::{convert::Infallible, path::PathBuf, pin::pin, str::FromStr, time::Duration};

use anyhow::{Context, Result};
use kedge_client::{Client, Code, Selection, patiently};
use kedge_core::ids::Hash;
use tokio::{
    task::{JoinHandle, spawn_blocking},
    time::{Instant, sleep, timeout, timeout_at},
};

use crate::volume::{Condition, Files, Former, Installed, Volume};

/// So that a burst of writes is rendered once.
const SETTLE: Duration = Duration::from_millis(200);
/// A folder that has waited longer for a change is not current.
const LATE: Duration = Duration::from_secs(3);
/// After so many reads that other renderers have overtaken, it keeps the lock while it reads.
const UNLOCKED_READS: usize = 2;

/// The secrets under a prefix, each as a file named by the rest of its name.
#[derive(Debug, Clone)]
pub struct Rendering {
    prefix: String,
    pub folder: PathBuf,
}

type Removal = JoinHandle<Result<()>>;

pub(crate) enum News<'a> {
    Installed(&'a Installed),
    /// Another renderer may have shown other files, between two renders that gave these same ones.
    Missed(&'a Installed),
    /// A watch now keeps it so.
    Current,
    /// With why some secrets have no file.
    Partial(&'a str),
    Late,
}

impl FromStr for Rendering {
    type Err = anyhow::Error;

    /// Either part may hold an `=`, if the start of an absolute path shows which one parts them.
    fn from_str(text: &str) -> Result<Self> {
        let only = |mark| {
            text.find(mark)
                .filter(|at| text.rfind(mark) == Some(*at) && at + 1 < text.len())
        };
        let at = only("=").or(only("=/")).context(
            "give PREFIX=FOLDER, such as db/=/run/secrets/db; if either has an `=`, only FOLDER may follow `=/`",
        )?;
        kedge_core::limits::check_name_part(&text[..at])?;
        let (prefix, folder) = (text[..at].into(), text[at + 1..].into());
        Ok(Self { prefix, folder })
    }
}

impl Rendering {
    /// Also returns the version from which to watch, and the task that removes the former files.
    /// `patience` bounds each wait for another renderer.
    pub(crate) async fn render(
        &self,
        client: &Client,
        patience: Option<Duration>,
    ) -> Result<(Installed, u64, Removal)> {
        let cannot = || format!("cannot render {:?}", self.folder);
        let lock = || {
            let Self { folder, prefix } = self.clone();
            spawn_blocking(move || Volume::lock(folder, &prefix, patience))
        };
        let read = || patiently(|| client.read(Selection::prefix(&self.prefix)));
        let (mut volume, mut overtaken) = (lock().await?.with_context(cannot)?, 0);
        let read = loop {
            if overtaken == UNLOCKED_READS {
                break read().await?;
            }
            // An agent that waits for the cluster, or is paused meanwhile, must not stop the others.
            let before = volume.found.take();
            drop(volume);
            let read = read().await?;
            volume = lock().await?.with_context(cannot)?;
            // Files that have come since the read began may be newer than these.
            if volume.found == before {
                break read;
            }
            overtaken += 1;
        };
        let versions = Vec::from_iter(read.secrets.iter().map(|it| (&it.name, it.version)));
        let source = Hash::of("kedge rendered versions", &versions);
        // `db/pass` gives `password`, as `db/` does.
        let start = self.prefix.rfind('/').map_or(0, |at| at + 1);
        let files = read.secrets.into_iter();
        let files = Files::from_iter(files.map(|it| (it.name[start..].into(), it.value)));
        let install = move || (volume.install(files, source), volume.other_versions());
        let ((installed, former), failure) = (spawn_blocking(install).await?, cannot());
        let remove = || former.and_then(Former::remove_once_unused).context(failure);
        let removal = spawn_blocking(remove);
        Ok((installed.with_context(cannot)?, read.version, removal))
    }

    /// Renders, and again after each change to the secrets or the folder, until something fails.
    pub(crate) async fn follow(
        &self,
        client: &Client,
        mut tell: impl FnMut(News<'_>),
    ) -> Result<Infallible> {
        // Before the read, so that it ends if the certificate comes to be another app's after that.
        let watch = patiently(|| client.watch(&self.prefix, None)).await;
        let watch = match watch {
            // A role that may only list still gets its files.
            Err(error) if error.code == Code::Forbidden => Err(error),
            started => Ok(started?),
        };
        // No change that the folder lacks has waited for longer than since then.
        let mut since = Instant::now();
        let mut app_changes = client.app_changes();
        let (mut installed, mut version, removal) = self.render(client, None).await?;
        tell(News::Installed(&installed));
        let mut removal = Some(removal);
        let (mut watch, mut is_due, mut is_repair) = (watch?, false, false);
        // The newest change that the watch has shown, and the read after which another renderer came.
        let (mut newest, mut overtaken) = (0, None);
        loop {
            let starts = watch.starts();
            // The watch misses an app that comes and goes during a render.
            is_due |= std::mem::replace(&mut app_changes, client.app_changes()) != app_changes;
            if let Some(removal) = removal.take_if(|it| is_due || it.is_finished()) {
                removal.await??;
            }
            if is_due {
                let (began, render) = (Instant::now(), self.render(client, None));
                let (before, own) = ((version, installed.digest), installed.version.clone());
                let next = unless_late(since, render, &mut tell).await?;
                (installed, version, removal) = (next.0, next.1, Some(next.2));
                if installed.digest != before.1 {
                    overtaken = None;
                } else if installed.found.as_ref() != Some(&own) {
                    overtaken = overtaken.or(Some(before.0));
                }
                // Two renderers that put files back must not take each other's versions for changes.
                if std::mem::take(&mut is_repair) {
                    installed.found = None;
                }
                tell(News::Installed(&installed));
                since = began;
            }
            if overtaken.take_if(|it| newest > *it).is_some() {
                tell(News::Missed(&installed));
            }
            if let Some(why) = &installed.left_out {
                tell(News::Partial(why));
            } else if since.elapsed() < LATE {
                tell(News::Current);
            }
            let (next, is_fresh) = match timeout(Duration::ZERO, watch.next()).await {
                Ok(has_waited) => (has_waited, false),
                // Without its heartbeats, a change may be waiting.
                Err(_) => (
                    unless_late(Instant::now(), watch.next(), &mut tell).await,
                    true,
                ),
            };
            let changes = next?.changes;
            newest = changes.last().map_or(newest, |it| it.version);
            is_due = changes.iter().any(|it| it.version > version);
            // A watch that has started again first gives what it has missed.
            if is_fresh && starts == watch.starts() && (is_due || changes.is_empty()) {
                since = Instant::now();
            }
            if is_due {
                sleep(SETTLE).await;
            } else if installed.may_be_altered() {
                let condition;
                (condition, installed) =
                    spawn_blocking(move || (installed.condition(), installed)).await?;
                is_due = condition != Condition::Intact;
                is_repair = condition == Condition::LacksFiles;
            }
        }
    }
}

async fn unless_late<T>(
    since: Instant,
    work: impl Future<Output = T>,
    tell: &mut impl FnMut(News<'_>),
) -> T {
    let mut work = pin!(work);
    match timeout_at(since + LATE, &mut work).await {
        Ok(done) => done,
        Err(_) => {
            tell(News::Late);
            work.await
        }
    }
}

#[test]
fn an_equals_sign_in_either_part_is_never_guessed_at() {
    let parts = |text: &str| {
        let Rendering { prefix, folder } = text.parse().ok()?;
        Some(format!("{prefix} {}", folder.display()))
    };
    assert_eq!(parts("db/=out").unwrap(), "db/ out");
    assert_eq!(parts("db/=/run/env=prod").unwrap(), "db/ /run/env=prod");
    assert_eq!(parts("env=prod/=/run/db").unwrap(), "env=prod/ /run/db");
    for unclear in ["db/", "db/=", "db/=env=prod", "a=/b/=/run"] {
        assert_eq!(parts(unclear), None, "{unclear}");
    }
}
