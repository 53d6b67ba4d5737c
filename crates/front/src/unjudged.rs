//! A caller whose certificate this node can't place, while its news is too old to refuse one.

use std::io;

use bytes::Bytes;
use hyper::{Response, StatusCode, header::CONTENT_TYPE};
use kedge_core::frames;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy, sink};

use crate::{http2, socket::Stream};

const ANSWER: &str = r#"{"code":"unavailable","message":"this node can't check certificates just now; try another node"}"#;

/// Says 503 and no more, so that the caller tries another node. The library needs only the close.
pub async fn turn_away(mut stream: Box<Stream>) -> io::Result<()> {
    match stream.get_ref().1.alpn_protocol() {
        Some(frames::ALPN) => stream.shutdown().await,
        Some(http2::ALPN) => over_http2(stream).await.map_err(io::Error::other),
        _ => {
            let answer = format!(
                "HTTP/1.1 503 Service Unavailable\r\ncontent-type: application/json\r\n\
                 content-length: {}\r\nconnection: close\r\n\r\n{ANSWER}",
                ANSWER.len()
            );
            // Clients take an answer that comes before their request for a broken connection.
            _ = stream.read_u8().await?;
            stream.write_all(answer.as_bytes()).await?;
            stream.shutdown().await?;
            // To close with bytes unread would reset the connection, and lose the answer.
            copy(&mut stream, &mut sink()).await.map(drop)
        }
    }
}

async fn over_http2(stream: Box<Stream>) -> Result<(), h2::Error> {
    let mut connection = h2::server::handshake(stream).await?;
    while let Some((_, mut respond)) = connection.accept().await.transpose()? {
        let head = Response::builder()
            .status(StatusCode::SERVICE_UNAVAILABLE)
            .header(CONTENT_TYPE, "application/json");
        let head = head.body(()).expect("its parts are valid");
        let mut body = respond.send_response(head, false)?;
        body.send_data(Bytes::from_static(ANSWER.as_bytes()), true)?;
        connection.graceful_shutdown();
    }
    Ok(())
}
