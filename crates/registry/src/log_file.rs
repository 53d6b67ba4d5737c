//! Encrypts and frames the records of the log file.
//!
//! A file is a header with a random salt, then records. The salt picks the key and a record's place
//! is its nonce. A process replaces the file before it appends, so no rollback can repeat a nonce.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce as AeadNonce, UnboundKey};
use kedge_consensus::Write;
use kedge_core::{
    crypto::SecretKey,
    ids::Nonce,
    trust::{RegistryRoot, TrustRoot},
    wire::FORMAT_VERSION,
};
use rand::CryptoRng;

use crate::{StartError, Store, Ticket, state::State};

const MAGIC: &[u8] = b"kedge registry log\n";

/// The log file with which a slot of a new cluster starts unattended.
pub fn first_log(
    trust: &TrustRoot,
    root: &RegistryRoot,
    sealing_key: &SecretKey,
    rng: &mut impl CryptoRng,
) -> Vec<u8> {
    let write = Write {
        ticket: Ticket::default(),
        replace: true,
        record: kedge_consensus::first_record(&State::first(trust)),
    };
    LogFile::new(root, sealing_key).seal(write, rng).bytes
}

pub(crate) struct LogFile {
    key: SecretKey,
    current: Option<Cipher>,
}

struct Cipher {
    key: LessSafeKey,
    records: u128,
}

impl LogFile {
    pub fn new(root: &RegistryRoot, sealing_key: &SecretKey) -> Self {
        Self {
            key: sealing_key.subkey("kedge registry log", &root.signing_key().public().0),
            current: None,
        }
    }

    /// The records up to the first that is damaged: to the group, damage is a rollback.
    pub fn open(&self, file: &[u8]) -> Result<Vec<Vec<u8>>, StartError> {
        let (salt, mut rest) = match file.strip_prefix(MAGIC).and_then(<[u8]>::split_first) {
            Some((&FORMAT_VERSION, rest)) => rest.split_first_chunk().unwrap_or((&[0; 16], &[])),
            Some((&version, _)) => return Err(StartError::Format(version)),
            None => return Ok(Vec::new()),
        };
        let mut cipher = self.cipher(Nonce(*salt));
        let next = || {
            let (len, body) = rest.split_first_chunk()?;
            let (sealed, after) = body.split_at_checked(u32::from_be_bytes(*len) as usize)?;
            rest = after;
            let (mut record, nonce) = (sealed.to_vec(), cipher.next_nonce());
            let plain = cipher.key.open_in_place(nonce, Aad::empty(), &mut record);
            let len = plain.ok()?.len();
            record.truncate(len);
            Some(record)
        };
        Ok(std::iter::from_fn(next).collect())
    }

    pub fn seal(&mut self, mut write: Write, rng: &mut impl CryptoRng) -> Store {
        let mut bytes = Vec::new();
        if write.replace {
            let salt = Nonce::random(rng);
            self.current = Some(self.cipher(salt));
            bytes = [MAGIC, &[FORMAT_VERSION], &salt.0].concat();
        }
        let cipher = self.current.as_mut().expect("the first write replaces");
        let nonce = cipher.next_nonce();
        cipher
            .key
            .seal_in_place_append_tag(nonce, Aad::empty(), &mut write.record)
            .expect("a record is far below AES-GCM's limit");
        let len = u32::try_from(write.record.len()).expect("a record is below 4 GiB");
        bytes.extend_from_slice(&len.to_be_bytes());
        bytes.append(&mut write.record);
        Store {
            ticket: write.ticket,
            replace: write.replace,
            bytes,
        }
    }

    fn cipher(&self, salt: Nonce) -> Cipher {
        let key = UnboundKey::new(&AES_256_GCM, self.key.subkey("file", &salt.0).expose());
        Cipher {
            key: LessSafeKey::new(key.expect("the key has 32 bytes")),
            records: 0,
        }
    }
}

impl Cipher {
    fn next_nonce(&mut self) -> AeadNonce {
        self.records += 1;
        let bytes = self.records.to_le_bytes();
        AeadNonce::assume_unique_for_key(std::array::from_fn(|i| bytes[i]))
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha20Rng;

    use super::*;

    #[test]
    fn damage_leaves_a_prefix_and_other_keys_open_nothing() {
        let mut rng = ChaCha20Rng::seed_from_u64(1);
        let root = RegistryRoot::random(&mut rng);
        let mut log = LogFile::new(&root, &SecretKey::random(&mut rng));
        let records = [b"first".to_vec(), b"second".to_vec()];
        let mut file = Vec::new();
        for record in records.clone() {
            let write = Write {
                ticket: Ticket::default(),
                replace: file.is_empty(),
                record,
            };
            file.extend(log.seal(write, &mut rng).bytes);
        }
        assert_eq!(log.open(&file).unwrap(), records);
        for at in 0..file.len() {
            assert!(records[..1].starts_with(&log.open(&file[..at]).unwrap()));
            let mut flipped = file.clone();
            flipped[at] ^= 0x40;
            match log.open(&flipped) {
                Ok(read) => assert!(records[..1].starts_with(&read)),
                Err(_) => assert_eq!(at, MAGIC.len()),
            }
        }
        let other = LogFile::new(&root, &SecretKey::random(&mut rng));
        assert!(other.open(&file).unwrap().is_empty());
    }
}
