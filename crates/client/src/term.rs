//! When a certificate of Kedge's own was issued, and when to replace it.

use std::time::Duration;

use kedge_core::{
    ids::Hash,
    login::{BACKDATE, HAS_LEEWAY, RENEWABLE, without_leeway},
    policy::{Access, split_uri},
};
use rand::RngExt;
use x509_parser::extensions::GeneralName;

use crate::Credential;

#[derive(Debug, Clone, Copy)]
pub struct Term {
    /// Both in Unix time.
    pub issued_ms: u64,
    pub ends_ms: u64,
    pub is_renewable: bool,
    /// It is as an admin issued it, and not from a login or a renewal.
    is_first: bool,
    has_leeway: bool,
}

impl Credential {
    pub fn term(&self) -> Option<Term> {
        let (_, certificate) = x509_parser::parse_x509_certificate(self.certificate()).ok()?;
        let ms = |time: x509_parser::time::ASN1Time| time.timestamp().max(0) as u64 * 1000;
        let mut units = certificate.subject().iter_organizational_unit();
        let mut attributes = certificate.subject().iter_attributes();
        Some(Term {
            issued_ms: ms(certificate.validity().not_before) + BACKDATE.as_millis() as u64,
            ends_ms: ms(certificate.validity().not_after),
            is_renewable: units.any(|it| it.as_str() == Ok(RENEWABLE)),
            is_first: certificate.subject().iter_organization().next().is_none(),
            has_leeway: attributes.any(|it| it.as_str() == Ok(HAS_LEEWAY)),
        })
    }

    /// The master secret that its certificate names.
    pub(crate) fn secret(&self) -> Option<Hash> {
        self.in_uri(|uri| split_uri(uri)?.1)
    }

    /// What its certificate allows. `None` for another CA's, whose mapping decides.
    #[doc(hidden)]
    pub fn access(&self) -> Option<Access> {
        self.in_uri(|uri| Some(Access::split_uri(split_uri(uri)?.0)?.2))
    }

    fn in_uri<T>(&self, find: impl Fn(&str) -> Option<T>) -> Option<T> {
        let (_, certificate) = x509_parser::parse_x509_certificate(self.certificate()).ok()?;
        let names = certificate.subject_alternative_name().ok()??;
        names.value.general_names.iter().find_map(|it| match it {
            GeneralName::URI(uri) => find(uri),
            _ => None,
        })
    }

    /// The client's own, in DER.
    pub fn certificate(&self) -> &[u8] {
        &self.0.cert[0]
    }
}

impl Term {
    /// When its last sixth begins, or its last 30 days. Kedge renews by the half, and other CAs by two thirds.
    pub(crate) fn nears_end_ms(&self) -> u64 {
        const LONGEST_NOTICE_MS: u64 = 30 * 86_400_000;
        self.ends_ms - (self.ends_ms.saturating_sub(self.issued_ms) / 6).min(LONGEST_NOTICE_MS)
    }

    /// From its issue. By chance, so that a fleet that started together does not renew together.
    pub fn renewal_after(&self) -> Duration {
        // Its first use must leave it a whole lifetime too.
        if self.is_renewable && self.is_first {
            return Duration::ZERO;
        }
        self.renewal_period()
    }

    /// Between two renewals or logins.
    pub fn renewal_period(&self) -> Duration {
        let mut lifetime = Duration::from_millis(self.ends_ms.saturating_sub(self.issued_ms));
        if self.has_leeway {
            lifetime = without_leeway(lifetime);
        }
        lifetime.mul_f64(rand::rng().random_range(0.25..0.5))
    }
}
