//! Reading what a client brings to be certified: a signing request, or its last certificate.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use kedge_core::{
    login::{BACKDATE, HAS_LEEWAY, RENEWABLE, without_leeway},
    policy::{Access, split_uri},
};
use x509_parser::{extensions::GeneralName, parse_x509_certificate};

use crate::{client_key::block, x509::ClientGrant};

pub use crate::client_key::ClientKey;

/// What a certificate from `kedge app issue` says.
pub struct Certified {
    pub grant: ClientGrant,
    pub key: ClientKey,
    pub serial: Vec<u8>,
    /// Of one from the registry.
    pub certifier: Option<kedge_core::ids::PublicKey>,
}

impl Certified {
    pub fn from_pem(pem: &str) -> Result<Self> {
        Self::from_der(&block(pem, "CERTIFICATE")?)
    }

    pub fn from_der(der: &[u8]) -> Result<Self> {
        let (_, certificate) =
            (parse_x509_certificate(der).ok()).context("its certificate is damaged")?;
        let names = certificate.subject_alternative_name()?;
        let parts = match names.as_ref().map(|it| &it.value.general_names[..]) {
            Some([GeneralName::URI(uri)]) => uri.strip_prefix("kedge://"),
            _ => None,
        };
        let (path, secret) = parts.and_then(split_uri).unwrap_or_default();
        let parts: Vec<_> = path.split('/').collect();
        let [app, instance, access] = parts[..] else {
            bail!("its certificate is not from `kedge app issue`");
        };
        let access = access
            .parse()
            .ok()
            .context("its certificate is not from `kedge app issue`")?;
        let validity = certificate.validity();
        let seconds = validity.not_after.timestamp() - validity.not_before.timestamp();
        let mut lifetime = Duration::from_secs(seconds.try_into()?).saturating_sub(BACKDATE);
        if (certificate.subject().iter_attributes()).any(|it| it.as_str() == Ok(HAS_LEEWAY)) {
            lifetime = without_leeway(lifetime);
        }
        Ok(Self {
            grant: ClientGrant {
                app: app.parse()?,
                instance: instance.into(),
                may_write: access == Access::Write,
                role: Access::role(&access),
                lifetime,
                secret,
                is_renewable: (certificate.subject().iter_organizational_unit())
                    .any(|it| it.as_str() == Ok(RENEWABLE)),
            },
            serial: certificate.serial.to_bytes_be(),
            certifier: kedge_front::identity::certifier_in(certificate.subject()),
            key: ClientKey::new(certificate.public_key())?,
        })
    }
}
