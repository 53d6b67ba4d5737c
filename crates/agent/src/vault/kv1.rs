//! Writes through Vault's KV version 1.

use kedge_client::{Action, Code, Condition, Write};
use kedge_vault::{
    Change,
    answer::{self, Answer, invalid, unsupported},
    document,
};

use super::plain;
use crate::backend::Backend;

pub(super) async fn change(backend: &Backend, change: Change<'_>) -> Answer {
    let (name, fields) = (
        &format!("{}{}", change.mount.folder, change.path),
        change.fields,
    );
    match change.method {
        "POST" if fields.rest().is_empty() => return Err(invalid("missing data fields")),
        "POST" => {
            let document = fields.into();
            let backend = &backend.known_by(&("put", document::to_value(&document)));
            let put =
                |value, condition| backend.write(Write::new(name, Action::put(value), condition));
            plain::store(backend, name, (&document, None), put).await?;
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
