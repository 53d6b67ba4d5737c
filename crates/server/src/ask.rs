//! Asks several servers that can give the same answer, without waiting long for any one.

use std::{fmt, time::Duration};

use anyhow::{Result, anyhow};
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};

/// How long one server has before the next is asked too.
pub(crate) const STAGGER: Duration = Duration::from_millis(250);
/// A handshake and a quorum round over slow links.
pub(crate) const PATIENCE: Duration = Duration::from_secs(5);

/// What went wrong at each address.
#[derive(Debug)]
pub(crate) struct Failures {
    each: Vec<(String, anyhow::Error)>,
    /// Why no address was found, if none was.
    unfound: Option<String>,
}

/// Returns the first answer that is `conclusive`, or failing that the first answer.
pub(crate) async fn ask_each<T, F>(
    questions: impl IntoIterator<Item = (String, F)>,
    stagger: Duration,
    conclusive: impl Fn(&T) -> bool,
) -> Result<T, Failures>
where
    T: Send + 'static,
    F: Future<Output = Result<T>> + Send + 'static,
{
    let questions = Vec::from_iter(questions);
    let addresses = Vec::from_iter(questions.iter().map(|it| it.0.clone()));
    let mut failures = Failures {
        each: Vec::new(),
        unfound: kedge_sockets::look_up_any(addresses).await.err(),
    };
    let mut questions = questions.into_iter();
    let (mut asked, mut fallback) = (JoinSet::new(), None);
    loop {
        if let Some((address, question)) = questions.next() {
            asked.spawn(async { (address, timeout(PATIENCE, question).await) });
        }
        let finished = tokio::select! {
            finished = asked.join_next() => finished,
            () = sleep(stagger) => continue,
        };
        let Some(Ok((address, outcome))) = finished else {
            return fallback.ok_or(failures);
        };
        match outcome.unwrap_or_else(|_| Err(anyhow!("it did not answer in time"))) {
            Ok(answer) if conclusive(&answer) => return Ok(answer),
            Ok(answer) => fallback = fallback.or(Some(answer)),
            Err(error) => failures.each.push((address, error)),
        }
    }
}

impl fmt::Display for Failures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut lines: Vec<_> = self
            .each
            .iter()
            .map(|(address, error)| format!("{address}: {error}"))
            .collect();
        lines.sort();
        lines.extend(self.unfound.clone());
        f.write_str(&lines.join("; "))
    }
}
