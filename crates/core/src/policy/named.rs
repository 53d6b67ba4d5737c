//! A CA that goes by a name, and whose keys change: a bundle of roots, or an issuer of tokens.
//!
//! A token's claims are made into a URI, so that its client is mapped and revoked like any other.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    sync::Arc,
};

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use serde::{Deserialize, Serialize};

use super::{
    Bond, Caller, ClientCa, ClientId, CopyDates, Heard, KeyHistory, Policy, SetId, UriMapping,
    UriScheme,
};
use crate::{
    format::since_6,
    ids::{AppName, Hash},
    wire,
};

/// It has the form of an app's name.
pub type CaName = AppName;

/// Roots in DER, or an issuer's keys as JWKs, each by the id of its key.
pub type Anchors = BTreeMap<ClientId, Vec<u8>>;

pub const MAX_ANCHORS: usize = 32;
pub(super) const MAX_URIS_A_TOKEN: usize = 1024;
pub const MAX_ANCHOR_BYTES: usize = 48 << 10;
/// † No claim can add a segment, and so pass for another client.
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC
    .remove(b'-')
    .remove(b'.')
    .remove(b'_')
    .remove(b':')
    .remove(b'@');

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Named {
    pub name: CaName,
    pub anchors: Anchors,
    /// By the clock of whoever last set them.
    pub as_of_ms: u64,
    /// A pattern for the URIs of the clients that may replace them.
    pub keeper: Option<String>,
    pub tokens: Option<Tokens>,
    /// The other listings of its `iss` with which it has had a key in common. The registry adds to it.
    #[serde(with = "since_6")]
    pub twins: BTreeSet<Hash>,
    /// The other listings that had its `iss` when it was added, unless the admins called it another issuer.
    #[serde(with = "since_6")]
    pub presumed_twins: BTreeSet<Hash>,
    /// Only in an order: the admins call it another issuer than any listing with its `iss`, also one that comes meanwhile.
    #[serde(with = "crate::format::since_7")]
    pub is_separate: bool,
    /// What else its keeper must show.
    #[serde(with = "crate::format::since_8")]
    pub bond: Option<Bond>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tokens {
    pub issuer: String,
    pub audience: String,
    /// The URI has one segment for each: a claim's name, or a JSON pointer.
    pub claims: Vec<String>,
    /// Of the certificates that logins get.
    pub lifetime_seconds: u32,
}

impl Tokens {
    /// The URIs of a token of this issuer: one, or one for each element of a claim that is a list.
    /// `segments_of` gives a claim's values as a URI has them.
    pub fn uris(
        &self,
        issuer: &CaName,
        segments_of: impl Fn(&str) -> Result<Vec<String>, String>,
    ) -> Result<Vec<String>, String> {
        self.at_most(MAX_URIS_A_TOKEN, issuer, segments_of)
    }

    pub(super) fn at_most(
        &self,
        most: usize,
        issuer: &CaName,
        segments_of: impl Fn(&str) -> Result<Vec<String>, String>,
    ) -> Result<Vec<String>, String> {
        let mut uris = vec![uri_prefix(issuer)];
        for claim in &self.claims {
            let segments = segments_of(claim)?;
            if uris.len() * segments.len() > most {
                return Err(format!("the token's lists give it over {most} names"));
            }
            let longer =
                |uri: &String| Vec::from_iter(segments.iter().map(|it| format!("{uri}/{it}")));
            uris = uris.iter().flat_map(longer).collect();
        }
        Ok(uris)
    }

    pub fn segment(claim: &str) -> String {
        utf8_percent_encode(claim, ESCAPED).to_string()
    }

    /// Whether some claim is written so.
    pub fn is_segment(text: &str) -> bool {
        (percent_decode_str(text).decode_utf8()).is_ok_and(|claim| Self::segment(&claim) == text)
    }
}

impl ClientCa {
    /// † Its hash covers what its clients' URIs mean, so no certificate outlives that meaning.
    pub fn named(named: Named, mappings: Vec<UriMapping>) -> Self {
        let meaning = (named.tokens.as_ref()).map(|it| (&it.issuer, &it.audience, &it.claims));
        let id = wire::encode(&("kedge named CA", &named.name, meaning));
        let mut ca = Self::new(id, UriScheme::Mapped(mappings.into()));
        ca.named = Some(named.into());
        ca
    }

    pub fn renews(&self) -> bool {
        !self.renewers.is_empty()
    }

    pub fn tokens(&self) -> Option<&Tokens> {
        self.named.as_ref()?.tokens.as_ref()
    }

    /// The certificates from which its clients' chains start.
    pub fn roots(&self) -> impl Iterator<Item = (Option<ClientId>, &[u8])> {
        let bundle = self.named.iter().filter(|it| it.tokens.is_none());
        let bundle = bundle.flat_map(|it| &it.anchors);
        let single = self.named.is_none().then_some((None, &self.der[..]));
        (bundle.map(|(&id, der)| (Some(id), &der[..]))).chain(single)
    }

    /// Whether the two differ in what an admin chooses.
    pub fn differs_from(&self, other: &Self) -> bool {
        let undated = |ca: &Self| {
            ca.named.clone().map(|it| Named {
                as_of_ms: 0,
                twins: BTreeSet::new(),
                is_separate: false,
                bond: it.bond.map(|it| Bond {
                    history: Default::default(),
                    ..it
                }),
                ..*it
            })
        };
        (&self.uris, &self.renewers) != (&other.uris, &other.renewers)
            || undated(self) != undated(other)
    }

    pub(super) fn has_anchor_of(&self, caller: &Caller) -> bool {
        match (&self.named, caller.chain.anchor) {
            (Some(named), anchor) => anchor.is_some_and(|id| named.anchors.contains_key(&id)),
            (None, anchor) => anchor.is_none() || self.renews(),
        }
    }
}

impl Named {
    /// By its URI alone, as the log judges before format 8. See [`Policy::check_keeper`].
    pub fn is_kept_by(&self, caller: &Caller) -> bool {
        (self.keeper.as_ref()).is_some_and(|it| super::pattern::matches(it, &caller.uri()))
    }

    /// From format 8, whether hearing its keeper would change its bond. A restored listing may have no bond yet.
    pub fn awaits_keeper(&self) -> bool {
        self.bond
            .as_ref()
            .is_none_or(|it| it.is_vacant || it.history.is_unconfirmed)
    }

    pub(super) fn first_history(&self) -> KeyHistory {
        KeyHistory::since(
            self.as_of_ms,
            self.keeper.is_none().then(|| SetId::of(&self.anchors)),
        )
    }

    /// The same, if it is about the keys that are listed now.
    pub fn still<'a>(&self, heard: Option<&'a Heard>) -> Option<&'a Heard> {
        heard.filter(|it| it.keys == SetId::of(&self.anchors))
    }

    /// Whether its keys give way to those of a keeper's copy, which was read at `as_of_ms`.
    pub fn is_older_than(&self, as_of_ms: u64, copy: CopyDates, heard: Option<&Heard>) -> bool {
        // † A publication that was held must not undo a later one, also if that found its keys listed.
        let last_ms = self.still(heard).map_or(0, |it| it.as_of_ms);
        as_of_ms > self.as_of_ms.max(last_ms) && !copy.is_before(self.dates(heard))
    }

    /// Takes a keeper's keys, which may be the same. Returns what is then known of them.
    pub fn take(
        &mut self,
        anchors: &Anchors,
        as_of_ms: u64,
        copy: CopyDates,
        heard: Option<&Heard>,
    ) -> Heard {
        let (last, keys) = (self.dates(heard), SetId::of(anchors));
        if *anchors == self.anchors {
            let as_of_ms = self.still(heard).map_or(0, |it| it.as_of_ms).max(as_of_ms);
            // † Or an older copy could replace the admins' keys, although the keeper has had those.
            let copy = last.or_later(copy);
            // † Only the bond outlasts a restore or a recovery.
            if let Some(bond) = self.bond.as_mut().filter(|it| it.history.is_unconfirmed) {
                (bond.history.dates, bond.history.is_unconfirmed) = (copy, false);
            }
            return Heard {
                keys,
                as_of_ms,
                copy,
            };
        }
        if let Some(bond) = &mut self.bond {
            (bond.history).on_publication(SetId::of(&self.anchors), last, copy);
        }
        (self.anchors, self.as_of_ms) = (anchors.clone(), as_of_ms);
        Heard {
            keys,
            as_of_ms,
            copy,
        }
    }

    fn dates(&self, heard: Option<&Heard>) -> CopyDates {
        let listed = self.bond.as_ref().map(|it| it.history.dates);
        let heard = self.still(heard).map(|it| it.copy);
        listed
            .unwrap_or_default()
            .or_later(heard.unwrap_or_default())
    }
}

impl Policy {
    /// The named CAs, trusted and then revoked.
    pub fn listings(&self) -> impl Iterator<Item = (Hash, &Named)> {
        let cas = self.client_cas.iter().chain(&self.revoked_cas);
        cas.filter_map(|(&hash, ca)| Some((hash, ca.named.as_deref()?)))
    }

    /// The trusted CA of this name.
    pub fn ca_named(&self, name: &CaName) -> Option<(Hash, &Arc<ClientCa>)> {
        let is_it = |ca: &ClientCa| ca.named.as_ref().is_some_and(|it| it.name == *name);
        (self.client_cas.iter()).find_map(|(&hash, ca)| is_it(ca).then_some((hash, ca)))
    }
}

/// How the URI of each client of this issuer starts.
pub fn uri_prefix(issuer: &CaName) -> String {
    format!("oidc://{issuer}")
}

pub fn check_anchors(anchors: &Anchors) -> Result<(), &'static str> {
    let bytes: usize = anchors.values().map(Vec::len).sum();
    let fits = (1..=MAX_ANCHORS).contains(&anchors.len()) && bytes <= MAX_ANCHOR_BYTES;
    fits.then_some(())
        .ok_or("a CA has 1 to 32 roots or keys, of 48 KiB in all")
}

/// All that an order for it would set.
impl fmt::Display for ClientCa {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "client CA {} for {}",
            Hash::of_bytes(&self.der),
            self.uris
        )?;
        f.write_str(if self.renews() { ", with renewals" } else { "" })?;
        self.named.iter().try_for_each(|it| it.fmt(f))
    }
}

/// As it follows its CA's hash.
impl fmt::Display for Named {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            name,
            anchors,
            keeper,
            tokens,
            presumed_twins,
            is_separate,
            bond,
            ..
        } = self;
        write!(f, ", named {name}, with the keys")?;
        (anchors.values()).try_for_each(|it| write!(f, " {:.16}", Hash::of_bytes(it)))?;
        if let Some(Tokens {
            issuer,
            audience,
            claims,
            lifetime_seconds,
        }) = tokens
        {
            write!(
                f,
                ", for tokens from {issuer:?} to {audience:?} by their claims {claims:?}"
            )?;
            write!(f, ", with certificates for {lifetime_seconds} s")?;
        }
        (presumed_twins.iter()).try_for_each(|it| write!(f, ", as the same issuer as {it:.16}"))?;
        f.write_str(if *is_separate {
            ", as a separate issuer"
        } else {
            ""
        })?;
        keeper
            .iter()
            .try_for_each(|it| write!(f, ", whose keys {it:?} may replace"))?;
        bond.iter().try_for_each(|it| write!(f, ", as {it}"))
    }
}
