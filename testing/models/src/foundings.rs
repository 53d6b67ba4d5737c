//! Recoveries under any rollback. A *founding* is a recovery with `--accept-loss`, and a *stranger* is a node
//! that one gave up.
//!
//! In each round the hosts give the registry and each of three nodes any disk that it has ever had, or an empty one,
//! and keep any nodes off. Anyone who was ever an admin may then order any recovery. If the cluster serves, it takes
//! a write, an `admin set` or a revocation, or idles. A recovery is one step here.

mod cases;
mod checks;
mod model;
mod rounds;
mod rules;
mod tree;

pub use cases::cases;
