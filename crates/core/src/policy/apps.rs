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
    shared::{Aside, digest, digesting_for},
};
use crate::{
    format::Format,
    ids::{AppId, AppName, Hash},
    wire,
};

/// Encoded like one map.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Apps {
    /// In the order of their names. None is empty.
    leaves: Shared<Vec<Leaf>>,
    /// What format 2 seals: the digest of that map.
    whole: Aside<Arc<OnceLock<Hash>>>,
    /// By the first byte of the id, so that a new app copies few.
    names: Aside<Arc<BTreeMap<u8, Arc<Names>>>>,
}

/// The owner, and the app that may read.
pub type Share = (AppName, AppName);
type Names = BTreeMap<AppId, AppName>;
type ByHash = FxHashMap<AppName, Arc<App>>;
type Entries = BTreeMap<AppName, Arc<App>>;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize)]
struct Leaf {
    apps: Shared<Entries>,
    /// Its first name, unless it is the first leaf.
    #[serde(skip)]
    start: Aside<Option<AppName>>,
    #[serde(skip)]
    rights_bytes: Aside<OnceLock<usize>>,
    /// A copy of `apps`. A search of the tree follows a pointer for each of a dozen names.
    #[serde(skip)]
    by_hash: Aside<Arc<OnceLock<ByHash>>>,
}

struct AsMap<'a>(&'a Apps);

impl Apps {
    pub fn get<Name: Borrow<str> + ?Sized>(&self, name: &Name) -> Option<&App> {
        let name = name.borrow();
        Some(self.leaves.get(self.leaf_of(name))?.apps.get(name)?)
    }

    pub fn name_of(&self, id: AppId) -> Option<&AppName> {
        self.names.0.get(&id.0[0])?.get(&id)
    }

    /// [`Self::get`] for each request. The first call after a change copies the app's leaf.
    pub(super) fn get_often(&self, name: &AppName) -> Option<&App> {
        let leaf = self.leaves.get(self.leaf_of(name.as_str()))?;
        let copy = || FxHashMap::from_iter(BTreeMap::clone(&leaf.apps));
        Some(leaf.by_hash.0.get_or_init(copy).get(name)?)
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
        self.after(None, usize::MAX)
    }

    pub fn values(&self) -> impl Iterator<Item = &App> {
        self.iter().map(|(_, app)| app)
    }

    /// The first `most` with a later name, or of all.
    pub fn after<'a>(
        &'a self,
        name: Option<&'a AppName>,
        most: usize,
    ) -> impl Iterator<Item = (&'a AppName, &'a App)> {
        let first = name.map_or(0, |name| self.leaf_of(name.as_str()));
        let range = (
            name.map_or(Bound::Unbounded, Bound::Excluded),
            Bound::Unbounded,
        );
        let leaves = self.leaves[first..].iter();
        let apps = leaves.flat_map(move |leaf| leaf.apps.range::<AppName, _>(range));
        apps.take(most).map(|(name, app)| (name, &**app))
    }

    /// The first `most` shares after `last`, among those of the apps whose shares differ in `older`.
    pub fn shares_since(&self, older: &Self, last: Option<&Share>, most: usize) -> Vec<Share> {
        let first = last.map_or(0, |(owner, _)| self.leaf_of(owner.as_str()));
        let is_new = |leaf: &&Leaf| {
            let name = leaf.apps.keys().next().map_or("", AppName::as_str);
            (older.leaves.get(older.leaf_of(name))).is_none_or(|it| it.apps != leaf.apps)
        };
        let leaves = self.leaves[first..].iter().filter(is_new);
        let from = last.map_or(Bound::Unbounded, |it| Bound::Included(&it.0));
        let apps = leaves.flat_map(|leaf| leaf.apps.range::<AppName, _>((from, Bound::Unbounded)));
        let owners = apps.filter(|(name, app)| {
            !app.shares.is_empty() && older.get(*name).is_none_or(|it| it.shares != app.shares)
        });
        let shares = owners.flat_map(|(owner, app)| {
            let from = last.filter(|it| it.0 == *owner);
            let from = from.map_or(Bound::Unbounded, |it| Bound::Excluded(&it.1));
            let readers = app.shares.range::<AppName, _>((from, Bound::Unbounded));
            readers.map(|(reader, _)| (owner.clone(), reader.clone()))
        });
        shares.take(most).collect()
    }

    /// What all their roles and shares take.
    pub fn rights_bytes(&self) -> usize {
        let sum = |leaf: &Leaf| leaf.apps.values().map(|it| it.rights_bytes()).sum();
        let of_leaf = |leaf: &Leaf| *leaf.rights_bytes.0.get_or_init(|| sum(leaf));
        self.leaves.iter().map(of_leaf).sum()
    }

    pub(super) fn get_or_insert_with(
        &mut self,
        name: AppName,
        new: impl FnOnce(&AppName) -> App,
    ) -> &mut App {
        let mut at = self.leaf_of(name.as_str());
        if !(self.leaves.get(at)).is_some_and(|leaf| leaf.apps.contains_key(&name)) {
            self.insert(at, name.clone(), new(&name));
            at = self.leaf_of(name.as_str());
        }
        Arc::make_mut(self.edit(at).get_mut(&name).expect("it was inserted"))
    }

    fn insert(&mut self, at: usize, name: AppName, app: App) {
        self.note_name(app.id, &name);
        let (apps, app) = (self.edit(at), Arc::new(app));
        // No other app can come to start a leaf than this one, or the one that it displaces as the first of all.
        let start = apps.first_key_value().and_then(|first| {
            let (later, app) = std::cmp::max_by_key(first, (&name, &app), |it| it.0);
            starts_leaf(app).then(|| later.clone())
        });
        apps.insert(name, app);
        if let Some(start) = start {
            let apps = apps.split_off(&start);
            self.leaves.edit().insert(at + 1, Leaf::new(start, apps));
        }
    }

    fn note_name(&mut self, id: AppId, name: &AppName) {
        let names = Arc::make_mut(&mut self.names.0).entry(id.0[0]).or_default();
        Arc::make_mut(names).insert(id, name.clone());
    }

    fn edit(&mut self, at: usize) -> &mut Entries {
        self.whole = Aside::default();
        let leaves = self.leaves.edit();
        leaves.resize_with(leaves.len().max(1), Leaf::default);
        leaves[at].rights_bytes = Aside::default();
        // † Requests are judged by the copy, so it must not outlive a revocation.
        leaves[at].by_hash = Aside::default();
        leaves[at].apps.edit()
    }

    fn leaf_of(&self, name: &str) -> usize {
        let begins_by = |leaf: &Leaf| leaf.start.0.as_ref().is_some_and(|it| it.as_str() <= name);
        self.leaves
            .get(1..)
            .map_or(0, |rest| rest.partition_point(begins_by))
    }
}

impl Leaf {
    fn new(start: AppName, apps: Entries) -> Self {
        Self {
            apps: apps.into(),
            start: Aside(Some(start)),
            ..Self::default()
        }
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
        !self.confirms_derives && self.leased_decrypts.iter().any(|it| key.starts_with(it))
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
        let (mut apps, mut leaves) = (Self::default(), Vec::<Leaf>::new());
        for (name, app) in Entries::deserialize(deserializer)? {
            apps.note_name(app.id, &name);
            if leaves.is_empty() || starts_leaf(&app) {
                leaves.push(Leaf::new(name.clone(), BTreeMap::new()));
            }
            let last = leaves.last_mut().expect("one was pushed");
            last.apps.edit().insert(name, app);
        }
        apps.leaves = leaves.into();
        Ok(apps)
    }
}
