//! Kedge's own HTTP interface, parsed and rendered by the same code as on a key node.

use bytes::Bytes;
use hyper::http::request::Parts;
use kedge_api::{self as api, BodyReader, DeriveJson, KeyCall, KeyRoute, Response, Route, render};
use kedge_client::Watch;
use kedge_core::{error::Error, frames::Page, query::Values};
use tokio::{
    sync::{mpsc, watch},
    time::Instant,
};

use crate::{backend::Backend, listener::Caller, token};

/// A watch goes on until the agent stops, or until the Unix second at which its token ends.
type Until<'a> = (&'a watch::Receiver<bool>, Option<u64>);

pub(crate) async fn answer(
    backend: &Backend,
    head: &Parts,
    body: &mut Caller,
    until: Until<'_>,
) -> Response {
    match Route::parse(head) {
        Ok(Route::Derive) => (derive(backend, body).await).unwrap_or_else(|it| render::error(&it)),
        Ok(route) => (Box::pin(follow(route, backend, body, until)).await)
            .unwrap_or_else(|error| render::error(&error)),
        Err(rejection) => render::rejection(&rejection),
    }
}

pub(crate) async fn read_body(body: &mut Caller, limit: usize) -> Result<Bytes, Error> {
    let reader = BodyReader::new(body, limit)?;
    reader.finish(Instant::now() + api::DEADLINE).await
}

pub(crate) async fn derive(backend: &Backend, body: &mut Caller) -> Result<Response, Error> {
    let body = read_body(body, api::MAX_DERIVE_BODY_BYTES).await?;
    let derive = api::parse_derive(&body)?;
    Ok(render::key(
        &derive,
        backend.derive(&derive.request()).await?.as_answer(),
    ))
}

async fn follow(
    route: Route,
    backend: &Backend,
    body: &mut Caller,
    (stopped, end_s): Until<'_>,
) -> Result<Response, Error> {
    let body = match route.body_limit() {
        Some(limit) => read_body(body, limit).await?,
        None => Bytes::new(),
    };
    let client = &backend.client;
    let write = |write| backend.write(write);
    Ok(match route {
        Route::Derive => unreachable!("a derive has a path of its own"),
        Route::Batch => {
            let batch = api::parse_batch(&body)?;
            let requests: Vec<_> = batch.iter().map(DeriveJson::request).collect();
            render::keys(&batch, client.derive_batch(&requests).await?.end_to_end())
        }
        Route::Read => api::render_read(&client.page_of(api::parse_read(&body)?).await?),
        Route::Write { idempotency_key } => {
            let parts = api::parse_write(&body)?;
            let batch = kedge_client::Write {
                idempotency_key,
                ..kedge_client::Write::batch(parts.clone())
            };
            render::json(&api::describe_write(&parts, write(batch).await?.parts))
        }
        Route::Put(put) => render::stored(write(put.with_value(body)).await?.version),
        Route::Delete(delete) => render::deleted(write(delete).await?.version),
        Route::Get {
            name,
            which,
            preconditions,
        } => {
            let secret = backend.get(&name, which).await?;
            render::secret(secret.version, secret.value, &preconditions)?
        }
        Route::Keys(route) => render::json(&match route.call(&body)? {
            KeyCall::Write(change) => KeyRoute::changed(write(change).await?.added),
            KeyCall::Query(query) => route.answer(&query, client.query(query.clone()).await?)?,
        }),
        Route::History(name) => {
            let history = client.history(&name, Values::Writers).await?;
            render::json(&api::describe_history(&name, history.as_ref())?)
        }
        Route::List {
            prefix,
            after,
            limit,
        } => {
            let page = client.list_page(&prefix, after.as_deref(), limit as usize);
            let page = page.await?;
            render::json(&Page {
                secrets: page.secrets,
                next: page.next,
                version: page.version,
            })
        }
        Route::Watch { prefix, after } => {
            let (chunks, stream) = mpsc::channel(1);
            let (watch, mut stopped) = (client.watch(&prefix, after).await?, stopped.clone());
            tokio::spawn(async move {
                tokio::select! {
                    _ = relay(watch, &chunks, end_s) => {}
                    _ = chunks.closed() => {}
                    _ = stopped.changed() => {}
                }
            });
            render::event_stream(stream)
        }
        Route::Status => render::whole("application/json", client.status().await?.json),
    })
}

/// An outage only silences the heartbeats: the stream goes on, without a gap, when it is over.
async fn relay(mut watch: Watch, chunks: &mpsc::Sender<Bytes>, end_s: Option<u64>) -> Option<()> {
    loop {
        let next = watch.next_through_outages().await.map_err(Error::from);
        let has_ended = end_s.is_some_and(|it| it <= token::now_s());
        match if has_ended { Err(token::ended()) } else { next } {
            Ok(next) => (chunks
                .send(render::events(&next.changes, next.through))
                .await)
                .ok()?,
            Err(error) => return chunks.send(render::error_event(&error)).await.ok(),
        }
    }
}
