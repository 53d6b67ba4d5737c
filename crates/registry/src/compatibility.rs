//! Replicas of two releases share one log, so at an old format each command must do what it did then.
//!
//! Each line of the files is from that release's simulator or tests: a name, a snapshot, a command,
//! and the hash of the snapshot after it.

use kedge_consensus::StateMachine;
use kedge_core::{ids::Hash, wire};

use crate::state::State;

#[test]
fn each_command_of_an_earlier_release_does_what_it_did_there() {
    let mut differing = Vec::new();
    let releases = [
        include_str!("../tests/releases/0.4.0.txt"),
        include_str!("../tests/releases/0.5.0.txt"),
        include_str!("../tests/releases/0.6.0.txt"),
        include_str!("../tests/releases/0.7.0.txt"),
    ];
    for line in releases.into_iter().flat_map(str::lines) {
        let [name, before, command, after] = Vec::from_iter(line.split(' '))[..] else {
            panic!("a line has four words");
        };
        let before = hex::decode(before).unwrap();
        let mut state: State = wire::decode(&before).unwrap();
        state.restore(&before).unwrap();
        assert!(state.snapshot() == before, "{name}: the snapshot's layout");
        state.apply(&hex::decode(command).unwrap());
        if Hash::of_bytes(&state.snapshot()).to_string() != after {
            differing.push(name);
        }
    }
    assert_eq!(differing, [""; 0]);
}
