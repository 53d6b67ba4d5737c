//! The paths at which an agent serves Vault's engines, and which of the app's names each one shows.

use std::str::FromStr;

use anyhow::{Result, bail, ensure};
use kedge_core::limits::check_name;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Engine {
    Kv1,
    Kv2,
    Transit,
}

/// `PATH=ENGINE[:FOLDER]`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Mount {
    /// It ends with a slash.
    pub path: String,
    pub engine: Engine,
    /// What the names of its secrets or keys start with. It is empty, or ends with a slash.
    pub folder: String,
}

#[derive(Debug)]
pub struct Mounts(Vec<Mount>);

impl FromStr for Mount {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (path, rest) = text.split_once('=').unwrap_or((text, ""));
        let (engine, folder) = rest.split_once(':').unwrap_or((rest, ""));
        let engine = match engine {
            "kv1" => Engine::Kv1,
            "kv2" => Engine::Kv2,
            "transit" => Engine::Transit,
            _ => bail!("give PATH=kv1, PATH=kv2 or PATH=transit, and after that perhaps :FOLDER"),
        };
        let as_folder = |text: &str| {
            let name = text.trim_matches('/');
            check_name(name).map(|()| format!("{name}/"))
        };
        let path = as_folder(path)?;
        ensure!(
            !path.starts_with("sys/") && !path.starts_with("auth/"),
            "as in Vault, nothing can be mounted under sys/ or auth/"
        );
        let folder = Some(folder).filter(|it| !it.is_empty()).map(as_folder);
        let folder = folder.transpose()?.unwrap_or_default();
        Ok(Self {
            path,
            engine,
            folder,
        })
    }
}

impl Mount {
    fn has_keys(&self) -> bool {
        self.engine == Engine::Transit
    }
}

impl Mounts {
    /// There is `secret/` unless another mount has secrets, and `transit/` unless another has keys.
    pub fn new(mut mounts: Vec<Mount>) -> Result<Self> {
        for usual in ["secret=kv2", "transit=transit"] {
            let usual: Mount = usual.parse()?;
            let displaces =
                |it: &Mount| it.has_keys() == usual.has_keys() || it.path.starts_with(&usual.path);
            if !mounts.iter().any(displaces) {
                mounts.push(usual);
            }
        }
        for (at, one) in mounts.iter().enumerate() {
            for other in &mounts[..at] {
                let (a, b) = (&other.path, &one.path);
                let nest = |a: &str, b: &str| a.starts_with(b) || b.starts_with(a);
                ensure!(
                    !nest(a, b),
                    "the mounts {a} and {b} overlap; as in Vault, none may be under another"
                );
                // Vault keeps them apart, so a write to one must not replace what the other has.
                ensure!(
                    one.has_keys() != other.has_keys() || !nest(&one.folder, &other.folder),
                    "the mounts {a} and {b} would share names; give each a folder of its own, as in PATH=kv2:FOLDER"
                );
            }
        }
        Ok(Self(mounts))
    }

    pub fn all(&self) -> &[Mount] {
        &self.0
    }

    /// The mount that a request's path is in, and the rest of that path.
    pub fn find<'a>(&self, path: &'a str) -> Option<(&Mount, &'a str)> {
        self.0.iter().find_map(|mount| {
            match path.strip_prefix(mount.path.trim_end_matches('/'))? {
                "" => Some((mount, "")),
                rest => Some((mount, rest.strip_prefix('/')?)),
            }
        })
    }
}

#[test]
fn no_two_mounts_have_a_path_or_a_name_in_common() {
    let paths = |line: &str| {
        let mounts = Mounts::new(
            line.split_whitespace()
                .map(str::parse)
                .collect::<Result<_>>()?,
        )?;
        anyhow::Ok(String::from_iter(mounts.0.into_iter().map(|it| it.path)))
    };
    assert_eq!(paths("").unwrap(), "secret/transit/");
    assert_eq!(paths("/kv/=kv1").unwrap(), "kv/transit/");
    assert_eq!(paths("a=kv1:x ab=kv2:xy c=transit:x").unwrap(), "a/ab/c/");
    for line in [
        "a=kv1 b=kv2",
        "a=kv1 b=kv2:b",
        "a=kv1 a/b=transit",
        "sys=kv1",
        "a=kv",
        "=kv1",
        "a=kv1:..",
    ] {
        assert!(paths(line).is_err(), "{line}");
    }
}
