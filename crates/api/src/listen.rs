//! What every HTTP listener needs: accepting, bounds on each connection, and a clean close.

use std::time::Duration;

use hyper::server::conn::http1;
use hyper_util::rt::TokioTimer;
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt as _},
    net::{TcpListener, TcpStream},
    time::{sleep, timeout},
};

/// Holds the longest name percent-encoded, with room for proxies' and tracers' headers.
pub const MAX_HEAD_BYTES: usize = 16 << 10;
/// How long a connection may go without a whole request. Longer than the minute for which most
/// clients and load balancers keep an idle one, so that they close first and no request is lost.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(75);
const LINGER: Duration = Duration::from_secs(2);
const ACCEPT_RETRY: Duration = Duration::from_millis(50);

/// Waits out errors, such as running out of files, since they pass as connections close.
pub async fn accept(listener: &TcpListener) -> TcpStream {
    loop {
        match listener.accept().await {
            Ok((stream, _)) if stream.set_nodelay(true).is_ok() => return stream,
            Ok(_) => {}
            Err(error) => {
                tracing::debug!(%error, "could not accept a connection");
                sleep(ACCEPT_RETRY).await;
            }
        }
    }
}

/// HTTP/1.1 with bounded buffers. Without a `head_timeout`, the caller must end silent connections.
pub fn http1(head_timeout: Option<Duration>) -> http1::Builder {
    let mut builder = http1::Builder::new();
    builder
        .timer(TokioTimer::new())
        .header_read_timeout(head_timeout)
        .max_header_size(MAX_HEAD_BYTES)
        .max_buf_size(128 << 10);
    builder
}

/// Closes the sending half, then discards input for a moment. Closing with unread input would
/// reset the connection, and a client still sending an oversized body would miss its error.
pub async fn linger(mut stream: impl AsyncRead + AsyncWrite + Unpin) {
    let drain = async {
        stream.shutdown().await?;
        tokio::io::copy(&mut stream, &mut tokio::io::sink()).await
    };
    let _ = timeout(LINGER, drain).await;
}
