//! A server's log, which loses lines before it waits for a reader that has stalled.

use std::{
    io::{self, Write},
    os::fd::AsFd,
    sync::Mutex,
};

use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// A pipe with any room takes so much without waiting.
const PIPE_BUF: usize = 4096;

/// With how many lines it has lost since its last.
pub(crate) struct Lines<To>(Mutex<(To, usize)>);

impl<To> Lines<To> {
    pub fn new(to: To) -> Self {
        Self(Mutex::new((to, 0)))
    }
}

/// Each write is one line.
impl<To: AsFd + Write> Write for &Lines<To> {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let (to, lost) = &mut *self.0.lock().unwrap_or_else(|it| it.into_inner());
        if *lost > 0 && offer(to, format!("lost {lost} lines of this log\n").as_bytes()) {
            *lost = 0;
        }
        *lost += usize::from(*lost > 0 || !offer(to, line));
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Returns whether all was written.
fn offer(to: &mut (impl AsFd + Write), line: &[u8]) -> bool {
    line.chunks(PIPE_BUF).all(|part| {
        let mut asked = [PollFd::new(to, PollFlags::OUT)];
        poll(&mut asked, Some(&Timespec::default())) == Ok(1) && to.write_all(part).is_ok()
    })
}

#[cfg(test)]
mod tests {
    use std::{
        io::Read,
        os::{fd::OwnedFd, unix::net::UnixStream},
    };

    use super::*;

    /// journald's end is a socket.
    #[test]
    fn a_stalled_reader_costs_lines_and_is_told_how_many() {
        let (pipe, socket) = (io::pipe().unwrap(), UnixStream::pair().unwrap());
        let ends: [(OwnedFd, OwnedFd); 2] = [
            (pipe.0.into(), pipe.1.into()),
            (socket.0.into(), socket.1.into()),
        ];
        for (reader, writer) in ends {
            let (mut reader, line) = (std::fs::File::from(reader), "x".repeat(99) + "\n");
            let lines = Lines::new(std::fs::File::from(writer));
            (0..100_000).for_each(|_| (&lines).write_all(line.as_bytes()).unwrap());
            let lost = lines.0.lock().unwrap().1;
            let mut kept = vec![0; (100_000 - lost) * line.len()];
            reader.read_exact(&mut kept).unwrap();
            (&lines).write_all(b"next\n").unwrap();
            drop(lines);
            let rest = io::read_to_string(reader).unwrap();
            assert_eq!(rest, format!("lost {lost} lines of this log\nnext\n"));
        }
    }
}
