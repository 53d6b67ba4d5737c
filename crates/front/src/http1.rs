//! Plain clients over HTTP/1.1.

use std::{convert::Infallible, future::poll_fn, sync::Arc};

use futures_util::future::BoxFuture;
use hyper::{
    Request,
    body::Incoming,
    header::{CONNECTION, HeaderValue},
    service::service_fn,
};
use hyper_util::rt::TokioIo;
use kedge_api::{Response, listen};
use kedge_service::{Client, Order};

use crate::{http::Exchange, tls::Stream};

pub const ALPN: &[u8] = b"http/1.1";

pub async fn serve(stream: Box<Stream>, client: Arc<Client>) {
    let service = service_fn(|request| respond(&client, request));
    let mut connection = listen::http1(None)
        .max_buf_size(2 * listen::MAX_HEAD_BYTES)
        .half_close(true)
        .serve_connection(TokioIo::new(stream), service);
    // Closing an idle connection could cross a request, so until the end a drain only marks answers.
    tokio::select! {
        biased;
        _ = poll_fn(|cx| connection.poll_without_shutdown(cx)) => {}
        () = client.ordered(Order::Close) => {
            std::pin::Pin::new(&mut connection).graceful_shutdown();
            let _ = poll_fn(|cx| connection.poll_without_shutdown(cx)).await;
        }
    }
    listen::linger(connection.into_parts().io.into_inner()).await;
}

fn respond(
    client: &Arc<Client>,
    request: Request<Incoming>,
) -> BoxFuture<'_, Result<Response, Infallible>> {
    let (head, mut body) = request.into_parts();
    let exchange = Exchange::new(client, &head);
    Box::pin(async move {
        let mut response = exchange.respond(&mut body).await;
        if client.lane.service.is_draining() {
            let close = HeaderValue::from_static("close");
            response.headers_mut().insert(CONNECTION, close);
        }
        Ok(response)
    })
}
