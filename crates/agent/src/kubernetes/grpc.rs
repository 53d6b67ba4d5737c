//! gRPC's calls of one message each way, on HTTP/2.

use bytes::{Bytes, BytesMut};
use h2::{RecvStream, server::SendResponse};
use hyper::{
    HeaderMap, Response,
    header::{CONTENT_TYPE, HeaderValue},
};
use kedge_client::{Code, Error};
use percent_encoding::{AsciiSet, CONTROLS, utf8_percent_encode};
use prost::Message;

/// Kubernetes sends a ciphertext and an id of up to 1 KiB each, and up to 32 KiB of annotations.
const MAX_BODY_BYTES: usize = 64 << 10;
const ESCAPED: &AsciiSet = &CONTROLS.add(b'%');

pub(super) async fn read_body(mut stream: RecvStream) -> Result<Bytes, Error> {
    let mut body = BytesMut::new();
    while let Some(part) = stream.data().await {
        let part = part.map_err(|_| Error::new(Code::Invalid, "this request was cut short"))?;
        if body.len() + part.len() > MAX_BODY_BYTES {
            return Err(Error::new(Code::TooLarge, "a request is at most 64 KiB"));
        }
        body.extend_from_slice(&part);
        let _ = stream.flow_control().release_capacity(part.len());
    }
    Ok(body.freeze())
}

/// A body is a flag for compression, a length, and the message.
pub fn parse<M: Message + Default>(body: &[u8]) -> Result<M, Error> {
    let message = || {
        let (length, message) = body.strip_prefix(&[0])?.split_first_chunk()?;
        (u32::from_be_bytes(*length) as usize == message.len()).then(|| M::decode(message).ok())?
    };
    let why = "this is not one whole, uncompressed message of this call";
    message().ok_or_else(|| Error::new(Code::Invalid, why))
}

pub fn body_of(message: &impl Message) -> Bytes {
    let message = message.encode_to_vec();
    [&[0], &(message.len() as u32).to_be_bytes()[..], &message]
        .concat()
        .into()
}

/// `None` says that there is no such method.
pub(super) fn answer(
    mut respond: SendResponse<Bytes>,
    body: Result<Option<Bytes>, Error>,
) -> Result<(), h2::Error> {
    let mut response = Response::new(());
    (response.headers_mut()).insert(CONTENT_TYPE, HeaderValue::from_static("application/grpc"));
    let mut stream = respond.send_response(response, false)?;
    let (status, message) = match body {
        Ok(Some(body)) => stream.send_data(body, false).map(|()| (0, String::new()))?,
        Ok(None) => (
            12,
            "the agent speaks only KMS v2; set `apiVersion: v2`".into(),
        ),
        Err(error) => (status_of(error.code), error.message),
    };
    let message = HeaderValue::try_from(utf8_percent_encode(&message, ESCAPED).to_string());
    let mut trailers = HeaderMap::new();
    trailers.insert("grpc-status", status.into());
    trailers.insert("grpc-message", message.expect("it is printable ASCII"));
    stream.send_trailers(trailers)
}

fn status_of(code: Code) -> u16 {
    match code {
        Code::Invalid => 3,
        Code::NotFound => 5,
        Code::Forbidden => 7,
        Code::Overloaded | Code::TooLarge => 8,
        _ => 14,
    }
}
