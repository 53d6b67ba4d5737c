//! The obstacles and refusals that a program steers by, and their words.

use std::fmt;

use kedge_core::ids::NodeId;
use serde::{Deserialize, Serialize};

/// What an order or a recovery waits for.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Obstacle {
    /// Insisting can help.
    NotTakenUp,
    /// Only time has to pass, until a recovery takes this risk.
    GoesOnSoon { risk: String },
    /// The wrong admins have signed a recovery.
    NewerAdmins {
        why: String,
        key_prefixes: Vec<String>,
    },
}

/// Why a call is refused.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Denial {
    /// A replica says so by its own state, which may be behind.
    NoAdmin,
    /// By what one replica sees now. A copy of the order that was passed on earlier may still be carried out.
    ForNow { why: String },
}

impl fmt::Display for Obstacle {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::NotTakenUp => f.write_str("the sequencer has not yet taken it up"),
            Self::GoesOnSoon { risk } => {
                write!(f, "{risk} now; the recovery will go on without in a moment")
            }
            Self::NewerAdmins { why, key_prefixes } => write!(
                f,
                "the key nodes know of newer admins, or other admins, than those who signed: {why}, \
                 by running `kedge recover` again. Their keys begin with {}",
                key_prefixes.join(", ")
            ),
        }
    }
}

impl fmt::Display for Denial {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::NoAdmin => f.write_str(
                "this key is not one of the cluster's admins, nor a delegate for this: use another profile",
            ),
            Self::ForNow { why } => write!(f, "for now, {why}"),
        }
    }
}

/// The next step, while a registry that has started cold waits for these members.
pub(super) fn roll_call(awaited: &[NodeId]) -> String {
    let ids = String::from_iter(awaited.iter().map(|it| format!(" {it:.12}")));
    format!(
        "start the members that have not answered; to go on without them, and give up whatever only they have, run \
         `kedge node remove --accept-loss{ids}`"
    )
}

pub(super) const SECOND_REGION: &str = "start a member of another region, or one of the silent replicas, \
    each with an empty `data/` if its disk is lost; only if all those machines are destroyed, run \
    `kedge node excuse --accept-loss`, and cancel that afterwards";
