//! `login`, `renew` and `publish`: what a client asks of the registry itself.

use std::{
    env,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result};
use clap::Subcommand;
use kedge_client::{
    Credential, Issued, Notary, Profile,
    files::{read_text, tidy_pem},
};
use kedge_core::beacon::SEED_PREFIX;
use kedge_server::{files, x509::certificate_pem};
use serde_json::json;
use zeroize::Zeroizing;

use super::keeper::Publish;
use crate::report::{self, Report, timestamp};

const RETRY_PAUSE: Duration = Duration::from_secs(10);
const SEED_PATIENCE: Duration = Duration::from_millis(400);
/// The certificate that the last login gave, in PEM, from a program that keeps it in memory.
const LAST_CERTIFICATE: &str = "KEDGE_LAST_CERTIFICATE";
/// Other nodes that such a program has learnt of, which may outlast the seeds. Spaces part them.
const KNOWN_NODES: &str = "KEDGE_KNOWN_NODES";

#[derive(Subcommand)]
pub enum Command {
    /// Give a certificate and key, from the profile's token or by renewing when that is due, for programs that use neither a library nor the agent
    Login {
        /// The PEM file to replace [default: print it]
        #[arg(long, value_name = "FILE")]
        out: Option<PathBuf>,
    },
    /// Renew the profile's certificate, if it was issued with --renewable
    Renew,
    /// As a CA's keeper, replace its roots or its keys for tokens
    Publish(Box<Publish>),
}

impl Command {
    pub async fn run(self, profile: &Profile, json: bool) -> Result<()> {
        let mut notary = profile.notary()?;
        let known = env::var(KNOWN_NODES).unwrap_or_default();
        let known = known.split_whitespace().map(String::from);
        let others = known.filter(|it| !profile.seeds.contains(it));
        notary.seeds = notary.seeds.iter().cloned().chain(others).collect();
        let report = match self {
            Self::Login { out } => log_in(profile, &notary, out, json).await?,
            Self::Renew => {
                let renewed = notary.renew(&profile.config()?.credential).await?;
                profile.save_renewed(&renewed)?;
                let expires = end_of(&renewed);
                Report::new(
                    format!("Renewed until {expires}."),
                    json!({"expires": expires}),
                )
            }
            Self::Publish(publish) => return publish.run(profile, &notary, json).await,
        };
        report.print(json).map(drop)
    }
}

async fn log_in(
    profile: &Profile,
    notary: &Notary,
    out: Option<PathBuf>,
    as_json: bool,
) -> Result<Report> {
    let Good {
        credential,
        pem,
        renew_in,
        unsaved,
    } = match profile.resolved_login() {
        Some(login) => Good::of(login.run(notary).await?),
        None => Good::by_renewal(profile, notary, out.as_deref()).await?,
    };
    let expires = end_of(&credential);
    let mut profile = profile.clone();
    if as_json {
        profile.refresh_seeds(SEED_PATIENCE).await;
    }
    profile.seeds.retain(|it| !it.starts_with(SEED_PREFIX));
    let mut json = json!({
        "expires": expires,
        "renew_in_seconds": renew_in.as_secs_f64(),
        "choose_in_seconds": credential.choice_pause().map(|it| it.as_secs_f64()),
        "unsaved": unsaved,
        "ca": profile.ca_pem(),
        "nodes": profile.seeds,
        "files": Vec::from_iter(profile.files().iter().map(|it| it.to_string_lossy())),
    });
    let Some(out) = out else {
        json["credential"] = json!(*pem);
        return Ok(Report::new(pem.as_str(), json));
    };
    files::rewrite_private(&out, pem.as_bytes())?;
    Ok(Report::new(
        format!("Wrote {}, which is good until {expires}.", out.display()),
        json,
    ))
}

/// A certificate and key for another program, and when that should ask again.
struct Good {
    credential: Credential,
    pem: Zeroizing<String>,
    renew_in: Duration,
    /// Why the profile can't keep this renewal.
    unsaved: Option<String>,
}

impl Good {
    fn of(Issued { credential, key }: Issued) -> Self {
        let key = Zeroizing::new(files::pem_text("PRIVATE KEY", &key));
        Self {
            pem: Zeroizing::new(certificate_pem(credential.certificate()) + &key),
            renew_in: (credential.term()).map_or(RETRY_PAUSE, |it| it.renewal_after()),
            credential,
            unsaved: None,
        }
    }

    /// Renews the profile's certificate if that is due. One that is still good outlasts an outage.
    async fn by_renewal(profile: &Profile, notary: &Notary, out: Option<&Path>) -> Result<Self> {
        let why = "this profile has no [login] table and no renewable certificate; an admin makes one with `kedge ca profile` or `kedge app issue --renewable`";
        // Read once, since an admin may replace it meanwhile.
        let (_, pem) = profile.credential_pem()?;
        let own = Credential::from_pem(&pem).context(why)?;
        let mut credential = last_given(out, &own).unwrap_or_else(|| own.clone());
        let term = credential
            .term()
            .filter(|it| it.is_renewable)
            .context(why)?;
        let now = SystemTime::UNIX_EPOCH.elapsed()?;
        let since = |ms| now.saturating_sub(Duration::from_millis(ms));
        let mut renew_in = term.renewal_after().saturating_sub(since(term.issued_ms));
        if renew_in.is_zero() {
            renew_in = term.renewal_period();
            match notary.renew(&credential).await {
                Ok(renewed) => credential = renewed,
                Err(error) if since(term.ends_ms).is_zero() => {
                    let why = report::one_line(&error.to_string());
                    eprintln!("kedge: cannot renew: {why}");
                    renew_in = RETRY_PAUSE.min(renew_in / 8);
                }
                Err(error) => return Err(error.into()),
            }
        }
        // The same text for the same certificate, or its caller would take it for a new one.
        let pem = with_certificate(&pem, credential.certificate())?;
        let mut unsaved = None;
        if credential != own {
            unsaved = profile
                .save_renewed(&credential)
                .err()
                .map(|it| it.to_string());
        }
        if let Some(why) = &unsaved {
            eprintln!(
                "kedge: only this copy of the certificate is renewed: {}",
                report::one_line(why)
            );
        }
        Ok(Self {
            credential,
            pem,
            renew_in,
            unsaved,
        })
    }
}

/// A renewal that the profile could not keep goes on from the copy that its user has.
fn last_given(out: Option<&Path>, own: &Credential) -> Option<Credential> {
    let text = match out {
        Some(out) => read_text(out).ok()?,
        None => env::var(LAST_CERTIFICATE).ok()?.into(),
    };
    own.renewed_as(pem::parse(&*text).ok()?.contents())
}

fn with_certificate(old: &str, certificate: &[u8]) -> Result<Zeroizing<String>> {
    let mut pem = Zeroizing::new(certificate_pem(certificate));
    let blocks = pem::parse_many(&*tidy_pem(old))?;
    for key in blocks.iter().filter(|it| it.tag() != "CERTIFICATE") {
        *pem += &Zeroizing::new(files::pem_text(key.tag(), key.contents()));
    }
    Ok(pem)
}

fn end_of(credential: &Credential) -> String {
    timestamp(credential.term().map_or(0, |it| it.ends_ms))
}
