//! Exit codes, and how a failure is told.

use std::{
    env,
    io::{self, Write},
    process::ExitCode,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use anyhow::{Context, Result};
use kedge_client::Profile;
use kedge_core::error::{Code, Error};
use serde_json::json;

use crate::report;

pub const HELP: &str = "Exit codes: 1 failed, 2 usage, 3 not found, 4 conflict, 5 unavailable, \
6 outcome unknown, 7 forbidden, 8 awaits more signatures";

pub const FAILED: u8 = 1;
const USAGE: u8 = 2;
pub const NOT_FOUND: u8 = 3;
pub const CONFLICT: u8 = 4;
pub const UNAVAILABLE: u8 = 5;
pub const OUTCOME_UNKNOWN: u8 = 6;
pub const FORBIDDEN: u8 = 7;
pub const AWAITS_SIGNATURES: u8 = 8;

static MAY_HAVE_CHANGED: AtomicBool = AtomicBool::new(false);

/// From here on, neither silence nor a failure of this machine can mean "not applied".
pub fn note_change() {
    MAY_HAVE_CHANGED.store(true, Relaxed);
}

/// Whether a change may have been applied, although this error ended the command.
pub fn may_have_changed(error: &anyhow::Error) -> bool {
    MAY_HAVE_CHANGED.load(Relaxed) || code_of(error) == Some(Code::OutcomeUnknown)
}

pub fn report(error: &anyhow::Error, as_json: bool) -> ExitCode {
    let (mut code, mut message) = (code_of(error), format!("{error:#}"));
    let is_mishap = matches!(code, Some(Code::Unavailable | Code::Overloaded))
        || error.chain().any(|it| it.is::<io::Error>());
    if is_mishap && MAY_HAVE_CHANGED.load(Relaxed) {
        code = Some(Code::OutcomeUnknown);
        message.insert_str(
            0,
            "a change was sent, and may have been applied, before this failed: ",
        );
    }
    let line = if as_json {
        let code = code.map_or(json!("failed"), |code| json!(code));
        json!({"code": code, "message": message}).to_string()
    } else {
        format!("kedge: {}", report::printable(&message))
    };
    let _ = writeln!(io::stderr(), "{line}");
    ExitCode::from(match code {
        Some(Code::NotFound) => NOT_FOUND,
        Some(Code::VersionMismatch | Code::IdempotencyKeyReused) => CONFLICT,
        Some(Code::Unavailable | Code::Overloaded) => UNAVAILABLE,
        Some(Code::OutcomeUnknown) => OUTCOME_UNKNOWN,
        Some(Code::Forbidden) => FORBIDDEN,
        _ => FAILED,
    })
}

/// The parser's own report would pass on escape codes from the arguments, and ignore `--json`.
pub fn usage(error: &clap::Error) -> ExitCode {
    if !error.use_stderr() {
        error.exit();
    }
    let message = error.render().to_string();
    let mut options = env::args_os().take_while(|argument| argument != "--");
    let line = match options.any(|option| option == "--json") {
        true => json!({"code": "usage", "message": message.trim_end()}).to_string(),
        false => report::printable(message.trim_end()),
    };
    let _ = writeln!(io::stderr(), "{line}");
    ExitCode::from(USAGE)
}

pub fn code_of(error: &anyhow::Error) -> Option<Code> {
    let of_client = error.downcast_ref::<kedge_client::Error>().map(|e| e.code);
    of_client.or(error.downcast_ref::<Error>().map(|error| error.code))
}

pub fn invalid(why: impl Into<String>) -> anyhow::Error {
    Error::new(Code::Invalid, why).into()
}

pub fn required(profile: Option<Profile>) -> Result<Profile> {
    profile.context(
        "no profile is given; pass --profile FILE or set KEDGE_PROFILE (`kedge dev` prints some)",
    )
}
