//! The roots that follow the registry's first. Each has a CA for key nodes and one for clients.
//!
//! The first root can't be forgotten by those who had it, so it is made worthless instead: servers know
//! a replica by its platform, and clients' certificates come from later roots. The registry makes each
//! of those itself, and it exists only sealed to replicas' platforms, here in the view. So it is as
//! durable as the view, and a recovery finds it on the key nodes.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use serde::{Deserialize, Serialize};

use crate::{
    crypto::Sealed,
    ids::{NodeId, PublicKey},
};

const SIGNER_MARK: &str = "kedge-signer:";

/// A root that is made from format 4 on has this URI in its node CA's certificate. So a client that trusts
/// that CA takes leases, the beacon's word and a petition key from that root alone.
pub fn signer_uri(key: &PublicKey) -> String {
    format!("{SIGNER_MARK}{key}")
}

/// The reverse of [`signer_uri`], for a certificate that is trusted as a whole.
pub fn signer_in(node_ca: &[u8]) -> Option<PublicKey> {
    let mark = SIGNER_MARK.as_bytes();
    let start = node_ca.windows(mark.len()).position(|it| it == mark)? + mark.len();
    str::from_utf8(node_ca.get(start..start + 64)?)
        .ok()?
        .parse()
        .ok()
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roots {
    /// Oldest first. The trust root's is number 0.
    pub later: Vec<Root>,
    /// How many have been asked for. The next to be made gets this number.
    pub ordered: u32,
    /// No client's certificate from a root below this counts.
    pub retired_below: u32,
    /// Platforms that have lost their registry slot.
    pub former_replicas: BTreeSet<NodeId>,
    /// The newest to which clients have been moved.
    #[serde(with = "crate::format::since_4")]
    pub moved: u32,
    /// The newest that plain HTTP clients were given. Before format 6, `moved` stands for them too.
    #[serde(with = "crate::format::since_6")]
    pub ca_given: u32,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Root {
    pub number: u32,
    /// Both in DER.
    pub node_ca: Vec<u8>,
    pub client_ca: Vec<u8>,
    pub copies: BTreeMap<NodeId, Sealed>,
}

/// Admins order the first two, and the last two. The rest are the registry's own.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum RootChange {
    Order,
    /// The roots below this number, and their client CAs with them.
    Retire(u32),
    Add(Root),
    Copy(u32, NodeId, Sealed),
    Depart(NodeId),
    /// Clients are being moved to this one.
    Moved(u32),
    /// Plain HTTP clients are being given this one's CA.
    GaveCa(u32),
}

impl Roots {
    pub fn newest(&self) -> u32 {
        self.later.last().map_or(0, |it| it.number)
    }

    /// The numbers and keys of the later ones that [sign](signer_uri), oldest first.
    pub fn signers(&self) -> impl DoubleEndedIterator<Item = (u32, PublicKey)> {
        (self.later.iter()).filter_map(|it| Some((it.number, signer_in(&it.node_ca)?)))
    }

    pub fn is_due(&self) -> bool {
        self.ordered > self.newest()
    }

    /// Whether the earlier roots can be retired, if clients were last moved to this one.
    pub fn check_moved(&self, moved: u32) -> Result<(), String> {
        // † Those clients trust no other root.
        if (1..self.newest()).contains(&moved) {
            return Err(format!(
                "nothing was retired: clients were last moved to root {moved}, and the registry has made root {} since. \
                 Retiring would cut them off, so move them again first: see docs/operate/custody.md",
                self.newest()
            ));
        }
        Ok(())
    }

    /// As [`Self::check_moved`], for plain HTTP clients.
    pub fn check_ca_given(&self, given: u32) -> Result<(), String> {
        (self.check_moved(given)).map_err(|why| {
            format!("{why}. It is the plain HTTP clients that need `kedge root ca` again")
        })
    }

    /// The numbers and node CAs of those that are not retired, oldest first. `first` is the trust root's.
    pub fn node_cas<'a>(&'a self, first: &'a [u8]) -> impl Iterator<Item = (u32, &'a [u8])> {
        (self.all_node_cas(first)).filter(|it| it.0 >= self.retired_below)
    }

    /// Whether this node CA is a retired root's. Any that is no later root's counts as the first's.
    pub fn has_retired(&self, node_ca: &[u8]) -> bool {
        let root = self.later.iter().find(|it| it.node_ca == node_ca);
        root.map_or(0, |it| it.number) < self.retired_below
    }

    /// Those of the retired ones too.
    pub fn all_node_cas<'a>(&'a self, first: &'a [u8]) -> impl Iterator<Item = (u32, &'a [u8])> {
        let later = self.later.iter().map(|it| (it.number, &it.node_ca[..]));
        [(0, first)].into_iter().chain(later)
    }

    /// † A recovery brings back neither a retired root nor a former replica.
    pub fn keep(&mut self, other: &Self) {
        if other.newest() > self.newest() {
            self.later.clone_from(&other.later);
        }
        self.ordered = self.ordered.max(other.ordered);
        self.retired_below = self.retired_below.max(other.retired_below);
        self.moved = self.moved.max(other.moved);
        self.ca_given = self.ca_given.max(other.ca_given);
        self.former_replicas.extend(&other.former_replicas);
    }

    pub fn apply(&mut self, change: RootChange) {
        match change {
            RootChange::Order => self.ordered += 1,
            RootChange::Retire(below) => self.retired_below = below,
            RootChange::Moved(number) => self.moved = number,
            RootChange::GaveCa(number) => self.ca_given = number,
            RootChange::Add(root) => self.later.push(root),
            RootChange::Copy(number, platform, sealed) => {
                if let Some(root) = self.later.iter_mut().find(|it| it.number == number) {
                    root.copies.insert(platform, sealed);
                }
            }
            RootChange::Depart(platform) => {
                self.former_replicas.insert(platform);
                for root in &mut self.later {
                    root.copies.remove(&platform);
                }
            }
        }
    }
}

impl fmt::Display for RootChange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Order => f.write_str("replace the registry's root"),
            Self::Retire(below) => write!(
                f,
                "retire the registry's roots before number {below}, and revoke their client CAs"
            ),
            Self::Moved(number) => write!(f, "note that clients move to root {number}"),
            Self::GaveCa(number) => write!(f, "note that plain HTTP clients move to root {number}"),
            Self::Add(_) | Self::Copy(..) | Self::Depart(_) => {
                f.write_str("do what only the registry may do with its roots")
            }
        }
    }
}
