//! What every part of Kedge shares: names, cryptography, trust, the view, the log and the
//! messages about them. Nothing here does I/O or reads a clock.
//!
//! Start with [`view`] and [`log`], the two things that the registry anchors.
//!
//! | For | Read |
//! |---|---|
//! | Keys | [`derive`](mod@derive), [`genesis`], [`generations`], [`named`], [`crypto`] |
//! | Who may take part | [`trust`], [`attest`], [`custody`], [`policy`], [`view`], [`seats`], [`dropping`], [`witnesses`] |
//! | The data | [`write`](mod@write), [`revise`], [`stages`], [`query`], [`log`], [`carry`] |
//! | A node and the registry | [`session`], [`proof`], [`status`], [`audit`], [`stewards`] |
//! | A client and a node | [`frames`], [`lease`], [`beacon`], [`bearer`], [`limits`], [`error`] |
//! | Names, time and encoding | [`ids`], [`clock`], [`timing`], [`wire`], [`format`](mod@format), [`frozen`] |

pub mod attest;
pub mod audit;
pub mod beacon;
pub mod bearer;
pub mod branches;
pub mod carry;
pub mod clock;
pub mod crypto;
pub mod custody;
pub mod deposit;
pub mod derive;
pub mod dropping;
pub mod ended;
pub mod epoch;
pub mod error;
pub mod format;
pub mod foundings;
pub mod frames;
pub mod frozen;
pub mod generations;
pub mod genesis;
pub mod guard;
pub mod handover;
pub mod hello;
pub mod ids;
pub mod keying;
pub mod lag;
pub mod lease;
pub mod limits;
pub mod log;
pub mod login;
pub mod mounts;
pub mod named;
pub mod policy;
pub mod proof;
pub mod query;
pub mod revise;
pub mod roots;
pub mod seats;
pub mod session;
pub mod stages;
pub mod status;
pub mod stewards;
pub mod timing;
mod tls;
pub mod trace;
pub mod trust;
pub mod usage;
pub mod view;
pub mod warm;
pub mod wire;
pub mod witnesses;
pub mod write;
