//! Released layouts are frozen: each kind of message of a release that can run beside this one reads and writes the same.

use kedge_backup::Label;
use kedge_core::{
    attest::Evidence,
    beacon,
    bearer::Bearer,
    crypto::Signed,
    deposit::Deposit,
    error::Error,
    frames::{ReplyFrame, RequestFrame},
    keying::Keying,
    log::Notes,
    login,
    session::{ToNode, ToRegistry},
    wire,
};
use kedge_node::Envelope;
use kedge_registry::{
    PeerMessage,
    admin::{Logbook, Reply, Request},
};
use kedge_server::errand;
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
        include_str!("releases/0.7.0.txt"),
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
            "BeaconQuery" => written_again::<beacon::Query>(&bytes),
            "BeaconAnswer" => written_again::<beacon::Answer>(&bytes),
            "Petition" => written_again::<login::Petition>(&bytes),
            "Plea" => written_again::<login::Plea>(&bytes),
            "Stay" => written_again::<login::Stay>(&bytes),
            "LoginProof" => written_again::<login::Proof>(&bytes),
            "Ruling" => written_again::<login::Ruling>(&bytes),
            "Verdict" => written_again::<Result<login::Verdict, Error>>(&bytes),
            "Bearer" => written_again::<Signed<Bearer>>(&bytes),
            "Deposit" => written_again::<Signed<Deposit>>(&bytes),
            "Evidence" => written_again::<Evidence>(&bytes),
            "Keying" => written_again::<Keying>(&bytes),
            "Logbook" => written_again::<Logbook>(&bytes),
            "ErrandRequest" => written_again::<errand::Request>(&bytes),
            "WitnessRequest" => written_again::<kedge_witness::Request>(&bytes),
            "WitnessRecord" => written_again::<kedge_witness::Record>(&bytes),
            _ => panic!("{kind} is no kind of message"),
        };
        assert!(again == Some(bytes), "{line}");
    }
}
