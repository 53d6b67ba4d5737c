//! All that the driver takes from its machine, besides Tokio's clock. The simulator replaces it.

use std::{
    cell::RefCell,
    io,
    pin::Pin,
    time::{Duration, UNIX_EPOCH},
};

use kedge_core::{frames::datagram::Exported, hello::Hello, ids::IncarnationId};
use rand::{CryptoRng, RngExt};
use rustix::time::{ClockId, clock_gettime};
use tokio::{io::DuplexStream, sync::mpsc};

pub type Dialled = Pin<Box<dyn Future<Output = io::Result<Answered>> + Send>>;

/// The process that answered, the bytes to and from it, and the session that the handshake would have made.
pub type Answered = (IncarnationId, DuplexStream, Option<(Exported, Post)>);

/// In place of a UDP socket. A channel that closes is a refusal.
pub struct Post {
    pub to_node: mpsc::UnboundedSender<Vec<u8>>,
    pub from_node: mpsc::UnboundedReceiver<Vec<u8>>,
}

/// The client's side of TLS, in an [opening](kedge_core::frames::datagram::opening).
pub trait Handshake: Send {
    fn hello(&mut self) -> Vec<u8>;
    /// The process that has signed the welcome, and their session.
    fn welcomed(&mut self, welcome: &[u8]) -> io::Result<(IncarnationId, Exported)>;
    fn finish(&mut self, data: &[u8]) -> Vec<u8>;
}

pub trait Surroundings {
    /// Since 1970. It never steps, so it times leases too.
    fn clock(&self) -> Duration;
    fn rng(&mut self) -> &mut dyn CryptoRng;
    /// In place of TCP and TLS.
    fn dial(&mut self, address: &str, hello: Hello) -> Dialled;
    /// In place of UDP and TLS. Without, the client only dials.
    fn open(&mut self, _address: &str, _hello: Hello) -> Option<(Post, Box<dyn Handshake>)> {
        None
    }
}

thread_local! {
    static REPLACED: RefCell<Option<Box<dyn Surroundings>>> = const { RefCell::new(None) };
}

/// For the clients that run on this thread.
pub fn replace(surroundings: Option<Box<dyn Surroundings>>) {
    REPLACED.set(surroundings);
}

pub(crate) fn replaced<T>(ask: impl FnOnce(&mut dyn Surroundings) -> T) -> Option<T> {
    REPLACED.with_borrow_mut(|it| Some(ask(it.as_deref_mut()?)))
}

pub(crate) fn random<T>(draw: impl FnOnce(&mut dyn CryptoRng) -> T) -> T {
    REPLACED.with_borrow_mut(|it| match it {
        Some(surroundings) => draw(surroundings.rng()),
        None => draw(&mut rand::rng()),
    })
}

/// Unlike `Instant`, this clock runs on while the machine is suspended.
pub fn uptime() -> Duration {
    replaced(|it| it.clock()).unwrap_or_else(|| {
        let time = clock_gettime(ClockId::Boottime);
        Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
    })
}

pub(crate) fn unix_ms() -> Option<u64> {
    let time = replaced(|it| it.clock()).or_else(|| UNIX_EPOCH.elapsed().ok())?;
    Some(time.as_millis() as u64)
}

/// Between half and one and a half times as long, so that a fleet does not act in step.
pub(crate) fn jittered(duration: Duration) -> Duration {
    duration.mul_f32(random(|rng| rng.random_range(0.5..1.5)))
}
