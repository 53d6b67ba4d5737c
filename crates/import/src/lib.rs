//! Reads secrets and keys from the files that other tools keep them in. No error quotes a value.

pub mod dotenv;
pub mod json;
pub mod key_file;
pub mod placeholders;
pub mod vault_backup;
pub mod vault_history;
pub mod wrappers;

use bytes::Bytes;

pub struct Entry {
    pub name: String,
    pub value: Bytes,
}
