//! `kedge app revoke`, `restore` and `destroy`.

mod pieces;
mod typos;

use std::{
    io::{BufRead, IsTerminal, stderr, stdin},
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use kedge_core::{
    ids::AppName,
    login::with_leeway,
    policy::{ClientId, Expiry, Fate, Moment, UriScheme},
};
use kedge_registry::admin::{Action, Destruction, Instances, Revocation};

use super::{
    Operator, Registry,
    naming::{self, Presented},
    proposal::{self, change},
};
use crate::report::{Report, timestamp};

/// As hashes, they fit in the one order that restores them.
const MAX_LISTED: usize = 125_000;
const MAX_LIST_MEBIBYTES: u64 = 32;

/// A whole app, or some of its clients.
#[derive(Args)]
pub struct Target {
    #[arg(value_name = "NAME")]
    app: AppName,
    /// Only this client: its instance name, or its whole URI if it is from your own CA. Repeat for several
    #[arg(long = "instance", group = "clients", value_parser = parse_instance)]
    instances: Vec<String>,
    /// Only the client that has this certificate, with all its others. Repeat for several
    #[arg(long = "certificate", group = "clients", value_name = "FILE")]
    certificates: Vec<PathBuf>,
    /// Only the certificate with this serial number, in hexadecimal. Repeat for several
    #[arg(long = "serial", group = "clients", value_name = "HEX", value_parser = parse_serial)]
    serials: Vec<String>,
    /// Only the clients in this file, one on each line
    #[arg(long, group = "clients", value_name = "FILE")]
    from_file: Option<PathBuf>,
}

#[derive(Args)]
pub struct Revoke {
    #[command(flatten)]
    target: Target,
    // Saves 16 bytes for each entry in every server's view. Off, since too short a time lets a revoked client back in.
    // Use it for many clients whose certificates' end is known. See journal/revoking-without-a-new-term.md.
    /// Their last certificate expires within this time, such as 90d, and they get no new one. `app prune` then drops the entries [default: they stay]
    #[arg(long, requires = "clients", value_name = "TIME", value_parser = kedge_core::clock::parse_duration)]
    expires_within: Option<Duration>,
    /// Exit with 0 although this profile's folder has not issued these names. Nothing then checks their spelling
    #[arg(long, env = "KEDGE_ISSUED_ELSEWHERE", value_parser = clap::builder::FalseyValueParser::new())]
    issued_elsewhere: bool,
}

#[derive(Args)]
pub struct Restore {
    #[command(flatten)]
    target: Target,
    /// For a list whose names you lack: all that were revoked only between these times, as `admin log` prints them. Up to 125,000 at once
    #[arg(long, conflicts_with = "clients", num_args = 2, value_names = ["FROM", "TO"], value_parser = kedge_core::clock::parse_time_or_utc)]
    between: Vec<SystemTime>,
}

#[derive(Args)]
pub struct Destroy {
    #[arg(value_name = "NAME")]
    app: AppName,
    /// How long the admins must wait before they can confirm it
    #[arg(long, default_value = "7d", value_name = "TIME", value_parser = kedge_core::clock::parse_duration)]
    wait: Duration,
    /// Destroy it now, once the wait is over
    #[arg(long, conflicts_with_all = ["wait", "cancel"])]
    confirm: bool,
    /// Call it off, which one admin can do. The app stays revoked
    #[arg(long, conflicts_with = "wait")]
    cancel: bool,
}

impl Revoke {
    pub fn run(self, operator: &mut Operator) -> Result<Report> {
        let Self { target, .. } = &self;
        let (app, given) = (&target.app, target.names()?);
        (target.instances.iter()).try_for_each(|it| naming::check_not_a_credential(it))?;
        let status = Registry::connect(operator)?.status(operator)?;
        let view = &status.view;
        naming::find(view, app)?;
        let expiry = match self.expires_within {
            // A renewed certificate outlasts the lifetime that the admin knows of.
            Some(time) if view.policy.renews() => Expiry::after(unix_ms(with_leeway(time))),
            Some(time) => Expiry::after(unix_ms(time)),
            None => Expiry::NEVER,
        };
        let is_whole = given.is_empty() && target.serials.is_empty();
        if is_whole && stdin().is_terminal() && stderr().is_terminal() {
            confirm_revocation(app, stdin().lock())?;
        }
        let mut names = Vec::new();
        for name in &given {
            let named = naming::to_revoke(view, app, name);
            names.push(named.with_context(|| format!("cannot use {name:.200}"))?);
        }
        let mut report = pieces::revoke(operator, target.revocation(names, expiry)?, &status)?;
        let is_mapped = (view.policy.client_cas.values()).any(|it| it.uris != UriScheme::Native);
        if is_mapped && given.iter().any(|it| !it.contains("://")) {
            report.text += "\nA bare name is that of a client of `app issue`. Any other goes by its whole URI.";
        }
        typos::check(
            operator,
            view,
            app,
            &given,
            self.issued_elsewhere,
            &mut report,
        );
        Ok(report)
    }
}

impl Restore {
    pub fn run(self, operator: &mut Operator) -> Result<Report> {
        let [from, to] = self.between[..] else {
            return self.target.restore(operator);
        };
        let moment = |time: SystemTime| {
            let since = time.duration_since(SystemTime::UNIX_EPOCH);
            Moment::of(since.unwrap_or_default().as_millis() as u64)
        };
        let between = Revocation::Between(self.target.app, moment(from)..=moment(to));
        proposal::order(operator, Action::Restore(between))
    }
}

impl Target {
    fn restore(self, operator: &mut Operator) -> Result<Report> {
        let names = self.names()?;
        let names = names.iter().map(|it| naming::to_restore(&self.app, it));
        change(operator, &self.app, |_, _| {
            let revocation = self.revocation(names.collect(), Expiry::NEVER)?;
            Ok(Action::Restore(revocation))
        })
    }

    fn names(&self) -> Result<Vec<String>> {
        if let Some(path) = &self.from_file {
            return read_list(path).with_context(|| format!("in {}", path.display()));
        }
        let uris = (self.certificates.iter()).map(|path| Ok(Presented::read(path)?.uri));
        self.instances.iter().cloned().map(Ok).chain(uris).collect()
    }

    /// With neither names nor serial numbers, it is of the whole app.
    fn revocation(&self, mut names: Vec<String>, expiry: Expiry) -> Result<Revocation> {
        names.extend(self.serials.iter().cloned());
        let app = self.app.clone();
        Ok(match &names[..] {
            [] => Revocation::App(app),
            [name] if expiry == Expiry::NEVER => Revocation::Instance(app, name.clone()),
            _ => Revocation::Instances(app, Instances::new(&self.app, names), expiry),
        })
    }
}

pub fn prune(operator: &mut Operator) -> Result<Report> {
    let clock_ms = unix_ms(Duration::ZERO);
    proposal::order(operator, Action::Prune { clock_ms })
}

impl Destroy {
    pub fn run(self, operator: &mut Operator) -> Result<Report> {
        let (name, clock_ms) = (&self.app, unix_ms(Duration::ZERO));
        change(operator, name, |_, app| {
            let step = match app.fate {
                _ if self.cancel => Destruction::CallOff,
                Fate::Doomed { from_ms, .. } if self.confirm && clock_ms < from_ms => {
                    bail!("the wait is not over until {}", timestamp(from_ms))
                }
                Fate::Doomed { order, .. } if self.confirm => {
                    Destruction::Confirm { order, clock_ms }
                }
                Fate::Destroyed => bail!("app {name} was destroyed"),
                _ if self.confirm => bail!("announce it first: `kedge app destroy {name}`"),
                _ => Destruction::Announce {
                    wait_ms: self.wait.as_millis().try_into().unwrap_or(u64::MAX),
                    clock_ms,
                },
            };
            Ok(Action::Destroy(name.clone(), step))
        })
    }
}

fn unix_ms(from_now: Duration) -> u64 {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    (now.saturating_add(from_now).as_millis().try_into()).unwrap_or(u64::MAX)
}

/// Forgetting `--instance` must not stop a whole app.
fn confirm_revocation(app: &AppName, mut input: impl BufRead) -> Result<()> {
    eprint!(
        "This cuts off every client of {app}, until the admins restore it. To go on, type its name: "
    );
    let mut typed = String::new();
    input.read_line(&mut typed)?;
    ensure!(
        typed.trim() == app.as_str(),
        "nothing was revoked; to revoke one client, add --instance"
    );
    Ok(())
}

fn read_list(path: &Path) -> Result<Vec<String>> {
    parse_list(&kedge_client::files::read_text_within(
        path,
        MAX_LIST_MEBIBYTES,
    )?)
}

fn parse_list(text: &str) -> Result<Vec<String>> {
    let lines = (1..).zip(text.lines().map(str::trim));
    let names = lines
        .filter(|(_, line)| !line.is_empty() && !line.starts_with('#'))
        .map(|(number, line)| parse_instance(line).with_context(|| format!("line {number}")));
    let names: Vec<_> = names.collect::<Result<_>>()?;
    // An empty list would stand for the whole app.
    ensure!(!names.is_empty(), "no instance is listed");
    ensure!(
        names.len() <= MAX_LISTED,
        "one command takes at most 125,000 instances; split the file"
    );
    Ok(names)
}

fn parse_instance(text: &str) -> Result<String> {
    let shown: String = text.chars().take(200).collect();
    ensure!(
        !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_graphic()),
        "an instance stands alone, in printable ASCII with no spaces or line ends, and this is {shown:?}"
    );
    Ok(text.into())
}

/// In hexadecimal, as `openssl x509` prints it with `-serial` or `-text`.
fn parse_serial(text: &str) -> Result<String> {
    let digits = text.trim().trim_start_matches("serial=").replace(':', "");
    let serial = hex::decode(&digits)
        .ok()
        .filter(|it| (1..=21).contains(&it.len()));
    let why =
        "a serial number is pairs of hexadecimal digits, as `openssl x509 -serial` prints them";
    Ok(ClientId::serial_name(&serial.context(why)?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_its_name_confirms_an_apps_revocation() {
        let app = "pay".parse().unwrap();
        let confirms = |typed: &str| confirm_revocation(&app, typed.as_bytes()).is_ok();
        assert_eq!(["pay\n", "y\n", ""].map(confirms), [true, false, false]);
    }

    #[test]
    fn a_list_is_read_as_people_save_it_and_is_never_empty() {
        assert_eq!(parse_list("# stolen\r\n a \r\n\r\nb").unwrap(), ["a", "b"]);
        assert!(parse_list("# none\n\n").is_err());
        assert!(format!("{:#}", parse_list("a\nb c\n").unwrap_err()).starts_with("line 2: "));
    }
}
