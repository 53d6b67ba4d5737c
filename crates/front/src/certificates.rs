//! A key node's certificates, one from each of the registry's [roots](kedge_core::roots).

use std::{collections::BTreeMap, sync::Arc};

use arc_swap::ArcSwap;
use kedge_core::{frames, login};
use rustls::{
    server::ClientHello,
    sign::{CertifiedKey, SigningKey, SingleCertAndKey},
};

/// With its issuer's name.
type Issued = (Vec<u8>, Arc<SingleCertAndKey>);

pub struct Certificates {
    key: Arc<dyn SigningKey>,
    /// By the root's number.
    issued: ArcSwap<BTreeMap<u32, Issued>>,
}

impl Certificates {
    pub fn new(key: Arc<dyn SigningKey>) -> Self {
        let issued = ArcSwap::default();
        Self { key, issued }
    }

    pub fn is_empty(&self) -> bool {
        self.issued.load().is_empty()
    }

    pub fn set(&self, root: u32, der: Vec<u8>) {
        let parsed = x509_parser::parse_x509_certificate(&der);
        let issuer = parsed.map_or(Vec::new(), |it| it.1.issuer().as_raw().to_vec());
        let certified = CertifiedKey::new(vec![der.into()], self.key.clone());
        let mut issued = BTreeMap::clone(&self.issued.load());
        issued.insert(root, (issuer, Arc::new(certified.into())));
        self.issued.store(Arc::new(issued));
    }

    /// A client may name the CAs that it trusts. A library that names none has only the trust root's,
    /// and a plain client gets the oldest that is not retired.
    pub fn choose(
        &self,
        hello: &ClientHello<'_>,
        retired_below: u32,
    ) -> Option<Arc<SingleCertAndKey>> {
        let (issued, trusted) = (self.issued.load(), hello.certificate_authorities());
        let is_named =
            |issuer: &[u8]| trusted.is_some_and(|all| all.iter().any(|it| it.as_ref() == issuer));
        let is_library = || {
            (hello.alpn().into_iter().flatten()).any(|it| it == frames::ALPN || it == login::ALPN)
        };
        let oldest = if retired_below > 0 && is_library() {
            0
        } else {
            retired_below
        };
        let chosen = (issued.values().rev().find(|it| is_named(&it.0)))
            .or_else(|| issued.range(oldest..).next().map(|it| it.1));
        chosen.map(|it| it.1.clone())
    }
}
