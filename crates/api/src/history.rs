//! The JSON of a secret's history.

use kedge_core::{
    error::{Code, Error},
    query::{History, Kept},
};
use serde_json::{Value, json};

/// Newest first. Times are Unix seconds.
pub fn describe_history(name: &str, history: Option<&History>) -> Result<Value, Error> {
    let history = history.ok_or_else(|| Error::new(Code::NotFound, "no secret has this name"))?;
    let describe = |(age, it): (usize, &Kept)| {
        let state = match (it.is_destroyed, it.deleted_s, age) {
            (true, ..) => "destroyed",
            (_, Some(_), _) => "deleted",
            (.., 0) => "current",
            _ => "kept",
        };
        json!({
            "version": it.version,
            "number": it.number,
            "state": state,
            "written": (it.created_s != 0).then_some(it.created_s),
            "writer": it.writer,
            "deleted": it.deleted_s,
        })
    };
    let versions = history.revisions.iter().rev().enumerate().map(describe);
    Ok(json!({
        "name": name,
        "version": history.version,
        "expires": history.expires_ms.map(|ms| ms / 1000),
        "versions": Vec::from_iter(versions),
    }))
}
