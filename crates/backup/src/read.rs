//! Checking a backup, and reading a full one with its increments as one state.

use std::{io::Read, sync::Arc};

use kedge_core::{
    crypto::{Cipher, Sealed, SecretKey, UnsealKey},
    derive::MasterSecret,
    ids::Hash,
    log::Key,
    policy::Policy,
    wire::{self, DecodeError},
};
use serde::de::DeserializeOwned;
use zeroize::Zeroizing;

use crate::{Base, Error, Item, Label, Saved, Share, contents_cipher, frames::FrameReader};

/// A backup whose label has been read.
pub struct File<R> {
    pub label: Label,
    shares: Vec<Sealed>,
    secrets: Vec<u8>,
    frames: FrameReader<R>,
}

/// The state at the last file's height.
pub struct Contents<R> {
    pub label: Label,
    pub secret: MasterSecret,
    pub policy: Arc<Policy>,
    /// The full backup first.
    files: Vec<Items<R>>,
}

struct Items<R> {
    frames: FrameReader<R>,
    cipher: Cipher,
    label: Hash,
    chunks: u64,
    plain: Vec<u8>,
    /// How much of `plain` has been read.
    used: usize,
    last_unchanged: Vec<u8>,
    /// What is left of an [`Item::Run`].
    run: Option<(u64, Key)>,
    has_outline: bool,
    is_over: bool,
}

#[expect(clippy::large_enum_variant, reason = "one is held at a time")]
enum Next {
    Saved(Saved),
    Unchanged(Key),
    /// The next of the backup before. The last of a run has its key.
    Following(Option<Key>),
}

impl<R: Read> File<R> {
    pub fn open(source: R) -> Result<Self, Error> {
        let mut frames = FrameReader::new(source)?;
        let (label, shares, secrets) = decode(&frames.next()?.ok_or(Error::Altered)?)?;
        Ok(Self {
            label,
            shares,
            secrets,
            frames,
        })
    }

    /// Reads it all against its checksums, which takes no key. Returns what an increment needs of it.
    pub fn check(mut self) -> Result<Base, Error> {
        let mut last = Vec::new();
        while let Some(body) = self.frames.next()? {
            last = body;
        }
        let outline = Some(last).filter(|_| self.label.mean_stretch > 0);
        Ok(self.label.as_base(outline.unwrap_or_default()))
    }

    /// `None` if the key is no holder's.
    pub fn share(&self, key: &UnsealKey) -> Result<Option<Share>, Error> {
        self.label.share(&self.shares, key)
    }

    fn unseal(self, shares: &[Share]) -> Result<(Items<R>, MasterSecret, Arc<Policy>), Error> {
        let (key, label) = (self.label.combine(shares)?, self.label.hash());
        let secrets = Cipher::new(&key).open(0, &label.0, self.secrets);
        let secrets: Vec<SecretKey> = decode(&Zeroizing::new(secrets.ok_or(Error::WrongShares)?))?;
        let secret = secrets.into_iter().next().map(MasterSecret::from_key);
        // † Anyone can seal a file to the holders, under the label of a secret that they lack.
        let secret = secret.filter(|it| it.hash() == self.label.secret);
        let secret = secret.ok_or(Error::Altered)?;
        let mut items = Items {
            frames: self.frames,
            cipher: contents_cipher(&secret, &key),
            label,
            chunks: 0,
            plain: Vec::new(),
            used: 0,
            last_unchanged: Vec::new(),
            run: None,
            has_outline: self.label.mean_stretch > 0,
            is_over: false,
        };
        match items.item()? {
            Item::Policy(policy) => Ok((items, secret, policy)),
            _ => Err(Error::Altered),
        }
    }
}

impl<R: Read> Contents<R> {
    /// `files` is a full backup, and then any increments, each following the one before.
    /// Every error, here and later, is an [`Error::InFile`].
    pub fn open(files: Vec<File<R>>, shares: &[Share]) -> Result<Self, Error> {
        // First, since it takes no share to see that a file is missing, or out of its place.
        let mut earlier: Option<&Label> = None;
        for (place, File { label, .. }) in files.iter().enumerate() {
            let follows = match (label.base, earlier) {
                (None, Some(_)) => Err(Error::NotAnIncrement),
                (Some(base), _) if earlier.is_none_or(|it| it.id != base) => {
                    Err(Error::NoBase(base))
                }
                _ if earlier.is_some_and(|it| it.secret != label.secret) => Err(Error::Altered),
                _ => Ok(()),
            };
            follows.map_err(in_file(place))?;
            earlier = Some(label);
        }
        let mut contents: Option<Self> = None;
        for (place, file) in files.into_iter().enumerate() {
            let label = file.label.clone();
            let (items, secret, policy) = file.unseal(shares).map_err(in_file(place))?;
            let mut files = contents.map_or(Vec::new(), |it| it.files);
            files.push(items);
            contents = Some(Self {
                label,
                secret,
                policy,
                files,
            });
        }
        Ok(contents.expect("there is a first file"))
    }

    /// In the order of their keys. Only `None` shows that every file was whole.
    pub fn next_record(&mut self) -> Result<Option<Saved>, Error> {
        let next = self.merge_next()?;
        if next.is_none() {
            for (place, file) in self.files.iter_mut().enumerate() {
                while file.next().map_err(in_file(place))?.is_some() {}
            }
        }
        Ok(next)
    }

    fn merge_next(&mut self) -> Result<Option<Saved>, Error> {
        let newest = self.files.len() - 1;
        // What each file after `place` wants from the one before it. A long line of increments would overflow a recursion.
        let (mut place, mut wishes) = (newest, Vec::new());
        loop {
            let saved = match self.files[place].next().map_err(in_file(place))? {
                Some(Next::Saved(saved)) => saved,
                Some(wish) if place > 0 => {
                    wishes.push(wish);
                    place -= 1;
                    continue;
                }
                Some(_) => return Err(in_file(place)(Error::Altered)),
                None if place == newest => return Ok(None),
                None => return Err(in_file(place + 1)(Error::Altered)),
            };
            loop {
                match wishes.last() {
                    None => return Ok(Some(saved)),
                    // It has been changed or deleted since.
                    Some(Next::Unchanged(key)) if *key != saved.0.key => break,
                    Some(Next::Following(Some(key))) if *key != saved.0.key => {
                        return Err(in_file(place + 1)(Error::Altered));
                    }
                    Some(_) => drop(wishes.pop()),
                }
                place += 1;
            }
        }
    }
}

impl<R: Read> Items<R> {
    fn next(&mut self) -> Result<Option<Next>, Error> {
        if self.is_over {
            return Ok(None);
        }
        if let Some((left, _)) = &mut self.run {
            *left -= 1;
            let last = self.run.take_if(|it| it.0 == 0);
            return Ok(Some(Next::Following(last.map(|it| it.1))));
        }
        match self.item()? {
            Item::Run {
                count: count @ 1..,
                last,
            } => {
                self.run = Some((count, last));
                self.next()
            }
            Item::Record(record, values) if record.values().count() == values.len() => {
                Ok(Some(Next::Saved((record, values))))
            }
            Item::Unchanged {
                app,
                space,
                shared,
                rest,
            } => {
                self.last_unchanged.truncate(shared);
                self.last_unchanged.extend(rest);
                let name = str::from_utf8(&self.last_unchanged).map_err(|_| Error::Altered)?;
                let name = name.into();
                Ok(Some(Next::Unchanged(Key { app, space, name })))
            }
            Item::End if self.used == self.plain.len() && self.ends_here()? => {
                self.is_over = true;
                Ok(None)
            }
            _ => Err(Error::Altered),
        }
    }

    fn ends_here(&mut self) -> Result<bool, Error> {
        let lacks_outline = self.has_outline && self.frames.next()?.is_none();
        Ok(!lacks_outline && self.frames.next()?.is_none())
    }

    fn item(&mut self) -> Result<Item, Error> {
        let len = u32::from_le_bytes(self.take(4)?.as_chunks().0[0]);
        decode(self.take(len as usize)?)
    }

    fn take(&mut self, len: usize) -> Result<&[u8], Error> {
        while self.plain.len() - self.used < len {
            // Checksums can be made anew, so only a sealed item says where the file ends.
            let mut sealed = self.frames.next()?.ok_or(Error::Altered)?;
            let plain = (self.cipher).open_in_place(self.chunks, &self.label.0, &mut sealed);
            self.chunks += 1;
            self.plain.drain(..std::mem::take(&mut self.used));
            self.plain.extend_from_slice(plain.ok_or(Error::Altered)?);
        }
        self.used += len;
        Ok(&self.plain[self.used - len..self.used])
    }
}

fn in_file(place: usize) -> impl Fn(Error) -> Error {
    move |error| Error::InFile(place, Box::new(error))
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Error> {
    wire::decode(bytes).map_err(|error| match error {
        DecodeError::UnknownVersion(_) => Error::TooNew,
        DecodeError::Malformed => Error::Altered,
    })
}
