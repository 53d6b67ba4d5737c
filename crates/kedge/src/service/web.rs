//! A file that the command fetches from a web server.

use std::{
    net::IpAddr,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use kedge_client::{Dates, files};
use kedge_core::clock::parse_date;
use reqwest::{
    Certificate, Url,
    header::{AGE, CACHE_CONTROL, DATE, HeaderMap, LAST_MODIFIED},
    redirect,
};

const PATIENCE: Duration = Duration::from_secs(10);
/// A name's addresses share it, so one that drops packets leaves time for the next.
const CONNECT_PATIENCE: Duration = Duration::from_secs(6);
const MAX_KIBIBYTES: usize = 1024;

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
    pub async fn fetch(&self) -> Result<(String, Dates)> {
        let url = self.url.as_ref().context("give a file or --url")?;
        let mut http = reqwest::Client::builder()
            .user_agent(concat!("kedge/", env!("CARGO_PKG_VERSION")))
            .redirect(redirect::Policy::none())
            .connect_timeout(CONNECT_PATIENCE)
            .timeout(PATIENCE);
        if is_loopback(url) {
            http = http.no_proxy();
        }
        if let Some(file) = &self.url_ca {
            http = http.tls_certs_only(roots_in(file)?);
        }
        let mut request = (http.build()?.get(url.clone())).header(CACHE_CONTROL, "no-cache");
        if let Some(file) = &self.url_token {
            request = request.bearer_auth(files::read_text(file)?.trim());
        }
        let asked_ms = unix_ms(SystemTime::now());
        let mut answer = request.send().await?;
        ensure!(answer.status() == 200, "--url answered {}", answer.status());
        let (dates, mut body) = (dates_of(answer.headers(), asked_ms), Vec::new());
        while let Some(chunk) = answer.chunk().await? {
            body.extend(chunk);
            ensure!(
                body.len() <= MAX_KIBIBYTES << 10,
                "the file at --url is too long: it has over {MAX_KIBIBYTES} KiB"
            );
        }
        let text = files::decode_text(&body).context("the file at --url is not text")?;
        Ok((text, dates))
    }
}

/// † A cache may answer from its copy all the same. Its age is reckoned as in RFC 9111, section 4.2.3.
fn dates_of(headers: &HeaderMap, asked_ms: u64) -> Dates {
    let text = |name| headers.get(name)?.to_str().ok();
    let date = |name| Some(unix_ms(parse_date(text(name)?)?));
    let age_s = text(AGE).and_then(|it| it.split(',').next()?.trim().parse().ok());
    let by_age = asked_ms.saturating_sub(age_s.unwrap_or(0u64).saturating_mul(1000));
    // It is in whole seconds.
    let by_date = date(DATE).map_or(u64::MAX, |it| it + 999);
    Dates {
        as_of_ms: by_age.min(by_date),
        changed_ms: date(LAST_MODIFIED),
    }
}

pub fn unix_ms(time: SystemTime) -> u64 {
    (time.duration_since(SystemTime::UNIX_EPOCH)).map_or(0, |it| it.as_millis() as u64)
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

#[test]
fn a_copy_is_as_old_as_its_age_or_its_date_says() {
    let (date, date_ms) = ("Sun, 06 Nov 1994 08:49:37 GMT", 784_111_777_000);
    let dates = |headers: &[(&'static str, &str)]| {
        let header = |it: &(&str, &str)| (it.0.parse().unwrap(), it.1.parse().unwrap());
        let dates = dates_of(&headers.iter().map(header).collect(), date_ms + 60_000);
        (dates.as_of_ms.checked_sub(date_ms), dates.changed_ms)
    };
    assert_eq!(dates(&[]), (Some(60_000), None));
    assert_eq!(dates(&[("age", "20")]), (Some(40_000), None));
    assert_eq!(dates(&[("age", "20"), ("date", date)]), (Some(999), None));
    assert_eq!(dates(&[("age", &u64::MAX.to_string())]), (None, None));
    let changed = dates(&[("last-modified", date)]);
    assert_eq!(changed, (Some(60_000), Some(date_ms)));
}
