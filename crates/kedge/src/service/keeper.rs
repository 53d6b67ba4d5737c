//! `publish`: a keeper makes a CA's listed roots or keys those of a file or an address.

use std::{
    path::PathBuf,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Result, ensure};
use clap::Args;
use kedge_client::{Client, Dates, Notary, Profile, files::read_text};
use kedge_core::{
    format::Format,
    policy::{CaName, CopyDates},
};
use kedge_server::notary::anchors;
use serde_json::json;

use super::{
    log,
    web::{Reading, WebFile, unix_ms},
};
use crate::{
    exit,
    report::{self, Report, timestamp},
};

/// Between two looks at a file.
const LOOK_INTERVAL: Duration = Duration::from_secs(2);
/// Between two fetches, after a failure, and between two comparisons of the same file with the listed keys.
const INTERVAL: Duration = Duration::from_secs(10);

#[derive(Args)]
pub struct Publish {
    /// The CA's name
    name: CaName,
    /// Its PEM or SPIFFE bundle, or its JSON Web Key Set
    #[arg(required_unless_present = "url")]
    file: Option<PathBuf>,
    #[command(flatten)]
    web: WebFile,
    /// Go on, and publish the file whenever the listed roots or keys differ from it
    #[arg(long)]
    follow: bool,
}

/// What a keeper that follows its source remembers.
#[derive(Default)]
struct Following {
    /// The text at the last look.
    seen: Option<String>,
    read: Option<Reading>,
    /// The text that the registry had then, unless a try has failed since.
    published: Option<(String, Instant)>,
    /// When the last text that it sent had changed. The registry knows that only from format 8.
    newest: Option<(String, u64)>,
}

impl Publish {
    pub async fn run(&self, profile: &Profile, notary: &Notary, json: bool) -> Result<()> {
        // It logs in or renews in time, however seldom there is news, and also where it can't save that.
        let client = Client::from_profile(profile)?;
        if self.follow {
            return self.follow(&client, notary, json).await;
        }
        let (text, dates) = self.read().await?;
        let changed = self
            .publish(&client, notary, &text, dates.after(None), false)
            .await?;
        (client.unsaved_renewal().iter()).for_each(|it| eprintln!("kedge: {it}"));
        warn_of_end(&client);
        self.report(&text, changed).print(json).map(drop)
    }

    async fn read(&self) -> Result<(String, Reading)> {
        let Some(file) = &self.file else {
            return self.web.fetch().await;
        };
        let at_ms = unix_ms(SystemTime::now());
        // † One that is given by hand is meant now, so no keeper's older file undoes it. So is a pipe's.
        let dated = file
            .metadata()
            .ok()
            .filter(|it| self.follow && it.is_file());
        let changed_ms = dated.map(|it| it.modified()).transpose()?.map(unix_ms);
        let copy = CopyDates {
            // † Nothing says that whatever fills it has looked since.
            current_ms: changed_ms.unwrap_or(at_ms),
            changed_ms: changed_ms.unwrap_or_default().min(at_ms),
        };
        Ok((
            read_text(file)?.to_string(),
            Reading {
                at_ms,
                copy,
                date_ms: None,
            },
        ))
    }

    /// Returns whether the listed ones were others.
    async fn publish(
        &self,
        client: &Client,
        notary: &Notary,
        text: &str,
        Reading { at_ms, copy, .. }: Reading,
        is_repeat: bool,
    ) -> Result<bool> {
        let (keeper, file) = (client.credential().await?, anchors::without_chains(text));
        let dates = match client.has_format(Format::V8).await? {
            true => Dates {
                as_of_ms: at_ms,
                copy: Some(copy),
                is_repeat,
            },
            false if self.file.is_some() => Dates::as_of(at_ms),
            false => Dates::as_of(copy.current_ms),
        };
        let changed = (notary.publish_copy(&keeper, &self.name, &file, dates)).await?;
        if changed {
            exit::note_change();
        }
        Ok(changed)
    }

    fn report(&self, file: &str, changed: bool) -> Report {
        // A SPIFFE bundle has both, and the keeper does not know which this CA takes.
        let listings = [anchors::of_issuer(file), anchors::of_bundle(file)];
        let left_out = Vec::from_iter(listings.into_iter().flatten().flat_map(|it| it.left_out));
        let name = &self.name;
        let mut text = match changed {
            true => format!("Done: CA {name} has the roots or keys in that file."),
            false => format!("Nothing changed, since CA {name} had them already."),
        };
        for why in &left_out {
            text += &format!("\nNobody could log in with this, so it is left out: {why}");
        }
        Report::new(text, json!({"changed": changed, "left_out": left_out}))
    }

    async fn follow(&self, client: &Client, notary: &Notary, json: bool) -> Result<()> {
        // The library logs a renewal that it can't get, or can't save.
        log::start();
        let (mut following, mut was_ending) = (Following::default(), false);
        loop {
            let mut pause = self.file.as_ref().map_or(INTERVAL, |_| LOOK_INTERVAL);
            if let Err(error) = self.step(&mut following, client, notary, json).await {
                let why = report::one_line(&format!("{error:#}"));
                eprintln!("kedge: {why}; trying again");
                pause = INTERVAL;
                // If it is refused too, a client with a token logs in again.
                _ = client.ready().await;
            }
            if !std::mem::replace(&mut was_ending, client.is_ending()) {
                warn_of_end(client);
            }
            tokio::time::sleep(pause).await;
        }
    }

    async fn step(
        &self,
        following: &mut Following,
        client: &Client,
        notary: &Notary,
        json: bool,
    ) -> Result<()> {
        let (text, dates) = self.read().await?;
        let dates = dates.after(following.read.replace(dates));
        // A file that is the same at two looks is not being written.
        let seen = following.seen.replace(text.clone());
        if (self.file.is_some() && seen.as_ref() != Some(&text))
            || !following.is_due(&text, dates)?
        {
            return Ok(());
        }
        // One that fails may have applied.
        let is_repeat = following.published.take().is_some_and(|it| it.0 == text);
        let changed = self
            .publish(client, notary, &text, dates, is_repeat)
            .await?;
        if changed || !is_repeat {
            self.report(&text, changed).print(json)?;
        }
        following.note(text, dates);
        Ok(())
    }
}

impl Following {
    fn is_due(&self, text: &str, dates: Reading) -> Result<bool> {
        if let (Some((newest, newest_ms)), changed_ms @ 1..) = (&self.newest, dates.copy.changed_ms)
        {
            // † It may have a key that was withdrawn since.
            let is_new_enough = text == newest || changed_ms >= *newest_ms;
            ensure!(
                is_new_enough,
                "this copy last changed at {}, before the one that was published. If it is right, `touch` it at its source",
                timestamp(changed_ms)
            );
        }
        // † Others can change the listed keys too, so that it has sent these before says nothing.
        let is_fresh = |(last, at): &(String, Instant)| last == text && at.elapsed() < INTERVAL;
        Ok(!self.published.as_ref().is_some_and(is_fresh))
    }

    fn note(&mut self, text: String, dates: Reading) {
        let known_ms = self.newest.take().filter(|it| it.0 == text).map(|it| it.1);
        let changed_ms = Some(dates.copy.as_of(dates.at_ms).changed_ms).filter(|it| *it > 0);
        self.newest = changed_ms.max(known_ms).map(|it| (text.clone(), it));
        self.published = Some((text, Instant::now()));
    }
}

fn warn_of_end(client: &Client) {
    if let Some(end_ms) = client.expires_ms().filter(|_| client.is_ending()) {
        let end = timestamp(end_ms);
        eprintln!("kedge: this keeper's certificate ends at {end}, and has not been renewed");
    }
}

#[test]
fn a_keeper_sends_the_same_keys_again_but_never_an_older_copy() {
    let dates = |changed_ms: Option<u64>| Reading {
        at_ms: 100,
        date_ms: None,
        copy: CopyDates {
            current_ms: 100,
            changed_ms: changed_ms.unwrap_or_default(),
        },
    };
    let mut following = Following::default();
    following.note("new".into(), dates(Some(50)));
    assert!(!following.is_due("new", dates(Some(40))).unwrap());
    following.note("new".into(), dates(Some(40)));
    assert!(following.is_due("old", dates(Some(49))).is_err());
    assert!(following.is_due("next", dates(Some(50))).unwrap());
    assert!(following.is_due("next", dates(None)).unwrap());
    following.published.as_mut().unwrap().1 -= INTERVAL;
    assert!(following.is_due("new", dates(Some(50))).unwrap());
}
