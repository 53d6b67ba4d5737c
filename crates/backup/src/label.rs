//! What anyone may read of a backup, and its key in the escrow holders' shares.

use std::collections::BTreeMap;

use kedge_core::{
    branches::Mark,
    crypto::{BadSeal, Sealed, SecretKey, UnsealKey},
    custody::Escrow,
    format::{since_4, since_5},
    ids::{ClusterId, Hash, Nonce, PublicKey},
};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use vsss_rs::Gf256;
use zeroize::Zeroizing;

use crate::{BackupMark, Error};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    pub id: Nonce,
    pub cluster: ClusterId,
    /// The hash of the master secret, as clients' certificates name it.
    pub secret: Hash,
    pub era: u32,
    pub height: u64,
    /// The highest that had been given out.
    pub version: u64,
    /// In cluster time.
    pub time_ms: u64,
    /// The backup that an increment follows.
    pub base: Option<Nonce>,
    pub escrow: Escrow,
    /// Of its block and its policy, in the registry's history.
    #[serde(with = "since_4")]
    pub mark: Option<BackupMark>,
    /// How many values its node had lost. Their versions are saved as destroyed.
    #[serde(with = "kedge_core::format::since_4")]
    pub lost_values: u64,
    /// Of its [outline](crate::mean_stretch), which is its last body. 0 if it has none.
    #[serde(with = "since_5")]
    pub mean_stretch: u64,
    /// The app of which its node had lost records. It has none of that app's, and its policy has the app revoked.
    #[serde(with = "kedge_core::format::since_6")]
    pub lost_app: Option<kedge_core::ids::AppName>,
}

/// What a key node must know of a backup, to make the increment that follows it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Base {
    pub id: Nonce,
    pub era: u32,
    pub version: u64,
    #[serde(with = "since_4")]
    pub mark: Option<Mark>,
    #[serde(with = "since_5")]
    pub mean_stretch: u64,
    #[serde(with = "since_5")]
    pub outline: Vec<u8>,
}

/// One holder's part of one file's key.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Share {
    pub backup: Nonce,
    /// The holder's place in the escrow, from 1.
    number: u8,
    part: SecretKey,
}

impl Label {
    pub fn as_base(&self, outline: Vec<u8>) -> Base {
        Base {
            id: self.id,
            era: self.era,
            version: self.version,
            mark: self.mark.map(|it| it.0),
            mean_stretch: self.mean_stretch,
            outline,
        }
    }

    /// Every seal in the file binds this.
    pub(crate) fn hash(&self) -> Hash {
        Hash::of("kedge backup label", self)
    }

    /// One share for each holder, sealed to that holder.
    pub(crate) fn split(
        &self,
        key: &SecretKey,
        rng: &mut impl CryptoRng,
    ) -> Result<Vec<Sealed>, BadSeal> {
        let (holders, threshold) = (&self.escrow.holders, self.escrow.threshold.into());
        // The library starts at a threshold of two. At one, each share is the key.
        let parts = match threshold {
            1 => vec![key.clone(); holders.len()],
            _ => {
                let shares = Gf256::split_bytes(threshold, holders.len(), key.expose(), &mut *rng);
                let part = |(number, share): (u8, &Vec<u8>)| {
                    assert_eq!(share[0], number, "shares are numbered in order");
                    SecretKey::from_bytes(share[1..].try_into().expect("as long as the key"))
                };
                let shares = Zeroizing::new(shares.map_err(|_| BadSeal)?);
                (1..).zip(shares.iter()).map(part).collect()
            }
        };
        let seal = |(part, holder): (&_, &PublicKey)| {
            Sealed::new(part, &holder.seal_key()?, &self.hash().0, rng)
        };
        parts.iter().zip(holders).map(seal).collect()
    }

    /// `None` if the key is no holder's.
    pub(crate) fn share(&self, sealed: &[Sealed], key: &UnsealKey) -> Result<Option<Share>, Error> {
        let mut holders = (1..=u8::MAX).zip(self.escrow.holders.iter().zip(sealed));
        let Some((number, (_, sealed))) =
            holders.find(|(_, it)| it.0.seal_key() == Ok(key.public()))
        else {
            return Ok(None);
        };
        let part = key.open(sealed, &self.hash().0);
        Ok(Some(Share {
            backup: self.id,
            number,
            part: part.map_err(|_| Error::Altered)?,
        }))
    }

    /// Passes over the shares of other backups.
    pub(crate) fn combine(&self, shares: &[Share]) -> Result<SecretKey, Error> {
        let own = shares.iter().filter(|share| share.backup == self.id);
        let own = BTreeMap::from_iter(own.map(|share| (share.number, &share.part)));
        let (given, needed) = (own.len(), usize::from(self.escrow.threshold.max(1)));
        if given < needed {
            return Err(Error::TooFewShares { given, needed });
        }
        let numbered = |(number, part): (u8, &SecretKey)| [&[number][..], part.expose()].concat();
        let own = Zeroizing::new(Vec::from_iter(own.into_iter().map(numbered).take(needed)));
        let key = Zeroizing::new(match &own[..] {
            [only] => only[1..].to_vec(),
            _ => Gf256::combine_bytes(&*own).map_err(|_| Error::WrongShares)?,
        });
        let key = key[..].try_into().map_err(|_| Error::WrongShares)?;
        Ok(SecretKey::from_bytes(key))
    }
}
