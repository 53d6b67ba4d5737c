//! Who a client is. Admitting, revoking and explaining all go through [`Caller::of`], so a name that
//! one of them takes means the same client to the others.

use std::{
    borrow::Cow,
    sync::{Arc, LazyLock, Mutex, OnceLock, Weak},
};

use rustls_pki_types::CertificateDer;
use serde::{Deserialize, Serialize};

use super::{
    Access, Caller, ClientCa, ClientId, Mappings, Policy, Scope, Tokens, UriScheme,
    pattern::split_uri, shared::Aside,
};
use crate::{
    error::{Code, Error, Reason},
    format::{Format, since_3, since_6},
    ids::{AppName, Hash, PublicKey},
};

const MAX_URI_BYTES: usize = 2048;
const SERIAL_PREFIX: &str = "serial:";

/// The one URI of a client's certificate.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ClientUri<'a> {
    /// Without `?secret=HASH`.
    pub name: &'a str,
    pub secret: Option<Hash>,
}

/// What a client's certificates say besides its name, by which it can be cut off too.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chain {
    /// The keys of the intermediates between it and its CA. By key, since a CA can have many certificates.
    #[serde(with = "since_3")]
    pub issuers: Vec<ClientId>,
    #[serde(with = "since_3")]
    pub serial: Option<ClientId>,
    /// Which of a named CA's anchors vouches for it. For any other CA, it marks a renewal.
    #[serde(with = "since_3")]
    pub anchor: Option<ClientId>,
    /// Which of the registry's roots signed it, after a login or a renewal.
    #[serde(with = "since_3")]
    pub root: Option<u32>,
    /// The key that had the registry certify it.
    #[serde(skip)]
    pub certifier: Option<PublicKey>,
    /// The same, once the sequencer can read it.
    #[serde(with = "since_6")]
    pub forwarded_certifier: Option<PublicKey>,
    /// The other URIs that its token's lists gave it.
    #[serde(skip)]
    pub aliases: Vec<ClientId>,
    /// The same in their place, once the sequencer can read them.
    #[serde(with = "crate::format::since_8")]
    pub forwarded_aliases: Vec<ClientId>,
    /// The CA as it was at the handshake. While it is the same, no mapping is matched again.
    #[serde(skip)]
    admitted_by: Aside<Option<Arc<ClientCa>>>,
    /// Likewise a later form of it, whose mappings were found to give the same app and access.
    #[serde(skip)]
    matched_by: Aside<LastMatch>,
}

/// Its address can't pass to another CA, or to a changed one, while this points there.
#[derive(Debug, Default)]
struct LastMatch(Mutex<Weak<ClientCa>>);

impl LastMatch {
    fn is(&self, ca: &Arc<ClientCa>) -> bool {
        (self.0.lock()).is_ok_and(|it| std::ptr::eq(it.as_ptr(), Arc::as_ptr(ca)))
    }

    fn set(&self, ca: &Arc<ClientCa>) {
        if let Ok(mut last) = self.0.lock() {
            *last = Arc::downgrade(ca);
        }
    }
}

/// A copy may be made into another caller, so it knows nothing.
impl Clone for LastMatch {
    fn clone(&self) -> Self {
        Self::default()
    }
}

pub(super) type KeyId = Aside<OnceLock<Option<ClientId>>>;

impl<'a> ClientUri<'a> {
    /// † A node admits only what an admin can name, in an argument or on a line of a list.
    pub fn parse(text: &'a str) -> Result<Self, &'static str> {
        let (name, secret) = split_uri(text).ok_or("its ?secret= is no master secret's hash")?;
        let is_scheme = |byte: u8| byte.is_ascii_alphanumeric() || b"+-.".contains(&byte);
        let scheme = name.split_once("://").map(|(scheme, _)| scheme);
        Err(if name.len() > MAX_URI_BYTES {
            "a client's URI is at most 2,048 bytes"
        } else if !name.bytes().all(|byte| byte.is_ascii_graphic()) {
            "a client's URI is printable ASCII, with no spaces or line ends"
        } else if name.contains(['*', '{', '}']) {
            "a client's URI is no pattern; `kedge ca add` replaces a CA's mappings"
        } else if name.contains([',', ';', '|', '"', '\'', '<', '>', '\\', '`'])
            || !scheme.is_some_and(|it| !it.is_empty() && it.bytes().all(is_scheme))
        {
            "a client's URI stands alone, with no quotes, commas or other columns"
        } else {
            return Ok(Self { name, secret });
        })
    }
}

impl Chain {
    /// Lets all that can cut it off travel with it, as far as servers of this format can read that.
    pub fn forward(&mut self, format: Format) {
        self.forwarded_certifier = self.certifier;
        if format >= Format::V8 {
            self.forwarded_aliases.append(&mut self.aliases);
        }
    }
}

impl Caller {
    /// Who has `uri` in a certificate from this CA, if its mappings admit it. It has no end yet.
    pub fn of(hash: Hash, ca: &Arc<ClientCa>, uri: ClientUri<'_>) -> Option<Self> {
        Self::naming(None, hash, ca, uri)
    }

    /// The same for a client whose login may have named an app. It can still turn out to be of another.
    pub fn naming(
        app: Option<&AppName>,
        hash: Hash,
        ca: &Arc<ClientCa>,
        uri: ClientUri<'_>,
    ) -> Option<Self> {
        let (app, instance, access) = ca.uris.name(uri.name, app)?;
        if ca.tokens().is_some() && !uri.name.split('/').all(Tokens::is_segment) {
            return None;
        }
        Some(Self {
            app,
            instance: instance.into(),
            may_write: access == Access::Write,
            role: access.role(),
            ca: hash,
            expires_ms: u64::MAX,
            secret: uri.secret,
            chain: Chain {
                admitted_by: Aside(Some(ca.clone())),
                ..Chain::default()
            },
        })
    }

    pub fn uri(&self) -> Cow<'_, str> {
        let Self { app, instance, .. } = self;
        match instance.contains("://") {
            true => instance.into(),
            false => format!("kedge://{app}/{instance}/{}", self.access()).into(),
        }
    }

    /// As it was at the handshake. Its CA's mappings may have changed since.
    pub fn access(&self) -> Access {
        Access::of(self.may_write, self.role.as_ref())
    }
}

impl Policy {
    /// Whom each listed CA, revoked or not, would make of `uri`, also by a choice of app.
    pub fn callers_with<'a>(&'a self, uri: ClientUri<'a>) -> impl Iterator<Item = Caller> {
        let cas = self.client_cas.iter().chain(&self.revoked_cas);
        cas.flat_map(move |(&hash, ca)| {
            let choices = ca.uris.mappings().choices(uri.name).map(Some);
            let apps = [None].into_iter().chain(choices);
            apps.filter_map(move |app| Caller::naming(app.as_ref(), hash, ca, uri))
        })
    }

    /// For a handshake. Before format 4 a serial number was revoked only in the app that its certificate had then.
    pub fn is_revoked_in_another_app(&self, caller: &Caller) -> bool {
        let is_mapped =
            (self.client_cas.get(&caller.ca)).is_some_and(|it| it.uris != UriScheme::Native);
        let Some(serial) = caller.chain.serial.filter(|_| is_mapped) else {
            return false;
        };
        // Those are asked at each request, which can tell the client why.
        let own = [Scope::App(caller.app.id()), Scope::Uris];
        let mut own = own.iter().filter_map(|it| self.revoked_clients.get(it));
        !own.any(|it| it.contains(serial)) && self.revoked_clients.has_client(serial)
    }

    /// The cluster's own client CAs that are trusted, and older than its newest root.
    /// `first` is the trust root's, which is needed only if `ca add` has given it mappings.
    pub fn earlier_own_cas(&self, first: Option<Hash>) -> Vec<Hash> {
        let Some((newest, earlier)) = self.custody.roots.later.split_last() else {
            return Vec::new();
        };
        let cas = self.client_cas.iter().filter(|&(&hash, ca)| {
            let is_own = ca.uris == UriScheme::Native
                || Some(hash) == first
                || earlier.iter().any(|it| it.client_ca == ca.der);
            is_own && ca.der != newest.client_ca
        });
        cas.map(|(&hash, _)| hash).collect()
    }

    /// What its CA's mappings give the caller now, unless that is known to be what its handshake did.
    pub(super) fn remapped(&self, caller: &Caller) -> Result<Option<Access>, Error> {
        let Some(ca) = self.client_cas.get(&caller.ca) else {
            return Ok(None);
        };
        let is_same = (caller.chain.admitted_by.0.as_ref()).is_some_and(|it| Arc::ptr_eq(it, ca));
        // † A root or key that was withdrawn may have been stolen.
        if !is_same && !ca.has_anchor_of(caller) {
            let why =
                "the key that vouched for this certificate is no longer trusted; get a new one";
            return Err(Error::new(Code::Forbidden, why));
        }
        if is_same || ca.uris == UriScheme::Native {
            return Ok(None);
        }
        // † Hosts control the timer that closes connections, so each request meets today's mappings.
        if caller.chain.matched_by.0.is(ca) {
            return Ok(None);
        }
        let uri = caller.uri();
        let named = ca.uris.name(&uri, Some(&caller.app)).map(|it| (it.0, it.2));
        let access = named.filter(|(app, _)| *app == caller.app);
        let unmapped = "its CA's mappings no longer give this certificate this app; connect again";
        let unmapped = || Error::new(Code::Forbidden, unmapped).because(Reason::Reconnect);
        let (_, access) = access.ok_or_else(unmapped)?;
        // † Only if nothing has changed for it, since it then goes by its handshake again.
        if (access == Access::Write, &access.role()) == (caller.may_write, &caller.role) {
            caller.chain.matched_by.0.set(ca);
        }
        Ok(Some(access))
    }

    pub(super) fn has_ended_renewal(&self, caller: &Caller) -> bool {
        (caller.chain.anchor).is_some_and(|it| it != self.custody.renewal_anchor())
            && (self.client_cas.get(&caller.ca)).is_some_and(|it| it.named.is_none())
    }

    /// † The nearest CA's mappings decide, also for a client that came in by its root before they did.
    pub(super) fn has_nearer_ca(&self, caller: &Caller) -> bool {
        let below = &caller.chain.issuers;
        let decides =
            |ca: &Arc<ClientCa>| ca.is_among(below) && ca.uris.grant(&caller.instance).is_some();
        !below.is_empty() && self.client_cas.values().any(decides)
    }

    /// † A revoked intermediate's clients must not come in by way of its root.
    pub(super) fn has_revoked_issuer(&self, caller: &Caller) -> bool {
        let issuers = &caller.chain.issuers;
        let is_issuer = |ca: &Arc<ClientCa>| ca.is_among(issuers);
        !issuers.is_empty() && self.revoked_cas.values().any(is_issuer)
    }
}

impl ClientCa {
    pub fn new(der: Vec<u8>, uris: UriScheme) -> Self {
        let key = KeyId::default();
        Self {
            der,
            uris,
            named: None,
            renewers: Vec::new(),
            key,
        }
    }

    pub fn key(&self) -> Option<ClientId> {
        *self.key.0.get_or_init(|| ClientId::of_ca(&self.der))
    }

    /// Whether one of these keys is its own, or in its bundle.
    fn is_among(&self, keys: &[ClientId]) -> bool {
        match &self.named {
            Some(named) => keys.iter().any(|it| named.anchors.contains_key(it)),
            None => self.key().is_some_and(|key| keys.contains(&key)),
        }
    }
}

impl ClientId {
    /// Stands for the key in a CA's certificate.
    pub fn of_ca(der: &[u8]) -> Option<Self> {
        let der = CertificateDer::from(der);
        let key = webpki::anchor_from_trusted_cert(&der).ok()?;
        Some(Self::of(&hex::encode(key.subject_public_key_info)))
    }

    pub fn is_serial_name(name: &str) -> bool {
        name.starts_with(SERIAL_PREFIX) && !name.contains("://")
    }

    /// The name under which a serial number is revoked, among its app's instances.
    pub fn serial_name(serial: &[u8]) -> String {
        let digits = hex::encode(serial);
        format!("{SERIAL_PREFIX}{}", digits.trim_start_matches('0'))
    }
}

impl UriScheme {
    pub fn mappings(&self) -> &Mappings {
        static NONE: LazyLock<Mappings> = LazyLock::new(Mappings::default);
        match self {
            Self::Mapped(mappings) => mappings,
            Self::Native => &NONE,
        }
    }

    /// The app, the instance, and what it may do.
    fn name<'a>(&self, uri: &'a str, app: Option<&AppName>) -> Option<(AppName, &'a str, Access)> {
        let native = Access::split_uri(uri);
        let Self::Mapped(mappings) = self else {
            return native;
        };
        let mapping = &mappings[mappings.deciding(uri, app)?];
        let app = mapping.app_of(uri)?;
        let given = match mapping.role_segment() {
            // With no role, it would read all of the app.
            Some(at) => Some(uri.split('/').nth(at)?.parse().ok()?),
            None => mapping.role.clone(),
        };
        // No mapping frees a certificate from the role that it names.
        let role = native.and_then(|(.., access)| access.role());
        let role = role.as_ref().or(given.as_ref());
        Some((app, uri, Access::of(mapping.may_write, role)))
    }

    pub fn grant(&self, uri: &str) -> Option<(AppName, Access)> {
        self.name(uri, None).map(|(app, _, access)| (app, access))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        policy::{PolicyChange, UriMapping},
        trust::TrustRoot,
    };

    #[test]
    fn a_change_of_others_mappings_costs_a_connected_client_one_search() {
        let mut policy = Policy::first(&TrustRoot::empty(Format::NEWEST));
        let mut list = Vec::new();
        let mut add = |policy: &mut Policy, service: &str| {
            list.push(UriMapping {
                pattern: format!("oidc://corp/{service}/*"),
                app: service.parse().ok(),
                may_write: true,
                role: None,
                is_choice: false,
            });
            let ca = ClientCa::new(Vec::new(), UriScheme::Mapped(list.clone().into()));
            policy.apply(PolicyChange::AddClientCa(ca));
        };
        add(&mut policy, "pay");
        let uri = ClientUri::parse("oidc://corp/pay/1").unwrap();
        let caller = policy.callers_with(uri).next().unwrap();
        for service in ["ops", "web"] {
            add(&mut policy, service);
            let searches = (0..3).filter(|_| policy.remapped(&caller).unwrap().is_some());
            assert_eq!(searches.count(), 1);
        }
    }
}
