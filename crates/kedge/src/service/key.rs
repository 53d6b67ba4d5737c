//! `kedge keys`: named keys, and their uses.

use std::{
    io::{Read as _, stdin},
    time::Duration,
};

use anyhow::{Context, Result};
use base64::{Engine, prelude::BASE64_STANDARD};
use clap::{Args, Subcommand};
use kedge_client::{
    Client, Code, Error, KeyChange, KeyInfo, KeyOp, KeyUse, Kind, Method, Padding, Sha,
    with_version,
};
use kedge_core::clock::{parse_seconds, spell_seconds};
use kedge_core::named::{DEFAULT_WAIT_SECONDS, MAX_DATA_BYTES};
use serde_json::{Value, json};

use super::key_source::KeySource;
use crate::{
    exit::invalid,
    report::{self, Report, print_line, table, timestamp},
};

#[derive(Subcommand)]
pub enum Command {
    /// Make a key from a new random seed
    Create {
        name: String,
        /// aes256 encrypts; ed25519, p256 and p384 sign; rsa2048, rsa3072 and rsa4096 do both, and oaep2048,
        /// oaep3072 and oaep4096 only encrypt. All make HMACs, and hmac does only that
        #[arg(long, default_value_t)]
        kind: Kind,
    },
    /// Make a key from one that exists elsewhere. It can never be exported
    Import {
        name: String,
        #[command(flatten)]
        source: KeySource,
    },
    /// Add a version. Older ones go on decrypting and verifying
    Rotate {
        name: String,
        // Bounds what one version protects, with no job to run. Off, since a key's 1,001st version drops its oldest, and a
        // verifier that holds one public key would fail. Turn it on where a rule demands it. See journal/rotating-on-a-period.md.
        /// Instead, have it rotate by itself whenever its newest version is this old, such as 90d. 0 ends that
        #[arg(long, value_name = "TIME", value_parser = parse_seconds)]
        every: Option<u32>,
    },
    /// Refuse the versions below one. A lower number brings them back
    Retire {
        name: String,
        #[arg(long, value_name = "VERSION")]
        below: u32,
    },
    /// Refuse every use, within 10 s
    Disable { name: String },
    /// Undo that
    Enable { name: String },
    /// Disable a key now, and after a wait erase it for good with --confirm
    Destroy {
        name: String,
        /// At least the app's --min-destroy-wait [default: 7d, or that if it is longer]
        #[arg(long, group = "step", value_name = "TIME", value_parser = kedge_core::clock::parse_duration)]
        wait: Option<Duration>,
        #[arg(long, group = "step")]
        confirm: bool,
        #[arg(long, group = "step")]
        cancel: bool,
    },
    /// Print a key's state and versions
    Show { name: String },
    /// Print the keys' names
    List {
        #[arg(default_value = "", hide_default_value = true)]
        prefix: String,
        /// Only those whose destruction is announced
        #[arg(long)]
        to_be_destroyed: bool,
    },
    /// Print a key's public keys as a JWKS
    Jwks { name: String },
    /// Print one version's public key in PEM
    Public {
        name: String,
        /// [default: the newest]
        #[arg(long)]
        version: Option<u32>,
    },
    /// Encrypt standard input, and print the ciphertext in base64
    Encrypt(Sealing),
    /// Decrypt the base64 on standard input, and print the very bytes
    Decrypt {
        #[command(flatten)]
        sealing: Sealing,
        /// The ciphertext names no version, since another program made it, with this one
        #[arg(long, value_name = "VERSION", value_parser = clap::value_parser!(u32).range(1..))]
        bare: Option<u32>,
    },
    /// Turn the ciphertext on standard input into one under the newest version
    Rewrap(Sealing),
    /// Print 32 random bytes and then their ciphertext, in base64
    DataKey(Sealing),
    /// Print VERSION:BASE64, an HMAC of standard input
    Hmac(Proving),
    /// Print VERSION:BASE64, a signature of standard input
    Sign(Proving),
    /// Check an HMAC of standard input. Exits with 4 if it does not match
    CheckHmac(Check),
    /// Check a signature of standard input. Exits with 4 if it does not match
    Verify(Check),
    /// Like sign, but standard input is the bytes of the message's hash. Not for ed25519
    SignDigest(Proving),
    /// The same for verify
    VerifyDigest(Check),
}

#[derive(Args)]
pub struct Sealing {
    name: String,
    /// Not secret, but decrypting needs the same
    #[arg(
        long,
        value_name = "TEXT",
        default_value = "",
        hide_default_value = true,
        allow_hyphen_values = true
    )]
    associated_data: String,
    /// For RSA's OAEP: sha1, sha256, sha384 or sha512 [default: sha256]
    #[arg(long)]
    hash: Option<Sha>,
}

#[derive(Args)]
pub struct Proving {
    name: String,
    /// sha224, sha256, sha384 or sha512, or for an HMAC sha1 [default: sha256; a p384 key signs with sha384]
    #[arg(long)]
    hash: Option<Sha>,
    /// For an RSA signature: pkcs1; pss; or pss_max, which has the longest salt [default: pkcs1]
    #[arg(long)]
    padding: Option<Padding>,
}

#[derive(Args)]
pub struct Check {
    #[command(flatten)]
    proving: Proving,
    #[arg(value_name = "VERSION:BASE64")]
    proof: String,
}

impl Command {
    pub async fn run(self, client: &Client, json: bool) -> Result<()> {
        let (name, change) = match self {
            Self::Create { name, kind } => (name, KeyChange::Create(kind)),
            Self::Import { name, source } => {
                let version = client.import_whole_key(&name, &source.read()?).await?;
                return show_changed(client, &name, version, json).await;
            }
            Self::Rotate { name, every } => (
                name,
                every.map_or(KeyChange::Rotate, KeyChange::RotateEvery),
            ),
            Self::Retire { name, below } => (name, KeyChange::Retire(below)),
            Self::Disable { name } => (name, KeyChange::Disable),
            Self::Enable { name } => (name, KeyChange::Enable),
            Self::Destroy {
                name,
                confirm: true,
                ..
            } => (name, KeyChange::Confirm),
            Self::Destroy {
                name, cancel: true, ..
            } => (name, KeyChange::Cancel),
            Self::Destroy { name, wait, .. } => {
                let seconds = |it: Duration| it.as_secs().try_into().unwrap_or(u32::MAX);
                (
                    name,
                    KeyChange::Destroy(wait.map_or(DEFAULT_WAIT_SECONDS, seconds)),
                )
            }
            Self::Show { name } => return show(&name, &client.key(&name).await?, json),
            Self::List {
                prefix,
                to_be_destroyed,
            } => return list(client, &prefix, to_be_destroyed, json).await,
            Self::Jwks { name } => {
                return print_line(kedge_api::jwks(&name, &client.key(&name).await?)?);
            }
            Self::Public { name, version } => {
                return print_public(&client.key(&name).await?, version, json);
            }
            using => return use_key(client, using.into_use()?, json).await,
        };
        let version = client.change_key(&name, change).await?;
        match change {
            KeyChange::Confirm if !json => {
                print_line("Destroyed. Backups from before still hold it.")
            }
            _ => show_changed(client, &name, version, json).await,
        }
    }

    fn into_use(self) -> Result<KeyUse> {
        let sealing = |op, it: Sealing, data| {
            let (hash, padding) = (it.hash, None);
            Ok(KeyUse::new(op, &it.name, data, it.associated_data).by(Method { hash, padding }))
        };
        let proving = |op,
                       Proving {
                           name,
                           hash,
                           padding,
                       },
                       proof|
         -> Result<KeyUse> {
            Ok(KeyUse::new(op, &name, input()?, proof).by(Method { hash, padding }))
        };
        let check = |op, it: Check| {
            let parts = it.proof.trim().split_once(':');
            let parts = parts.and_then(|(version, text)| {
                Some((version.parse().ok()?, BASE64_STANDARD.decode(text).ok()?))
            });
            let (version, proof) =
                parts.ok_or_else(|| invalid("give VERSION:BASE64, as it was printed"))?;
            Ok(proving(op, it.proving, proof)?.at(version))
        };
        match self {
            Self::Encrypt(it) => sealing(KeyOp::Encrypt, it, input()?),
            Self::Decrypt { sealing: it, bare } => match bare {
                Some(version) => sealing(KeyOp::Decrypt, it, with_version(version, &ciphertext()?)),
                None => sealing(KeyOp::Decrypt, it, ciphertext()?),
            },
            Self::Rewrap(it) => sealing(KeyOp::Rewrap, it, ciphertext()?),
            Self::DataKey(it) => sealing(KeyOp::DataKey, it, Vec::new()),
            Self::Hmac(it) => proving(KeyOp::Hmac, it, Vec::new()),
            Self::Sign(it) => proving(KeyOp::Sign, it, Vec::new()),
            Self::SignDigest(it) => proving(KeyOp::SignDigest, it, Vec::new()),
            Self::VerifyDigest(it) => check(KeyOp::VerifyDigest, it),
            Self::CheckHmac(it) => check(KeyOp::CheckHmac, it),
            Self::Verify(it) => check(KeyOp::Verify, it),
            _ => unreachable!("the others use no key"),
        }
    }
}

async fn use_key(client: &Client, asked: KeyUse, json: bool) -> Result<()> {
    let (op, used) = (asked.op, client.use_key(asked).await?);
    let text = BASE64_STANDARD.encode(&used.data);
    match op {
        _ if json => print_line(kedge_api::describe_use(op, Ok(used))?),
        KeyOp::Decrypt => report::print(&used.data),
        KeyOp::Encrypt | KeyOp::Rewrap => print_line(text),
        KeyOp::DataKey => print_line(format!(
            "{}\n{text}",
            BASE64_STANDARD.encode(used.plaintext)
        )),
        KeyOp::Hmac | KeyOp::Sign | KeyOp::SignDigest => {
            print_line(format!("{}:{text}", used.version))
        }
        KeyOp::CheckHmac | KeyOp::Verify | KeyOp::VerifyDigest => print_line("It matches."),
    }
}

fn print_public(info: &KeyInfo, version: Option<u32>, json: bool) -> Result<()> {
    info.state.check_usable()?;
    info.check_finished()?;
    let found = (info.versions.iter()).rfind(|it| version.is_none_or(|number| number == it.number));
    let found = found.and_then(|it| Some((it.number, it.public_key.as_ref()?)));
    let (version, public) = found.ok_or_else(|| {
        invalid("this key has no public key, or none of that version in use; see `kedge keys show`")
    })?;
    let pem = kedge_agent::asn1::public_key_pem(info.state.kind, public);
    match json {
        true => print_line(json!({"version": version, "pem": pem})),
        false => report::print(pem.as_bytes()),
    }
}

async fn show_changed(client: &Client, name: &str, version: u32, json: bool) -> Result<()> {
    if json {
        return print_line(json!({"version": version}));
    }
    // The change stands, whatever becomes of this read.
    match client.key(name).await {
        Ok(info) => show(name, &info, json),
        Err(error) => print_line(report::one_line(&format!(
            "Done: its newest version is {version}. It can't be shown now: {error}"
        ))),
    }
}

fn show(name: &str, info: &KeyInfo, json: bool) -> Result<()> {
    let time = |seconds: u32| timestamp(1000 * u64::from(seconds));
    let rows = info.versions.iter().rev().map(|it| {
        let state = if it.is_retired { "retired" } else { "in use" };
        let state = match (it.is_imported, it.scheme) {
            (true, Some(scheme)) => format!("{state}, imported as {}", scheme.algorithm),
            (true, None) => format!("{state}, imported"),
            (false, _) => state.into(),
        };
        [it.number.to_string(), time(it.created_s), state]
    });
    let state = match (info.state.doomed_from_s, info.state.is_disabled) {
        (Some(from), _) => format!(
            "to be destroyed: `kedge keys destroy --confirm` erases it from {} on",
            time(from)
        ),
        _ if info.is_unfinished() => "unfinished: repeat its import or restore".into(),
        (_, true) => "disabled".into(),
        _ => "enabled".into(),
    };
    let leased = match info.state.leases_decrypts {
        true => {
            " The admins let it decrypt under a lease, so a change can take 10 s to reach every client."
        }
        false => "",
    };
    let schedule = match (info.state.rotation_period_s, info.next_rotation_s()) {
        (0, _) => String::new(),
        (period, None) => format!(
            " While it is enabled, it rotates every {}.",
            spell_seconds(period)
        ),
        (period, Some(next)) => format!(
            " It rotates every {}, next at {}.",
            spell_seconds(period),
            time(next)
        ),
    };
    let text = format!(
        "This {} key is {state}.{schedule}{leased}\n{}",
        info.state.kind,
        table(["VERSION", "CREATED", "STATE"], rows)
    );
    Report::new(text, kedge_api::describe_key(name, info))
        .print(json)
        .map(drop)
}

async fn list(client: &Client, prefix: &str, only_doomed: bool, json: bool) -> Result<()> {
    let (mut names, mut after) = (Vec::new(), None::<String>);
    loop {
        let page = match only_doomed {
            true => client.doomed_keys(prefix, after.as_deref()).await?,
            false => client.keys(prefix, after.as_deref()).await?,
        };
        names.extend(page.secrets.into_iter().map(|it| it.name));
        after = page.next;
        if after.is_none() {
            break;
        }
    }
    match json {
        true => print_line(json!({"keys": Value::from(names)})),
        false => {
            report::print(String::from_iter(names.iter().flat_map(|it| [it, "\n"])).as_bytes())
        }
    }
}

fn input() -> Result<Vec<u8>> {
    let (mut bytes, most) = (Vec::new(), 2 * MAX_DATA_BYTES);
    (stdin().take(most as u64).read_to_end(&mut bytes)).context("cannot read standard input")?;
    if bytes.len() == most {
        return Err(Error::new(
            Code::TooLarge,
            "a key takes at most 65,536 bytes; for more, get a data key",
        )
        .into());
    }
    Ok(bytes)
}

/// Base64 may have been wrapped, and saved with a byte order mark.
fn ciphertext() -> Result<Vec<u8>> {
    let mut text = kedge_api::without_bom(&input()?).to_vec();
    text.retain(|byte| !byte.is_ascii_whitespace());
    (BASE64_STANDARD.decode(text))
        .map_err(|_| invalid("standard input is not a whole ciphertext in base64"))
}
