//! Options that name a file or a folder to write.

use std::path::PathBuf;

use clap::{
    Command,
    builder::{PathBufValueParser, TypedValueParser},
};

/// Other tools take `-` for standard output. A file of that name would leave a pipe with only a
/// report, and its script with exit code 0.
pub fn refuse_dash(command: Command) -> Command {
    let parser = PathBufValueParser::new().try_map(|path: PathBuf| match path.to_str() {
        Some("-") => Err("this can't go to standard output; name a path"),
        _ => Ok(path),
    });
    command
        .mut_args(|option| match option.get_long() {
            Some("out" | "cursor") => option.value_parser(parser.clone()),
            _ => option,
        })
        .mut_subcommands(refuse_dash)
}
