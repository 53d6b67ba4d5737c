//! The agent's log, which loses lines before it stops the agent, on a full disk or a full pipe.

use std::{
    io::{self, Write},
    sync::mpsc::{SyncSender, sync_channel},
    thread,
};

const WAITING_LINES: usize = 1024;

#[derive(Clone)]
struct Lines(SyncSender<Vec<u8>>);

impl Write for Lines {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let _ = self.0.try_send(line.into());
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub fn start() {
    let (sender, lines) = sync_channel::<Vec<u8>>(WAITING_LINES);
    thread::spawn(move || lines.iter().for_each(|it| _ = io::stderr().write_all(&it)));
    tracing_subscriber::fmt()
        .with_writer(move || Lines(sender.clone()))
        .with_ansi(false)
        .init();
}
