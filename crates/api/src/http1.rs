//! HTTP/1.1's framing (RFC 9112), without I/O: a request's head and body, and a response's head.
//!
//! `httparse` splits the head. Whatever two parsers could frame differently is refused.

use std::{cell::RefCell, mem::MaybeUninit, time::SystemTime};

use bytes::{Buf as _, Bytes, BytesMut};
use hyper::{
    Request, StatusCode,
    header::{CONTENT_LENGTH, HeaderValue},
    http::{request, response},
};
use kedge_core::trace::RequestId;

use crate::{listen::MAX_HEAD_BYTES, stamp, trace};

const MAX_HEADERS: usize = 100;
/// For a chunk's size with its extensions, and for a trailer.
const MAX_CHUNK_LINE_BYTES: usize = 4 << 10;

pub const CONTINUE: &[u8] = b"HTTP/1.1 100 Continue\r\n\r\n";
pub const LAST_CHUNK: &[u8] = b"0\r\n\r\n";

pub struct Head {
    /// `None` for a derive, of whose headers only the stamp and the id matter.
    pub parts: Option<Box<request::Parts>>,
    pub stamp: Option<u32>,
    pub id: Option<RequestId>,
    pub body: Framing,
    pub is_1_0: bool,
    pub keeps_alive: bool,
    pub expects_continue: bool,
}

/// Which requests come with their [`Head::parts`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Headers {
    NotOfDerives,
    OfAll,
}

/// What is still to come of a body.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Framing {
    Length(u64),
    ChunkSize,
    /// So many bytes, and then a line end.
    Chunk(u64),
    Trailers,
    /// Nobody can tell where it ends, so nothing more is taken from its connection.
    Broken,
}

#[derive(Debug, PartialEq, Eq)]
pub struct Malformed;

impl Head {
    /// Takes a whole head off `input`, if it is there. After an error the connection must end.
    pub fn take(input: &mut BytesMut, wanted: Headers) -> Result<Option<Self>, StatusCode> {
        let mut headers = [const { MaybeUninit::uninit() }; MAX_HEADERS];
        let (mut request, bytes) = (
            httparse::Request::new(&mut []),
            &input[..input.len().min(MAX_HEAD_BYTES)],
        );
        let length = match request.parse_with_uninit_headers(bytes, &mut headers) {
            Ok(httparse::Status::Complete(length)) => length,
            Ok(httparse::Status::Partial) if bytes.len() < MAX_HEAD_BYTES => return Ok(None),
            Ok(httparse::Status::Partial) | Err(httparse::Error::TooManyHeaders) => {
                return Err(StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE);
            }
            Err(_) => return Err(StatusCode::BAD_REQUEST),
        };
        let head = Self::of(&request, wanted).ok_or(StatusCode::BAD_REQUEST)?;
        input.advance(length);
        Ok(Some(head))
    }

    fn of(request: &httparse::Request<'_, '_>, wanted: Headers) -> Option<Self> {
        let is_1_0 = request.version? == 0;
        let (mut length, mut is_chunked, mut expects_continue) = (None, None, false);
        let (mut closes, mut keeps, mut hosts) = (false, false, 0);
        let (mut stamp, mut needs_parts) = (None, false);
        for httparse::Header { name, value } in &*request.headers {
            let tokens = || value.split(|byte| *byte == b',').map(<[u8]>::trim_ascii);
            let has = |token: &[u8]| tokens().any(|it| it.eq_ignore_ascii_case(token));
            if name.eq_ignore_ascii_case("content-length") {
                for given in tokens() {
                    let given = number(given, 10)?;
                    (*length.get_or_insert(given) == given).then_some(())?;
                }
            } else if name.eq_ignore_ascii_case("transfer-encoding") {
                for coding in tokens() {
                    // Nothing may follow `chunked`, not even itself.
                    (is_chunked != Some(true)).then_some(())?;
                    is_chunked = Some(coding.eq_ignore_ascii_case(b"chunked"));
                }
            } else if name.eq_ignore_ascii_case("host") {
                hosts += 1;
            } else if name.eq_ignore_ascii_case("connection") {
                (closes, keeps) = (closes || has(b"close"), keeps || has(b"keep-alive"));
            } else if name.eq_ignore_ascii_case("expect") {
                expects_continue = has(b"100-continue") && !is_1_0;
            } else if name.eq_ignore_ascii_case(stamp::HEADER) {
                let earlier = std::mem::replace(&mut stamp, stamp::parse(value));
                needs_parts |= earlier.is_some() || stamp.is_none();
            } else if name.eq_ignore_ascii_case(crate::app::HEADER) {
                needs_parts = true;
            }
        }
        (hosts == 1 || (hosts == 0 && is_1_0)).then_some(())?;
        let body = match (is_chunked, length) {
            (None, length) => Framing::Length(length.unwrap_or(0)),
            (Some(true), None) if !is_1_0 => Framing::ChunkSize,
            _ => return None,
        };
        let parts = match (request.method?, request.path?) {
            ("POST", "/v1/derive") if wanted == Headers::NotOfDerives && !needs_parts => None,
            // No target has a fragment, and the URI's parser would drop it, leaving another secret's name.
            (_, target) if target.contains('#') => return None,
            (method, target) => {
                let mut parts = Request::builder().method(method).uri(target);
                if is_1_0 {
                    parts = parts.version(hyper::Version::HTTP_10);
                }
                for header in &*request.headers {
                    parts = parts.header(header.name, header.value);
                }
                Some(Box::new(parts.body(()).ok()?.into_parts().0))
            }
        };
        Some(Self {
            parts,
            stamp,
            id: trace::id_among(request.headers),
            body,
            is_1_0,
            keeps_alive: !closes && (keeps || !is_1_0),
            expects_continue,
        })
    }
}

impl Framing {
    pub fn is_over(&self) -> bool {
        *self == Self::Length(0)
    }

    /// Takes the body's next bytes off `input`. `None` if it is over, or needs more input.
    pub fn take(&mut self, input: &mut BytesMut) -> Result<Option<Bytes>, Malformed> {
        self.take_unbroken(input)
            .inspect_err(|_| *self = Self::Broken)
    }

    fn take_unbroken(&mut self, input: &mut BytesMut) -> Result<Option<Bytes>, Malformed> {
        loop {
            *self = match self {
                Self::Broken => return Err(Malformed),
                Self::Chunk(0) if input.len() < 2 => return Ok(None),
                Self::Chunk(0) => match take_line(input)? {
                    Some(line) if line.is_empty() => Self::ChunkSize,
                    _ => return Err(Malformed),
                },
                Self::Length(left) | Self::Chunk(left) => {
                    let count = (input.len() as u64).min(*left);
                    *left -= count;
                    return Ok((count > 0).then(|| input.split_to(count as usize).freeze()));
                }
                Self::ChunkSize => {
                    let Some(line) = take_line(input)? else {
                        return Ok(None);
                    };
                    let size = line[..]
                        .split(|byte| *byte == b';')
                        .next()
                        .unwrap_or_default();
                    match number(size.trim_ascii_end(), 16).ok_or(Malformed)? {
                        0 => Self::Trailers,
                        size => Self::Chunk(size),
                    }
                }
                Self::Trailers => match take_line(input)? {
                    None => return Ok(None),
                    Some(line) if line.is_empty() => Self::Length(0),
                    Some(_) => Self::Trailers,
                },
            };
        }
    }
}

/// Appends a response's head. `more` is whole lines, and `length` is added unless the head has one.
pub fn push_head(out: &mut Vec<u8>, head: &response::Parts, length: Option<usize>, more: &[&str]) {
    let reason = head.status.canonical_reason().unwrap_or_default();
    let mut push = |parts: &[&[u8]]| parts.iter().for_each(|part| out.extend_from_slice(part));
    push(&[
        b"HTTP/1.1 ",
        head.status.as_str().as_bytes(),
        b" ",
        reason.as_bytes(),
        b"\r\n",
    ]);
    let mut length = length;
    for (name, value) in &head.headers {
        length = length.filter(|_| name != CONTENT_LENGTH);
        push(&[name.as_ref(), b": ", value.as_bytes(), b"\r\n"]);
    }
    if let Some(length) = length {
        push(&[
            b"content-length: ",
            itoa::Buffer::new().format(length).as_bytes(),
            b"\r\n",
        ]);
    }
    more.iter().for_each(|line| push(&[line.as_bytes()]));
    with_date(|date| push(&[b"date: ", date.as_bytes(), b"\r\n\r\n"]));
}

pub fn push_chunk(out: &mut Vec<u8>, chunk: &[u8]) {
    if !chunk.is_empty() {
        out.extend_from_slice(format!("{:x}\r\n", chunk.len()).as_bytes());
        out.extend_from_slice(chunk);
        out.extend_from_slice(b"\r\n");
    }
}

/// For a response's `Date`, by the host's clock.
pub fn with_date<T>(take: impl FnOnce(&HeaderValue) -> T) -> T {
    thread_local! {
        static LAST: RefCell<(u64, HeaderValue)> =
            const { RefCell::new((u64::MAX, HeaderValue::from_static(""))) };
    }
    /// The end of the year 9999, past which the format does not go.
    const LAST_SECOND: u64 = 253_402_300_799;
    let since_epoch = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let second = since_epoch.as_secs().min(LAST_SECOND);
    LAST.with_borrow_mut(|last| {
        if last.0 != second {
            let time = SystemTime::UNIX_EPOCH + std::time::Duration::from_secs(second);
            let date = httpdate::fmt_http_date(time).try_into();
            *last = (second, date.expect("a date is printable"));
        }
        take(&last.1)
    })
}

/// Without its end, which must be CRLF.
fn take_line(input: &mut BytesMut) -> Result<Option<BytesMut>, Malformed> {
    let mut searched = input.iter().take(MAX_CHUNK_LINE_BYTES);
    match searched.position(|byte| matches!(byte, b'\r' | b'\n')) {
        Some(end) if input[end..].starts_with(b"\r\n") => {
            let line = input.split_to(end);
            input.advance(2);
            Ok(Some(line))
        }
        Some(end) if input[end..] == *b"\r" => Ok(None),
        None if input.len() < MAX_CHUNK_LINE_BYTES => Ok(None),
        _ => Err(Malformed),
    }
}

/// Digits alone: the standard parser would also take a sign.
fn number(digits: &[u8], radix: u32) -> Option<u64> {
    let add = |sum: u64, digit: &u8| {
        let digit = char::from(*digit).to_digit(radix)?;
        sum.checked_mul(radix.into())?.checked_add(digit.into())
    };
    digits.first().and(digits.iter().try_fold(0, add))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn head(text: &str) -> Result<Head, u16> {
        let head =
            Head::take(&mut text.into(), Headers::OfAll).map_err(|status| status.as_u16())?;
        Ok(head.expect("the head is whole"))
    }

    /// The body and what follows it, when `wire` arrives in parts of this size.
    fn chunked(wire: &[u8], part: usize) -> Result<(Vec<u8>, Vec<u8>), Malformed> {
        let (mut framing, mut input, mut body) = (Framing::ChunkSize, BytesMut::new(), Vec::new());
        for part in wire.chunks(part) {
            input.extend_from_slice(part);
            while let Some(bytes) = framing.take(&mut input)? {
                body.extend(bytes);
            }
        }
        assert!(framing.is_over());
        Ok((body, input.into()))
    }

    #[test]
    fn a_body_whose_length_is_in_doubt_is_refused() {
        let body = |headers| {
            head(&format!("PUT /a HTTP/1.1\r\nHost: k\r\n{headers}\r\n\r\n")).map(|it| it.body)
        };
        assert_eq!(body("Content-Length: 5, 5"), Ok(Framing::Length(5)));
        assert_eq!(body("Transfer-Encoding: Chunked"), Ok(Framing::ChunkSize));
        for headers in [
            "Content-Length: +5",
            "Content-Length:",
            "Content-Length : 5",
            "Content-Length: 99999999999999999999",
            "Content-Length: 5\r\nContent-Length: 6",
            "Content-Length: 5\r\nTransfer-Encoding: chunked",
            "Transfer-Encoding: chunked, gzip",
            "Transfer-Encoding: chunked, chunked",
            "Transfer-Encoding: chunked\r\nTransfer-Encoding: chunked",
            "Transfer-Encoding: chunked\r\nTransfer-Encoding: identity",
            "A: b\r\n Content-Length: 5",
        ] {
            assert_eq!(body(headers), Err(400), "{headers}");
        }
        assert!(head("PUT /a HTTP/1.0\r\nTransfer-Encoding: chunked\r\n\r\n").is_err());
        assert_eq!(
            body(&format!("A: {}", "b".repeat(MAX_HEAD_BYTES))),
            Err(431)
        );
    }

    #[test]
    fn a_connection_is_kept_as_its_version_and_headers_say() {
        let keeps = |rest| {
            head(&format!("GET / HTTP/{rest}\r\nHost: k\r\n\r\n"))
                .unwrap()
                .keeps_alive
        };
        assert!(keeps("1.1") && keeps("1.0\r\nConnection: Keep-Alive"));
        assert!(!keeps("1.0") && !keeps("1.1\r\nConnection: TE, close"));
    }

    #[test]
    fn a_request_names_one_host_unless_it_is_older_than_that_rule() {
        let is_taken = |rest| head(&format!("GET / HTTP/{rest}\r\n\r\n")).is_ok();
        assert!(is_taken("1.0") && is_taken("1.1\r\nhost:"));
        assert!(!is_taken("1.1") && !is_taken("1.1\r\nHost: a\r\nHost: a"));
    }

    #[test]
    fn a_derive_keeps_its_headers_if_it_names_its_app() {
        let parts = |more| {
            let text = format!("POST /v1/derive HTTP/1.1\r\nHost: k\r\n{more}\r\n");
            let head = Head::take(&mut text.as_str().into(), Headers::NotOfDerives);
            head.unwrap().unwrap().parts
        };
        assert!(parts("").is_none());
        let named = parts("Kedge-App: pay\r\n").unwrap();
        assert_eq!(crate::app::meant(&named.headers), Some("pay"));
    }

    #[test]
    fn broken_chunks_are_refused() {
        let endless = format!("1;{}", "a".repeat(MAX_CHUNK_LINE_BYTES));
        for wire in [
            "\r\n",
            "+1\r\n",
            "1\na\r\n",
            "1;a\nb\r\n",
            "1\r\nab\r\n",
            "0\r\n\n",
            &endless,
        ] {
            assert_eq!(chunked(wire.as_bytes(), 1), Err(Malformed), "{wire:?}");
        }
    }

    #[test]
    fn nothing_is_taken_after_a_broken_chunk() {
        for broken in ["zz\r\n", "10000000000000030\r\n", "1\r\nabc\r\n\r\n"] {
            let mut input = BytesMut::from(format!("{broken}0\r\n\r\n").as_str());
            let mut framing = Framing::ChunkSize;
            (0..9).for_each(|_| drop(framing.take(&mut input)));
            assert!(!framing.is_over(), "{broken:?}");
        }
    }

    #[test]
    fn a_target_with_a_fragment_is_refused() {
        for target in ["/v1/secrets/x#old", "/v1/secrets/x?version=1#"] {
            let request = format!("DELETE {target} HTTP/1.1\r\nHost: k\r\n\r\n");
            assert_eq!(head(&request).err(), Some(400));
        }
    }

    proptest! {
        #[test]
        fn chunks_give_their_bytes_however_they_arrive(chunks: Vec<Vec<u8>>, part in 1..40usize) {
            let mut wire = Vec::new();
            chunks.iter().for_each(|chunk| push_chunk(&mut wire, chunk));
            wire.extend(b"0 ;last\r\nTrailer: a\r\n\r\nnext");
            prop_assert_eq!(chunked(&wire, part), Ok((chunks.concat(), b"next".into())));
        }
    }
}
