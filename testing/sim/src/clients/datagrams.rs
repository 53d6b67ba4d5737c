//! A node's end of one of the library's sessions, behind a network that loses, repeats and reorders datagrams.

use std::time::Duration;

use kedge_client::surroundings::Post;
use kedge_core::frames::datagram::{self, DATAGRAM_BYTES, Exported, Message, Session, Side};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::sync::mpsc::{self, error::TryRecvError};

const TOKEN: u64 = 7;

/// Bytes, and when they were sent.
pub(super) type Sent = (Vec<u8>, Duration);

pub(super) struct Datagrams {
    session: Session,
    from_client: mpsc::UnboundedReceiver<Vec<u8>>,
    to_client: mpsc::UnboundedSender<Vec<u8>>,
    rng: ChaCha8Rng,
    /// Each way, what comes after the next datagram.
    late: [Vec<Sent>; 2],
    now: Duration,
    is_stormy: bool,
    /// Until the client has let go of its end.
    pub is_open: bool,
}

impl Datagrams {
    /// With the client's end.
    pub fn new(rng: &mut ChaCha8Rng) -> (Self, (Exported, Post)) {
        let ((to_node, from_client), (to_client, from_node)) =
            (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        let exported = rng.random();
        let ours = Self {
            session: Session::new(&exported, Side::Node),
            from_client,
            to_client,
            rng: ChaCha8Rng::from_rng(rng),
            late: Default::default(),
            now: Duration::ZERO,
            is_stormy: false,
            is_open: true,
        };
        (ours, (exported, Post { to_node, from_node }))
    }

    /// The frames that have arrived.
    pub fn read(&mut self, now: Duration, is_stormy: bool) -> Vec<Sent> {
        (self.now, self.is_stormy) = (now, is_stormy);
        let mut frames = Vec::new();
        loop {
            let sent = match self.from_client.try_recv() {
                Ok(sent) => sent,
                Err(error) => {
                    self.is_open = error == TryRecvError::Empty;
                    return frames;
                }
            };
            for (mut datagram, sent_at) in self.carry(0, sent) {
                match self.session.open(&mut datagram) {
                    Ok(Message::Frames(more)) => frames.push((more.to_vec(), sent_at)),
                    Ok(Message::Token { token: 0, .. }) => self.send(&Message::Token {
                        token: TOKEN,
                        datagram_bytes: DATAGRAM_BYTES,
                    }),
                    _ => {}
                }
            }
        }
    }

    pub fn write(&mut self, frames: &[u8]) {
        datagram::pack_replies(frames).for_each(|message| self.send(&message));
    }

    fn send(&mut self, message: &Message<'_>) {
        let mut sealed = Vec::new();
        self.session.seal(message, &mut sealed);
        for datagram in sealed.chunks(DATAGRAM_BYTES) {
            for (datagram, _) in self.carry(1, datagram.into()) {
                let _ = self.to_client.send(datagram);
            }
        }
    }

    fn carry(&mut self, way: usize, datagram: Vec<u8>) -> Vec<Sent> {
        let datagram = (datagram, self.now);
        let mut arrived = std::mem::take(&mut self.late[way]);
        match self
            .rng
            .random_range(0..if self.is_stormy { 8 } else { 100 })
        {
            0 => {}
            1 => self.late[way].push(datagram),
            2 => {
                self.late[way].push(datagram.clone());
                arrived.insert(0, datagram);
            }
            _ => arrived.insert(0, datagram),
        }
        arrived
    }
}
