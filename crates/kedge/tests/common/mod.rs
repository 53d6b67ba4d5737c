//! What the tests on real processes share: a development cluster, the command and curl.

pub mod archive;
mod cluster;
mod http;
mod load;
pub mod old;
mod process;
pub mod settings;
pub mod snapshots;
pub mod vault;

use std::{
    thread,
    time::{Duration, Instant},
};

pub use self::{
    cluster::{Cluster, Server},
    http::{Answer, Curl, metric, page},
    load::Load,
    process::{KEDGE, Ran, Run, Running, another_build, kedge, signal, unshared},
};

/// For a busy machine with 2 cores. A test that passes never waits this long.
pub const PATIENCE: Duration = Duration::from_secs(120);

#[track_caller]
pub fn wait_for<T>(what: &str, mut probe: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(found) = probe() {
            return found;
        }
        assert!(Instant::now() < deadline, "gave up waiting for {what}");
        thread::sleep(Duration::from_millis(50));
    }
}

#[track_caller]
pub fn wait_until(what: &str, mut holds: impl FnMut() -> bool) {
    wait_for(what, || holds().then_some(()));
}

/// A loopback address that no other test uses.
pub fn own_ip() -> String {
    let [a, b, c] = [(); 3].map(|()| rand::random_range(1..255));
    format!("127.{a}.{b}.{c}")
}

pub fn own_address() -> String {
    format!("{}:7443", own_ip())
}
