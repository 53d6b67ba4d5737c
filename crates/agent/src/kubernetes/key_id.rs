//! The `key_id` that the API server stores beside each object. When it changes, the server makes a new data key.

use kedge_client::KeyVersion;

/// With the date, a key that was destroyed and made again has another.
pub fn write(key: &str, version: &KeyVersion) -> String {
    format!("kedge:{}:{}:{key}", version.number, version.created_s)
}

/// The key's name.
pub fn parse(id: &str) -> Option<&str> {
    id.strip_prefix("kedge:")?.splitn(3, ':').nth(2)
}
