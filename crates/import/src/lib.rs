//! Reads secrets from the files that other tools keep them in. No error quotes a value.

pub mod dotenv;
pub mod json;
pub mod placeholders;
pub mod wrappers;

use bytes::Bytes;

pub struct Entry {
    pub name: String,
    pub value: Bytes,
}
