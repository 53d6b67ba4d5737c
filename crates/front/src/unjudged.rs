//! A caller whose certificate this node can't place, while its news is too old to refuse one.

use std::io;

use bytes::Bytes;
use hyper::{Response, StatusCode, header::CONTENT_TYPE};
use kedge_api::{Body, render, trace};
use kedge_core::frames;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, copy, sink};

use crate::{http2, socket::Stream};

const ANSWER: &str = r#"{"code":"unavailable","message":"this node can't check certificates just now; try another node"}"#;
/// Anyone can get this far.
const MAX_STREAMS: u32 = 16;
const MAX_READS: usize = 16;
const MAX_HEADER_BYTES: u32 = 16 << 10;

/// Says 503, names other nodes, and no more. The library needs only the close.
pub async fn turn_away(mut stream: Box<Stream>, others: Vec<String>) -> io::Result<()> {
    let head = Response::builder()
        .status(StatusCode::SERVICE_UNAVAILABLE)
        .header(CONTENT_TYPE, "application/json");
    let head = head
        .body(Body::Whole(Bytes::new()))
        .expect("its parts are valid");
    let head = render::linked(head, &others).map(drop);
    match stream.get_ref().1.alpn_protocol() {
        Some(frames::ALPN) => stream.shutdown().await,
        Some(http2::ALPN) => over_http2(stream, head).await.map_err(io::Error::other),
        _ => over_http1(stream, head).await,
    }
}

async fn over_http1(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    mut head: Response<()>,
) -> io::Result<()> {
    let mut request = Vec::with_capacity(MAX_HEADER_BYTES as usize);
    for _ in 0..MAX_READS {
        if request.len() == request.capacity() || stream.read_buf(&mut request).await? == 0 {
            break;
        } else if let Some(id) = trace::id_in(&request) {
            trace::echo(head.headers_mut(), id);
            break;
        }
    }
    let mut answer = format!("HTTP/1.1 {}\r\nconnection: close\r\n", head.status());
    for (name, value) in head.headers() {
        answer += &format!("{name}: {}\r\n", value.to_str().map_err(io::Error::other)?);
    }
    answer += &format!("content-length: {}\r\n\r\n{ANSWER}", ANSWER.len());
    stream.write_all(answer.as_bytes()).await?;
    stream.shutdown().await?;
    // To close with bytes unread would reset the connection, and lose the answer.
    copy(&mut stream, &mut sink()).await.map(drop)
}

async fn over_http2(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    head: Response<()>,
) -> Result<(), h2::Error> {
    let mut connection = h2::server::Builder::new()
        .max_concurrent_streams(MAX_STREAMS)
        .max_header_list_size(MAX_HEADER_BYTES)
        .handshake(stream)
        .await?;
    // Dropping a request would reset its stream, which some clients report in place of the answer.
    let mut requests = Vec::new();
    while let Some((request, mut respond)) = connection.accept().await.transpose()? {
        let mut head = head.clone();
        trace::echo(head.headers_mut(), trace::id_of(request.headers()));
        let mut body = respond.send_response(head, false)?;
        body.send_data(Bytes::from_static(ANSWER.as_bytes()), true)?;
        requests.push(request);
        // The answers leave only as the connection is polled to its end. More may come before the goodbye arrives.
        match requests.len() as u32 {
            MAX_STREAMS => connection.graceful_shutdown(),
            count if count > 4 * MAX_STREAMS => break,
            _ => {}
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_answer_has_the_id_of_a_request_that_comes_in_parts() {
        let ((ours, mut theirs), mut answer) = (tokio::io::duplex(16), String::new());
        tokio::spawn(over_http1(ours, Response::new(())));
        let request = b"GET / HTTP/1.1\r\nHost: node\r\nX-Request-Id: job-7\r\n\r\n";
        theirs.write_all(request).await.unwrap();
        theirs.read_to_string(&mut answer).await.unwrap();
        assert!(answer.contains("\r\nx-request-id: job-7\r\n"), "{answer}");
    }

    #[tokio::test]
    async fn every_request_that_the_settings_allow_gets_its_answer() {
        let (ours, theirs) = tokio::io::duplex(1 << 16);
        let server = tokio::spawn(over_http2(ours, Response::new(())));
        let (mut client, connection) = h2::client::handshake(theirs).await.unwrap();
        let ask = |_| {
            let request = hyper::Request::get("https://node/")
                .header("x-request-id", "job-7")
                .body(())
                .unwrap();
            client.send_request(request, true).unwrap().0
        };
        let asked = Vec::from_iter((0..MAX_STREAMS).map(ask));
        tokio::spawn(connection);
        for answer in asked {
            let answer = answer.await.unwrap();
            assert_eq!(answer.headers()["x-request-id"], "job-7");
            let body = answer.into_body().data().await;
            assert_eq!(body.unwrap().unwrap(), ANSWER);
        }
        _ = server.await.unwrap();
    }
}
