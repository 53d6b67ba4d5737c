//! Plain clients over HTTP/1.1.

use std::{io, pin::pin, sync::Arc};

use kedge_api::{Connection, http1::Headers};
use kedge_service::{Client, Order, turns};

use crate::{http::Exchange, socket::Stream};

pub const ALPN: &[u8] = b"http/1.1";

pub async fn serve(stream: Box<Stream>, client: Arc<Client>) {
    let mut connection = Connection::new(stream);
    if run(&mut connection, &client).await.is_ok() {
        connection.close().await;
    }
}

async fn run(connection: &mut Connection<Box<Stream>>, client: &Arc<Client>) -> io::Result<()> {
    // Closing an idle connection could cross a request, so until the end a drain only marks answers.
    let mut close = pin!(client.ordered(Order::Close));
    while let Some(mut head) = (connection.next_head(Headers::NotOfDerives, close.as_mut())).await?
    {
        let exchange = match head.parts.take() {
            Some(parts) => Exchange::new(client, &parts),
            None => Exchange::of_derive(client, head.stamp, head.id.take()),
        };
        let is_head = exchange.is_head;
        let response = exchange.respond(connection).await;
        head.keeps_alive &= !client.lane.service.is_draining() && !client.has_order(Order::Close);
        if !connection.answer(&head, response, is_head).await? {
            break;
        }
        if connection.has_input() {
            turns::pause().await;
        }
    }
    Ok(())
}
