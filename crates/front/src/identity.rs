//! From a client's certificates to who it is. Whether it may ask is the policy's question.

use std::time::Duration;

use kedge_core::{
    ids::AppName,
    policy::{Caller, Policy, UriMapping, UriScheme},
};
use rustls::{
    CertificateError,
    pki_types::{CertificateDer, SignatureVerificationAlgorithm, UnixTime},
};
use webpki::{EndEntityCert, KeyUsage, anchor_from_trusted_cert};
use x509_parser::{certificate::X509CertificateParser, nom::Parser as _};

/// Cluster time trails by a second or so, and a certificate may be used as soon as it is issued.
const EARLY_USE_MS: u64 = 60_000;

pub fn identify(
    policy: &Policy,
    leaf: &CertificateDer<'_>,
    intermediates: &[CertificateDer<'_>],
    time_ms: u64,
    algorithms: &[&dyn SignatureVerificationAlgorithm],
) -> Result<Caller, CertificateError> {
    let (starts_ms, leaf_ends_ms) = dates_ms(leaf)?;
    let time_ms = starts_ms.clamp(time_ms, time_ms.saturating_add(EARLY_USE_MS));
    let time = UnixTime::since_unix_epoch(Duration::from_millis(time_ms));
    let leaf = EndEntityCert::try_from(leaf).map_err(|_| CertificateError::BadEncoding)?;
    let mut failure = CertificateError::UnknownIssuer;
    for (&hash, ca) in &policy.client_cas {
        let ca_der = CertificateDer::from(&ca.der[..]);
        let Ok(anchor) = anchor_from_trusted_cert(&ca_der) else {
            continue;
        };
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
            Err(error) => {
                failure = certificate_error(error);
                continue;
            }
        };
        let mut expires_ms = leaf_ends_ms.min(dates_ms(&ca.der)?.1);
        for intermediate in path.intermediate_certificates() {
            expires_ms = expires_ms.min(dates_ms(&intermediate.der())?.1);
        }
        // With several URIs it would be unclear which one a revocation names.
        let mut uris = leaf.valid_uri_names();
        let uri = uris.next().filter(|_| uris.next().is_none());
        match uri.and_then(|uri| name(&ca.uris, uri)) {
            Some(_) if expires_ms < time_ms => failure = CertificateError::Expired,
            Some((app, instance, may_write)) => {
                let instance = instance.into();
                return Ok(Caller {
                    app,
                    instance,
                    may_write,
                    ca: hash,
                    expires_ms,
                });
            }
            None => failure = CertificateError::ApplicationVerificationFailure,
        }
    }
    Err(failure)
}

/// The app, the instance, and whether it may write.
fn name<'a>(scheme: &UriScheme, uri: &'a str) -> Option<(AppName, &'a str, bool)> {
    match scheme {
        UriScheme::Native => {
            let (app, rest) = uri.strip_prefix("kedge://")?.split_once('/')?;
            let (instance, access) = rest.split_once('/')?;
            let valid = !instance.is_empty() && matches!(access, "read" | "write");
            valid.then_some((app.parse().ok()?, instance, access == "write"))
        }
        UriScheme::Mapped(mappings) => {
            let mapping = mappings.iter().find(|mapping| matches(mapping, uri))?;
            let named = segments(mapping, uri).find(|(pattern, _)| *pattern == "{app}");
            let app = named.map_or(mapping.app.clone(), |(_, app)| app.parse().ok())?;
            Some((app, uri, mapping.may_write))
        }
    }
}

fn matches(mapping: &UriMapping, uri: &str) -> bool {
    mapping.pattern.split('/').count() == uri.split('/').count()
        && segments(mapping, uri).all(|(pattern, segment)| match pattern {
            "*" | "{app}" => !segment.is_empty(),
            _ => pattern == segment,
        })
}

fn segments<'a>(mapping: &'a UriMapping, uri: &'a str) -> impl Iterator<Item = (&'a str, &'a str)> {
    mapping.pattern.split('/').zip(uri.split('/'))
}

/// The first and the last moment at which a certificate is valid.
fn dates_ms(der: &[u8]) -> Result<(u64, u64), CertificateError> {
    let mut parser = X509CertificateParser::new().with_deep_parse_extensions(false);
    let (_, certificate) = parser
        .parse(der)
        .map_err(|_| CertificateError::BadEncoding)?;
    let validity = certificate.validity();
    let ms = |seconds: i64| seconds.max(0) as u64 * 1000;
    Ok((
        ms(validity.not_before.timestamp()),
        ms(validity.not_after.timestamp()),
    ))
}

/// Chooses the alert that the client sees.
fn certificate_error(error: webpki::Error) -> CertificateError {
    match error {
        webpki::Error::CertExpired { .. } => CertificateError::Expired,
        webpki::Error::CertNotValidYet { .. } => CertificateError::NotValidYet,
        webpki::Error::InvalidSignatureForPublicKey => CertificateError::BadSignature,
        other => CertificateError::Other(rustls::OtherError(std::sync::Arc::new(other))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_native_uri_has_exactly_three_parts() {
        let named = name(&UriScheme::Native, "kedge://pay/web-1/write");
        assert_eq!(named, Some(("pay".parse().unwrap(), "web-1", true)));
        for uri in [
            "kedge://pay/web-1",
            "kedge://pay//read",
            "kedge://pay/a/b/write",
            "kedge://Pay/a/read",
            "spiffe://pay/a/read",
        ] {
            assert_eq!(name(&UriScheme::Native, uri), None, "{uri}");
        }
    }

    #[test]
    fn the_first_mapping_that_matches_whole_segments_decides() {
        let mapping = |pattern: &str, app: Option<&str>, may_write| UriMapping {
            pattern: pattern.into(),
            app: app.map(|app| app.parse().unwrap()),
            may_write,
        };
        let scheme = UriScheme::Mapped(vec![
            mapping("spiffe://corp/ns/ops/sa/rotator", Some("pay"), true),
            mapping("spiffe://corp/ns/{app}/sa/*", None, false),
        ]);
        let cases = [
            ("spiffe://corp/ns/ops/sa/rotator", Some(("pay", true))),
            ("spiffe://corp/ns/ops/sa/rotator2", Some(("ops", false))),
            ("spiffe://corp/ns/ops/sa/a/b", None),
            ("spiffe://corp/ns/ops/sa/", None),
            ("spiffe://corp/ns/OPS/sa/a", None),
            ("spiffe://corp.example/ns/ops/sa/a", None),
        ];
        for (uri, expected) in cases {
            let expected = expected.map(|(app, may_write)| (app.parse().unwrap(), uri, may_write));
            assert_eq!(name(&scheme, uri), expected);
        }
    }
}
