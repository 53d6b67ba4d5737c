//! Kedge's client library. It finds the cluster's nodes, holds a lease that says which of them may
//! serve, and routes each request around those that are slow or gone.
//!
//! ```no_run
//! # async fn run() -> Result<(), Box<dyn std::error::Error>> {
//! use kedge_client::{Client, Profile, Values};
//!
//! let client = Client::from_profile(&Profile::load("demo.toml")?)?;
//! let key = client.derive("db/main", "tenant-7", 32).await?;
//! client.put("db/password", "hunter2").await?;
//! let secret = client.get("db/password").await?;
//! let history = client.history("db/password", Values::Writers).await?;
//! # Ok(())
//! # }
//! ```
//!
//! Start at [`Client`]. Its methods hand each request to the `driver`, which owns the lease and the
//! connections.

mod answers;
mod client;
mod config;
mod driver;
mod named;
mod notary;
mod pages;
mod pin;
mod profile;
mod renewal;
mod sightings;
#[doc(hidden)]
pub mod surroundings;
mod term;
mod tls;
mod watch;

pub use answers::{Changes, Error, Key, Keys, Listing, Secret, Status, Written};
pub use client::{Client, patiently};
pub use config::Config;
#[doc(hidden)]
pub use driver::{SharedNonce, Sighting};
pub use kedge_core::{
    derive::DeriveRequest,
    error::{Code, FailedPart, Reason},
    frames::{Change, Listed, Page, Which},
    generations::NEWEST,
    log::{Settings, ValueKind},
    named::{
        Algorithm, ImportedVersion, KeyChange, KeyImport, KeyInfo, KeyOp, KeyState, KeyUse,
        KeyVersion, Kind, Material, Method, Padding, Sha, Used, with_version,
    },
    query::{History, Kept, Named, Secrets, Selection, Values},
    revise::{Added, Revise, SettingsChange},
    trace::RequestId,
    write::{Action, Condition, Part, Versions, Write},
};
pub use kedge_files as files;
pub use notary::{Dates, Issued, Login, Notary};
pub use profile::{Profile, ProfileError};
pub use term::Term;
pub use tls::{Credential, CredentialError, Trust};
pub use watch::Watch;
