//! AWS's JSON protocol, in which each request is a POST that names its operation in `X-Amz-Target`.
//!
//! A request's `signature` is checked, its body becomes an `input`, and its service's folder answers it.
//! What is public here is so for the fuzz targets.

mod arn;
mod call;
mod failure;
mod input;
mod kms;
mod once;
mod paging;
mod secrets;
mod signature;
mod tags;

use std::time::SystemTime;

pub use arn::Scope;
use call::Call;
use failure::{Answer, Failure, Service};
use hyper::{Method, http::request::Parts};
pub use input::Input;
use kedge_api::{Response, check_coding, places::Place, render};
pub use kms::{blob, ids::KeyId};
pub use paging::Paging;
pub use secrets::{names::SecretId, secret::Secret};
pub use signature::Signature;

use crate::{backend::Backend, listener::Caller, native::read_body, token::Token};

/// Holds the largest secret, even if each of its bytes is escaped as six.
const MAX_BODY_BYTES: usize = 512 << 10;
const TARGET: &str = "x-amz-target";

/// Whether to answer as AWS would.
pub(crate) fn is_meant(head: &Parts) -> bool {
    head.method == Method::POST && head.headers.contains_key(TARGET)
}

pub(crate) async fn answer(
    backend: &Backend,
    token: Option<&Token>,
    head: &Parts,
    body: &mut Caller,
    place: &Place,
) -> Response {
    let target = head.headers[TARGET].to_str().unwrap_or_default();
    let (service, operation) = target.split_once('.').unwrap_or_default();
    let service = Service::named(service);
    let answer: Answer = async {
        let signature = Signature::parse(head);
        // The signature covers the body, so only a request that has none is refused unread.
        let unproven = match token {
            Some(token) => Some((signature.as_ref().map_err(Failure::clone)?, token)),
            None => None,
        };
        check_coding(&head.headers)?;
        let body = read_body(body, MAX_BODY_BYTES).await?;
        if let Some((signature, token)) = unproven {
            signature.check(&body, token.secret(), SystemTime::now())?;
        }
        place.keep();
        let call = Call::new(backend, head, &body, signature.ok());
        match service {
            Some(Service::Kms) => kms::answer(&call, operation, Input::parse(&body)?).await,
            Some(Service::SecretsManager) => {
                secrets::answer(&call, operation, Input::parse(&body)?).await
            }
            None => Err(Failure::new(
                "UnknownOperationException",
                "of AWS's services, the Kedge agent has only KMS and Secrets Manager",
            )),
        }
    }
    .await;
    let (status, json) = match answer {
        Ok(json) => (hyper::StatusCode::OK, json),
        Err(failure) => failure.describe(service.unwrap_or(Service::Kms)),
    };
    let text = serde_json::to_vec(&without_nulls(json)).expect("it is JSON");
    let mut response = render::whole("application/x-amz-json-1.1", text);
    let id = arn::uuid(rand::random()).try_into().expect("it is hex");
    response.headers_mut().insert("x-amzn-requestid", id);
    render::with_status(status, response)
}

/// AWS leaves out a field that has no value.
fn without_nulls(mut json: serde_json::Value) -> serde_json::Value {
    let clean = |it: &mut serde_json::Value| *it = without_nulls(it.take());
    if let Some(fields) = json.as_object_mut() {
        fields.retain(|_, it| !it.is_null());
        fields.values_mut().for_each(clean);
    } else if let Some(items) = json.as_array_mut() {
        items.iter_mut().for_each(clean);
    }
    json
}
