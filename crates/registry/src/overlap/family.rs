//! Which listed CAs can be in one client's chain.
//!
//! A node lets the nearest listed CA of the whole chain decide. The registry sees only the listed certificates,
//! so a CA whose issuer it has not seen may be under any other.

use std::collections::BTreeSet;

use kedge_core::policy::{ClientCa, Policy};
use x509_parser::{
    certificate::X509Certificate, error::X509Error, extensions::ParsedExtension,
    oid_registry::OID_PKCS1_RSASSAPSS, parse_x509_certificate,
};

pub(super) const HAS_THE_KEY: &str = "has the same key";
pub(super) const IS_UNDER: &str = "is an intermediate under it";

/// The certificates of a policy's CAs, revoked ones included.
pub struct Family<'a>(Vec<X509Certificate<'a>>);

/// Where one CA's certificates stand in a [`Family`]. A token issuer has none.
pub struct Lineage(Vec<Line>);

struct Line {
    key: Vec<u8>,
    keys_above: BTreeSet<Vec<u8>>,
    /// The name and key id of each issuer above it that is not in the family.
    unseen: BTreeSet<(Vec<u8>, Option<Vec<u8>>)>,
    /// Its path length allows an unseen CA under it, and another under that.
    has_room: bool,
}

impl<'a> Family<'a> {
    /// `new` may be yet to be listed.
    pub fn of(policy: &'a Policy, new: &'a ClientCa) -> Self {
        let listed = (policy.client_cas.values()).chain(policy.revoked_cas.values());
        let all = listed.map(|it| &**it).chain([new]);
        Self(all.flat_map(certificates).collect())
    }

    pub fn lineage(&self, ca: &ClientCa) -> Lineage {
        Lineage(certificates(ca).map(|it| self.line(&it)).collect())
    }

    fn line(&self, own: &X509Certificate<'_>) -> Line {
        let constraints = own.basic_constraints().ok().flatten();
        let path_length = constraints.and_then(|it| it.value.path_len_constraint);
        let mut line = Line {
            key: own.public_key().raw.into(),
            keys_above: BTreeSet::new(),
            unseen: BTreeSet::new(),
            has_room: path_length.is_none_or(|it| it >= 2),
        };
        // A cross-signed CA has one key in several certificates.
        let mut next = Vec::from_iter(self.with_key(own.public_key().raw));
        while let Some(issued) = next.pop() {
            let has_issued = |it: &&X509Certificate<'_>| {
                it.subject().as_raw() == issued.issuer().as_raw() && may_have_issued(it, issued)
            };
            if has_issued(&issued) {
                continue;
            }
            let Some(issuer) = self.0.iter().find(has_issued) else {
                let id = issuers_key_id(issued).map(Into::into);
                line.unseen.insert((issued.issuer().as_raw().into(), id));
                continue;
            };
            if line.keys_above.insert(issuer.public_key().raw.into()) {
                next.extend(self.with_key(issuer.public_key().raw));
            }
        }
        line
    }

    fn with_key(&self, key: &[u8]) -> impl Iterator<Item = &X509Certificate<'a>> {
        self.0.iter().filter(move |it| it.public_key().raw == key)
    }
}

impl Lineage {
    /// How it may take some certificates that `other` does, and decide for them.
    pub fn under(&self, other: &Self) -> Option<&'static str> {
        let any = |holds: fn(&Line, &Line) -> bool| {
            (self.0.iter()).any(|own| other.0.iter().any(|its| holds(own, its)))
        };
        if any(|own, its| own.key == its.key) {
            return Some(HAS_THE_KEY);
        } else if any(|own, its| own.keys_above.contains(&its.key)) {
            return Some(IS_UNDER);
        }
        // † An issuer that is not listed may be under any CA but those that it is above.
        any(|own, its| its.has_room && !own.unseen.is_subset(&its.unseen))
            .then_some("may be under it, by way of an issuer that is not listed")
    }
}

fn certificates(ca: &ClientCa) -> impl Iterator<Item = X509Certificate<'_>> {
    let roots = ca.roots().filter(|_| ca.tokens().is_none());
    roots.filter_map(|it| Some(parse_x509_certificate(it.1).ok()?.1))
}

/// The parser can't check every signature that a node takes. For the others, this goes by whom the certificate names.
pub(super) fn may_have_issued(issuer: &X509Certificate<'_>, issued: &X509Certificate<'_>) -> bool {
    let Err(error) = issued.verify_signature(Some(issuer.public_key())) else {
        return true;
    };
    let own_id = issuer
        .iter_extensions()
        .find_map(|it| match it.parsed_extension() {
            ParsedExtension::SubjectKeyIdentifier(id) => Some(id.0),
            _ => None,
        });
    let is_unchecked = error == X509Error::SignatureUnsupportedAlgorithm
        || issued.signature_algorithm.algorithm == OID_PKCS1_RSASSAPSS;
    issued.issuer().as_raw() == issuer.subject().as_raw()
        && (own_id.zip(issuers_key_id(issued))).map_or(is_unchecked, |(own, named)| own == named)
}

fn issuers_key_id<'a>(issued: &X509Certificate<'a>) -> Option<&'a [u8]> {
    issued
        .iter_extensions()
        .find_map(|it| match it.parsed_extension() {
            ParsedExtension::AuthorityKeyIdentifier(it) => Some(it.key_identifier.as_ref()?.0),
            _ => None,
        })
}
