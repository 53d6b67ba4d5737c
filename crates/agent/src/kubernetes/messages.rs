//! The messages of Kubernetes' `v2.KeyManagementService`, with the fields that the agent uses.

use bytes::Bytes;
use prost::Message;

#[derive(Message)]
pub struct StatusResponse {
    #[prost(string, tag = 1)]
    pub version: String,
    /// `ok`, or what the API server's probes show instead.
    #[prost(string, tag = 2)]
    pub healthz: String,
    #[prost(string, tag = 3)]
    pub key_id: String,
}

/// Both an `EncryptRequest` and a `DecryptResponse`.
#[derive(Message)]
#[prost(skip_debug)]
pub struct Plaintext {
    #[prost(bytes = "bytes", tag = 1)]
    pub plaintext: Bytes,
}

#[derive(Message)]
pub struct EncryptResponse {
    #[prost(bytes = "bytes", tag = 1)]
    pub ciphertext: Bytes,
    #[prost(string, tag = 2)]
    pub key_id: String,
}

#[derive(Message)]
pub struct DecryptRequest {
    #[prost(bytes = "bytes", tag = 1)]
    pub ciphertext: Bytes,
    #[prost(string, tag = 3)]
    pub key_id: String,
}
