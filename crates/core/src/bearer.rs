//! The tokens with which Vault's clients call key nodes. A revoked node knows the master secret, so only the registry signs them.
//!
//! A token says who logged in, as a certificate would. What that client may do is judged anew at each request.

use std::{fmt, time::Duration};

use base64::{Engine as _, prelude::BASE64_URL_SAFE_NO_PAD};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::{
    crypto::{Signed, Statement},
    ended::{Ending, MAX_A_MINUTE, Series, TokenId},
    error::{Code, Error},
    format::Format,
    ids::{AppName, ClusterId, Hash, PublicKey},
    policy::{Caller, ClientId, ClientUri, Subject, VaultTerms},
    trust::TrustRoot,
    view::View,
    wire,
};

pub const LONGEST_LIFETIME: Duration = Duration::from_secs(60 * 60);
const PREFIX: &str = "kedge-1.";

pub const CLOSED: &str = "Vault's port is closed; the admins can run `kedge vault open`";

/// What the registry signs.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bearer {
    pub id: TokenId,
    pub series: Series,
    /// The number of the registry's root that signed it.
    pub root: u32,
    /// The issuer, and its key that vouched for the client.
    pub ca: Hash,
    pub anchor: ClientId,
    pub uri: String,
    pub app: AppName,
    pub secret: Option<Hash>,
    /// In cluster time.
    pub issued_s: u64,
    pub ends_s: u64,
    /// As in a certificate's [`Chain`](crate::policy::Chain).
    #[serde(with = "crate::format::since_8")]
    pub aliases: Vec<ClientId>,
}

impl Statement for Bearer {
    const LABEL: &'static str = "kedge bearer token";
}

/// A token's text: wiped on drop, and hidden from `Debug`.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "String", into = "String")]
pub struct TokenText(Zeroizing<String>);

/// Whose signatures count, besides those of the view's later roots.
#[derive(Clone, Copy)]
pub struct Signers {
    cluster: ClusterId,
    first: Option<PublicKey>,
}

impl Signers {
    pub fn of(trust: &TrustRoot) -> Self {
        Self {
            cluster: trust.cluster(),
            // As for certificates: before that, every admin had the first root.
            first: (trust.charter.format.has_custody()).then_some(trust.registry),
        }
    }

    pub fn key_of(&self, root: u32, view: &View) -> Option<PublicKey> {
        let mut later = view.policy.custody.roots.signers();
        match root {
            0 => self.first,
            _ => later.find(|it| it.0 == root).map(|it| it.1),
        }
    }

    /// Checks only that the registry has signed it.
    pub fn read(&self, text: &str, view: &View) -> Result<Bearer, Error> {
        let read = || {
            let bytes = BASE64_URL_SAFE_NO_PAD.decode(text.strip_prefix(PREFIX)?);
            let signed: Signed<Bearer> = wire::decode(&bytes.ok()?).ok()?;
            let key = self.key_of(signed.unverified().root, view)?;
            // † No key node can make one.
            signed.verify(&key, &self.cluster).ok().cloned()
        };
        read().ok_or_else(|| invalid_token("this cluster has not issued it"))
    }
}

impl Bearer {
    /// Who its holder is by today's mappings. [`View::authorize`] says whether that client may ask.
    pub fn caller(&self, view: &View) -> Result<Caller, Error> {
        let ca = view.policy.client_cas.get(&self.ca);
        // † A key that was withdrawn may have been stolen.
        let ca = ca.filter(|it| {
            it.named
                .iter()
                .any(|it| it.anchors.contains_key(&self.anchor))
        });
        let ca =
            ca.ok_or_else(|| invalid_token("its issuer, or that one's key, is no longer trusted"))?;
        let caller = (ClientUri::parse(&self.uri).ok())
            .and_then(|it| Caller::naming(Some(&self.app), self.ca, ca, it));
        // † Another app has other secrets under the same names.
        let caller = caller.filter(|it| it.app == self.app);
        let mut caller =
            caller.ok_or_else(|| invalid_token("no mapping gives it its app any more"))?;
        (caller.expires_ms, caller.secret) = (self.ends_s.saturating_mul(1000), self.secret);
        (caller.chain.anchor, caller.chain.root) = (Some(self.anchor), Some(self.root));
        caller.chain.aliases.clone_from(&self.aliases);
        Ok(caller)
    }

    /// Fails if something has ended the token before its time.
    pub fn check(&self, view: &View) -> Result<(), Error> {
        // † Only the present series' ended tokens are known.
        if view.token_series() != Some(self.series) {
            return Err(invalid_token(
                "`kedge vault close`, a recovery or a correction of the time has ended it",
            ));
        }
        // † Its holder has been told that it is worthless.
        match view.ended_tokens.has(&self.ending()) {
            true => Err(invalid_token("it has ended")),
            false => Ok(()),
        }
    }

    pub fn ending(&self) -> Ending {
        Ending {
            series: self.series,
            minute: self.ends_s.div_ceil(60),
            app: self.app.id(),
            id: self.id,
        }
    }
}

impl View {
    /// `None` while Vault's port is closed.
    pub fn vault_terms(&self) -> Option<&VaultTerms> {
        // † It is closed until the admins' threshold opens it, and once one of them closes it.
        let is_closed = self.policy.is_revoked(&Subject::VaultPort);
        self.policy.vault.as_ref().filter(|_| !is_closed)
    }

    /// A new series ends a token too, since none comes back.
    pub fn has_ended(&self, token: &Ending) -> bool {
        self.ended_tokens.has(token) || self.token_series() != Some(token.series)
    }

    /// The last epoch that did more than end tokens. Leases and stands go by it, since only Vault's port takes tokens.
    pub fn decisive_epoch(&self) -> u64 {
        let lull = self.ended_tokens.lull;
        // † Any other change ends the lull.
        match lull.last == self.epoch {
            true => lull.first,
            false => self.epoch,
        }
    }

    /// See [`Endings::share`](crate::ended::Endings::share).
    pub fn share_of_endings(&self) -> usize {
        match self.format >= Format::V8 {
            true => (MAX_A_MINUTE / self.policy.apps.len().max(1)).max(1),
            false => 0,
        }
    }

    pub fn has_room_to_end(&self, token: &Ending) -> bool {
        (self.ended_tokens).has_room_for(token, self.share_of_endings())
    }

    /// That of the tokens which count now.
    pub fn token_series(&self) -> Option<Series> {
        self.vault_terms()?;
        let opened = self.policy.standings.get(&Subject::VaultPort);
        // † A recovery may forget which tokens have ended, and a corrected time would prolong them.
        let past = (opened, self.era, &self.policy.time_corrections);
        let series = Hash::of("kedge token series", &past);
        // † Recoveries that know nothing of each other may begin one era.
        let anew = (self.last_recovery).map(|it| Hash::of("kedge token series", &(series, it)));
        Some(anew.unwrap_or(series).truncated())
    }
}

/// Vault Agent logs in again when it reads these words.
pub fn invalid_token(why: &str) -> Error {
    let why = format!("permission denied: invalid token: {why}");
    Error::new(Code::Forbidden, why)
}

impl TokenText {
    pub fn of(signed: &Signed<Bearer>) -> Self {
        let text = BASE64_URL_SAFE_NO_PAD.encode(wire::encode(signed));
        format!("{PREFIX}{text}").into()
    }

    /// Its time tells nothing of this one.
    pub fn is(&self, other: &str) -> bool {
        blake3::hash(self.0.as_bytes()) == blake3::hash(other.as_bytes())
    }

    pub fn expose(&self) -> &str {
        &self.0
    }
}

impl From<String> for TokenText {
    fn from(text: String) -> Self {
        Self(text.into())
    }
}

impl From<TokenText> for String {
    fn from(text: TokenText) -> Self {
        text.expose().into()
    }
}

impl fmt::Debug for TokenText {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("TokenText(..)")
    }
}
