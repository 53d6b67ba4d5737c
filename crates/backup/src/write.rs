//! Making a backup's bytes, a few MiB at a time.

use std::{collections::VecDeque, sync::Arc};

use kedge_core::{
    crypto::{BadSeal, Cipher, SecretKey},
    derive::MasterSecret,
    ids::Hash,
    log::Key,
    policy::Policy,
    wire,
};
use rand::CryptoRng;

use crate::{
    Base, Item, Label, contents_cipher,
    frames::{CHUNK_BYTES, FrameWriter},
    outline::Outliner,
    pack::{Packed, Packing, append},
};

pub struct Writer {
    frames: FrameWriter,
    cipher: Cipher,
    label: Hash,
    chunks: u64,
    /// Where the items start that are not yet sealed, in the frame that is open.
    plain: Option<usize>,
    ready: VecDeque<Vec<u8>>,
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
            plain: None,
            ready: VecDeque::new(),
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

    /// Pages come in the order of their keys.
    pub fn add(&mut self, page: Packed) {
        let mut rest = &page.bytes[..];
        for (hash, packing) in page.records {
            // Whether the base has just the keys that are held and this one. `None` until the stretch ends.
            let is_known = (self.outliner.as_mut()).map_or(Some(false), |it| it.add(hash));
            match packing {
                Packing::Changed(len) => {
                    self.add_changed(rest.split_off(..len).expect("it has each item"));
                }
                Packing::Unchanged(key) => self.held.push(Held::Unchanged(key)),
            }
            // Beside so many values, the names are little.
            if let Some(is_known) = is_known.or((self.held_bytes > CHUNK_BYTES).then_some(false)) {
                self.release(is_known);
            }
        }
    }

    fn add_changed(&mut self, item: &[u8]) {
        if self.held.is_empty() {
            self.end_run();
            self.write(item);
        } else {
            self.held_bytes += item.len();
            self.held.push(Held::Changed(item.into()));
        }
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
                    self.write(&bytes);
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
        self.ready.pop_front()
    }

    /// The rest of the file.
    pub fn finish(mut self) -> Vec<u8> {
        let is_known = self.outliner.as_mut().is_some_and(Outliner::end_stretch);
        self.release(is_known);
        self.end_run();
        self.push(&Item::End);
        self.seal_chunk();
        if let Some(outliner) = &self.outliner {
            self.frames.add(outliner.outline());
        }
        self.frames.add(&[]);
        self.ready.push_back(self.frames.bytes);
        self.ready.make_contiguous().concat()
    }

    fn push(&mut self, item: &Item) {
        self.write(&append(item, Vec::new()));
    }

    /// Items are sealed where they lie in their frame.
    fn write(&mut self, mut items: &[u8]) {
        while !items.is_empty() {
            let start = *(self.plain).get_or_insert_with(|| self.frames.open(CHUNK_BYTES));
            let room = start + CHUNK_BYTES - self.frames.bytes.len();
            let part;
            (part, items) = items.split_at(room.min(items.len()));
            self.frames.bytes.extend_from_slice(part);
            if part.len() == room {
                self.seal_chunk();
            }
        }
    }

    fn seal_chunk(&mut self) {
        if let Some(start) = self.plain.take() {
            (self.cipher).seal(self.chunks, &self.label.0, &mut self.frames.bytes, start);
            self.chunks += 1;
            self.frames.close(start);
            self.ready.push_back(std::mem::take(&mut self.frames.bytes));
        }
    }
}
