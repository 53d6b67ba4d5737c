//! The `Kedge-App` header, by which a plain client keeps a call of several requests in one app.

use hyper::HeaderMap;
use kedge_core::error::{Code, Error, Reason};

pub const HEADER: &str = "kedge-app";

/// The app that a request is only meant for.
pub fn meant(headers: &HeaderMap) -> Option<&str> {
    Some(headers.get(HEADER)?.to_str().unwrap_or_default())
}

pub fn check(headers: &HeaderMap, app: &str) -> Result<(), Error> {
    if meant(headers).is_some_and(|it| it != app) {
        let why = "the caller is not, or no longer, the app in `Kedge-App`";
        return Err(Error::new(Code::Forbidden, why).because(Reason::Reconnect));
    }
    Ok(())
}
