//! Measures how long the lab itself could not run while it awaited an answer, which may have lain unread for as long.

use std::pin::Pin;
use std::time::{Duration, Instant};

use crate::record::Micros;

/// So much of each stall can go unnoticed. Most requests end before the first tick.
const TICK: Duration = Duration::from_millis(250);

/// Also returns how much later than due its timer fired in the last two ticks. An answer that had come during an
/// earlier stall would have been read by then. A slow server adds nothing.
pub async fn counting_stalls<T>(mut answer: Pin<&mut impl Future<Output = T>>) -> (T, Micros) {
    let mut before = Duration::ZERO;
    loop {
        let began = Instant::now();
        let answered = tokio::time::timeout(TICK, answer.as_mut()).await;
        let last = began.elapsed().saturating_sub(TICK);
        let stalled = last + std::mem::replace(&mut before, last);
        if let Ok(answer) = answered {
            return (answer, stalled.as_micros() as Micros);
        }
    }
}

#[tokio::test]
async fn only_a_stall_that_could_have_held_the_answer_back_counts() {
    use crate::record::SECOND;
    for (answered_ms, is_excused) in [(1000, true), (4000, false)] {
        tokio::spawn(async { std::thread::sleep(Duration::from_secs(2)) });
        let answer = std::pin::pin!(tokio::time::sleep(Duration::from_millis(answered_ms)));
        let ((), stalled) = counting_stalls(answer).await;
        assert_eq!(stalled > 3 * SECOND / 2, is_excused, "{stalled}");
    }
}
