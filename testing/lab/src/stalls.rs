//! Measures how long the lab itself could not run while it awaited an answer, which may have lain unread for as long.

use std::pin::Pin;
use std::time::{Duration, Instant};

use crate::record::Micros;

/// So much of each stall can go unnoticed. Most requests end before the first tick.
const TICK: Duration = Duration::from_millis(250);

/// Also returns how much later than due its timer fired, in all. A slow server adds nothing to that.
pub async fn counting_stalls<T>(mut answer: Pin<&mut impl Future<Output = T>>) -> (T, Micros) {
    let mut stalled = Duration::ZERO;
    loop {
        let began = Instant::now();
        let answered = tokio::time::timeout(TICK, answer.as_mut()).await;
        stalled += began.elapsed().saturating_sub(TICK);
        if let Ok(answer) = answered {
            return (answer, stalled.as_micros() as Micros);
        }
    }
}

#[tokio::test]
async fn a_blocked_thread_counts_as_a_stall_and_a_slow_answer_does_not() {
    use crate::record::SECOND;
    tokio::spawn(async { std::thread::sleep(Duration::from_secs(1)) });
    let ((), stalled) =
        counting_stalls(std::pin::pin!(tokio::time::sleep(Duration::from_secs(4)))).await;
    assert!((SECOND / 2..3 * SECOND).contains(&stalled), "{stalled}");
}
