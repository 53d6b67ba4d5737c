//! Signs views and leases. What depends only on the view is worked out once an epoch, if asked for.

use std::{cell::OnceCell, sync::Arc};

use kedge_core::{
    crypto::{Signed, SigningKey, Statement},
    ids::{ClusterId, Hash},
    lease::{Lease, LeaseTerms, MerkleTree, Roster},
    view::{SignedView, View, ViewSeal, ViewUpdate},
    wire,
};

use crate::state::State;

/// A larger view's size is only estimated, since encoding it would hold up quorum checks.
const COUNTED_BYTES: usize = 64 << 10;

pub(crate) struct Publisher {
    key: SigningKey,
    cluster: ClusterId,
    view: Arc<View>,
    seal: OnceCell<Signed<ViewSeal>>,
    roster: OnceCell<Hash>,
    view_bytes: OnceCell<usize>,
}

impl Publisher {
    pub fn new(key: SigningKey, cluster: ClusterId, view: Arc<View>) -> Self {
        Self {
            key,
            cluster,
            view,
            seal: OnceCell::new(),
            roster: OnceCell::new(),
            view_bytes: OnceCell::new(),
        }
    }

    pub fn key(&self) -> &SigningKey {
        &self.key
    }

    pub fn sign<T: Statement>(&self, statement: T) -> Signed<T> {
        self.key.sign(&self.cluster, statement)
    }

    /// Returns whether the view is another.
    pub fn follow(&mut self, view: &Arc<View>) -> bool {
        // The reference held here makes the state copy its view before it changes it.
        let is_new = !Arc::ptr_eq(&self.view, view);
        if is_new {
            *self = Self::new(self.key.clone(), self.cluster, view.clone());
        }
        is_new
    }

    /// With its size in bytes.
    pub fn update(&self, state: &State, after: u64) -> Option<(ViewUpdate, usize)> {
        let behind = self.view.epoch.checked_sub(after).filter(|&it| it > 0)?;
        let seal = self
            .seal
            .get_or_init(|| self.key.sign(&self.cluster, self.view.seal()))
            .clone();
        Some(match state.history.newest(behind) {
            Some((batches, bytes)) => {
                let changes = ViewUpdate::Changes {
                    after,
                    batches,
                    seal,
                };
                (changes, bytes)
            }
            None => {
                let view = self.view.clone();
                let whole = ViewUpdate::Whole(SignedView { view, seal });
                let count = || match self.view.policy.least_bytes() {
                    ..COUNTED_BYTES => wire::encode(&whole).len(),
                    least => least,
                };
                let bytes = *self.view_bytes.get_or_init(count);
                (whole, bytes)
            }
        })
    }

    /// One lease for each root, in order, under one signature.
    pub fn leases(&self, roots: Vec<Hash>, height: u64) -> impl Iterator<Item = Lease> + use<> {
        let count = roots.len();
        let signed = MerkleTree::new(roots).map(|tree| {
            let terms = LeaseTerms {
                nonces: tree.root(),
                era: self.view.era,
                epoch: self.view.decisive_epoch(),
                height,
                roster: *self.roster.get_or_init(|| Roster::of(&self.view).hash()),
            };
            (self.key.sign(&self.cluster, terms), tree)
        });
        (0..count).filter_map(move |leaf| {
            let (terms, tree) = signed.as_ref()?;
            Some(Lease {
                terms: terms.clone(),
                path: tree.path(leaf),
                later: Vec::new(),
            })
        })
    }
}
