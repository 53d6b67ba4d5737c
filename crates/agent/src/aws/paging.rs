//! The tokens with which a listing goes on. One names the last item that was passed, so it works at any agent.

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use futures_util::future::try_join_all;
use kedge_client::Page;

use super::failure::Failure;

const START: &str = "after ";
const READS_AT_ONCE: usize = 32;

/// How much of a listing is wanted.
pub struct Paging {
    pub limit: usize,
    pub after: Option<String>,
}

impl Paging {
    /// `exception` is the service's name for a token that is none of the agent's.
    pub fn new(
        limit: usize,
        token: Option<String>,
        exception: &'static str,
    ) -> Result<Self, Failure> {
        let read = |token: String| {
            let text = String::from_utf8(BASE64_URL_SAFE_NO_PAD.decode(token).ok()?).ok()?;
            text.strip_prefix(START).map(String::from)
        };
        let refusal = || Failure::new(exception, "no listing gave this token; start again");
        let after = token.map(|it| read(it).ok_or_else(refusal)).transpose()?;
        Ok(Self { limit, after })
    }

    /// One page of items that are all at hand, in the order of their names, and the next page's token.
    pub fn cut<T>(&self, all: impl Iterator<Item = (String, T)>) -> (Vec<T>, Option<String>) {
        let mut rest = all.filter(|(name, _)| Some(name) > self.after.as_ref());
        let (names, items): (Vec<_>, _) = rest.by_ref().take(self.limit).unzip();
        (items, rest.next().and(names.last()).map(|it| token(it)))
    }

    /// The same from one of the cluster's pages of names, of which `read` may leave some out.
    /// So a page can be short, or empty, and still not be the last.
    pub async fn fill<T, F>(
        &self,
        page: Page,
        read: impl Fn(String) -> F,
    ) -> Result<(Vec<T>, Option<String>), Failure>
    where
        F: Future<Output = Result<Option<T>, Failure>>,
    {
        let (mut items, mut last) = (Vec::new(), "");
        for names in page.secrets.chunks(READS_AT_ONCE.min(self.limit + 1)) {
            let reads = Vec::from_iter(names.iter().map(|it| read(it.name.clone())));
            for (listed, item) in names.iter().zip(try_join_all(reads).await?) {
                let Some(item) = item else { continue };
                if items.len() == self.limit {
                    return Ok((items, Some(token(last))));
                }
                items.push(item);
                last = &listed.name;
            }
        }
        Ok((items, page.next.as_deref().map(token)))
    }
}

fn token(after: &str) -> String {
    BASE64_URL_SAFE_NO_PAD.encode([START, after].concat())
}
