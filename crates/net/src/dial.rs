//! Dialling, for as long as messages wait.

use std::time::Duration;

use tokio::{
    task::JoinSet,
    time::{Instant, sleep_until, timeout},
};

use crate::{Endpoint, LinkError, Peer, endpoint::Stream, link::Link, table::Route};

pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(4);
/// An attempt that began in a partition may never end, so another starts beside it. A slow one can still win.
const HEDGE: Duration = Duration::from_secs(1);
const FIRST_BACKOFF: Duration = Duration::from_millis(25);
/// Shorter than a registry takes to start, so that its nodes are there when it can answer.
const MAX_BACKOFF: Duration = Duration::from_millis(250);
/// How long the back-off is remembered without a message.
const LINGER: Duration = Duration::from_secs(10);

/// Each failure discards what waits in `link`, so that nothing stale is delivered, and is passed to `failed`.
pub(crate) async fn dial(
    endpoint: &Endpoint,
    route: Route,
    address: &str,
    link: &Link,
    mut failed: impl FnMut(&LinkError),
) -> Option<(Stream, Peer)> {
    let mut attempts = JoinSet::new();
    let (mut next_attempt, mut backoff) = (Instant::now(), FIRST_BACKOFF);
    loop {
        let wanted = async {
            // Timers round up, and one on a frozen clock never fires.
            if next_attempt > Instant::now() {
                sleep_until(next_attempt).await;
            }
            timeout(LINGER, link.until_queued()).await
        };
        tokio::select! {
            () = link.closed.cancelled() => return None,
            wanted = wanted => {
                wanted.ok()?;
                attempts.spawn(attempt(endpoint.clone(), route, address.to_owned()));
                next_attempt = Instant::now() + HEDGE;
            }
            Some(Ok(outcome)) = attempts.join_next() => match outcome {
                Ok((stream, peer, took)) => {
                    link.connected(took);
                    return Some((stream, peer));
                }
                Err(error) => {
                    link.discard_queue();
                    failed(&error);
                    next_attempt = next_attempt.min(Instant::now() + backoff);
                    backoff = MAX_BACKOFF.min(2 * backoff);
                }
            }
        }
    }
}

async fn attempt(
    endpoint: Endpoint,
    route: Route,
    address: String,
) -> Result<(Stream, Peer, Duration), LinkError> {
    let started = Instant::now();
    let connected = timeout(HANDSHAKE_TIMEOUT, endpoint.connect(&address, route.lane())).await;
    let (stream, peer) = connected.map_err(|_| LinkError::Silent)??;
    if !route.leads_to(&peer) {
        return Err(LinkError::Unexpected(peer));
    }
    Ok((stream, peer, started.elapsed()))
}
