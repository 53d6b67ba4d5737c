//! The client port of a real cluster, as plain HTTP clients see it. Every answer is also checked
//! against `docs/openapi.yaml`.

mod common;
mod http {
    pub mod access;
    pub mod audit;
    mod framing;
    mod load;
    pub mod model;
    pub mod openapi;
    pub mod plain;
    mod requests;
    mod traces;
    mod watch;
}

use http::{access, audit, model, openapi, plain};
