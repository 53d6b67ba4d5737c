//! From a client's certificates to who it is. Whether it may ask is the policy's question.

use std::{sync::Arc, time::Duration};

use base64::{Engine, prelude::BASE64_STANDARD};
use kedge_core::{
    ids::{AppName, Hash, PublicKey},
    login::{ALIASES_OID, NAMED_APP_OID, RENEWABLE},
    policy::{Caller, ClientCa, ClientId, ClientUri, Policy},
};
use rustls::{
    CertificateError, SignatureScheme,
    crypto::WebPkiSupportedAlgorithms,
    pki_types::{CertificateDer, SignatureVerificationAlgorithm, UnixTime},
};
use webpki::{EndEntityCert, KeyUsage, anchor_from_trusted_cert};
use x509_parser::{oid_registry::Oid, parse_x509_certificate, time::ASN1Time, x509::X509Name};

use crate::checked::Remembering;

/// Cluster time trails by a second or so, and a certificate may be used as soon as it is issued.
const EARLY_USE_MS: u64 = 60_000;
/// Each order of the certificates that share a name is a path to try, on a thread that serves others.
const MAX_INTERMEDIATES: usize = 16;
const MAX_OF_ONE_NAME: usize = 3;

/// Why the registry issued a certificate, as its subject says.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Grounds {
    /// For a token of this CA, signed by this key.
    Token(Hash, ClientId),
    /// With the [mark](kedge_core::custody::Custody::renewal_mark) of its time.
    Renewal(Hash, Option<ClientId>),
}

impl Grounds {
    /// The subject's organization and its unit.
    pub fn to_subject(self) -> [String; 2] {
        match self {
            Self::Token(ca, key) => [ca.to_string(), hex::encode(key.0)],
            Self::Renewal(ca, _) => [ca.to_string(), RENEWABLE.into()],
        }
    }

    /// The subject's state or province, which nothing else uses.
    pub fn mark(self) -> Option<String> {
        match self {
            Self::Renewal(_, mark) => mark.map(|it| hex::encode(it.0)),
            Self::Token(..) => None,
        }
    }

    fn of_subject(subject: &X509Name<'_>) -> Option<Self> {
        let ca = subject
            .iter_organization()
            .next()?
            .as_str()
            .ok()?
            .parse()
            .ok()?;
        let id = |text: &str| hex::FromHex::from_hex(text).ok().map(ClientId);
        let mark = (subject.iter_state_or_province()).find_map(|it| id(it.as_str().ok()?));
        Some(
            match subject.iter_organizational_unit().next()?.as_str().ok()? {
                RENEWABLE => Self::Renewal(ca, mark),
                key => Self::Token(ca, id(key)?),
            },
        )
    }

    /// † The registry's signature counts only where the admins have allowed logins or renewals.
    fn roots<'a>(self, policy: &'a Policy, registry_ca: &'a [u8]) -> Vec<Root<'a>> {
        let (Self::Token(hash, _) | Self::Renewal(hash, _)) = self;
        let Some(ca) = policy.client_cas.get(&hash) else {
            return Vec::new();
        };
        let root = |anchor, der| (hash, ca, (Some(anchor), der));
        match self {
            Self::Token(_, key) => {
                let issuer = ca.named.as_ref().filter(|it| it.tokens.is_some());
                let is_listed = issuer.is_some_and(|it| it.anchors.contains_key(&key));
                let cas = policy
                    .custody
                    .roots
                    .node_cas(registry_ca)
                    .filter(|_| is_listed);
                cas.map(|(_, der)| root(key, der)).collect()
            }
            // † Or `ca renewals on` would bring back what `off` has ended.
            Self::Renewal(_, mark) if mark != policy.custody.renewal_mark => Vec::new(),
            Self::Renewal(..) => {
                let anchor = policy.custody.renewal_anchor();
                // The newest root renews, also for a CA that was revoked when that root was made.
                let roots = policy.custody.roots.node_cas(registry_ca);
                let later = roots.filter(|it| it.0 > 0 && ca.renews()).map(|it| it.1);
                let renewers = ca.renewers.iter().map(Vec::as_slice).chain(later);
                renewers.map(|der| root(anchor, der)).collect()
            }
        }
    }
}

/// The key that had the registry issue a certificate is its subject's locality.
pub fn certifier_in(subject: &X509Name<'_>) -> Option<PublicKey> {
    (subject.iter_locality()).find_map(|it| it.as_str().ok()?.parse().ok())
}

fn text_in<'a>(subject: &'a X509Name<'_>, oid: [u64; 4]) -> Option<&'a str> {
    let is_it = |it: &Oid<'_>| it.iter().is_some_and(|it| it.eq(oid));
    let attribute = subject.iter_attributes().find(|it| is_it(it.attr_type()))?;
    attribute.as_str().ok()
}

pub fn aliases_as_text(aliases: &[ClientId]) -> String {
    BASE64_STANDARD.encode(Vec::from_iter(aliases.iter().flat_map(|it| it.0)))
}

/// Other CAs put anything there.
fn aliases_in(subject: &X509Name<'_>) -> Option<Vec<ClientId>> {
    let bytes = BASE64_STANDARD
        .decode(text_in(subject, ALIASES_OID)?)
        .ok()?;
    Some(bytes.as_chunks().0.iter().map(|it| ClientId(*it)).collect())
}

/// A listed CA with its hash, and one certificate from which its chains start, with that anchor's id.
type Root<'a> = (Hash, &'a Arc<ClientCa>, (Option<ClientId>, &'a [u8]));

pub fn has_signed(
    leaf: &CertificateDer<'_>,
    scheme: SignatureScheme,
    message: &[u8],
    signature: &[u8],
    supported: &WebPkiSupportedAlgorithms,
) -> bool {
    let of_scheme = supported.mapping.iter().filter(|it| it.0 == scheme);
    let mut algorithms = of_scheme.flat_map(|it| it.1);
    EndEntityCert::try_from(leaf).is_ok_and(|leaf| {
        algorithms.any(|it| leaf.verify_signature(*it, message, signature).is_ok())
    })
}

/// `registry_ca` is [`TrustRoot::ca_for_clients`](kedge_core::trust::TrustRoot::ca_for_clients).
pub fn identify(
    (policy, registry_ca): (&Policy, &[u8]),
    leaf: &CertificateDer<'_>,
    intermediates: &[CertificateDer<'_>],
    time_ms: u64,
    algorithms: &[&dyn SignatureVerificationAlgorithm],
) -> Result<Caller, CertificateError> {
    let remembering = Vec::from_iter(algorithms.iter().copied().map(Remembering));
    let algorithms = &Vec::from_iter(remembering.iter().map(|it| it as _))[..];
    let terms = Terms::of(leaf)?;
    let issuer_names = issuer_names(&terms, intermediates)?;
    let time_ms = terms
        .starts_ms
        .clamp(time_ms, time_ms.saturating_add(EARLY_USE_MS));
    let leaf = EndEntityCert::try_from(leaf).map_err(|_| CertificateError::BadEncoding)?;
    // With several URIs it would be unclear which one a revocation names.
    let mut uris = leaf.valid_uri_names();
    let uri = uris.next().filter(|_| uris.next().is_none());
    let uri = uri.and_then(|uri| ClientUri::parse(uri).ok());
    let (mut admitted, mut failure) = (Vec::new(), CertificateError::UnknownIssuer);
    let online = terms
        .grounds
        .map_or(Vec::new(), |it| it.roots(policy, registry_ca));
    let listed = policy.client_cas.iter();
    let listed = listed.flat_map(|(&hash, ca)| ca.roots().map(move |root| (hash, ca, root)));
    for (hash, ca, (anchor_id, root)) in online.into_iter().chain(listed) {
        let ca_der = CertificateDer::from(root);
        let Ok(anchor) = anchor_from_trusted_cert(&ca_der) else {
            continue;
        };
        // The registry may have dated a renewal by a time that the admins have since set back.
        let is_renewal = anchor_id == Some(policy.custody.renewal_anchor());
        let time_ms = time_ms.max(if is_renewal { terms.starts_ms } else { 0 });
        let time = UnixTime::since_unix_epoch(Duration::from_millis(time_ms));
        if !issuer_names.iter().any(|it| it.ends_with(&anchor.subject)) {
            continue;
        }
        let (anchors, usage) = ([anchor], KeyUsage::client_auth());
        let path = match leaf.verify_for_usage(
            algorithms,
            &anchors,
            intermediates,
            time,
            usage,
            None,
            None,
        ) {
            Ok(path) => path,
            Err(webpki::Error::UnknownIssuer) => continue,
            Err(
                error @ (webpki::Error::MaximumPathBuildCallsExceeded
                | webpki::Error::MaximumSignatureChecksExceeded),
            ) => return Err(certificate_error(error)),
            Err(error) => {
                failure = certificate_error(error);
                continue;
            }
        };
        // Another CA's keeper may have published a damaged copy of this root.
        let Ok(ca_terms) = Terms::of(root) else {
            continue;
        };
        let mut expires_ms = terms.ends_ms.min(ca_terms.ends_ms);
        // The library ignores key usage, and the path length of the CA that it trusts.
        let mut is_allowed = terms.may_sign
            && path.intermediate_certificates().count() <= ca_terms.max_intermediates;
        for intermediate in path.intermediate_certificates() {
            let terms = Terms::of(&intermediate.der())?;
            expires_ms = expires_ms.min(terms.ends_ms);
            is_allowed &= terms.may_certify;
        }
        if !is_allowed {
            failure = CertificateError::InvalidPurpose;
            continue;
        }
        let named = terms.named_app.as_ref().filter(|_| ca.tokens().is_some());
        let caller = uri.and_then(|uri| Caller::naming(named, hash, ca, uri));
        // † Once its choice is gone, a later mapping must not give it another app's secrets under the same names.
        let Some(mut caller) = caller.filter(|it| named.is_none_or(|app| *app == it.app)) else {
            failure = CertificateError::ApplicationVerificationFailure;
            continue;
        };
        if expires_ms < time_ms {
            failure = CertificateError::Expired;
            continue;
        }
        let issuers = path.intermediate_certificates();
        caller.chain.issuers = issuers
            .filter_map(|it| ClientId::of_ca(&it.der()))
            .collect();
        caller.chain.serial = Some(ClientId::of(&ClientId::serial_name(leaf.serial())));
        caller.chain.certifier = terms.certifier;
        if ca.tokens().is_some() {
            caller.chain.aliases.clone_from(&terms.aliases);
        }
        // A bundle's root goes by its key, under whichever name it vouched.
        let is_bundled = ca.named.is_some() && ca.tokens().is_none();
        let key = is_bundled.then(|| ClientId::of_ca(root)).flatten();
        (caller.chain.anchor, caller.expires_ms) = (key.or(anchor_id), expires_ms);
        // † A CA's renewers include retired roots, and a restored cluster's those from before its first.
        let mut registry_cas = policy.custody.roots.all_node_cas(registry_ca);
        let number = registry_cas.find(|it| it.1 == root).map(|it| it.0);
        caller.chain.root = number.or(ca.renewers.iter().any(|it| it == root).then_some(0));
        if policy.is_revoked_in_another_app(&caller) {
            return Err(CertificateError::Revoked);
        }
        if caller.chain.issuers.is_empty() {
            return Ok(caller);
        }
        admitted.push(caller);
    }
    // The nearest CA's mappings decide.
    let nearest = admitted.into_iter().min_by_key(|it| it.chain.issuers.len());
    nearest.ok_or(failure)
}

/// Those that the chain names, in DER. Refuses a chain that would take long to search.
fn issuer_names(
    leaf: &Terms,
    intermediates: &[CertificateDer<'_>],
) -> Result<Vec<Vec<u8>>, CertificateError> {
    let too_long = || certificate_error(webpki::Error::MaximumPathDepthExceeded);
    if intermediates.len() > MAX_INTERMEDIATES {
        return Err(too_long());
    }
    let (mut issuers, mut subjects) = (vec![leaf.issuer.clone()], Vec::new());
    for der in intermediates {
        let (_, parsed) = parse_x509_certificate(der).map_err(|_| CertificateError::BadEncoding)?;
        let subject = parsed.subject().as_raw().to_vec();
        if subjects.iter().filter(|it| **it == subject).count() == MAX_OF_ONE_NAME {
            return Err(too_long());
        }
        subjects.push(subject);
        issuers.push(parsed.issuer().as_raw().to_vec());
    }
    Ok(issuers)
}

/// When a certificate is valid, and for what.
struct Terms {
    issuer: Vec<u8>,
    starts_ms: u64,
    ends_ms: u64,
    may_sign: bool,
    may_certify: bool,
    max_intermediates: usize,
    grounds: Option<Grounds>,
    named_app: Option<AppName>,
    aliases: Vec<ClientId>,
    certifier: Option<PublicKey>,
}

impl Terms {
    fn of(der: &[u8]) -> Result<Self, CertificateError> {
        let (_, certificate) =
            parse_x509_certificate(der).map_err(|_| CertificateError::BadEncoding)?;
        let malformed = |_| CertificateError::BadEncoding;
        let usage = certificate.key_usage().map_err(malformed)?;
        let constraints = certificate.basic_constraints().map_err(malformed)?;
        let path_length = constraints.and_then(|it| it.value.path_len_constraint);
        let ms = |time: ASN1Time| time.timestamp().max(0) as u64 * 1000;
        Ok(Self {
            issuer: certificate.issuer().as_raw().into(),
            grounds: Grounds::of_subject(certificate.subject()),
            certifier: certifier_in(certificate.subject()),
            named_app: text_in(certificate.subject(), NAMED_APP_OID).and_then(|it| it.parse().ok()),
            aliases: aliases_in(certificate.subject()).unwrap_or_default(),
            starts_ms: ms(certificate.validity().not_before),
            ends_ms: ms(certificate.validity().not_after),
            may_sign: usage.as_ref().is_none_or(|it| it.value.digital_signature()),
            may_certify: usage.is_none_or(|it| it.value.key_cert_sign()),
            max_intermediates: path_length.map_or(usize::MAX, |length| length as usize),
        })
    }
}

/// Chooses the alert that the client sees.
fn certificate_error(error: webpki::Error) -> CertificateError {
    match error {
        webpki::Error::CertExpired { .. } => CertificateError::Expired,
        webpki::Error::CertNotValidYet { .. } => CertificateError::NotValidYet,
        webpki::Error::InvalidSignatureForPublicKey => CertificateError::BadSignature,
        other => CertificateError::Other(rustls::OtherError(Arc::new(other))),
    }
}

#[cfg(test)]
mod tests {
    use kedge_core::{format::Format, trust::TrustRoot};
    use rcgen::{
        BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose,
        IsCa, KeyPair, KeyUsagePurpose, SanType,
    };

    use super::*;

    /// The listed CA, an intermediate and a client.
    type Chain = [CertificateParams; 3];

    fn is_accepted(edit: fn(&mut Chain)) -> bool {
        let mut chain = ["ca", "intermediate", "client"].map(|name| {
            let mut params = CertificateParams::default();
            params.distinguished_name.push(DnType::CommonName, name);
            params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
            params
        });
        chain[2].is_ca = IsCa::ExplicitNoCa;
        chain[2].subject_alt_names = vec![SanType::URI("kedge://pay/a/read".try_into().unwrap())];
        edit(&mut chain);

        let ([ca, intermediate, client], key) = (chain, || KeyPair::generate().unwrap());
        let ca = CertifiedIssuer::self_signed(ca, key()).unwrap();
        let intermediate = CertifiedIssuer::signed_by(intermediate, key(), &ca).unwrap();
        let client = client.signed_by(&key(), &intermediate).unwrap();
        let policy = Policy::first(&TrustRoot {
            client_ca: ca.der().to_vec(),
            ..TrustRoot::empty(Format::NEWEST)
        });
        let provider = rustls::crypto::aws_lc_rs::default_provider();
        let (algorithms, time_ms) = (provider.signature_verification_algorithms.all, 1 << 40);
        let intermediates = [intermediate.der().clone()];
        identify(
            (&policy, &[]),
            client.der(),
            &intermediates,
            time_ms,
            algorithms,
        )
        .is_ok()
    }

    #[test]
    fn each_certificate_of_a_chain_is_held_to_its_purpose() {
        assert!(is_accepted(|_| {}));
        let faults: [fn(&mut Chain); 7] = [
            |it| it[0].is_ca = IsCa::Ca(BasicConstraints::Constrained(0)),
            |it| it[0].not_after = rcgen::date_time_ymd(2000, 1, 1),
            |it| it[1].is_ca = IsCa::ExplicitNoCa,
            |it| it[1].key_usages = vec![KeyUsagePurpose::CrlSign],
            |it| it[2].is_ca = IsCa::Ca(BasicConstraints::Unconstrained),
            |it| it[2].key_usages = vec![KeyUsagePurpose::KeyAgreement],
            |it| it[2].extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth],
        ];
        assert_eq!(faults.map(is_accepted), [false; 7]);
    }
}
