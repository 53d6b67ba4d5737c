//! The apps, in leaves of about 256, so that an order for one copies and hashes only its own leaf.
//!
//! Invariant: a leaf starts at each app for which `starts_leaf` holds, and at no other but the first.
//! So the leaves, and their digest, follow from the apps alone.

use std::{
    borrow::Borrow,
    collections::BTreeMap,
    ops::{Bound, Index},
    sync::{Arc, OnceLock},
};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer, ser::SerializeMap};

use super::{
    App, Shared,
    identity::Aside,
    shared::{digest, digesting_for},
};
use crate::{
    format::Format,
    ids::{AppName, Hash},
    wire,
};

/// Encoded like one map.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Apps {
    /// In the order of their names. None is empty.
    leaves: Shared<Vec<Leaf>>,
    /// What format 2 seals: the digest of that map.
    whole: Aside<Arc<OnceLock<Hash>>>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize)]
struct Leaf {
    apps: Shared<BTreeMap<AppName, App>>,
    #[serde(skip)]
    rights_bytes: Aside<OnceLock<usize>>,
    /// A copy of `apps`. A search of the tree follows a pointer for each of a dozen names.
    #[serde(skip)]
    by_hash: Aside<Arc<OnceLock<FxHashMap<AppName, App>>>>,
}

struct AsMap<'a>(&'a Apps);

impl Apps {
    pub fn get<Name: Borrow<str> + ?Sized>(&self, name: &Name) -> Option<&App> {
        let name = name.borrow();
        self.leaves.get(self.leaf_of(name))?.apps.get(name)
    }

    /// [`Self::get`] for each request. The first call after a change copies the app's leaf.
    pub(super) fn get_often(&self, name: &AppName) -> Option<&App> {
        let leaf = self.leaves.get(self.leaf_of(name.as_str()))?;
        let copy = || FxHashMap::from_iter(BTreeMap::clone(&leaf.apps));
        leaf.by_hash.0.get_or_init(copy).get(name)
    }

    pub fn contains_key(&self, name: &AppName) -> bool {
        self.get(name).is_some()
    }

    pub fn len(&self) -> usize {
        self.leaves.iter().map(|leaf| leaf.apps.len()).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.leaves.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&AppName, &App)> {
        self.after(None)
    }

    pub fn values(&self) -> impl Iterator<Item = &App> {
        self.iter().map(|(_, app)| app)
    }

    /// Those with a later name, or all.
    pub fn after<'a>(
        &'a self,
        name: Option<&'a AppName>,
    ) -> impl Iterator<Item = (&'a AppName, &'a App)> {
        let first = name.map_or(0, |name| self.leaf_of(name.as_str()));
        let range = (
            name.map_or(Bound::Unbounded, Bound::Excluded),
            Bound::Unbounded,
        );
        (self.leaves[first..].iter()).flat_map(move |leaf| leaf.apps.range::<AppName, _>(range))
    }

    /// What all their roles and shares take.
    pub fn rights_bytes(&self) -> usize {
        let sum = |leaf: &Leaf| leaf.apps.values().map(App::rights_bytes).sum();
        let of_leaf = |leaf: &Leaf| *leaf.rights_bytes.0.get_or_init(|| sum(leaf));
        self.leaves.iter().map(of_leaf).sum()
    }

    pub(super) fn get_or_insert_with(
        &mut self,
        name: AppName,
        new: impl FnOnce(&AppName) -> App,
    ) -> &mut App {
        if !self.contains_key(&name) {
            self.insert(name.clone(), new(&name));
        }
        let apps = self.edit(self.leaf_of(name.as_str()));
        apps.get_mut(&name).expect("it was inserted")
    }

    fn insert(&mut self, name: AppName, app: App) {
        let at = self.leaf_of(name.as_str());
        let apps = self.edit(at);
        apps.insert(name, app);
        let start = apps.iter().skip(1).find(|(_, app)| starts_leaf(app));
        if let Some(start) = start.map(|(name, _)| name.clone()) {
            let apps = apps.split_off(&start).into();
            self.leaves.edit().insert(
                at + 1,
                Leaf {
                    apps,
                    ..Leaf::default()
                },
            );
        }
    }

    fn edit(&mut self, at: usize) -> &mut BTreeMap<AppName, App> {
        self.whole = Aside::default();
        let leaves = self.leaves.edit();
        leaves.resize_with(leaves.len().max(1), Leaf::default);
        leaves[at].rights_bytes = Aside::default();
        // † Requests are judged by the copy, so it must not outlive a revocation.
        leaves[at].by_hash = Aside::default();
        leaves[at].apps.edit()
    }

    fn leaf_of(&self, name: &str) -> usize {
        let begins_by = |leaf: &Leaf| {
            leaf.apps
                .keys()
                .next()
                .is_some_and(|it| it.as_str() <= name)
        };
        self.leaves
            .get(1..)
            .map_or(0, |rest| rest.partition_point(begins_by))
    }
}

impl App {
    pub fn rights_bytes(&self) -> usize {
        // Apart from the others, whose sum replicas of release 0.4.0 must agree with.
        let leased: usize = self.leased_decrypts.iter().map(|it| 1 + it.len()).sum();
        wire::encode(&(&self.roles, &self.shares)).len() + leased
    }

    /// Whether the admins let this named key decrypt under a lease.
    pub fn leases_decrypts(&self, key: &str) -> bool {
        self.leased_decrypts.iter().any(|it| key.starts_with(it))
    }
}

fn starts_leaf(app: &App) -> bool {
    app.id.0[0] == 0
}

impl Index<&AppName> for Apps {
    type Output = App;

    fn index(&self, name: &AppName) -> &App {
        self.get(name).expect("there is such an app")
    }
}

impl Serialize for Apps {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let whole = || digest(Format::APPS_IN_ONE_PART, "kedge part", &AsMap(self));
        match digesting_for() {
            None => AsMap(self).serialize(serializer),
            Some(Format::APPS_IN_ONE_PART) => self.whole.0.get_or_init(whole).serialize(serializer),
            Some(_) => self.leaves.serialize(serializer),
        }
    }
}

impl Serialize for AsMap<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(Some(self.0.len()))?;
        (self.0.iter()).try_for_each(|(name, app)| map.serialize_entry(name, app))?;
        map.end()
    }
}

impl<'de> Deserialize<'de> for Apps {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut leaves = Vec::<Leaf>::new();
        for (name, app) in BTreeMap::<AppName, App>::deserialize(deserializer)? {
            if leaves.is_empty() || starts_leaf(&app) {
                leaves.push(Leaf::default());
            }
            let last = leaves.last_mut().expect("one was pushed");
            last.apps.edit().insert(name, app);
        }
        let (leaves, whole) = (leaves.into(), Aside::default());
        Ok(Self { leaves, whole })
    }
}
