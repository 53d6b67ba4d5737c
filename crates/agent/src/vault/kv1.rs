//! Vault's KV version 1. Its secrets are the same as version 2's, and it shows only their newest values.

use kedge_client::{Action, Code, Condition, Which, Write};

use super::{
    answer::{self, Answer, findable, invalid, unsupported},
    fields::Fields,
    metadata, plain,
    query::Query,
};
use crate::{backend::Backend, document};

/// What Vault advises if a secret has no `ttl`: 32 days.
const USUAL_REFRESH_S: u64 = 768 * 60 * 60;

pub(super) async fn answer(
    backend: &Backend,
    query: &Query,
    method: &str,
    name: &str,
    fields: Fields,
) -> Answer {
    match method {
        _ if query.lists => return metadata::list(backend, name, false).await,
        "GET" => return read(backend, findable(name)?).await,
        "POST" if fields.rest().is_empty() => return Err(invalid("missing data fields")),
        "POST" => {
            let document = fields.into();
            let backend = &backend.known_by(&("put", document::to_value(&document)));
            let put =
                |value, condition| backend.write(Write::new(name, Action::put(value), condition));
            plain::store(backend, name, (&document, false), put).await?;
        }
        "DELETE" => match backend
            .write(Write::new(name, Action::Delete, Condition::Always))
            .await
        {
            Err(error) if error.code != Code::NotFound => return Err(error.into()),
            _ => {}
        },
        _ => return Err(unsupported("this request in KV version 1")),
    }
    Ok(answer::done())
}

/// A field `ttl`, or else `lease`, ends nothing. It only tells readers when to look again.
async fn read(backend: &Backend, name: &str) -> Answer {
    let document = document::from_value(&backend.get(name, Which::Current).await?.value);
    let field = ["ttl", "lease"]
        .into_iter()
        .find(|it| document.contains_key(*it));
    let seconds = |field| Fields::from(document.clone()).seconds(field).ok();
    let ttl = field.and_then(seconds).map(Option::unwrap_or_default);
    Ok(answer::lasting(&document, ttl.unwrap_or(USUAL_REFRESH_S)))
}
