//! Released layouts are frozen: each kind of message of a release that can run beside this one reads and writes the same.

use kedge_backup::Label;
use kedge_core::{
    frames::{ReplyFrame, RequestFrame},
    log::Notes,
    session::{ToNode, ToRegistry},
    wire,
};
use kedge_node::Envelope;
use kedge_registry::{
    PeerMessage,
    admin::{Reply, Request},
};
use serde::{Deserialize, Serialize};

fn written_again<'a, T: Serialize + Deserialize<'a>>(bytes: &'a [u8]) -> Option<Vec<u8>> {
    Some(wire::encode(&wire::decode::<T>(bytes).ok()?))
}

#[test]
fn each_message_of_an_earlier_release_keeps_its_bytes() {
    let releases = [
        include_str!("releases/0.4.0.txt"),
        include_str!("releases/0.5.0.txt"),
        include_str!("releases/0.6.0.txt"),
    ];
    for line in releases.into_iter().flat_map(str::lines) {
        let (kind, bytes) = line.split_once(' ').unwrap();
        let bytes = hex::decode(bytes).unwrap();
        let again = match kind {
            "Envelope" => written_again::<Envelope>(&bytes),
            "ToRegistry" => written_again::<ToRegistry>(&bytes),
            "ToNode" => written_again::<ToNode>(&bytes),
            "PeerMessage" => written_again::<PeerMessage>(&bytes),
            "Request" => written_again::<Request>(&bytes),
            "Reply" => written_again::<Reply>(&bytes),
            "RequestFrame" => written_again::<RequestFrame>(&bytes),
            "ReplyFrame" => written_again::<ReplyFrame>(&bytes),
            "Notes" => written_again::<Notes>(&bytes),
            "Label" => written_again::<Label>(&bytes),
            _ => panic!("{kind} is no kind of message"),
        };
        assert!(again == Some(bytes), "{line}");
    }
}
