//! Repeating a bulk command's requests, for as long as their failures may pass.

use std::{cell::Cell, pin::pin, time::Duration};

use futures_util::{Stream, StreamExt as _};
use kedge_client::{Code, Error, Reason};
use tokio::time::Instant;

/// How often another writer may get in between a read and the write that rests on it.
pub const MAX_RACES: usize = 16;
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// How long nothing may succeed, besides the waits that nodes ask for. Outlasts the loss of a region.
const PERSISTENCE: Duration = Duration::from_secs(20);

pub struct Patience {
    /// When a request last succeeded, or the first wait asked for since then ends.
    hopeful_at: Cell<Instant>,
    has_waited: Cell<bool>,
    /// The command has failed, so nothing more is asked.
    is_over: Cell<bool>,
}

impl Patience {
    pub fn new() -> Self {
        Self {
            hopeful_at: Cell::new(Instant::now()),
            has_waited: Cell::new(false),
            is_over: Cell::new(false),
        }
    }

    /// Hands each result to `take`. After a failure it only awaits the requests that are out, since one
    /// that is dropped may yet apply. It then fails with an unknown outcome, if any had one.
    pub async fn finish<T>(
        &self,
        results: impl Stream<Item = Result<T, Error>>,
        mut take: impl FnMut(T),
    ) -> Result<(), Error> {
        let (mut results, mut failure) = (pin!(results), None);
        while let Some(result) = results.next().await {
            match result {
                Ok(done) => take(done),
                Err(error) if error.code == Code::OutcomeUnknown => {
                    failure = Some(match failure {
                        Some(
                            first @ Error {
                                code: Code::OutcomeUnknown,
                                ..
                            },
                        ) => first,
                        Some(first) => first.in_doubt("another write may have been applied"),
                        None => error,
                    });
                }
                Err(error) => failure = failure.or(Some(error)),
            }
            self.is_over.set(failure.is_some());
        }
        failure.map_or(Ok(()), Err)
    }

    /// A request that waits behind others, as under a low rate, does not fail while they succeed.
    pub async fn persist<T, F>(&self, ask: impl Fn() -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let (mut pause, mut in_doubt) = (Duration::from_millis(20), false);
        let error = loop {
            if self.is_over.get() {
                break Error::new(Code::Unavailable, "another request has failed");
            }
            let error = match ask().await {
                Ok(answer) => {
                    self.hopeful_at.set(Instant::now());
                    self.has_waited.set(false);
                    return Ok(answer);
                }
                Err(error) => error,
            };
            in_doubt |= error.code == Code::OutcomeUnknown;
            let asked = error.retry_after();
            if let Some(wait) = asked.filter(|wait| *wait > LONGEST_PAUSE) {
                if !self.has_waited.replace(true) {
                    self.hopeful_at.set(Instant::now() + wait);
                }
                pause = wait;
            }
            let may_pass =
                asked.is_some() || matches!(error.code, Code::Unavailable | Code::OutcomeUnknown);
            let needs_admin = matches!(
                error.reason,
                Some(Reason::LostValue | Reason::ClocksDisagree)
            );
            if !may_pass || needs_admin || self.hopeful_at.get().elapsed() > PERSISTENCE {
                break error;
            }
            tokio::time::sleep(pause).await;
            pause = (2 * pause).min(LONGEST_PAUSE);
        };
        // A failed condition also stops every earlier attempt, and its caller reads what came of them.
        match error.code {
            Code::VersionMismatch | Code::OutcomeUnknown => Err(error),
            _ if in_doubt => {
                Err(error.in_doubt("a write may have been applied, and its retry got"))
            }
            _ => Err(error),
        }
    }
}

#[tokio::test]
async fn a_doubt_outlasts_later_refusals() {
    let (patience, codes) = (Patience::new(), [Code::OutcomeUnknown, Code::Forbidden]);
    let answers = std::cell::RefCell::new(codes.into_iter());
    let ask = || {
        std::future::ready(Err::<(), _>(Error::new(
            answers.borrow_mut().next().unwrap(),
            "",
        )))
    };
    assert_eq!(patience.persist(ask).await.unwrap_err().code, codes[0]);

    let results = codes.iter().rev().map(|it| Err(Error::new(*it, "")));
    let finished = patience.finish(futures_util::stream::iter(results), |()| {});
    assert_eq!(finished.await.unwrap_err().code, codes[0]);
}
