//! The least that a server of derives over HTTP can do: hyper, rustls with client certificates, JSON and one HKDF.
//! It has no authorization, confirms, limits, metrics or audit trail.

use std::net::{Ipv4Addr, TcpStream};
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;

use anyhow::{Context, Result};
use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::server::conn::{http1, http2};
use hyper::{Request, Response, body::Incoming, service::service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo};
use kedge_core::crypto::SecretKey;
use kedge_core::derive::{DeriveRequest, Deriver, MasterSecret};
use kedge_core::ids::AppName;
use kedge_core::view::SecretState;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use rustls::server::{NoServerSessionStorage, WebPkiClientVerifier};
use rustls::{RootCertStore, ServerConfig};
use serde::{Deserialize, Serialize};
use tokio::net::TcpSocket;
use tokio::runtime::Builder;
use tokio_rustls::TlsAcceptor;

use super::Work;
use super::peer::{self, Peer};
use super::{
    http::{self, Script},
    system::{SERVER_THREADS, System},
};
use crate::bench::operation::{APP, Derives};
use crate::bench::{
    loops::{Figures, Loops},
    operation::Shape,
};
use crate::caller::{KEY_BYTES, Protocol};
use crate::host::process::{find_program, hear_from_lab, tell_lab};
use crate::reference::Reference;

pub(super) struct Bare {
    peer: Peer,
    script: Arc<Script>,
}

#[derive(Serialize, Deserialize)]
struct Setup {
    host: Ipv4Addr,
    folder: PathBuf,
    secret: [u8; 32],
}

struct Server {
    tls: TlsAcceptor,
    deriver: Deriver,
    app: AppName,
}

impl Bare {
    pub fn start(servers: usize) -> Result<Self> {
        let (mut peer, secret) = (Peer::new(servers)?, rand::random());
        for &host in &peer.hosts {
            let mut command = Command::new(find_program("kedge-lab")?);
            let mut server = peer.group.spawn_helper(command.arg("bare"))?;
            let folder = peer.path("");
            server.tell(&Setup {
                host,
                folder,
                secret,
            })?;
            server.hear::<()>()?;
            peer.processes.push(server.process);
        }
        let reference = Reference::new(&secret);
        let derives = Derives::new(|path, context| reference.derive(APP, path, context));
        let script = Script::native(&derives);
        Ok(Self { peer, script })
    }
}

impl System for Bare {
    fn measure(&mut self, loops: &Loops, work: Work, shape: Shape) -> Result<Figures> {
        let dial = |client, protocol| self.peer.dial(client, client, protocol);
        http::measure(loops, work, shape, &self.script, dial, || self.peer.cpu_s())
    }
}

/// The server's process. Like a key node, it has a runtime for each thread, and the first accepts for all.
pub fn run() -> Result<()> {
    let setup: Setup = hear_from_lab()?.context("the lab has gone")?;
    let server: &'static Server = Box::leak(Box::new(Server::new(&setup)?));
    let new_runtime = || Builder::new_current_thread().enable_all().build();
    let first = new_runtime()?;
    let mut threads = vec![first.handle().clone()];
    for _ in 1..SERVER_THREADS.get() {
        let runtime = new_runtime()?;
        threads.push(runtime.handle().clone());
        std::thread::spawn(move || runtime.block_on(std::future::pending::<()>()));
    }
    first.block_on(first.spawn(async move {
        let socket = TcpSocket::new_v4()?;
        socket.set_reuseaddr(true)?;
        socket.bind((setup.host, peer::CLIENT_PORT).into())?;
        let listener = socket.listen(u16::MAX.into())?;
        tell_lab(&())?;
        for thread in threads.iter().cycle() {
            thread.spawn(server.serve(listener.accept().await?.0.into_std()?));
        }
        Ok(())
    }))?
}

impl Server {
    fn new(Setup { folder, secret, .. }: &Setup) -> Result<Self> {
        let certificate = |name| CertificateDer::from_pem_file(folder.join(name));
        let mut roots = RootCertStore::empty();
        roots.add(certificate(peer::CA)?)?;
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.into(), provider.clone());
        let key = PrivateKeyDer::from_pem_file(folder.join(peer::KEY))?;
        let mut tls = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier.build()?)
            .with_single_cert(vec![certificate(peer::CERTIFICATE)?], key)?;
        tls.alpn_protocols = vec![Protocol::Http2.alpn().into(), Protocol::Http1.alpn().into()];
        (tls.session_storage, tls.send_tls13_tickets) = (Arc::new(NoServerSessionStorage {}), 0);
        let secret = MasterSecret::from_key(SecretKey::from_bytes(*secret));
        let (generation, hash) = (0, secret.hash());
        let deriver = secret.prove(&SecretState::Anchored { generation, hash });
        Ok(Self {
            tls: Arc::new(tls).into(),
            deriver: deriver.context("a secret has its own hash")?,
            app: APP.parse()?,
        })
    }

    async fn serve(&'static self, stream: TcpStream) -> Result<()> {
        stream.set_nodelay(true)?;
        let stream = self
            .tls
            .accept(tokio::net::TcpStream::from_std(stream)?)
            .await?;
        let is_http2 = stream.get_ref().1.alpn_protocol() == Some(Protocol::Http2.alpn());
        let (stream, service) = (
            TokioIo::new(stream),
            service_fn(|request| self.derive(request)),
        );
        match is_http2 {
            true => {
                http2::Builder::new(TokioExecutor::new())
                    .serve_connection(stream, service)
                    .await?
            }
            false => {
                http1::Builder::new()
                    .serve_connection(stream, service)
                    .await?
            }
        }
        Ok(())
    }

    async fn derive(&self, request: Request<Incoming>) -> Result<Response<Full<Bytes>>> {
        #[derive(Deserialize)]
        struct Body<'a> {
            path: &'a str,
            context: &'a str,
        }
        let body = request.into_body().collect().await?.to_bytes();
        let Body { path, context } = serde_json::from_slice(&body)?;
        let (length, generation, mut key) = (KEY_BYTES, 0, Vec::new());
        let request = DeriveRequest {
            path,
            context,
            length,
            generation,
        };
        self.deriver.derive(&self.app, &request, &mut key)?;
        let answer = format!(r#"{{"key":"{}"}}"#, BASE64_STANDARD.encode(key));
        Ok(Response::new(answer.into()))
    }
}
