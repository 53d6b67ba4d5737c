//! The HTTP interface as plain functions: from a request to what it asks, and from an answer to
//! its response. Nothing here knows who answers, so a key node and the agent behave alike.
//!
//! In order: [`Route::parse`] the head; for a route with a [`Route::body_limit`], read the body
//! with a [`BodyReader`], then parse it with [`parse_derive`], [`parse_batch`] or
//! [`PendingWrite::with_value`]; answer with a function of [`render`]. [`listen`] runs connections.

pub mod app;
pub mod birth;
mod body;
mod conditions;
mod connection;
mod derives;
mod elements;
mod history;
pub mod http1;
mod keys;
pub mod listen;
pub mod monitor;
pub mod places;
mod reads;
pub mod render;
mod route;
pub mod stamp;
mod target;
pub mod trace;
mod writes;

pub use body::{Body, BodyReader, Response, check_coding};
pub use conditions::{Preconditions, Verdict};
pub use connection::Connection;
pub use derives::{DeriveJson, parse_batch, parse_derive};
pub use elements::count_elements;
pub use history::describe_history;
use kedge_core::error::{Code, Error};
pub use kedge_core::limits::DEADLINE;
pub use keys::{KeyCall, KeyRoute, describe_key, describe_use, jwks};
pub use reads::{parse_read, render_read};
pub use route::{MAX_DERIVE_BODY_BYTES, MAX_WRITE_BODY_BYTES, PendingWrite, Route};
pub use target::{Rejection, decode_pairs, decode_path, decode_query};
pub use writes::{describe_write, parse_write};

/// Windows tools and .NET put a byte order mark before JSON, and RFC 8259 lets a parser skip it.
pub fn without_bom(json: &[u8]) -> &[u8] {
    json.strip_prefix("\u{feff}".as_bytes()).unwrap_or(json)
}

fn invalid(message: impl Into<String>) -> Error {
    Error::new(Code::Invalid, message)
}
