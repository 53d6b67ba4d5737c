use std::task::Waker;

use kedge_core::{
    frames::{Reply, ReplyFrame, RequestFrame, datagram::opening::Knock},
    ids::IncarnationId,
};
use tokio::{
    sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel},
    time::advance,
};

use super::*;
use crate::surroundings::{Handshake, Post};

#[test]
fn a_path_whose_address_changes_with_each_datagram_is_given_up() {
    let ((to_node, mut sent), (to_client, from_node)) = (unbounded_channel(), unbounded_channel());
    let mut path = Path::new(&[1; _], Carrier::Simulated(Post { to_node, from_node }));
    let (mut node, cx) = (
        Session::new(&[1; _], Side::Node),
        &mut Context::from_waker(Waker::noop()),
    );
    path.probe().unwrap();
    let gives_up = (1..10).any(|token| {
        sent.try_recv().expect("it has answered the last");
        let (mut challenge, datagram_bytes) = (Vec::new(), 0);
        node.seal(
            &Message::Token {
                token,
                datagram_bytes,
            },
            &mut challenge,
        );
        to_client.send(challenge).unwrap();
        matches!(
            path.poll_read(cx, &mut Vec::new(), &mut Vec::new()),
            Poll::Ready(Err(_))
        )
    });
    assert!(gives_up);
}

struct Plain;

impl Handshake for Plain {
    fn hello(&mut self) -> Vec<u8> {
        vec![0]
    }

    fn welcomed(&mut self, _: &[u8]) -> io::Result<(IncarnationId, Exported)> {
        unreachable!("it has been")
    }

    fn finish(&mut self, data: &[u8]) -> Vec<u8> {
        data.into()
    }
}

/// One whose finish has left with the request 1, and its node's end.
struct Opened {
    path: Path,
    node: Session,
    sent: UnboundedReceiver<Vec<u8>>,
    to_client: UnboundedSender<Vec<u8>>,
}

impl Opened {
    fn new() -> Self {
        let ((to_node, sent), (to_client, from_node)) = (unbounded_channel(), unbounded_channel());
        let mut path = Path::new(&[1; _], Carrier::Simulated(Post { to_node, from_node }));
        path.finish = Some(Finish::new(Knock::new(7), Box::new(Plain), Duration::ZERO).into());
        let node = Session::new(&[1; _], Side::Node);
        let mut opened = Self {
            path,
            node,
            sent,
            to_client,
        };
        assert_eq!(opened.ask(1), ["finish"]);
        opened
    }

    fn ask(&mut self, id: u64) -> Vec<&'static str> {
        let mut frame = Vec::new();
        frames::encode(&RequestFrame::new(id, 0, Request::Ping), &mut frame);
        self.path.ask(id, &frame, 1, false);
        self.flush()
    }

    fn flush(&mut self) -> Vec<&'static str> {
        self.path.flush().unwrap();
        let kind = |mut datagram: Vec<u8>| match self.node.open(&mut datagram) {
            Ok(Message::First(_)) => "first",
            Ok(_) => "frames",
            Err(_) => "finish",
        };
        std::iter::from_fn(|| self.sent.try_recv().ok())
            .map(kind)
            .collect()
    }

    /// Returns whether the client takes them.
    fn reply(&mut self, replies: &[(u64, Reply<'_>)]) -> bool {
        let (mut frames, mut sealed) = (Vec::new(), Vec::new());
        for (id, reply) in replies.iter().cloned() {
            frames::encode(&ReplyFrame { id, reply }, &mut frames);
        }
        self.node.seal(&Message::Frames(frames.into()), &mut sealed);
        !self.hear(sealed).unwrap().is_empty()
    }

    fn hear(&mut self, datagram: Vec<u8>) -> io::Result<Vec<u8>> {
        let (cx, mut replies) = (&mut Context::from_waker(Waker::noop()), Vec::new());
        self.to_client.send(datagram).unwrap();
        _ = self.path.poll_read(cx, &mut replies, &mut Vec::new())?;
        Ok(replies)
    }
}

#[tokio::test(start_paused = true)]
async fn no_reply_counts_until_the_node_has_named_the_app() {
    let mut opened = Opened::new();
    assert!(!opened.reply(&[(1, Reply::Pong)]) && opened.path.sent(1).is_some());
    assert_eq!(opened.ask(2), ["first"]);
    assert!(opened.reply(&[(0, Reply::Status("app")), (2, Reply::Pong)]));
    assert!(opened.reply(&[(1, Reply::Pong)]));
    assert_eq!(opened.ask(3), ["frames"]);
}

#[tokio::test(start_paused = true)]
async fn a_lost_finish_goes_again_and_so_does_a_request_that_overtook_it() {
    let mut opened = Opened::new();
    let reset = datagram::reset(opened.node.id).to_vec();
    advance(Duration::from_millis(100)).await;
    assert_eq!(opened.ask(2), ["finish", "first"]);
    assert!(opened.hear(reset.clone()).is_ok() && opened.flush().is_empty());
    opened.reply(&[(0, Reply::Status("app")), (1, Reply::Pong)]);
    assert_eq!(opened.flush(), ["frames"]);
    advance(Duration::from_millis(100)).await;
    assert!(opened.hear(reset).is_err());
}

#[test]
fn a_write_is_not_sent_again_unless_its_call_says_so() {
    let ((to_node, _sent), (to_client, from_node)) = (unbounded_channel(), unbounded_channel());
    let mut path = Path::new(&[1; _], Carrier::Simulated(Post { to_node, from_node }));
    let (mut challenge, mut stream) = (Vec::new(), Vec::new());
    let token = Message::Token {
        token: 7,
        datagram_bytes: 0,
    };
    Session::new(&[1; _], Side::Node).seal(&token, &mut challenge);
    assert!(path.ask(1, b"read", 1, false) && path.ask(2, b"write", 1, true));
    assert!(!path.ask(3, b"too much", WINDOW, false));

    path.outbox.clear();
    path.hand_over_unheard(&mut stream);
    assert_eq!(stream, b"read");

    path.ask(3, b"other read", 1, false);
    path.outbox.clear();
    to_client.send(challenge).unwrap();
    let cx = &mut Context::from_waker(Waker::noop());
    assert!(
        path.poll_read(cx, &mut Vec::new(), &mut stream)
            .is_pending()
    );
    path.repeat(2, Instant::now());
    assert_eq!(path.outbox, b"other readwrite");
}
