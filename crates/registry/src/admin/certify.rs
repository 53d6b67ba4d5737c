//! A request that the registry certify a client, which is an order so that it is on record.

use std::fmt;

use kedge_core::{
    custody::{Duty, Limits},
    format::Format,
    ids::{AppName, Hash, PublicKey},
    policy::{Access, RoleName},
    view::View,
};
use serde::{Deserialize, Serialize};

/// It fixes all that the certificate says, so that a replay gains nothing.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certify {
    pub app: AppName,
    pub instance: String,
    pub may_write: bool,
    pub role: Option<RoleName>,
    /// Unix time, by the clock of whoever asks.
    pub from_s: u64,
    pub lifetime_s: u64,
    pub is_renewable: bool,
    /// Who asks. The certificate names it, so that its dismissal ends renewals, and in time the certificate.
    pub certifier: PublicKey,
    /// The SubjectPublicKeyInfo to certify.
    pub key: Vec<u8>,
}

impl Certify {
    /// The narrowest that allows it.
    pub fn duty(&self) -> Duty {
        // † A certificate that renews itself has no end.
        if self.is_renewable {
            return Duty::Certify(self.app.clone());
        }
        let limits = Limits {
            role: self.role.clone(),
            until_s: self.from_s.saturating_add(self.lifetime_s).try_into().ok(),
        };
        Duty::CertifyWithin(self.app.clone(), limits.into())
    }

    pub fn uri(&self) -> String {
        let access = Access::of(self.may_write, self.role.as_ref());
        format!("kedge://{}/{}/{access}", self.app, self.instance)
    }

    /// The [URI](Self::uri) that a record of the admin log has certified, if any.
    pub(super) fn uri_in(description: &str) -> Option<String> {
        let (_, rest) = description
            .strip_prefix("certify key ")?
            .split_once(" as instance \"")?;
        let (instance, rest) = rest.split_once("\" of app ")?;
        let (app, rest) = rest.split_once(" (")?;
        Some(format!(
            "kedge://{app}/{instance}/{}",
            rest.split_once(')')?.0
        ))
    }

    /// How the admin log names its client.
    fn words_for(app: &AppName, instance: &str) -> String {
        format!("as instance {instance:?} of app {app} ")
    }

    /// The instance of this app that a record of the admin log has certified, if any.
    pub fn instance_in<'a>(description: &'a str, app: &AppName) -> Option<&'a str> {
        let instance = description.split('"').nth(1)?;
        (description.contains(&Self::words_for(app, instance))).then_some(instance)
    }
}

impl fmt::Display for Certify {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "certify key {:.16} {}({}) until Unix time {}{}",
            Hash::of_bytes(&self.key),
            Self::words_for(&self.app, &self.instance),
            Access::of(self.may_write, self.role.as_ref()),
            self.from_s.saturating_add(self.lifetime_s),
            if self.is_renewable { ", renewable" } else { "" }
        )
    }
}

/// Whether clients may have certificates from a key that this cluster has never heard of.
pub fn may_have_forgotten_certifiers(view: &View) -> bool {
    view.policy.has_inherited_cas() || (view.era > 0 && view.format >= Format::V8)
}
