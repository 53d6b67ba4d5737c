//! A file that the command fetches from a web server.

use std::{
    net::IpAddr,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use kedge_client::files;
use kedge_core::{clock::parse_date, policy::CopyDates};
use reqwest::{
    Certificate, Url,
    header::{AGE, CACHE_CONTROL, DATE, HeaderMap, LAST_MODIFIED},
    redirect,
};

const PATIENCE: Duration = Duration::from_secs(10);
/// A name's addresses share it, so one that drops packets leaves time for the next.
const CONNECT_PATIENCE: Duration = Duration::from_secs(6);
/// Between the lags of two answers' dates.
const MAX_WOBBLE_MS: u64 = 3000;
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

/// When a file was read, and how old it was.
#[derive(Clone, Copy)]
pub struct Reading {
    pub at_ms: u64,
    pub copy: CopyDates,
    /// An answer's `Date`.
    pub date_ms: Option<u64>,
}

impl Reading {
    /// A `Date` that is behind is an old copy's, or a slow clock's. Only the latter keeps pace between two fetches.
    pub fn after(mut self, last: Option<Self>) -> Self {
        let lag_ms = |it: &Self| Some(i128::from(it.at_ms) - i128::from(it.date_ms?));
        let last = last.filter(|it| it.at_ms + 2 * MAX_WOBBLE_MS < self.at_ms);
        let lags = last.and_then(|it| lag_ms(&it)).zip(lag_ms(&self));
        let keeps_pace = lags.is_some_and(|(was, is)| was.abs_diff(is) <= MAX_WOBBLE_MS.into());
        // † Not every cache tells an `Age`.
        if let Some(date_ms) = self.date_ms.filter(|_| !keeps_pace) {
            // It is in whole seconds.
            self.copy.current_ms = self.copy.current_ms.min(date_ms + 999);
        }
        self
    }
}

impl WebFile {
    /// Reads the roots and the token each time, since Kubernetes replaces both.
    pub async fn fetch(&self) -> Result<(String, Reading)> {
        let url = self.url.as_ref().context("give a file or --url")?;
        let mut http = fetcher();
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

fn fetcher() -> reqwest::ClientBuilder {
    reqwest::Client::builder()
        .user_agent(concat!("kedge/", env!("CARGO_PKG_VERSION")))
        .redirect(redirect::Policy::none())
        .connect_timeout(CONNECT_PATIENCE)
        .timeout(PATIENCE)
}

fn dates_of(headers: &HeaderMap, asked_ms: u64) -> Reading {
    let text = |name| headers.get(name)?.to_str().ok();
    let date = |name| Some(unix_ms(parse_date(text(name)?)?));
    let age_s = text(AGE).and_then(|it| it.split(',').next()?.trim().parse().ok());
    let copy = CopyDates {
        // † A cache may answer from its copy all the same.
        current_ms: asked_ms.saturating_sub(age_s.unwrap_or(0u64).saturating_mul(1000)),
        changed_ms: date(LAST_MODIFIED).or(date(DATE)).unwrap_or_default(),
    };
    Reading {
        at_ms: asked_ms,
        copy,
        date_ms: date(DATE),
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
fn a_copy_is_as_old_as_its_age_says_whatever_its_servers_clock() {
    let (date, date_ms) = ("Sun, 06 Nov 1994 08:49:37 GMT", 784_111_777_000);
    let dates = |headers: &[(&'static str, &str)]| {
        let header = |it: &(&str, &str)| (it.0.parse().unwrap(), it.1.parse().unwrap());
        let copy = dates_of(&headers.iter().map(header).collect(), date_ms + 60_000).copy;
        (copy.current_ms.checked_sub(date_ms), copy.changed_ms)
    };
    assert_eq!(dates(&[]), (Some(60_000), 0));
    assert_eq!(dates(&[("age", "20")]), (Some(40_000), 0));
    assert_eq!(dates(&[("age", &u64::MAX.to_string())]), (None, 0));
    assert_eq!(dates(&[("date", date)]), (Some(60_000), date_ms));
    let later = ("date", "Sun, 06 Nov 1994 08:49:38 GMT");
    assert_eq!(
        dates(&[("last-modified", date), later]),
        (Some(60_000), date_ms)
    );
}

#[test]
fn a_date_that_is_behind_is_a_copys_age_unless_it_keeps_pace() {
    let read = |at_s: u64, date_s: u64| {
        let copy = CopyDates {
            current_ms: 1000 * at_s,
            changed_ms: 0,
        };
        Reading {
            at_ms: 1000 * at_s,
            copy,
            date_ms: Some(1000 * date_s),
        }
    };
    let current_s = |last, new: Reading| new.after(last).copy.current_ms / 1000;
    assert_eq!(current_s(None, read(100, 40)), 40);
    assert_eq!(current_s(Some(read(100, 40)), read(110, 40)), 40);
    assert_eq!(current_s(Some(read(100, 40)), read(110, 50)), 110);
    assert_eq!(current_s(Some(read(109, 40)), read(110, 40)), 40);
}

#[tokio::test]
async fn an_address_that_drops_packets_leaves_time_for_the_next() {
    use std::io::{Read, Write};

    // Once its queue is full, a listener that accepts nothing drops what comes.
    let dead = tokio::net::TcpSocket::new_v4().unwrap();
    dead.bind(([127, 0, 0, 2], 0).into()).unwrap();
    let dead = dead.listen(0).unwrap();
    let dead = (dead.local_addr().unwrap(), dead);
    let queue = || std::net::TcpStream::connect_timeout(&dead.0, Duration::from_millis(200)).ok();
    let _queued = Vec::from_iter(std::iter::from_fn(queue));
    let live = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let addresses = [dead.0, live.local_addr().unwrap()];
    std::thread::spawn(move || {
        let mut stream = live.accept().unwrap().0;
        assert!(stream.read(&mut [0; 1024]).unwrap() > 0);
        stream
            .write_all(b"HTTP/1.1 204 No Content\r\n\r\n")
            .unwrap();
    });
    let http = fetcher()
        .no_proxy()
        .resolve_to_addrs("localhost", &addresses);
    let answer = http.build().unwrap().get("http://localhost/").send().await;
    assert_eq!(answer.unwrap().status(), 204);
}

/// See docs/reference/known-issues.md.
#[test]
#[should_panic(expected = "it counts as old")]
fn known_issue_one_fetch_takes_a_slow_clock_for_an_old_copy() {
    let (at_ms, date_ms) = (100_000, Some(40_000));
    let copy = CopyDates {
        current_ms: at_ms,
        changed_ms: 0,
    };
    let reading = Reading {
        at_ms,
        copy,
        date_ms,
    }
    .after(None);
    assert_eq!(reading.copy.current_ms, at_ms, "it counts as old");
}
