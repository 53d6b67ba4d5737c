//! What a command has to say, for people and for programs.

use std::{
    ffi::OsStr,
    fmt::Display,
    io::{self, IsTerminal, Write},
    process::ExitCode,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use indicatif::{ProgressBar, ProgressStyle};
pub use kedge_server::overview::count;
use serde_json::Value;
use tabwriter::TabWriter;

pub struct Report {
    pub text: String,
    pub json: Value,
    pub exit: u8,
}

impl Report {
    pub fn new(text: impl Into<String>, json: Value) -> Self {
        Self {
            text: text.into(),
            json,
            exit: 0,
        }
    }

    /// Of a command that has printed as it went.
    pub fn silent(exit: u8) -> Self {
        Self {
            exit,
            ..Self::new("", Value::Null)
        }
    }

    pub fn print(&self, as_json: bool) -> Result<ExitCode> {
        if self.json.is_null() {
            return Ok(self.exit.into());
        }
        let text = if as_json {
            format!("{:#}\n", self.json)
        } else {
            format!("{}\n", printable(self.text.trim_end()))
        };
        print(text.as_bytes())?;
        Ok(self.exit.into())
    }
}

/// A reader that has seen enough, such as `head`, is no error.
pub fn print(bytes: &[u8]) -> Result<()> {
    let mut out = io::stdout().lock();
    match out.write_all(bytes).and_then(|()| out.flush()) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => result.context("cannot write to standard output"),
    }
}

/// Escapes all but line ends, so that text from a file or a host can't drive the terminal.
pub fn printable(text: &str) -> String {
    let lines: Vec<_> = text.split('\n').map(one_line).collect();
    lines.join("\n")
}

pub fn one_line(text: &str) -> String {
    let escape = |c: char| match c.is_control() {
        true => c.escape_default().to_string(),
        false => c.to_string(),
    };
    text.chars().map(escape).collect()
}

pub fn table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let mut text = header.join("\t") + "\n";
    for row in rows {
        text += &(row.map(|cell| one_line(&cell)).join("\t") + "\n");
    }
    let mut aligned = TabWriter::new(Vec::new());
    aligned.write_all(text.as_bytes()).expect("it is in memory");
    String::from_utf8_lossy(&aligned.into_inner().expect("it is in memory")).into()
}

/// The first few, each on a line of its own.
pub fn examples(lines: &[String]) -> String {
    const SHOWN: usize = 10;
    let more = lines.len().saturating_sub(SHOWN);
    let more = (more > 0).then(|| format!("and {more} more"));
    let shown = lines.iter().take(SHOWN).chain(&more);
    shown.flat_map(|line| ["\n  ", line]).collect()
}

/// RFC 3339, to the second.
pub fn timestamp(unix_ms: u64) -> String {
    kedge_core::clock::spell_time(Duration::from_millis(unix_ms))
}

/// One word of a command that the user may paste into a shell.
pub fn quoted(word: impl AsRef<OsStr>) -> String {
    let word = word.as_ref().to_string_lossy();
    shlex::try_quote(&word).unwrap_or_default().into()
}

#[test]
fn a_cell_cannot_add_rows_or_escape_sequences() {
    let text = table(["A", "B"], [["x\ny".into(), "\x1b[2J\tz".into()]]);
    assert_eq!(text, "A     B\nx\\ny  \\u{1b}[2J\\tz\n");
}

pub fn print_line(line: impl Display) -> Result<()> {
    print(format!("{line}\n").as_bytes())
}

/// Fails unless a person at a terminal agrees.
pub fn confirm(question: &str) -> Result<()> {
    ensure!(
        io::stdin().is_terminal() && io::stderr().is_terminal(),
        "nothing was changed, since there is no terminal to ask at; to go ahead, add --yes"
    );
    eprint!("{question} Type yes: ");
    let mut typed = String::new();
    io::stdin().read_line(&mut typed)?;
    ensure!(typed.trim() == "yes", "nothing was changed");
    Ok(())
}

/// Shown only on a terminal.
pub fn progress_bar(doing: &'static str, total: usize) -> ProgressBar {
    let style =
        ProgressStyle::with_template("{msg} {wide_bar} {human_pos}/{human_len}, {eta} left");
    let style = style.expect("the template is valid");
    let bar = ProgressBar::new(total as u64).with_style(style);
    bar.with_message(doing)
        .with_finish(indicatif::ProgressFinish::AndClear)
}
