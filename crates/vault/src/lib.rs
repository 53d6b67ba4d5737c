//! Vault's protocol: which request means what, and the forms of its answers. KV v2's versions are Kedge's revisions.
//!
//! Nothing here knows who answers. The server [parses](Call::parse) a request's head, judges its [token](tokens),
//! reads its body, and has [`Call::answer`] ask a [`Source`] for the rest.

pub mod answer;
pub mod asn1;
mod call;
pub mod document;
mod fields;
mod known_key;
pub mod kv;
pub mod labels;
mod listing;
pub mod marks;
mod query;
mod source;
mod system;
pub mod tokens;
pub mod transit;

pub use call::{Call, is_login, is_public};
pub use fields::Fields;
pub use known_key::KnownKey;
pub use source::{Change, Source};
