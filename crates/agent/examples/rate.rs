//! Measures derives for each CPU-second of a running agent: `rate SOCKET CONNECTIONS SECONDS`.
//!
//! Each connection has one request in flight. Every answer must equal the first for its path.

use std::{
    cell::RefCell,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::UnixStream,
};

const PATHS: usize = 10_000;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let [_, socket, connections, seconds] = &std::env::args().collect::<Vec<_>>()[..] else {
        bail!("usage: rate SOCKET CONNECTIONS SECONDS");
    };
    let agent = UnixStream::connect(socket).await?.peer_cred()?.pid();
    let agent = agent.context("the agent's process is unknown")?;
    let (known, time) = (RefCell::new(vec![Vec::new(); PATHS]), seconds.parse()?);
    let (before, end) = (cpu_time(agent)?, Instant::now() + Duration::from_secs(time));
    let callers = (0..connections.parse()?).map(|_| derive_until(socket, &known, end));
    let count = try_join_all(callers).await?.iter().sum::<u64>();
    let spent = (cpu_time(agent)? - before).as_secs_f64();
    let (rate, for_cpu) = (count / time, count as f64 / spent);
    println!("{rate} derives a second, {for_cpu:.0} for each of the agent's CPU-seconds");
    Ok(())
}

async fn derive_until(socket: &str, known: &RefCell<Vec<Vec<u8>>>, end: Instant) -> Result<u64> {
    let (mut agent, mut answer, mut count) = (UnixStream::connect(socket).await?, Vec::new(), 0);
    while Instant::now() < end {
        let path = rand::random_range(0..PATHS);
        let request = format!(
            "POST /v1/derive HTTP/1.1\r\nhost: agent\r\ncontent-type: application/json\r\ncontent-length: 21\r\n\r\n{{\"path\":\"path/{path:05}\"}}"
        );
        agent.write_all(request.as_bytes()).await?;
        answer.clear();
        answer.reserve(1024);
        while !answer.ends_with(b"}") {
            ensure!(agent.read_buf(&mut answer).await? > 0, "the agent hung up");
        }
        let body = answer.rsplit(|byte| *byte == b'\n').next().unwrap_or(&[]);
        let first = &mut known.borrow_mut()[path];
        if first.is_empty() {
            *first = body.into();
        }
        ensure!(
            body.starts_with(br#"{"key""#) && body == first,
            "a wrong answer"
        );
        count += 1;
    }
    Ok(count)
}

/// The agent has one thread that works.
fn cpu_time(process: i32) -> Result<Duration> {
    let counts = std::fs::read_to_string(format!("/proc/{process}/schedstat"))?;
    let nanoseconds = counts.split(' ').next().unwrap_or_default().parse()?;
    Ok(Duration::from_nanos(nanoseconds))
}
