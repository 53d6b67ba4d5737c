//! The paths at which Vault's engines are served, and which of the app's names each one shows.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{
    error::{Code, Error},
    limits::check_name,
};

/// Each request looks through them.
const MAX_MOUNTS: usize = 256;

#[derive(
    Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, strum::Display, strum::EnumString,
)]
#[strum(serialize_all = "lowercase")]
pub enum Engine {
    Kv1,
    Kv2,
    Transit,
}

/// `PATH=ENGINE[:FOLDER]`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mount {
    /// It ends with a slash.
    pub path: String,
    pub engine: Engine,
    /// What the names of its secrets or keys start with. It is empty, or ends with a slash.
    pub folder: String,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mounts(Vec<Mount>);

impl FromStr for Mount {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let (path, rest) = text.split_once('=').unwrap_or((text, ""));
        let (engine, folder) = rest.split_once(':').unwrap_or((rest, ""));
        let why = "give PATH=kv1, PATH=kv2 or PATH=transit, and after that perhaps :FOLDER";
        let engine = (engine.parse()).map_err(|_| Error::new(Code::Invalid, why))?;
        let as_folder = |text: &str| {
            let name = text.trim_matches('/');
            check_name(name).map(|()| format!("{name}/"))
        };
        let path = as_folder(path)?;
        require(
            !path.starts_with("sys/") && !path.starts_with("auth/"),
            || "as in Vault, nothing can be mounted under sys/ or auth/".into(),
        )?;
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
    pub fn new(mut mounts: Vec<Mount>) -> Result<Self, Error> {
        for usual in ["secret=kv2", "transit=transit"] {
            let usual: Mount = usual.parse()?;
            let displaces =
                |it: &Mount| it.has_keys() == usual.has_keys() || it.path.starts_with(&usual.path);
            if !mounts.iter().any(displaces) {
                mounts.push(usual);
            }
        }
        let mounts = Self(mounts);
        mounts.check().map(|()| mounts)
    }

    /// For those that were decoded.
    pub fn check(&self) -> Result<(), Error> {
        require(self.0.len() <= MAX_MOUNTS, || {
            "there are at most 256 mounts".into()
        })?;
        for (at, one) in self.0.iter().enumerate() {
            require(one.to_string().parse::<Mount>()? == *one, || {
                format!("{one} is no mount")
            })?;
            for other in &self.0[..at] {
                let (a, b) = (&other.path, &one.path);
                let nest = |a: &str, b: &str| a.starts_with(b) || b.starts_with(a);
                require(!nest(a, b), || {
                    format!(
                        "the mounts {a} and {b} overlap; as in Vault, none may be under another"
                    )
                })?;
                // Vault keeps them apart, so a write to one must not replace what the other has.
                require(
                    one.has_keys() != other.has_keys() || !nest(&one.folder, &other.folder),
                    || {
                        format!(
                            "the mounts {a} and {b} would share names; give each a folder of its own, as in PATH=kv2:FOLDER"
                        )
                    },
                )?;
            }
        }
        Ok(())
    }

    /// Returns those that `other` lacks.
    pub fn keep_only(&mut self, other: &Self) -> Vec<Mount> {
        self.0.extract_if(.., |it| !other.0.contains(it)).collect()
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

/// As `--mount` takes it.
impl fmt::Display for Mount {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}={}", self.path.trim_end_matches('/'), self.engine)?;
        match self.folder.strip_suffix('/') {
            Some(folder) => write!(f, ":{folder}"),
            None => Ok(()),
        }
    }
}

impl fmt::Display for Mounts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&Vec::from_iter(self.0.iter().map(Mount::to_string)).join(" "))
    }
}

fn require(holds: bool, why: impl Fn() -> String) -> Result<(), Error> {
    holds
        .then_some(())
        .ok_or_else(|| Error::new(Code::Invalid, why()))
}

#[test]
fn no_two_mounts_have_a_path_or_a_name_in_common() {
    let paths = |line: &str| {
        let mounts = Mounts::new(
            line.split_whitespace()
                .map(str::parse)
                .collect::<Result<_, _>>()?,
        )?;
        Ok::<_, Error>(String::from_iter(mounts.0.into_iter().map(|it| it.path)))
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
