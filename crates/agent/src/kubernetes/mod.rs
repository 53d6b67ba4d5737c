//! Kubernetes' KMS v2, on a socket of its own. The API server encrypts its objects itself, and has a named key wrap its data keys.

pub mod grpc;
pub mod key_id;
pub mod messages;

use bytes::Bytes;
use futures_util::{StreamExt as _, stream::FuturesUnordered};
use h2::{RecvStream, server::SendResponse};
use hyper::Request;
use kedge_client::{Client, Code, Error, KeyOp, KeyUse};

use self::messages::{DecryptRequest, EncryptResponse, Plaintext, StatusResponse};
use crate::{answers, socket::Stream};

/// So this socket opens nothing that the app has encrypted for another purpose.
const ASSOCIATED: &str = "kubernetes kms v2";
const CALLS_AT_ONCE: u32 = 256;

/// Once `stop` ends, it answers the calls in flight.
pub(crate) async fn converse(
    client: &Client,
    key: &str,
    stream: Stream,
    stop: impl Future,
) -> Result<(), h2::Error> {
    let handshake = h2::server::Builder::new()
        .max_concurrent_streams(CALLS_AT_ONCE)
        .handshake(stream);
    let (mut connection, mut calls) = (handshake.await?, FuturesUnordered::new());
    let (mut stop, mut is_stopping) = (std::pin::pin!(stop), false);
    loop {
        tokio::select! {
            call = connection.accept() => match call.transpose()? {
                Some((request, respond)) => calls.push(answer(client, key, request, respond)),
                None => return Ok(()),
            },
            Some(()) = calls.next() => {}
            _ = &mut stop, if !is_stopping => {
                is_stopping = true;
                connection.graceful_shutdown();
            }
        }
    }
}

async fn answer(
    client: &Client,
    key: &str,
    request: Request<RecvStream>,
    mut respond: SendResponse<Bytes>,
) {
    let began = std::time::Instant::now();
    let body = tokio::select! {
        body = route(client, key, request) => body,
        _ = std::future::poll_fn(|cx| respond.poll_reset(cx)) => return,
    };
    let status = body
        .as_ref()
        .map_or_else(|it| it.code.http_status(), |_| 200);
    answers::count(status, false, began);
    let _ = grpc::answer(respond, body);
}

async fn route(
    client: &Client,
    key: &str,
    request: Request<RecvStream>,
) -> Result<Option<Bytes>, Error> {
    let (head, body) = request.into_parts();
    let body = grpc::read_body(body).await?;
    Ok(Some(
        match head.uri.path().strip_prefix("/v2.KeyManagementService/") {
            Some("Status") => grpc::body_of(&status(client, key).await?),
            Some("Encrypt") => grpc::body_of(&encrypt(client, key, grpc::parse(&body)?).await?),
            Some("Decrypt") => grpc::body_of(&decrypt(client, key, grpc::parse(&body)?).await?),
            _ => return Ok(None),
        },
    ))
}

/// It tries both ways, or a role that may only encrypt would go unnoticed until the API server's next start.
pub async fn status(client: &Client, key: &str) -> Result<StatusResponse, Error> {
    let EncryptResponse { ciphertext, key_id } = encrypt(client, key, Plaintext::default()).await?;
    decrypt(
        client,
        key,
        DecryptRequest {
            ciphertext,
            key_id: key_id.clone(),
        },
    )
    .await?;
    let (version, healthz) = ("v2".into(), "ok".into());
    Ok(StatusResponse {
        version,
        healthz,
        key_id,
    })
}

/// It reads the newest version first. Under a lease it could use an older one than the status has named, which the API server refuses.
async fn encrypt(client: &Client, key: &str, asked: Plaintext) -> Result<EncryptResponse, Error> {
    let newest = client
        .key(key)
        .await?
        .versions
        .pop()
        .expect("a key has a version");
    let asked = KeyUse::new(KeyOp::Encrypt, key, asked.plaintext, ASSOCIATED);
    Ok(EncryptResponse {
        ciphertext: client.use_key(asked.at(newest.number)).await?.data,
        key_id: key_id::write(key, &newest),
    })
}

/// With the key that the id names, so the agent can be given another without losing anything.
/// Failing that with its `own`, which may be the same key, restored under another name.
async fn decrypt(client: &Client, own: &str, asked: DecryptRequest) -> Result<Plaintext, Error> {
    let why = "this key_id is not Kedge's; keep the provider that wrote it, under its own name";
    let key = key_id::parse(&asked.key_id).ok_or_else(|| Error::new(Code::Invalid, why))?;
    let open = |key| client.decrypt(key, asked.ciphertext.clone(), ASSOCIATED);
    let plaintext = match open(key).await {
        Err(first)
            if key != own
                && matches!(first.code, Code::Invalid | Code::NotFound | Code::Forbidden) =>
        {
            let second = open(own).await;
            second.map_err(|it| if it.code == Code::Invalid { first } else { it })?
        }
        opened => opened?,
    };
    Ok(Plaintext { plaintext })
}
