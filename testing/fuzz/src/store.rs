//! A key node's files, and the messages of a state copy.

use std::{
    collections::BTreeMap,
    sync::{LazyLock, Mutex},
};

use kedge_core::wire;
use kedge_store::{find_sealed, write_sealed};
use kedge_testkit::MemDisk;
use kedge_testkit::store::{Node, Truth, history, secret};

use crate::registry::rng;

const SEALED: &[u8] = b"what was sealed";
/// Each can double a file.
const MAX_EDITS: usize = 6;

pub static TRUTH: LazyLock<Truth> = LazyLock::new(|| history(30, 2));
static SOURCE: LazyLock<Mutex<Node>> = LazyLock::new(|| Mutex::new(Node::with(1, &TRUTH)));
static FILES: LazyLock<BTreeMap<String, Vec<u8>>> =
    LazyLock::new(|| SOURCE.lock().unwrap().disk.contents());

/// Random bytes would never pass the cipher, so the input is a list of edits to a good disk. The
/// store must open, and give no wrong answer.
pub fn segments(input: &[u8]) {
    let mut files: Vec<_> = FILES.clone().into_iter().collect();
    for &[kind, file, other, a, b, c, d, byte] in input.as_chunks().0.iter().take(MAX_EDITS) {
        let count = files.len();
        let other = files[usize::from(other) % count].1.clone();
        let bytes = &mut files[usize::from(file) % count].1;
        let at = usize::from(u16::from_le_bytes([a, b])) % (bytes.len() + 1);
        let from = usize::from(u16::from_le_bytes([c, d])) % (other.len() + 1);
        let end = bytes.len().min(at + 1 + usize::from(c % 8));
        match kind % 5 {
            0 => bytes[at..end].fill(byte),
            1 => bytes.truncate(at),
            2 => drop(bytes.drain(at..end)),
            3 => drop(bytes.splice(at..at, other[from..].iter().copied())),
            _ => drop(bytes.splice(at.., other[from..].iter().copied())),
        }
    }
    let mut node = Node::new(1);
    for (name, bytes) in files {
        node.disk.plant(&name, bytes);
    }
    node.reopen();
    node.tick();
    node.check(&TRUTH);
}

pub fn edit_seeds() -> Vec<Vec<u8>> {
    (0..5).map(|kind| vec![kind; 16]).collect()
}

pub fn sealed_file(file: &[u8]) {
    let disk = MemDisk::new();
    disk.plant("file", file.into());
    let opened = find_sealed(&*disk, ["file"; 2], &[secret(1)]).unwrap();
    assert!(opened.opened().is_none_or(|bytes| bytes == SEALED));
}

pub fn sealed_seeds() -> Vec<Vec<u8>> {
    let disk = MemDisk::new();
    write_sealed(&*disk, "file", &secret(1), SEALED, &mut rng()).unwrap();
    disk.contents().into_values().collect()
}

/// The input is a request to a source, or the reply to a new node's first request.
pub fn copy(input: &[u8]) {
    if let Ok(request) = wire::decode(input) {
        SOURCE.lock().unwrap().answer(&request);
    }
    if let Ok(reply) = wire::decode(input) {
        let mut node = copier();
        let request = node.store.next_copy_request().unwrap();
        node.store.merge(request, reply);
        node.store.next_copy_request();
        node.tick();
        node.check(&TRUTH);
    }
}

pub fn copy_seeds() -> Vec<Vec<u8>> {
    let (mut node, mut seeds) = (copier(), Vec::new());
    while let Some(request) = node.store.next_copy_request() {
        let (reply, _) = SOURCE.lock().unwrap().answer(&request).unwrap();
        seeds.extend([wire::encode(&request), wire::encode(&reply)]);
        node.store.merge(request, reply);
    }
    seeds
}

fn copier() -> Node {
    let mut node = Node::new(2);
    node.store.begin_copy(&TRUTH.header);
    node
}
