//! A file that the command fetches from a web server.

use std::{
    net::IpAddr,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use kedge_client::files;
use kedge_core::login::MAX_MESSAGE_BYTES;
use reqwest::{Certificate, Url, redirect};

const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Args)]
pub struct WebFile {
    /// Fetch the file from this HTTPS address, such as an issuer's `jwks_uri`
    #[arg(long, conflicts_with = "file", value_parser = parse_url)]
    pub url: Option<Url>,
    /// Trust only these roots for that address [default: the system's]
    #[arg(long, value_name = "FILE", requires = "url")]
    url_ca: Option<PathBuf>,
    /// Send the bearer token in this file with each fetch
    #[arg(long, value_name = "FILE", requires = "url")]
    url_token: Option<PathBuf>,
}

impl WebFile {
    /// Reads the roots and the token each time, since Kubernetes replaces both.
    pub async fn fetch(&self) -> Result<String> {
        let url = self.url.as_ref().context("give a file or --url")?;
        let mut http = reqwest::Client::builder()
            .redirect(redirect::Policy::none())
            .timeout(PATIENCE);
        if is_loopback(url) {
            http = http.no_proxy();
        }
        if let Some(file) = &self.url_ca {
            http = http.tls_certs_only(roots_in(file)?);
        }
        let mut request = http.build()?.get(url.clone());
        if let Some(file) = &self.url_token {
            request = request.bearer_auth(files::read_text(file)?.trim());
        }
        let mut answer = request.send().await?;
        ensure!(answer.status() == 200, "--url answered {}", answer.status());
        let mut body = Vec::new();
        while let Some(chunk) = answer.chunk().await? {
            body.extend(chunk);
            ensure!(
                body.len() <= MAX_MESSAGE_BYTES,
                "the file at --url is too long"
            );
        }
        String::from_utf8(body).context("the file at --url is not text")
    }
}

fn parse_url(text: &str) -> Result<Url> {
    let url: Url = text.parse()?;
    ensure!(
        url.scheme() == "https" || (url.scheme() == "http" && is_loopback(&url)),
        "it must begin with https://, since whoever can change the file can log in as any of its clients"
    );
    Ok(url)
}

pub fn roots_in(file: &Path) -> Result<Vec<Certificate>> {
    let pem = files::read_text(file)?;
    Ok(Certificate::from_pem_bundle(
        files::tidy_pem(&pem).as_bytes(),
    )?)
}

pub fn is_loopback(url: &Url) -> bool {
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}
