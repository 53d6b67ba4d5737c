//! Reads the sentences that are all a registry sends below format 8. This file can go with format 7.
//!
//! The commands of 0.6.0 and 0.7.0 look for the same words, so [`grounds`](super::grounds) must keep them until then.

use kedge_core::{ids::NodeId, view::View};

use super::grounds::{Denial, Obstacle};

pub(super) fn obstacle(words: &str) -> Option<Obstacle> {
    if words == "the sequencer has not yet taken it up" {
        return Some(Obstacle::NotTakenUp);
    }
    if let Some(risk) = words.strip_suffix(" now; the recovery will go on without in a moment") {
        return Some(Obstacle::GoesOnSoon { risk: risk.into() });
    }
    let (why, keys) = words
        .strip_prefix(
            "the key nodes know of newer admins, or other admins, than those who signed: ",
        )?
        .rsplit_once(", by running `kedge recover` again. Their keys begin with ")?;
    Some(Obstacle::NewerAdmins {
        why: why.into(),
        key_prefixes: keys.split(", ").map(Into::into).collect(),
    })
}

pub(super) fn denial(words: &str) -> Option<Denial> {
    if words
        == "this key is not one of the cluster's admins, nor a delegate for this: use another profile"
    {
        return Some(Denial::NoAdmin);
    }
    let why = words.strip_prefix("for now, ")?.into();
    Some(Denial::ForNow { why })
}

/// `None` unless it is a roll call.
pub(super) fn awaited(blocked: &str, view: &View) -> Option<Vec<NodeId>> {
    let ids = blocked.strip_prefix("start the members that have not answered")?;
    let nodes = view.slots.values().map(|it| it.node);
    Some(Vec::from_iter(
        nodes.filter(|it| ids.contains(&format!(" {it:.12}"))),
    ))
}
