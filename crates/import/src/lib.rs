//! Reads secrets and keys from the files that other tools keep them in, and a `policy` file. No error quotes a secret.

pub mod dotenv;
pub mod json;
pub mod key_file;
pub mod placeholders;
pub mod policy;
pub mod vault_backup;
pub mod vault_history;
pub mod wrappers;

use bytes::Bytes;

pub struct Entry {
    pub name: String,
    pub value: Bytes,
}
