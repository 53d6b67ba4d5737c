//! The client port of a real cluster, as plain HTTP clients see it. Every answer is also checked
//! against `docs/reference/openapi.yaml`.

mod access;
mod audit;
mod framing;
mod load;
mod model;
mod openapi;
pub mod plain;
mod requests;
mod traces;
mod watch;
