//! The JSON of a read of many secrets.

use base64::{Engine as _, engine::general_purpose::STANDARD};
use kedge_core::{
    error::Error,
    query::{Named, Secrets, Selection},
};
use serde_json::json;

use super::{Response, derives::parse, render};

pub fn parse_read(body: &[u8]) -> Result<Selection, Error> {
    let example = r#"{"names": ["db/password"], "prefixes": ["app/"]}"#;
    let selection: Selection = parse(body, example)?;
    selection.check().map(|()| selection)
}

pub fn render_read(page: &Secrets) -> Response {
    let described = |it: &Named| json!({"name": it.name, "version": it.version, "value": STANDARD.encode(&it.value)});
    render::json(&json!({
        "secrets": Vec::from_iter(page.secrets.iter().map(described)),
        "missing": page.missing,
        "next": page.next,
        "version": page.version,
    }))
}
