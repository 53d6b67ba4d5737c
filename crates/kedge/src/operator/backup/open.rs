//! Checking and opening a backup's files, with errors that name them.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, anyhow, ensure};
use clap::Args;
use kedge_backup::{Base, Contents, Error, File, Label, Saved, Share};
use kedge_client::Profile;
use kedge_core::log::Space;
use kedge_server::files::Stored;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::{
    operator::{
        Operator,
        key::{self, OwnKey},
    },
    report::{Report, count, timestamp},
};

#[derive(Args)]
pub struct Files {
    /// A full backup, and then any increments, each following the one before
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    /// What an escrow holder made with `kedge backup share`; repeat for each. The profile's own key counts too
    #[arg(long = "share", value_name = "FILE")]
    shares: Vec<PathBuf>,
}

#[derive(Args)]
pub struct MakeShare {
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    /// Your key, from `kedge key new` [default: the profile's]
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// The new file to make
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

#[derive(Serialize, Deserialize)]
struct Shares(Vec<Share>);

impl Stored for Shares {
    const KIND: &'static str = "backup share";
}

pub struct Opened<'a> {
    pub contents: Contents<fs::File>,
    pub paths: &'a [PathBuf],
}

pub fn file(path: &Path) -> Result<File<fs::File>> {
    let open = || File::open(fs::File::open(path)?);
    open().with_context(|| refusal(path))
}

/// Reads it all against its checksums.
pub fn checked(path: &Path) -> Result<(Label, Base)> {
    let file = file(path)?;
    let label = file.label.clone();
    file.check()
        .with_context(|| refusal(path))
        .map(|base| (label, base))
}

fn refusal(path: &Path) -> String {
    format!("cannot use the backup {}", path.display())
}

fn named(error: Error, paths: &[PathBuf]) -> anyhow::Error {
    match error {
        Error::InFile(place, error) => anyhow!(*error).context(refusal(&paths[place])),
        error => error.into(),
    }
}

impl Files {
    pub fn open(&self, profile: Option<&Profile>) -> Result<Opened<'_>> {
        kedge_server::memory::keep_out_of_swap();
        // Every file of a chain is open at once.
        kedge_server::raise_open_files_limit();
        let files = Result::<Vec<_>>::from_iter(self.files.iter().map(|path| file(path)))?;
        let mut shares = Vec::new();
        for path in &self.shares {
            let Shares(given) = Shares::read(path)?;
            ensure!(
                (given.iter()).any(|share| files.iter().any(|it| it.label.id == share.backup)),
                "{} is a share of another backup",
                path.display()
            );
            shares.extend(given);
        }
        let operator = profile.filter(|it| it.admin.is_some()).cloned();
        let operator = operator.map(Operator::new).transpose()?;
        if let Some(operator) = operator.filter(|it| it.settings.issuer.is_none()) {
            let keeper = operator.key()?.keeper();
            for (file, path) in files.iter().zip(&self.files) {
                shares.extend(file.share(&keeper).with_context(|| refusal(path))?);
            }
        }
        let paths = &self.files;
        let contents = Contents::open(files, &shares).map_err(|it| named(it, paths))?;
        Ok(Opened { contents, paths })
    }

    pub fn verify(&self, profile: Option<Profile>) -> Result<Report> {
        let mut labels = Vec::<Label>::new();
        for path in &self.files {
            labels.push(file(path)?.label);
        }
        let is_locked = |error: &anyhow::Error| match error.downcast_ref() {
            Some(Error::TooFewShares { .. }) => self.shares.is_empty(),
            Some(Error::NoBase(_)) => self.shares.is_empty() && self.files.len() == 1,
            _ => false,
        };
        let secrets = match self.open(profile.as_ref()) {
            Ok(opened) => Some(opened.count_secrets()?),
            Err(error) if is_locked(&error) => None,
            Err(error) => return Err(error),
        };
        for path in self.files.iter().filter(|_| secrets.is_none()) {
            checked(path)?;
        }
        let (texts, backups): (Vec<_>, Vec<_>) = labels.iter().map(describe).unzip();
        let verdict = match secrets {
            Some(secrets) => format!("Whole. Opened it, and read {}.", count(secrets, "secret")),
            None => "Whole, by its checksums. To open every record too, name the full backup and \
                     each increment, and give the holders' shares with --share."
                .into(),
        };
        let json = json!({"backups": backups, "opened": secrets.is_some(), "secrets": secrets});
        Ok(Report::new(texts.join("\n") + "\n" + &verdict, json))
    }
}

impl Opened<'_> {
    pub fn next_record(&mut self) -> Result<Option<Saved>> {
        (self.contents.next_record()).map_err(|error| named(error, self.paths))
    }

    fn count_secrets(mut self) -> Result<usize> {
        let mut secrets = 0;
        while let Some(saved) = self.next_record()? {
            secrets += usize::from(is_secret(&saved));
        }
        Ok(secrets)
    }
}

/// Whether a read would have found it.
pub fn is_secret((record, _): &Saved) -> bool {
    record.key.space == Space::Secret && record.current().is_some()
}

impl MakeShare {
    pub fn run(self, operator: impl Fn() -> Result<Operator>) -> Result<Report> {
        key::check_new(&self.out)?;
        let key = match &self.key {
            Some(path) => OwnKey::load(path)?,
            None => operator()?.key()?,
        };
        let (mut shares, mut text) = (Vec::new(), String::new());
        for path in &self.files {
            let file = file(path)?;
            let share = file.share(&key.keeper()).with_context(|| refusal(path))?;
            let why = || format!("this key is not one of the holders of {}", path.display());
            shares.push(share.with_context(why)?);
            text += &(describe(&file.label).0 + "\n");
        }
        Shares(shares).write(&self.out)?;
        text += &format!(
            "Made {}. Pass it privately: enough shares and the backup give away the master secret.",
            self.out.display()
        );
        let json = json!({"share": self.out.to_string_lossy()});
        Ok(Report::new(text, json))
    }
}

pub fn describe(label: &Label) -> (String, Value) {
    let Label {
        id,
        cluster,
        secret,
        height,
        version,
        base,
        escrow,
        ..
    } = label;
    let time = timestamp(label.time_ms);
    let kind = base.map_or("Full backup".into(), |base| {
        format!("Increment after {base:.8}, backup")
    });
    let mut text = format!(
        "{kind} {id:.8} of cluster {cluster:.16} at {time}: block {height}, version {version}, \
         master secret {secret:.16}. It opens with {} of {} escrow holders.",
        escrow.threshold,
        escrow.holders.len()
    );
    if label.lost_values > 0 {
        text += &format!(
            " It is incomplete: the cluster had lost {} of its values, which it may hold only as destroyed. Keep the backups from before it.",
            label.lost_values
        );
    }
    if let Some(app) = &label.lost_app {
        text += &format!(
            " It is incomplete: the cluster had lost records of app {app}, so it holds that app as revoked, and none of its secrets or named keys. Keep the backups from before it."
        );
    }
    let json = json!({
        "lost_values": label.lost_values, "lost_app": label.lost_app,
        "id": id, "after": base, "cluster": cluster, "secret_hash": secret, "time": time,
        "height": height, "version": version, "threshold": escrow.threshold, "holders": escrow.holders,
    });
    (text, json)
}
