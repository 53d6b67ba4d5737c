//! What every other system needs: addresses, certificates, a folder, and processes that end with the lab.

use std::fs::{self, File};
use std::net::{Ipv4Addr, TcpListener};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::Arc;

use anyhow::{Context, Result};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use rustls::RootCertStore;
use tempfile::TempDir;
use tokio::runtime::{Builder, Runtime};

use super::http::Dial;
use crate::access::client_tls;
use crate::caller::Protocol;
use crate::host::network::Subnet;
use crate::host::process::{Group, Process};

pub struct Peer {
    /// One for each server.
    pub hosts: Vec<Ipv4Addr>,
    pub processes: Vec<Process>,
    pub group: Group,
    /// For setting the system up.
    pub runtime: Runtime,
    roots: Arc<RootCertStore>,
    client_pem: String,
    subnet: Subnet,
    _subnet_claim: TcpListener,
    folder: TempDir,
}

pub const CLIENT_PORT: u16 = 7200;
pub const PEER_PORT: u16 = 7201;
/// Files in the folder. All servers share one certificate.
pub const CA: &str = "ca.pem";
pub const CERTIFICATE: &str = "server.pem";
pub const KEY: &str = "server.key";

impl Peer {
    /// Every key is P-256, as Kedge's are.
    pub fn new(servers: usize) -> Result<Self> {
        let (subnet, claim) = Subnet::claim()?;
        let hosts = (0..servers).map(|number| subnet.server(0, number));
        let hosts = hosts.collect::<Result<Vec<_>>>()?;
        let new_key = || KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256);
        let mut ca = CertificateParams::default();
        ca.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        ca.distinguished_name.push(DnType::CommonName, "lab CA");
        let ca = CertifiedIssuer::self_signed(ca, new_key()?)?;
        let issue = |names: Vec<String>| {
            let key = new_key()?;
            let certificate = CertificateParams::new(names)?.signed_by(&key, &ca)?;
            anyhow::Ok((certificate.pem(), key.serialize_pem()))
        };
        // etcd checks that a member's certificate names the address that it dials from.
        let names = hosts.iter().chain([&Ipv4Addr::LOCALHOST]);
        let (certificate, key) = issue(names.map(Ipv4Addr::to_string).collect())?;
        let folder = tempfile::Builder::new().prefix("kedge-lab-").tempdir()?;
        for (name, text) in [(CA, ca.pem()), (CERTIFICATE, certificate), (KEY, key)] {
            fs::write(folder.path().join(name), text)?;
        }
        let mut roots = RootCertStore::empty();
        roots.add(ca.der().clone())?;
        let (certificate, key) = issue(vec!["client".into()])?;
        Ok(Self {
            hosts,
            processes: Vec::new(),
            group: Group::new()?,
            runtime: Builder::new_current_thread().enable_all().build()?,
            roots: Arc::new(roots),
            client_pem: certificate + &key,
            subnet,
            _subnet_claim: claim,
            folder,
        })
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// Runs a Go program in the folder, with four threads: more would spend its CPU time on spinning.
    pub fn spawn(&mut self, command: &mut Command) -> Result<()> {
        let log = File::create(self.path(&format!("{}.log", self.processes.len())))?;
        command
            .current_dir(self.folder.path())
            .env("GOMAXPROCS", "4");
        command
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log);
        let process = self.group.spawn(command);
        self.processes
            .push(process.context("run ./compare, which installs it")?);
        Ok(())
    }

    pub fn dial(&self, client: usize, server: usize, protocol: Protocol) -> Result<Dial> {
        Ok(Dial {
            tls: client_tls(self.roots.clone(), &self.client_pem, protocol)?,
            protocol,
            source: Some(self.subnet.client(0, client).into()),
            address: format!("{}:{CLIENT_PORT}", self.hosts[server % self.hosts.len()]),
        })
    }

    pub fn cpu_s(&self) -> f64 {
        self.processes
            .iter()
            .map(|process| process.usage().cpu_s)
            .sum()
    }
}
