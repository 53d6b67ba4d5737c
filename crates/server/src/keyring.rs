//! A replica's hold on the registry's [roots](kedge_core::roots): it opens, makes and passes them on.

use std::{collections::BTreeMap, sync::Arc};

use anyhow::Result;
use kedge_core::{
    crypto::{Sealed, SigningKey, UnsealKey},
    ids::{NodeId, PublicKey},
    roots::{Root, RootChange, Roots, signer_in},
    trust::RegistryRoot,
};
use kedge_registry::Keepers;
use parking_lot::Mutex;

use crate::x509::Ca;

pub(crate) const LACKS_ROOT: &str = "this replica does not have the newest root yet; if `kedge root list` shows that none has, run `kedge root replace`";

pub struct Keyring {
    first: Arc<Held>,
    /// This replica's platform, with the key to its copies.
    keeper: Option<(NodeId, UnsealKey)>,
    /// By their node CAs.
    opened: Mutex<BTreeMap<Vec<u8>, Arc<Held>>>,
}

pub(crate) struct Held {
    pub root: RegistryRoot,
    pub nodes: Ca,
    pub clients: Ca,
    pub signer: SigningKey,
    pub petition_key: UnsealKey,
}

impl Held {
    fn new(root: RegistryRoot) -> Arc<Self> {
        Arc::new(Self {
            nodes: Ca::for_nodes(&root),
            clients: Ca::for_clients(&root.client_ca_seed()),
            signer: root.signing_key(),
            petition_key: root.petition_key(),
            root,
        })
    }

    fn seal_to(&self, platform: &PublicKey) -> Result<(NodeId, Sealed)> {
        let sealed = (self.root).seal_to(&platform.seal_key()?, &mut rand::rng())?;
        Ok((NodeId::of_platform(platform), sealed))
    }
}

impl Keyring {
    pub fn new(first: &RegistryRoot, keeper: Option<(NodeId, UnsealKey)>) -> Arc<Self> {
        Arc::new(Self {
            first: Held::new(first.clone()),
            keeper,
            opened: Mutex::default(),
        })
    }

    pub(crate) fn first(&self) -> &Held {
        &self.first
    }

    pub(crate) fn keeper_key(&self) -> Option<UnsealKey> {
        self.keeper.as_ref().map(|it| it.1.clone())
    }

    /// `None` until a replica that has it has sealed it to this one.
    pub(crate) fn open(&self, root: &Root) -> Option<Arc<Held>> {
        let mut opened = self.opened.lock();
        if !opened.contains_key(&root.node_ca) {
            let (platform, key) = self.keeper.as_ref()?;
            let secret = RegistryRoot::unseal(root.copies.get(platform)?, key).ok()?;
            opened.insert(root.node_ca.clone(), Held::new(secret));
        }
        opened.get(&root.node_ca).cloned()
    }

    /// The one under which clients are certified.
    pub(crate) fn newest(&self, roots: &Roots) -> Option<Arc<Held>> {
        (roots.later.last()).map_or_else(|| Some(self.first.clone()), |it| self.open(it))
    }

    /// The later roots that clients may hold the registry's word to, newest first.
    pub(crate) fn signers(&self, roots: &Roots) -> Vec<Arc<Held>> {
        let named = (roots.later.iter().rev()).filter(|it| signer_in(&it.node_ca).is_some());
        named.filter_map(|it| self.open(it)).collect()
    }

    /// What this replica can add to `roots`.
    pub(crate) fn changes(&self, roots: &Roots, keepers: &Keepers) -> Result<Vec<RootChange>> {
        let mut changes = Vec::new();
        for root in &roots.later {
            let lacks = |key: &&PublicKey| !root.copies.contains_key(&NodeId::of_platform(key));
            for key in keepers.present.iter().chain(&keepers.coming).filter(lacks) {
                if let Some(held) = self.open(root) {
                    let (platform, sealed) = held.seal_to(key)?;
                    changes.push(RootChange::Copy(root.number, platform, sealed));
                }
            }
        }
        if roots.is_due() && keepers.may_make {
            let held = Held::new(RegistryRoot::random(&mut rand::rng()));
            let copies = keepers.present.iter().map(|key| held.seal_to(key));
            changes.push(RootChange::Add(Root {
                number: roots.ordered,
                node_ca: held.nodes.certificate_naming(&held.signer.public())?,
                client_ca: held.clients.certificate()?,
                copies: copies.collect::<Result<_>>()?,
            }));
        }
        Ok(changes)
    }
}
