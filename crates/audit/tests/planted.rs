//! Links and pipes that a host has put among a trail's files.

use std::{fs, os::unix::fs::symlink};

use kedge_audit::{Name, Seen, Subfolder, Unseen};
use kedge_core::{
    ids::{NodeId, Nonce},
    wire,
};

#[test]
fn an_export_follows_no_link() {
    let outer = tempfile::tempdir().unwrap();
    let path = |name: &str| outer.path().join(name);
    let name = Name {
        node: NodeId([1; 16]),
        is_kept: false,
        chain: Nonce::default(),
        first_batch: 0,
    };
    let (name, private) = (name.to_string(), b"private");
    for folder in ["audit", "elsewhere", "hard", "damaged"] {
        fs::create_dir(path(folder)).unwrap();
    }
    // A length, and then a header that names this node and chain.
    let header = [&wire::encode(&NodeId([1; 16]))[..], &[0; 128], private].concat();
    let batch = |length: &[u8]| [length, &header].concat();
    fs::write(path("elsewhere").join(&name), batch(&[200, 0, 0, 0])).unwrap();
    let damaged = [&[1, 0, 0, 0, 9][..], &batch(&[200, 0, 0, 0])].concat();
    fs::write(path("damaged").join(&name), damaged).unwrap();
    fs::write(path("key"), batch(b"----")).unwrap();
    fs::hard_link(path("key"), path("hard").join(&name)).unwrap();
    symlink(path("elsewhere").join(&name), path("audit").join(&name)).unwrap();
    symlink(path("elsewhere"), path("linked")).unwrap();
    let exported = |folder| {
        let mut pieces = Unseen::new(&Subfolder::at(&path(folder)).unwrap(), Seen::default())
            .into_iter()
            .flatten();
        pieces.any(|piece| piece.unwrap().ends_with(private))
    };
    assert_eq!(
        ["elsewhere", "audit", "linked", "hard", "damaged"].map(exported),
        [true, false, false, false, true]
    );
}
