//! A witness's file, and what it and the replicas say to each other.

use kedge_core::wire;
use kedge_witness::{Claim, Record, Request, Witness, file::Contents};

pub fn witness(input: &[u8]) {
    let _ = Contents::read(input);
    let _ = std::str::from_utf8(input).map(str::parse::<kedge_core::witnesses::Witness>);
    let Ok((record, request)) = wire::decode::<(Record, Request)>(input) else {
        return;
    };
    let mut witness = Witness::new(record.clone());
    witness.receive(request);
    witness.next_write();
    let after = witness.stored();
    assert!(after.claim >= record.claim && after.rank() >= record.rank());
}

pub fn witness_seeds() -> Vec<Vec<u8>> {
    vec![
        Contents::new(vec![1; 138]).whole().unwrap(),
        wire::encode(&(Record::default(), Request::Claim(Claim::default()))),
        format!("{}@host:1", "ab".repeat(32)).into(),
    ]
}
