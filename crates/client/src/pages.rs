//! Reading many pages of secrets in few round trips.
//!
//! Each page says where the next starts, so they would come one at a time. But a listing is twenty times
//! as long, and lets the client guess those places. A wrong guess costs time, and never a secret.

use std::{pin::pin, time::Duration};

use futures_util::{StreamExt as _, stream};
use kedge_core::{
    limits::{MAX_LONG_PAGE, MAX_PAGE},
    query::{Found, Query},
};
use tokio::time::Instant;

use crate::{Client, Code, Error, Secrets, Selection, patiently};

const PAGES_AT_ONCE: usize = 8;
/// Pages that go together share the link, and the last must still come within its time-out.
const TOGETHER_WITHIN: Duration = Duration::from_secs(3);
/// Before each new start of a read that batches have overtaken.
const PAUSES_MS: [u64; 5] = [0, 250, 1000, 2000, 4000];
/// How often a read that batches have overtaken moves on to a later moment, before it starts anew.
const CATCH_UPS: usize = 8;

impl Client {
    /// Many secrets at once. Up to 1,000 of them and 1 MiB of values take one round trip, and are
    /// all as of one moment. Further pages are read at later moments, as the app's rate allows,
    /// and still no [batch](Self::write_all) shows in part.
    pub async fn read(&self, selection: Selection) -> Result<Secrets, Error> {
        let mut pauses = PAUSES_MS.into_iter().map(Duration::from_millis);
        let client = self.for_one_app(None);
        loop {
            match client.read_once(&selection).await {
                Err(error) if error.code == Code::TooOld => {
                    let gives_up = || Error::new(Code::Unavailable, error.message);
                    tokio::time::sleep(pauses.next().ok_or_else(gives_up)?).await;
                }
                read => return read,
            }
        }
    }

    async fn read_once(&self, selection: &Selection) -> Result<Secrets, Error> {
        let page_after = async |after: String| {
            let after = Some(after);
            self.read_page(Selection {
                after,
                ..selection.clone()
            })
            .await
        };
        let began = Instant::now();
        let mut all = self.read_page(selection.clone()).await?;
        let at_once =
            (TOGETHER_WITHIN.div_duration_f32(began.elapsed()) as usize).clamp(1, PAGES_AT_ONCE);
        if all.next.is_none() {
            return Ok(all);
        }
        let (mut page_size, mut may_guess) = (all.secrets.len(), at_once > 1);
        let first = all.version;
        while let Some(next) = all.next.clone() {
            let starts = match (&selection.prefixes[..], may_guess) {
                ([prefix], true) => self.guess_starts(prefix, next.clone(), page_size),
                _ => {
                    append(&mut all, patiently(|| page_after(next.clone())).await?);
                    continue;
                }
            };
            let pages = stream::iter(starts.await)
                .map(async |start| (page_after(start.clone()).await, start));
            let mut pages = pin!(pages.buffered(at_once));
            while let Some((page, start)) = pages.next().await {
                match page {
                    Ok(page) if all.next.as_ref().is_some_and(|next| start <= *next) => {
                        page_size = page.secrets.len();
                        append(&mut all, page);
                    }
                    Ok(_) => break,
                    // Such as the app's rate, which pages that go together would only use up sooner.
                    Err(_) => {
                        may_guess = false;
                        break;
                    }
                }
            }
        }
        self.make_whole(selection, first, &mut all).await?;
        all.missing.retain(|name| selection.names.contains(name));
        all.version = first;
        Ok(all)
    }

    /// `all` was read between the version `after` and its own.
    async fn make_whole(
        &self,
        selection: &Selection,
        mut after: u64,
        all: &mut Secrets,
    ) -> Result<(), Error> {
        let mut catch_ups = 0;
        loop {
            let batched = Query::Batched(selection.clone(), after);
            match patiently(|| self.page_of(batched.clone())).await {
                Err(error) if error.code == Code::TooOld && catch_ups < CATCH_UPS => catch_ups += 1,
                Err(error) => return Err(error),
                Ok(newer) => {
                    // † A batch may have come between two pages.
                    all.lay_over(newer);
                    return Ok(());
                }
            }
            let span = (std::mem::replace(&mut after, all.version), all.version);
            self.catch_up(selection.clone(), span, all).await?;
            if all.version == after {
                return Ok(());
            }
        }
    }

    /// Brings all to the span's end, but for values that are no longer kept.
    async fn catch_up(
        &self,
        mut rest: Selection,
        span: (u64, u64),
        all: &mut Secrets,
    ) -> Result<(), Error> {
        let mut has_more = span.0 < span.1;
        while has_more {
            let mut page = patiently(|| self.page_of(Query::Changed(rest.clone(), span))).await?;
            (rest.after, all.version) = (page.next.take(), all.version.max(page.version));
            has_more = rest.after.is_some();
            all.lay_over(page);
        }
        Ok(())
    }

    /// For a query that secrets answer.
    #[doc(hidden)]
    pub async fn page_of(&self, query: Query) -> Result<Secrets, Error> {
        match self.query(query).await? {
            Found::Secrets(page) => Ok(page),
            _ => unreachable!("the driver matches answers to operations"),
        }
    }

    /// The first is `next` itself.
    async fn guess_starts(&self, prefix: &str, next: String, page_size: usize) -> Vec<String> {
        // Pages that are full by their bytes vary, and an overlap costs less than a gap.
        let stride = match page_size {
            MAX_PAGE => MAX_PAGE,
            size => (size - size / 8).max(1),
        };
        let limit = MAX_LONG_PAGE.min(stride * 4 * PAGES_AT_ONCE);
        let listing = self.list_page(prefix, Some(&next), limit).await;
        let names = listing
            .into_iter()
            .flat_map(|it| it.secrets)
            .map(|it| it.name);
        [next].into_iter().chain(names).step_by(stride).collect()
    }
}

/// The page starts no later than `all` ends.
fn append(all: &mut Secrets, page: Secrets) {
    let end = all.next.take().unwrap_or_default();
    (all.secrets).extend(page.secrets.into_iter().filter(|it| it.name > end));
    (all.missing).extend(page.missing.into_iter().filter(|name| *name > end));
    all.next = page.next.map(|next| next.max(end));
    all.version = all.version.max(page.version);
}
