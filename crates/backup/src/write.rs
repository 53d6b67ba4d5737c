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
    Base, Item, Label, contents_cipher,
    frames::{CHUNK_BYTES, FrameWriter},
    outline::Outliner,
};

pub struct Writer {
    frames: FrameWriter,
    cipher: Cipher,
    label: Hash,
    chunks: u64,
    /// Items, each after its length, that are not yet sealed.
    plain: Vec<u8>,
    last_unchanged: Box<str>,
    outliner: Option<Outliner>,
    /// The records of the present stretch, until it is known whether the base has the same keys.
    held: Vec<Held>,
    held_bytes: usize,
    /// If the last record was unchanged: how many such have not been named, and that last one.
    run: Option<(u64, Key)>,
}

enum Held {
    /// An encoded [`Item::Record`].
    Changed(Vec<u8>),
    Unchanged(Key),
}

impl Writer {
    pub fn new(
        label: &Label,
        base: Option<&Base>,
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
            outliner: (label.mean_stretch > 0)
                .then(|| Outliner::new(secret, label.id, label.mean_stretch, base)),
            held: Vec::new(),
            held_bytes: 0,
            run: None,
        };
        writer.push(&Item::Policy(policy));
        Ok(writer)
    }

    /// Records come in the order of their keys, here or as [`Self::add_unchanged`].
    pub fn add(&mut self, record: Record, values: Vec<Bytes>) {
        let is_known = self.outline(&record.key);
        let item = Item::Record(record, values);
        if self.held.is_empty() {
            self.end_run();
            self.push(&item);
        } else {
            let bytes = append(&item, Vec::new());
            self.held_bytes += bytes.len();
            self.held.push(Held::Changed(bytes));
        }
        // Beside so many values, the names are little.
        if let Some(is_known) = is_known.or((self.held_bytes > CHUNK_BYTES).then_some(false)) {
            self.release(is_known);
        }
    }

    pub fn add_unchanged(&mut self, key: Key) {
        let is_known = self.outline(&key);
        self.held.push(Held::Unchanged(key));
        if let Some(is_known) = is_known {
            self.release(is_known);
        }
    }

    /// Whether the base has just the keys that are held and this one. `None` until the stretch ends.
    fn outline(&mut self, key: &Key) -> Option<bool> {
        (self.outliner.as_mut()).map_or(Some(false), |it| it.add(key))
    }

    fn release(&mut self, is_known: bool) {
        self.held_bytes = 0;
        for held in std::mem::take(&mut self.held) {
            match (held, &mut self.run) {
                (Held::Unchanged(key), Some(run)) if is_known => *run = (run.0 + 1, key),
                (Held::Unchanged(key), _) => {
                    self.end_run();
                    self.name(key.clone());
                    self.run = Some((0, key));
                }
                (Held::Changed(bytes), _) => {
                    self.end_run();
                    self.plain.extend(bytes);
                }
            }
        }
    }

    fn end_run(&mut self) {
        if let Some((count @ 1.., last)) = self.run.take() {
            self.push(&Item::Run { count, last });
        }
    }

    fn name(&mut self, Key { app, space, name }: Key) {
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
        let is_known = self.outliner.as_mut().is_some_and(Outliner::end_stretch);
        self.release(is_known);
        self.end_run();
        self.push(&Item::End);
        while !self.plain.is_empty() {
            self.seal_chunk();
        }
        if let Some(outliner) = &self.outliner {
            self.frames.add(outliner.outline());
        }
        self.frames.add(&[]);
        self.frames.bytes
    }

    fn push(&mut self, item: &Item) {
        self.plain = append(item, std::mem::take(&mut self.plain));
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

fn append(item: &Item, mut bytes: Vec<u8>) -> Vec<u8> {
    let start = bytes.len();
    bytes.extend([0; 4]);
    bytes = wire::encode_onto(item, bytes);
    let len = u32::try_from(bytes.len() - start - 4).expect("an item is below 4 GiB");
    bytes[start..][..4].copy_from_slice(&len.to_le_bytes());
    bytes
}
