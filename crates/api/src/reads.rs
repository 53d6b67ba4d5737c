//! The JSON of a read of many secrets.

use std::fmt::Write as _;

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

/// Written by hand, since base64 needs no search for escapes, nor a string of its own.
pub fn render_read(page: &Secrets) -> Response {
    let size = |it: &Named| it.name.len() + it.value.len() * 4 / 3 + 64;
    let mut text = String::with_capacity(page.secrets.iter().map(size).sum::<usize>() + 64);
    let (missing, next) = (json!(page.missing), json!(page.next));
    let _ = write!(text, r#"{{"missing":{missing},"next":{next},"secrets":["#);
    for (place, it) in page.secrets.iter().enumerate() {
        let name = serde_json::to_string(&it.name).expect("any text is JSON");
        let comma = if place == 0 { "" } else { "," };
        text.extend([comma, r#"{"name":"#, &name, r#","value":""#]);
        STANDARD.encode_string(&it.value, &mut text);
        text.extend([
            r#"","version":"#,
            itoa::Buffer::new().format(it.version),
            "}",
        ]);
    }
    let _ = write!(text, r#"],"version":{}}}"#, page.version);
    render::whole(render::JSON, text)
}
