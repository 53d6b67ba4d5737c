//! A replica's one file. The registry frames, encrypts and checks its contents.

use std::{
    fs::{self, File, OpenOptions},
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    thread,
};

use anyhow::{Context, Result};
use kedge_registry::Store;
use kedge_store::make_folder;
use tokio::sync::mpsc;

use super::driver::Input;

pub fn log_path(data: &Path) -> PathBuf {
    data.join("registry.log")
}

/// Empty if there is no log.
pub(super) fn read(data: &Path) -> Result<Vec<u8>> {
    let path = log_path(data);
    match fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        log => log.with_context(|| format!("cannot read {}", path.display())),
    }
}

/// A thread that writes and syncs, so that confirms never wait for the disk.
pub(super) struct Writer(mpsc::UnboundedSender<Store>);

impl Writer {
    pub(super) fn start(data: PathBuf, done: mpsc::Sender<Input>) -> io::Result<Self> {
        // The registry has one write outstanding at a time, which bounds this queue.
        let (stores, mut queue) = mpsc::unbounded_channel::<Store>();
        thread::Builder::new().name("log".into()).spawn(move || {
            let mut log = Log { data, file: None };
            while let Some(store) = queue.blocking_recv() {
                let written = log.write(store.replace, &store.bytes).with_context(|| {
                    let data = log.data.display();
                    format!("cannot write the log in {data}; free space there or replace the disk, then restart")
                });
                let _ = done.blocking_send(Input::Stored(written.map(|()| store.ticket)));
            }
        })?;
        Ok(Self(stores))
    }

    pub(super) fn write(&self, store: Store) {
        let _ = self.0.send(store);
    }
}

struct Log {
    data: PathBuf,
    file: Option<File>,
}

impl Log {
    fn write(&mut self, replace: bool, bytes: &[u8]) -> io::Result<()> {
        if replace {
            self.file = Some(self.replace(bytes)?);
            return Ok(());
        }
        let file = self
            .file
            .as_mut()
            .expect("a process's first write replaces");
        file.write_all(bytes)?;
        file.sync_data()
    }

    fn replace(&self, bytes: &[u8]) -> io::Result<File> {
        make_folder(&self.data)?;
        let path = log_path(&self.data);
        // One fixed name, so that crashes leave at most one stray file.
        let draft = path.with_extension("new");
        let mut file = OpenOptions::new()
            .write(true)
            .create(true)
            .truncate(true)
            .mode(0o600)
            .open(&draft)?;
        file.write_all(bytes)?;
        file.sync_all()?;
        fs::rename(draft, path)?;
        File::open(&self.data)?.sync_all()?;
        Ok(file)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn appends_follow_the_last_replacement_even_after_a_crash_left_a_draft() {
        let folder = tempfile::tempdir().unwrap();
        let data = folder.path().join("missing/data");
        assert_eq!(read(&data).unwrap(), b"");
        let mut log = Log {
            data: data.clone(),
            file: None,
        };
        log.write(true, b"first").unwrap();
        log.write(false, b"+1").unwrap();
        assert_eq!(read(&data).unwrap(), b"first+1");

        fs::write(log_path(&data).with_extension("new"), b"a long, torn draft").unwrap();
        log.write(true, b"second").unwrap();
        log.write(false, b"+2").unwrap();
        assert_eq!(read(&data).unwrap(), b"second+2");
        assert_eq!(fs::read_dir(&data).unwrap().count(), 1);
    }
}
