//! The files of the admin log's older volumes. The registry encrypts and checks their contents.

use std::{fs, io, path::Path, thread};

use kedge_core::ids::Hash;
use tokio::sync::mpsc;

use crate::{files, replica::input::Input};

type Job = (Hash, Option<Vec<u8>>);

/// A thread of its own, so that neither confirms nor the log wait for these files.
pub(super) struct Shelf(mpsc::UnboundedSender<Job>);

impl Shelf {
    pub(super) fn start(data: &Path, done: mpsc::Sender<Input>) -> io::Result<Self> {
        // The registry has only a few jobs outstanding, which bounds this queue.
        let (jobs, mut queue) = mpsc::unbounded_channel::<Job>();
        let folder = data.join("admin-log");
        thread::Builder::new().name("shelf".into()).spawn(move || {
            while let Some((name, write)) = queue.blocking_recv() {
                let path = folder.join(name.to_string());
                let file = match write {
                    Some(bytes) => write_file(&path, bytes),
                    None => fs::read(&path).ok(),
                };
                let _ = done.blocking_send(Input::Shelved(name, file));
            }
        })?;
        Ok(Self(jobs))
    }

    pub(super) fn run(&self, name: Hash, write: Option<Vec<u8>>) {
        let _ = self.0.send((name, write));
    }
}

fn write_file(path: &Path, bytes: Vec<u8>) -> Option<Vec<u8>> {
    let written = files::write_private(path, &bytes);
    let failed = |error: &anyhow::Error| tracing::warn!("cannot keep the admin log: {error:#}");
    written.inspect_err(failed).ok().map(|()| bytes)
}
