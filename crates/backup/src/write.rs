//! Making a backup's bytes, a few MiB at a time.

use std::sync::Arc;

use bytes::Bytes;
use kedge_core::{
    crypto::{BadSeal, Cipher, SecretKey},
    derive::MasterSecret,
    ids::Hash,
    log::{Key, Record},
    policy::Policy,
    wire,
};
use rand::CryptoRng;

use crate::{
    Item, Label, contents_cipher,
    frames::{CHUNK_BYTES, FrameWriter},
};

pub struct Writer {
    frames: FrameWriter,
    cipher: Cipher,
    label: Hash,
    chunks: u64,
    /// Items, each after its length, that are not yet sealed.
    plain: Vec<u8>,
    last_unchanged: Box<str>,
}

impl Writer {
    pub fn new(
        label: &Label,
        secret: &MasterSecret,
        policy: Arc<Policy>,
        rng: &mut impl CryptoRng,
    ) -> Result<Self, BadSeal> {
        let (key, mut frames) = (SecretKey::random(rng), FrameWriter::new());
        let mut secrets = wire::encode(&[secret.key()][..]);
        Cipher::new(&key).seal(0, &label.hash().0, &mut secrets, 0);
        frames.add(&wire::encode(&(label, label.split(&key, rng)?, secrets)));
        let mut writer = Self {
            frames,
            cipher: contents_cipher(secret, &key),
            label: label.hash(),
            chunks: 0,
            plain: Vec::new(),
            last_unchanged: "".into(),
        };
        writer.push(&Item::Policy(policy));
        Ok(writer)
    }

    /// Records come in the order of their keys, here or as [`Self::add_unchanged`].
    pub fn add(&mut self, record: Record, values: Vec<Bytes>) {
        self.push(&Item::Record(record, values));
    }

    pub fn add_unchanged(&mut self, Key { app, space, name }: Key) {
        let pairs = name.bytes().zip(self.last_unchanged.bytes());
        let shared = pairs.take_while(|(a, b)| a == b).count();
        self.push(&Item::Unchanged {
            app,
            space,
            shared,
            rest: name.as_bytes()[shared..].to_vec(),
        });
        self.last_unchanged = name;
    }

    /// The file's next bytes, if a frame's worth has been added.
    pub fn take(&mut self) -> Option<Vec<u8>> {
        (self.plain.len() >= CHUNK_BYTES).then(|| {
            self.seal_chunk();
            std::mem::take(&mut self.frames.bytes)
        })
    }

    /// The rest of the file.
    pub fn finish(mut self) -> Vec<u8> {
        self.push(&Item::End);
        while !self.plain.is_empty() {
            self.seal_chunk();
        }
        self.frames.add(&[]);
        self.frames.bytes
    }

    fn push(&mut self, item: &Item) {
        let start = self.plain.len();
        self.plain.extend([0; 4]);
        self.plain = wire::encode_onto(item, std::mem::take(&mut self.plain));
        let len = u32::try_from(self.plain.len() - start - 4).expect("an item is below 4 GiB");
        self.plain[start..][..4].copy_from_slice(&len.to_le_bytes());
    }

    fn seal_chunk(&mut self) {
        let rest = self.plain.split_off(self.plain.len().min(CHUNK_BYTES));
        (self.cipher).seal(self.chunks, &self.label.0, &mut self.plain, 0);
        self.chunks += 1;
        self.frames.add(&self.plain);
        self.plain.clear();
        self.plain.extend_from_slice(&rest);
    }
}
