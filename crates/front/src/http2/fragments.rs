//! Making `h2` refuse a target with a `#` (RFC 9113, 8.3.1).
//!
//! It drops the fragment in silence and shows the rest, which names another secret. So on their way to it, each `#`
//! in a pseudo-header becomes a `>`, which no target may have. The two have codes of one length, so nothing else moves.
//! This follows frames and HPACK (RFC 7541) just far enough for that, and leaves every error to `h2`.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    task::{Context, Poll, ready},
};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

const PREFACE_BYTES: usize = 24;
const HEADERS: u8 = 1;
const CONTINUATION: u8 = 9;
const PADDED: u8 = 0x08;
const PRIORITY: u8 = 0x20;
const PRIORITY_BYTES: usize = 5;
const FIRST_DYNAMIC_INDEX: usize = 62;
/// How many of the Huffman code's words have each length. They count up, the shortest first.
const WORDS: [u8; 31] = [
    0, 0, 0, 0, 0, 10, 26, 32, 6, 0, 5, 3, 2, 6, 2, 3, 0, 0, 0, 3, 8, 13, 26, 29, 12, 4, 15, 19,
    29, 0, 4,
];
/// A word's length, and its place among those of that length. `>` follows `#`, and differs in the last bit.
const HASH: (usize, u32) = (12, 0);
const COLON: (usize, u32) = (7, 0);

pub(super) struct Guarded<S> {
    stream: S,
    frames: Frames,
}

#[derive(Default)]
struct Frames {
    head: [u8; 9],
    head_len: usize,
    awaits_pad_length: bool,
    /// What is left of this frame: before its header block, of that, and after it.
    left: [usize; 3],
    fields: Fields,
}

#[derive(Default)]
struct Fields {
    next: Next,
    /// What has come of an integer that did not fit its first byte, and where its next bits go.
    integer: Option<(usize, u32)>,
    /// A bit for each entry of the dynamic table, the newest lowest, if it is a pseudo-header. 4 KiB hold 128 at most.
    pseudo_entries: u128,
    is_for_table: bool,
    /// `None` until the name's first character.
    is_pseudo: Option<bool>,
    is_in_value: bool,
    /// In a Huffman string, what has come of the next word.
    word: Option<(usize, u32)>,
}

#[derive(Clone, Copy, Default)]
enum Next {
    #[default]
    Field,
    /// An integer after which the next field begins.
    Whole,
    NameIndex,
    Length,
    Text(usize),
}

impl<S> Guarded<S> {
    pub fn new(stream: S) -> Self {
        let frames = Frames {
            left: [PREFACE_BYTES, 0, 0],
            ..Frames::default()
        };
        Self { stream, frames }
    }
}

impl Frames {
    fn take(&mut self, mut bytes: &mut [u8]) {
        while let Some(&first) = bytes.first() {
            let part = self.left.iter().position(|left| *left > 0);
            let count = match part {
                Some(0) if self.awaits_pad_length => 1,
                Some(part) => self.left[part].min(bytes.len()),
                None => 1,
            };
            let taken;
            (taken, bytes) = bytes.split_at_mut(count);
            match part {
                None => self.take_head(first),
                Some(part) => self.left[part] -= count,
            }
            if part == Some(1) {
                taken.iter_mut().for_each(|byte| self.fields.take(byte));
            } else if part == Some(0) && std::mem::take(&mut self.awaits_pad_length) {
                self.left[2] = self.left[1].min(first.into());
                self.left[1] -= self.left[2];
            }
        }
    }

    fn take_head(&mut self, byte: u8) {
        self.head[self.head_len] = byte;
        self.head_len = (self.head_len + 1) % self.head.len();
        if self.head_len > 0 {
            return;
        }
        let [a, b, c, kind, flags, ..] = self.head;
        let length = u32::from_be_bytes([0, a, b, c]) as usize;
        let has = |flag| kind == HEADERS && flags & flag != 0;
        let before = match kind {
            HEADERS | CONTINUATION => {
                usize::from(has(PADDED)) + PRIORITY_BYTES * usize::from(has(PRIORITY))
            }
            _ => length,
        };
        self.awaits_pad_length = has(PADDED);
        self.left = [before.min(length), length.saturating_sub(before), 0];
    }
}

impl Fields {
    fn take(&mut self, byte: &mut u8) {
        let prefix_bits = match (self.next, self.integer.take()) {
            (Next::Text(left), _) => {
                self.take_text(byte);
                return self.await_text(left - 1);
            }
            (_, Some((sum, shift))) => {
                let sum = sum.saturating_add(usize::from(*byte & 0x7f) << shift.min(28));
                return match *byte & 0x80 {
                    0 => self.take_integer(sum),
                    _ => self.integer = Some((sum, shift.saturating_add(7))),
                };
            }
            (Next::Length, None) => {
                self.word = (*byte & 0x80 != 0).then_some((0, 0));
                7
            }
            (_, None) => {
                let bits;
                (self.next, bits) = match byte.leading_zeros() {
                    0 => (Next::Whole, 7),
                    1 => (Next::NameIndex, 6),
                    2 => (Next::Whole, 5),
                    _ => (Next::NameIndex, 4),
                };
                self.is_for_table = bits == 6;
                bits
            }
        };
        let full = (1 << prefix_bits) - 1;
        match usize::from(*byte) & full {
            value if value == full => self.integer = Some((value, 0)),
            value => self.take_integer(value),
        }
    }

    fn take_integer(&mut self, value: usize) {
        match self.next {
            Next::Length => self.await_text(value),
            Next::NameIndex => {
                let is_pseudo = match value.checked_sub(FIRST_DYNAMIC_INDEX) {
                    Some(age) => age < 128 && self.pseudo_entries >> age & 1 == 1,
                    None => value <= 7,
                };
                self.is_in_value = value > 0;
                (self.is_pseudo, self.next) = ((value > 0).then_some(is_pseudo), Next::Length);
            }
            _ => self.next = Next::Field,
        }
    }

    fn await_text(&mut self, left: usize) {
        self.next = match left {
            1.. => Next::Text(left),
            0 if !std::mem::replace(&mut self.is_in_value, true) => Next::Length,
            0 => {
                if self.is_for_table {
                    let is_pseudo = u128::from(self.is_pseudo == Some(true));
                    self.pseudo_entries = self.pseudo_entries << 1 | is_pseudo;
                }
                Next::Field
            }
        };
    }

    fn take_text(&mut self, byte: &mut u8) {
        if self.is_pseudo == Some(false) {
            return;
        }
        let Some(mut word) = self.word else {
            if self.is_to_change(*byte == b':', *byte == b'#') {
                *byte = b'>';
            }
            return;
        };
        for bit in (0..8).rev() {
            word = (word.0 + 1, 2 * word.1 + u32::from(*byte >> bit & 1));
            if let Some(beyond) = word.1.checked_sub(WORDS[word.0].into()) {
                word.1 = beyond;
            } else {
                *byte |= u8::from(self.is_to_change(word == COLON, word == HASH)) << bit;
                word = (0, 0);
            }
        }
        self.word = Some(word);
    }

    /// Takes one character.
    fn is_to_change(&mut self, is_colon: bool, is_hash: bool) -> bool {
        *self.is_pseudo.get_or_insert(is_colon) && self.is_in_value && is_hash
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Guarded<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(cx, buffer))?;
        self.frames.take(&mut buffer.filled_mut()[before..]);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Guarded<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(cx, parts)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use hyper::Request;
    use proptest::prelude::*;
    use tokio::io::{AsyncWriteExt as _, duplex};

    use super::*;

    fn block_on<T>(future: impl Future<Output = T>) -> T {
        let runtime = tokio::runtime::Builder::new_current_thread().build();
        runtime.unwrap().block_on(future)
    }

    fn frame(kind: u8, flags: u8, stream: u8, payload: &[u8]) -> Vec<u8> {
        let head = [0, 0, payload.len() as u8, kind, flags, 0, 0, 0, stream];
        [&head, payload].concat()
    }

    /// Each is a request's `:path`, and the last has no fragment. Bytes arrive one by one, or all at once.
    #[test]
    fn a_target_with_a_fragment_is_refused_however_it_is_coded() {
        let paths: [&[u8]; 7] = [
            b"\x04\x04/a#b",
            b"\x05\x84\x60\x7f\xf5\x1f",
            b"\x00\x05:path\x04/a#b",
            b"\x40\x84\xb9\x58\xd3\x3f\x04/a#b",
            b"\x0f\x2f\x04/a#b",
            b"\xbe",
            b"\x0f\x2f\x05/good",
        ];
        let mut wire = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec();
        wire.extend(frame(4, 0, 0, &[]));
        for (stream, path) in (1..).step_by(2).zip(paths) {
            let (start, rest) = path.split_at(path.len() / 2);
            let first = [b"\x02\0\0\0\0#\x82\x87", start, b"\0\0"].concat();
            wire.extend(frame(HEADERS, 1 | PADDED | PRIORITY, stream, &first));
            wire.extend(frame(CONTINUATION, 4, stream, rest));
        }
        for part in [1, 4096] {
            let (mut theirs, ours) = duplex(part);
            let (wire, mut sink) = (wire.clone(), tokio::io::sink());
            let accepted = block_on(async {
                tokio::spawn(async move {
                    let (mut from, mut to) = tokio::io::split(&mut theirs);
                    tokio::join!(to.write_all(&wire), tokio::io::copy(&mut from, &mut sink))
                });
                let mut connection = h2::server::handshake(Guarded::new(ours)).await.unwrap();
                connection.accept().await.unwrap().unwrap().0.uri().clone()
            });
            assert_eq!(accepted.path(), "/good");
        }
    }

    proptest! {
        #[test]
        fn no_bytes_make_it_panic(mut bytes: Vec<u8>) {
            Frames::default().take(&mut frame(CONTINUATION, 0, 1, &bytes));
            Frames::default().take(&mut bytes);
        }

        #[test]
        fn valid_requests_arrive_as_they_were_sent(
            requests in prop::collection::vec(("/[a-z/%!$&*=~]{0,200}", "x-[ab#]", "[!-~]{0,300}"), 1..40),
        ) {
            block_on(async {
                let (theirs, ours) = duplex(100);
                let (client, server) = tokio::join!(h2::client::handshake(theirs), h2::server::handshake(Guarded::new(ours)));
                let ((mut sender, connection), mut server) = (client.unwrap(), server.unwrap());
                tokio::spawn(connection);
                for (path, name, value) in requests {
                    let request = Request::put(format!("https://k{path}")).header(&name, &value);
                    let (_answer, mut body) = sender.send_request(request.body(()).unwrap(), false).unwrap();
                    body.send_data(value.clone().into(), true).unwrap();
                    let (request, mut responder) = server.accept().await.unwrap().unwrap();
                    assert_eq!((request.uri().path(), request.headers()[&name].as_bytes()), (&*path, value.as_bytes()));
                    responder.send_response(hyper::Response::new(()), true).unwrap();
                }
            });
        }
    }
}
