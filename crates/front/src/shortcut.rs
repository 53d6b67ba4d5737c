//! Answers the simplest HTTP/1.1 derives without hyper. Anything else is left unread, for hyper.

use std::{io::Write as _, pin::pin};

use base64::{Engine as _, engine::general_purpose::STANDARD};
use kedge_core::error::Error;
use tokio::io::{AsyncBufReadExt as _, AsyncWriteExt as _};

use crate::{
    api,
    client::{Client, Order},
    metrics::Op,
    rounds::Need,
    tls::Stream,
};

pub async fn serve(stream: &mut Stream, client: &Client) -> std::io::Result<()> {
    let (mut key, mut out, mut text) = (Vec::new(), Vec::new(), String::new());
    let mut leave = pin!(client.ordered(Order::Leave));
    loop {
        let input = tokio::select! {
            biased;
            input = stream.fill_buf() => input?,
            () = &mut leave => return Ok(()),
        };
        let Some((body, used)) = derive_body(input) else {
            return Ok(());
        };
        client.touch();
        key.clear();
        if client.has_order(Order::Leave) || derive(client, body, &mut key).await.is_err() {
            return Ok(());
        }
        stream.consume(used);
        client.answered(Op::Derive, None);
        text.clear();
        text.push_str(r#"{"key":""#);
        STANDARD.encode_string(&key, &mut text);
        text.push_str(r#"","generation":0}"#);
        out.clear();
        out.extend_from_slice(
            b"HTTP/1.1 200 OK\r\ncontent-type: application/json\r\ncache-control: no-store\r\n",
        );
        write!(out, "content-length: {}\r\n\r\n{text}", text.len())?;
        stream.write_all(&out).await?;
        stream.flush().await?;
    }
}

async fn derive(client: &Client, body: &[u8], key: &mut Vec<u8>) -> Result<(), Error> {
    let _held = client.hold(body.len())?;
    let request = api::parse_derive(body)?;
    let round = client.lane.rounds.confirm(Need::View);
    let permit = round.permit().await?;
    client.turn(12).await?;
    client.derive(
        &permit.keys(&client.caller, 1)?,
        [request.request()].into_iter(),
        key,
    )
}

/// The body, and the length of the whole request.
fn derive_body(input: &[u8]) -> Option<(&[u8], usize)> {
    let rest = input.strip_prefix(b"POST /v1/derive HTTP/1.1\r\n")?;
    let mut headers = [httparse::EMPTY_HEADER; 16];
    let httparse::Status::Complete((head, headers)) =
        httparse::parse_headers(rest, &mut headers).ok()?
    else {
        return None;
    };
    let mut length = None;
    for header in headers {
        let is = |name: &str| header.name.eq_ignore_ascii_case(name);
        if is("content-length") && length.is_none() && header.value.iter().all(u8::is_ascii_digit) {
            length = Some(str::from_utf8(header.value).ok()?.parse::<usize>().ok()?);
        } else if [
            "content-length",
            "transfer-encoding",
            "expect",
            "connection",
        ]
        .into_iter()
        .any(is)
        {
            return None;
        }
    }
    let body = rest[head..].get(..length?)?;
    Some((body, input.len() - rest.len() + head + body.len()))
}
