//! The JSON of a read of many secrets.

use std::fmt::Write as _;

use base64::{Engine as _, engine::general_purpose::STANDARD};
use kedge_core::{
    error::{Code, Error},
    query::{Named, Query, Secrets, Selection},
};
use serde::Deserialize;
use serde_json::json;

use super::{Response, derives::parse, render};

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Read {
    names: Vec<String>,
    prefixes: Vec<String>,
    after: Option<String>,
    batched_after: Option<u64>,
    changed: Option<(u64, u64)>,
}

pub fn parse_read(body: &[u8]) -> Result<Query, Error> {
    let example = r#"{"names": ["db/password"], "prefixes": ["app/"]}"#;
    let read: Read = parse(body, example)?;
    let selection = Selection {
        names: read.names,
        prefixes: read.prefixes,
        after: read.after,
    };
    selection.check()?;
    match (read.batched_after, read.changed) {
        (None, None) => Ok(Query::Secrets(selection)),
        (Some(version), None) => Ok(Query::Batched(selection, version)),
        (None, Some(span)) => Ok(Query::Changed(selection, span)),
        _ => Err(Error::new(
            Code::Invalid,
            "give `batched_after` or `changed`, not both",
        )),
    }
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
