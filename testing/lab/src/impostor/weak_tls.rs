//! Links whose key exchange is plain X25519, which a server must neither offer nor accept.

use std::sync::Arc;

use anyhow::{Context, Result};
use kedge_net::BootKey;
use rustls::crypto::aws_lc_rs::{default_provider, kx_group};
use rustls::crypto::{CryptoProvider, SupportedKxGroup};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{ClientConfig, Error, PeerIncompatible, RootCertStore, ServerConfig};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::{TlsAcceptor, TlsConnector};

/// Dials with one key exchange, and returns why the handshake ended. It trusts no certificate, so one that gets
/// past the key exchange ends with [`Error::InvalidCertificate`].
pub async fn dial(address: &str, group: &'static dyn SupportedKxGroup) -> Result<Error> {
    let config = ClientConfig::builder_with_provider(only(group))
        .with_safe_default_protocol_versions()?
        .with_root_certificates(RootCertStore::empty())
        .with_no_client_auth();
    let socket = TcpStream::connect(address).await?;
    let name = socket.peer_addr()?.ip().into();
    let connector = TlsConnector::from(Arc::new(config));
    let ended = connector.connect(name, socket).await.err();
    Ok(ended.context("it succeeded")?.downcast::<Error>()?)
}

/// Takes callers for ever, and reports each that offers nothing but stronger key exchanges.
pub(super) async fn listen(listener: TcpListener, refused: impl Fn()) -> Result<()> {
    // The key exchange is settled before a certificate is shown.
    let own = CertifiedKey::new(vec![Vec::new().into()], BootKey::generate().signer());
    let config = ServerConfig::builder_with_provider(only(kx_group::X25519))
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_cert_resolver(Arc::new(SingleCertAndKey::from(own)));
    let acceptor = TlsAcceptor::from(Arc::new(config));
    loop {
        let ended = acceptor.accept(listener.accept().await?.0).await.err();
        if let Some(Ok(Error::PeerIncompatible(PeerIncompatible::NoKxGroupsInCommon))) =
            ended.map(|error| error.downcast())
        {
            refused();
        }
    }
}

fn only(group: &'static dyn SupportedKxGroup) -> Arc<CryptoProvider> {
    Arc::new(CryptoProvider {
        kx_groups: vec![group],
        ..default_provider()
    })
}
