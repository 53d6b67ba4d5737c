//! How a client gets a certificate from the registry: for a token, or for the one that it has.
//!
//! A key node only carries a *petition* and its *ruling*. Both are sealed between the client and the
//! registry, so no node sees a token, and none can issue anything. Only Vault's clients can't seal theirs.
//!
//! A client that is about to use its certificate can keep the connection, which saves it a handshake. It sends a [`Stay`]
//! with its plea, gets a [`WELCOME`] with the ruling, and goes on in [frames](crate::frames) after a [`Proof`].
//!
//! An [opening](crate::frames::datagram::opening) takes two trips fewer. Its hello [asks](key_offer) for the petition key, which comes
//! with the welcome. Its finish has the plea, the stay, a proof without a certificate, and frames. The [`Minute`] has that certificate.

use std::time::Duration;

use bytes::Bytes;
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

pub use crate::custody::RENEWABLE;
use crate::{
    bearer::TokenText,
    crypto::{BadSeal, Cipher, Sealed, SecretKey, Signed, Statement, UnsealKey},
    error::Error,
    ids::{AppName, Hash, Nonce, PublicKey, SealKey},
    policy::{Anchors, CaName, CopyDates},
    wire,
};

/// On a node's client port, with no client certificate. Each message follows its length, in four bytes.
pub const ALPN: &[u8] = b"kedge-login/1";
pub const MAX_TOKEN_BYTES: usize = 16 << 10;
/// How the reason begins for which every login fails once its issuer has a new key.
pub const NO_LISTED_KEY: &str = "no listed key";
/// A chain and a whole bundle fit.
pub const MAX_MESSAGE_BYTES: usize = 96 << 10;

/// A client's certificate starts this far in the past, for verifiers whose clocks are behind.
pub const BACKDATE: Duration = Duration::from_secs(24 * 60 * 60);

/// The title in the subject of a certificate that lasts [`with_leeway`].
pub const HAS_LEEWAY: &str = "with leeway";
/// X.520's attribute for a title.
pub const TITLE_OID: [u64; 4] = [2, 5, 4, 12];
/// X.520's attribute for a pseudonym. It holds the app that a certificate's login has named.
pub const NAMED_APP_OID: [u64; 4] = [2, 5, 4, 65];
/// X.520's attribute for a description. It holds a login's [aliases](crate::policy::Chain::aliases).
pub const ALIASES_OID: [u64; 4] = [2, 5, 4, 13];

/// How long a renewed certificate lasts from format 6. Its client renews within the extra half, so each use leaves it a whole lifetime.
pub fn with_leeway(lifetime: Duration) -> Duration {
    lifetime.saturating_add(Duration::from_secs(lifetime.as_secs().div_ceil(2)))
}

/// The reverse of [`with_leeway`], for whole seconds.
pub fn without_leeway(validity: Duration) -> Duration {
    validity - Duration::from_secs(validity.as_secs().div_ceil(3))
}

/// One byte. A node of release 0.4.0 closes the connection instead.
pub const WELCOME: u8 = 1;

const KEY_PREFIX: &[u8] = b"kedge-login/1 key ";
const BINDING: &[u8] = b"kedge petition";
const PROOF_LABEL: &[u8] = b"EXPORTER-kedge-login-proof-1";

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Petition {
    /// Asks for the key to which pleas are sealed.
    Key,
    Sealed {
        key: Sealed,
        plea: Bytes,
    },
    /// As `Key`, for the key of the [later root](crate::roots::signer_uri) with this signer.
    KeyOf(PublicKey),
    /// A node's own, for a caller on Vault's port. It asks for a [token](crate::bearer).
    LogIn {
        issuer: CaName,
        token: TokenText,
        /// The one that the caller means, if it says.
        app: Option<AppName>,
    },
    /// Likewise. The node repeats it until the view shows that this token has ended.
    LogOut(TokenText),
    /// Likewise, once the node's view has that end, at this epoch. It asks whether a rollback of the registry could still hide it.
    IsEndKept(crate::ended::Ending, crate::epoch::ForeignEpoch),
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Ruling {
    Key(Signed<PetitionKey>),
    Sealed {
        salt: Nonce,
        verdict: Bytes,
        /// For the node that carries it, which takes it out.
        minute: Option<Minute>,
    },
    /// Anyone's word, so the client tries another node.
    Unheard(Error),
    LoggedIn(Result<TokenText, Error>, Option<Minute>),
    /// The token is on its way to the leader.
    LoggingOut,
    EndKept(bool),
}

/// The protocols of the [hello](crate::hello) that a handshake with the new certificate would have had.
#[derive(Serialize, Deserialize)]
pub struct Stay(pub Vec<Vec<u8>>);

/// In place of the client's certificate and signature in a handshake.
#[derive(Serialize, Deserialize)]
pub struct Proof {
    /// Empty in an opening.
    pub certificate: Vec<u8>,
    /// As TLS numbers it.
    pub scheme: u16,
    /// Of [`Proof::to_sign`].
    pub signature: Vec<u8>,
}

/// What the audit trail is to say of a ruling.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Minute {
    Certified {
        app: AppName,
        instance: String,
        is_renewal: bool,
        /// That of a login, so that the node can serve its holder without another trip. It is no secret.
        #[serde(with = "crate::format::since_7")]
        certificate: Option<Bytes>,
    },
    Refused(String),
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct PetitionKey(pub SealKey);

impl Statement for PetitionKey {
    const LABEL: &'static str = "kedge petition key";
}

/// Not `Debug`, since it may hold a token.
#[derive(Clone, Serialize, Deserialize)]
pub enum Plea {
    LogIn {
        issuer: CaName,
        token: String,
        /// The SubjectPublicKeyInfo to certify.
        key: Vec<u8>,
        /// The hash of the only master secret from which the client takes keys.
        secret: Option<Hash>,
        /// The one that the client means, if it says.
        #[serde(with = "crate::format::since_7")]
        app: Option<AppName>,
        #[serde(with = "crate::format::since_7")]
        role: Option<crate::policy::RoleName>,
    },
    /// From the holder of a certificate.
    Signed {
        wish: Wish,
        chain: Vec<Bytes>,
        /// As TLS numbers it.
        scheme: u16,
        /// Of [`Wish::to_sign`].
        signature: Vec<u8>,
    },
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Wish {
    Renew,
    /// Replaces the roots of a bundle, or the keys of a token issuer, with those in this file.
    Publish {
        ca: CaName,
        file: String,
        /// When the file was read, so that a plea that is held can't replace a later one. Without `copy`, less its age.
        as_of_ms: u64,
        /// A keeper that tells this can get [`Verdict::Awaited`].
        #[serde(with = "crate::format::since_8")]
        copy: Option<CopyDates>,
        /// Its last plea had the same file, and was answered. So none of its earlier ones can still be taken.
        #[serde(with = "crate::format::since_8")]
        is_repeat: bool,
    },
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Verdict {
    Certificate(Bytes),
    /// The registry lists just these anchors.
    Listed,
    /// It has taken them, and the plea must be repeated.
    Taken,
    /// Format 8's. It lists them, but the plea must be repeated until that is safe.
    Awaited,
}

/// A keeper's new anchors, which a replica has verified.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Publication {
    pub keeper: crate::policy::Caller,
    pub ca: Hash,
    pub anchors: Anchors,
    pub as_of_ms: u64,
    #[serde(with = "crate::format::since_8")]
    pub copy: CopyDates,
}

/// The key of one petition and its ruling.
pub struct Envelope(SecretKey);

impl Wish {
    /// † It covers the envelope, so a signature serves no other petition.
    pub fn to_sign(&self, envelope: &Envelope) -> Vec<u8> {
        let challenge = envelope.0.subkey("kedge petition challenge", &[]);
        let hash = Hash::of("kedge wish", &(challenge.expose(), self));
        [BINDING, &hash.0].concat()
    }
}

impl Proof {
    /// `export` is the connection's TLS exporter, which takes a buffer, a label and a context. So the signature serves on
    /// no other connection. Its `subject` is the certificate, or in an opening the petition for it.
    pub fn to_sign<'a, E>(
        subject: &'a [u8],
        export: impl FnOnce([u8; 32], &'a [u8], &'a [u8]) -> Result<[u8; 32], E>,
    ) -> Result<Vec<u8>, E> {
        Ok([PROOF_LABEL, &export([0; 32], PROOF_LABEL, subject)?].concat())
    }
}

impl Envelope {
    pub fn new(rng: &mut impl CryptoRng) -> Self {
        Self(SecretKey::random(rng))
    }

    /// Once only.
    pub fn seal_plea(
        &self,
        plea: &Plea,
        to: &PetitionKey,
        rng: &mut impl CryptoRng,
    ) -> Result<Petition, BadSeal> {
        Ok(Petition::Sealed {
            key: Sealed::new(&self.0, &to.0, BINDING, rng)?,
            plea: seal(&self.0, plea),
        })
    }

    pub fn open_plea(key: &Sealed, plea: &[u8], own: &UnsealKey) -> Option<(Self, Plea)> {
        let key = own.open(key, BINDING).ok()?;
        let plain = Zeroizing::new(Cipher::new(&key).open(0, BINDING, plea.into())?);
        Some((Self(key), wire::decode(&plain).ok()?))
    }

    /// A host can replay a petition, so each ruling has a key of its own.
    pub fn seal_verdict(
        &self,
        verdict: &Result<Verdict, Error>,
        minute: Option<Minute>,
        rng: &mut impl CryptoRng,
    ) -> Ruling {
        let salt = Nonce::random(rng);
        let verdict = seal(&self.ruling_key(&salt), verdict);
        Ruling::Sealed {
            salt,
            verdict,
            minute,
        }
    }

    pub fn open_verdict(&self, salt: &Nonce, verdict: &[u8]) -> Option<Result<Verdict, Error>> {
        let plain = Cipher::new(&self.ruling_key(salt)).open(0, BINDING, verdict.into())?;
        wire::decode(&plain).ok()
    }

    fn ruling_key(&self, salt: &Nonce) -> SecretKey {
        self.0.subkey("kedge ruling", &salt.0)
    }
}

fn seal(key: &SecretKey, value: &impl Serialize) -> Bytes {
    let mut bytes = wire::encode(value);
    Cipher::new(key).seal(0, BINDING, &mut bytes, 0);
    bytes.into()
}

/// Among a hello's protocols, it asks for the petition key of the first root, or of the later one with this signer.
pub fn key_offer(signer: Option<PublicKey>) -> Vec<u8> {
    [KEY_PREFIX, &wire::encode(&signer)].concat()
}

pub fn key_asked<'a>(mut protocols: impl Iterator<Item = &'a [u8]>) -> Option<Petition> {
    let signer = protocols.find_map(|it| wire::decode(it.strip_prefix(KEY_PREFIX)?).ok());
    signer.map(Petition::for_key)
}

impl Petition {
    pub fn for_key(signer: Option<PublicKey>) -> Self {
        signer.map_or(Self::Key, Self::KeyOf)
    }
}

/// A message as it travels between a client and a node.
pub fn framed(message: &impl Serialize) -> Vec<u8> {
    let bytes = wire::encode(message);
    [&(bytes.len() as u32).to_be_bytes()[..], &bytes].concat()
}
