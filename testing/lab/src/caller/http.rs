//! One HTTP connection over mutual TLS.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::client::conn::{http1, http2};
use hyper::{Request, Response};
use hyper_util::rt::{TokioExecutor, TokioIo};
use rustls::ClientConfig;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpSocket, TcpStream, lookup_host};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protocol {
    Http1,
    Http2,
}

pub enum Connection {
    Http1(http1::SendRequest<Full<Bytes>>),
    Http2(http2::SendRequest<Full<Bytes>>),
}

impl Protocol {
    pub fn alpn(self) -> &'static [u8] {
        match self {
            Self::Http1 => b"http/1.1",
            Self::Http2 => b"h2",
        }
    }
}

pub async fn dial(
    tls: Arc<ClientConfig>,
    source: Option<IpAddr>,
    address: &str,
) -> Result<TlsStream<TcpStream>> {
    let target = lookup_host(address).await?.find(SocketAddr::is_ipv4);
    let socket = TcpSocket::new_v4()?;
    socket.set_nodelay(true)?;
    if let Some(source) = source {
        socket.bind((source, 0).into())?;
    }
    let stream = socket
        .connect(target.context("the host has no IPv4 address")?)
        .await?;
    let name = kedge_server::config::host_of(address)?
        .to_owned()
        .try_into()?;
    Ok(TlsConnector::from(tls).connect(name, stream).await?)
}

impl Connection {
    pub async fn open(
        tls: Arc<ClientConfig>,
        protocol: Protocol,
        source: Option<IpAddr>,
        address: &str,
    ) -> Result<Self> {
        Self::over(dial(tls, source, address).await?, protocol).await
    }

    pub async fn over(
        stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
        protocol: Protocol,
    ) -> Result<Self> {
        let stream = TokioIo::new(stream);
        Ok(match protocol {
            Protocol::Http1 => {
                let (sender, connection) = http1::handshake(stream).await?;
                tokio::spawn(connection);
                Self::Http1(sender)
            }
            Protocol::Http2 => {
                let (sender, connection) = http2::handshake(TokioExecutor::new(), stream).await?;
                tokio::spawn(connection);
                Self::Http2(sender)
            }
        })
    }

    /// Another handle to an HTTP/2 connection.
    pub fn share(&self) -> Option<Self> {
        match self {
            Self::Http1(_) => None,
            Self::Http2(sender) => Some(Self::Http2(sender.clone())),
        }
    }

    /// False if it has closed.
    pub async fn ready(&mut self) -> bool {
        match self {
            Self::Http1(sender) => sender.ready().await.is_ok(),
            Self::Http2(sender) => sender.ready().await.is_ok(),
        }
    }

    /// The request's target is a bare path.
    pub async fn send(
        &mut self,
        address: &str,
        request: Request<Bytes>,
    ) -> Result<Response<Bytes>> {
        let mut request = request.map(Full::new);
        let response = match self {
            Self::Http1(sender) => {
                request.headers_mut().insert("host", address.parse()?);
                sender.send_request(request).await?
            }
            Self::Http2(sender) => {
                *request.uri_mut() = format!("https://{address}{}", request.uri()).parse()?;
                sender.send_request(request).await?
            }
        };
        let (head, body) = response.into_parts();
        Ok(Response::from_parts(head, body.collect().await?.to_bytes()))
    }
}
