//! Measures what a running agent adds to a derive: `overhead PROFILE SOCKET`.
//!
//! It takes turns between the library and the agent, with one request in flight.

use std::{
    io::{Read, Write},
    os::unix::net::UnixStream,
    time::{Duration, Instant},
};

use anyhow::{Result, bail, ensure};
use base64::{Engine, prelude::BASE64_STANDARD};
use kedge_client::{Client, Profile};

const ROUNDS: usize = 20_000;
const REQUEST: &[u8] =
    b"POST /v1/derive HTTP/1.1\r\nhost: agent\r\ncontent-length: 12\r\n\r\n{\"path\":\"p\"}";

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let [_, profile, socket] = &std::env::args().collect::<Vec<_>>()[..] else {
        bail!("usage: overhead PROFILE SOCKET");
    };
    let client = Client::from_profile(&Profile::load(profile)?)?;
    let mut agent = UnixStream::connect(socket)?;
    client.ready().await?;
    let (mut direct, mut relayed) = (Vec::new(), Vec::new());
    for _ in 0..ROUNDS {
        let start = Instant::now();
        let key = client.derive("p", "", 32).await?;
        direct.push(start.elapsed());

        let start = Instant::now();
        let answer = ask(&mut agent)?;
        relayed.push(start.elapsed());
        ensure!(
            answer.contains(&BASE64_STANDARD.encode(&*key)),
            "the agent gave another answer"
        );
    }
    report("library", direct);
    report("agent", relayed);
    Ok(())
}

fn ask(agent: &mut UnixStream) -> Result<String> {
    agent.write_all(REQUEST)?;
    let (mut answer, mut chunk) = (String::new(), [0; 1024]);
    while !answer.ends_with('}') {
        let count = agent.read(&mut chunk)?;
        ensure!(count > 0, "the agent closed the connection");
        answer += str::from_utf8(&chunk[..count])?;
    }
    Ok(answer)
}

fn report(route: &str, mut waits: Vec<Duration>) {
    waits.sort();
    let (p50, p99) = (waits[ROUNDS / 2], waits[ROUNDS * 99 / 100]);
    println!("{route}: p50 {p50:.0?}, p99 {p99:.0?}");
}
