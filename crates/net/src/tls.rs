//! TLS 1.3 with one hybrid key exchange, no resumption, no CA and no dates.
//!
//! The handshake proves only that the peer holds its certificate's key. `endpoint` reads who that is.

use std::sync::Arc;

use kedge_core::check_handshake_signatures;
use rustls::{
    ClientConfig, DistinguishedName, Error, ServerConfig, SignatureScheme,
    client::{
        Resumption,
        danger::{ServerCertVerified, ServerCertVerifier},
    },
    crypto::{CryptoProvider, WebPkiSupportedAlgorithms, aws_lc_rs},
    pki_types::{CertificateDer, ServerName, UnixTime},
    server::{
        NoServerSessionStorage,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
    sign::{CertifiedKey, SingleCertAndKey},
    version::TLS13,
};

pub(crate) fn client(own: &Arc<CertifiedKey>, protocol: &[u8]) -> Arc<ClientConfig> {
    let mut config = ClientConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&TLS13])
        .expect("the provider has TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(KeyHolder::new())
        .with_client_cert_resolver(Arc::new(SingleCertAndKey::from(own.clone())));
    config.resumption = Resumption::disabled();
    config.enable_sni = false;
    config.alpn_protocols = vec![protocol.to_vec()];
    Arc::new(config)
}

pub(crate) fn server(own: &Arc<CertifiedKey>, protocols: &[&[u8]]) -> Arc<ServerConfig> {
    let mut config = ServerConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&TLS13])
        .expect("the provider has TLS 1.3")
        .with_client_cert_verifier(KeyHolder::new())
        .with_cert_resolver(Arc::new(SingleCertAndKey::from(own.clone())));
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    config.alpn_protocols = protocols.iter().map(|name| name.to_vec()).collect();
    Arc::new(config)
}

fn provider() -> Arc<CryptoProvider> {
    Arc::new(CryptoProvider {
        kx_groups: vec![aws_lc_rs::kx_group::X25519MLKEM768],
        ..aws_lc_rs::default_provider()
    })
}

/// Accepts any certificate whose key signed the handshake.
#[derive(Debug)]
struct KeyHolder(WebPkiSupportedAlgorithms);

impl KeyHolder {
    fn new() -> Arc<Self> {
        Arc::new(Self(provider().signature_verification_algorithms))
    }
}

impl ServerCertVerifier for KeyHolder {
    fn verify_server_cert(
        &self,
        _certificate: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _name: &ServerName<'_>,
        _ocsp: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }

    check_handshake_signatures!(|holder| &holder.0);

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ECDSA_NISTP256_SHA256]
    }
}

impl ClientCertVerifier for KeyHolder {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        _certificate: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        Ok(ClientCertVerified::assertion())
    }

    check_handshake_signatures!(|holder| &holder.0);

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ECDSA_NISTP256_SHA256]
    }
}

#[cfg(test)]
mod tests {
    use rcgen::{CertificateParams, KeyPair};
    use rustls::{crypto::aws_lc_rs::sign::any_ecdsa_type, pki_types::PrivateKeyDer};
    use tokio_rustls::{TlsAcceptor, TlsConnector};

    use super::*;

    #[tokio::test]
    async fn a_certificate_is_worthless_without_its_key() {
        let [own, other] =
            [(); 2].map(|()| KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap());
        let params = CertificateParams::new(["peer".into()]).unwrap();
        let certificate = params.self_signed(&own).unwrap();
        let [holder, thief] = [own, other].map(|key| {
            let signer = any_ecdsa_type(&PrivateKeyDer::Pkcs8(key.serialize_der().into()));
            let chain = vec![certificate.der().clone()];
            Arc::new(CertifiedKey::new(chain, signer.unwrap()))
        });
        assert!(links(&holder, &holder).await);
        assert!(!links(&thief, &holder).await);
        assert!(!links(&holder, &thief).await);
    }

    async fn links(dialler: &Arc<CertifiedKey>, listener: &Arc<CertifiedKey>) -> bool {
        let ((near, far), name) = (tokio::io::duplex(1 << 16), "peer".try_into().unwrap());
        let connect = TlsConnector::from(client(dialler, b"test")).connect(name, near);
        let accept = TlsAcceptor::from(server(listener, &[b"test"])).accept(far);
        tokio::try_join!(connect, accept).is_ok()
    }
}
