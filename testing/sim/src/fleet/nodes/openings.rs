//! A stand-in node's openings. The carrier is the real one, and its flights are as long as TLS's but not sealed.

use std::{
    io,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use kedge_client::surroundings::{Handshake, Post};
use kedge_core::{
    frames::datagram::{
        DATAGRAM_BYTES, Exported,
        opening::{Fitness, Heard, Visitor, is_opening},
        reset, session_of, sieve,
    },
    hello::Hello,
    ids::IncarnationId,
};
use tokio::{
    sync::mpsc::unbounded_channel,
    time::{Instant, sleep},
};

use super::{CALL_AGAIN, HANDSHAKE, HELLO, Node, ROUND_TRIP, datagrams::Remote};

const FLIGHT_BYTES: usize = 1500;

struct Flights(IncarnationId, Exported);

impl Handshake for Flights {
    fn hello(&mut self) -> Vec<u8> {
        vec![0; FLIGHT_BYTES]
    }

    fn welcomed(&mut self, _: &[u8]) -> io::Result<(IncarnationId, Exported)> {
        Ok((self.0, self.1))
    }

    fn finish(&mut self, data: &[u8]) -> Vec<u8> {
        [&[0], data].concat()
    }
}

impl Node {
    pub fn open(
        self: Arc<Self>,
        hello: Hello,
        keys: Exported,
        is_blocked: bool,
    ) -> (Post, Box<dyn Handshake>) {
        let flights = Box::new(Flights(self.entry.incarnation, keys));
        if !is_blocked {
            return (self.post(&keys, Some(hello)), flights);
        }
        let ((to_node, mut lost), (to_client, from_node)) =
            (unbounded_channel(), unbounded_channel());
        tokio::spawn(async move {
            while lost.recv().await.is_some() {}
            drop(to_client);
        });
        (Post { to_node, from_node }, flights)
    }

    /// For any datagram that is no session's yet.
    pub(super) async fn take_opening(
        self: Arc<Self>,
        remote: Arc<Remote>,
        datagram: Vec<u8>,
        arrived: Instant,
    ) -> Option<()> {
        let hello = remote.hello.filter(|_| !self.ignores_dials.load(Relaxed))?;
        if !is_opening(&datagram) {
            return self.reply(&remote, &reset(session_of(&datagram)?)).await;
        }
        let from = (remote.id() as u32).to_be_bytes().into();
        let heard = (self.lobby.lock().unwrap()).hear(&datagram, from, self.born.elapsed());
        let reply = match heard? {
            Heard::Reply(reply) => reply,
            Heard::Tap(_) if arrived.elapsed() > 4 * sieve::QUEUE => return None,
            Heard::Tap(visitor) => {
                let fitness =
                    Fitness::behind(self.pacer.lock().unwrap().sounder.wait(), visitor.id);
                self.lobby.lock().unwrap().here(visitor, fitness)
            }
            Heard::Hello(visitor, _) => self.welcome(visitor, hello).await,
            Heard::Finish(..) if self.loses_finishes.load(Relaxed) => return None,
            Heard::Finish(_, welcomed_at, finish) => {
                self.greet(HANDSHAKE / 2).await;
                self.handshakes.fetch_add(1, Relaxed);
                self.let_in(&remote, (welcomed_at, arrived - self.born));
                self.answer_frames(&remote, &finish[1..], true, Instant::now(), None)
                    .await;
                return None;
            }
        };
        self.reply(&remote, &reply).await
    }

    async fn welcome(&self, visitor: Visitor, hello: Hello) -> Vec<u8> {
        self.greet(HELLO / 2).await;
        let Some(_turn) = self.turn_at_the_door(hello).await else {
            return self.lobby.lock().unwrap().put_off(visitor, CALL_AGAIN);
        };
        self.greet(HANDSHAKE / 2).await;
        (self.lobby.lock().unwrap()).welcome(visitor, &[0; FLIGHT_BYTES], self.born.elapsed())
    }

    async fn reply(&self, remote: &Remote, datagrams: &[u8]) -> Option<()> {
        let packets = datagrams.len().div_ceil(DATAGRAM_BYTES) as u32;
        self.pay_for(packets).await;
        sleep(ROUND_TRIP).await;
        (!self.drops(datagrams.len()) && self.pass(packets).await)
            .then(|| remote.send_as_is(datagrams))
    }
}
