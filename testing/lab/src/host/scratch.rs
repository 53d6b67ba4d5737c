//! A temporary folder that goes with the lab, even if the lab is killed. A cluster's disks can be gigabytes.

use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};
use tempfile::TempDir;

pub struct Scratch {
    folder: TempDir,
    /// Removes the folder if its pipe closes before a line has come.
    janitor: Child,
}

impl Scratch {
    pub fn new() -> Result<Self> {
        let folder = tempfile::Builder::new().prefix("kedge-lab-").tempdir()?;
        // In a group of its own, so that Ctrl-C spares it. The pause lets the servers die first.
        let janitor = Command::new("sh")
            .args(["-c", r#"read line || { sleep 1; rm -rf -- "$0"; }"#])
            .arg(folder.path())
            .process_group(0)
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn();
        Ok(Self {
            folder,
            janitor: janitor.context("cannot start sh")?,
        })
    }

    pub fn path(&self) -> &Path {
        self.folder.path()
    }

    pub fn keep(mut self) {
        self.folder.disable_cleanup(true);
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        if let Some(mut pipe) = self.janitor.stdin.take() {
            _ = writeln!(pipe);
        }
        _ = self.janitor.wait();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_goes_when_the_labs_pipe_closes_unless_it_was_kept() {
        let (mut lost, kept) = (Scratch::new().unwrap(), Scratch::new().unwrap());
        let path = kept.path().to_owned();
        kept.keep();
        drop(lost.janitor.stdin.take());
        crate::wait::until("the folder goes", || !lost.path().exists()).unwrap();
        std::fs::remove_dir(path).unwrap();
    }
}
