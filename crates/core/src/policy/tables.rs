//! The tables of revoked clients, in 256 groups, so that an order for one app copies, counts and hashes only a few.

use std::{
    collections::BTreeMap,
    ops::Index,
    sync::{Arc, OnceLock},
};

use serde::{Deserialize, Deserializer, Serialize, Serializer, ser::SerializeMap};

use super::{
    ClientId, RevokedClients, Scope, Shared,
    shared::{Aside, digesting_for},
};
use crate::format::Format;

/// A larger table is searched by itself, since each change to it would sort all of its group's ids again.
const MAX_POOLED: usize = 256;

/// Encoded like one map.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Tables(Shared<BTreeMap<u16, Group>>);

/// It is never empty.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize)]
struct Group {
    tables: Shared<BTreeMap<Scope, RevokedClients>>,
    #[serde(skip)]
    clients: Aside<OnceLock<usize>>,
    #[serde(skip)]
    pool: Aside<Arc<OnceLock<Pool>>>,
}

#[derive(Debug, Default)]
struct Pool {
    /// Those of its small tables, in order.
    ids: Vec<ClientId>,
    large: Vec<RevokedClients>,
}

impl Tables {
    pub fn get(&self, scope: &Scope) -> Option<&RevokedClients> {
        self.0.get(&group_of(scope))?.tables.get(scope)
    }

    pub fn contains_key(&self, scope: &Scope) -> bool {
        self.get(scope).is_some()
    }

    /// Whether any table lists it.
    pub fn has_client(&self, id: ClientId) -> bool {
        self.0.values().map(Group::pool).any(|pool| {
            pool.ids.binary_search(&id).is_ok() || pool.large.iter().any(|it| it.contains(id))
        })
    }

    /// How many tables there are.
    pub fn len(&self) -> usize {
        self.0.values().map(|it| it.tables.len()).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// How many they list in all.
    pub fn clients(&self) -> usize {
        let count = |group: &Group| group.tables.values().map(RevokedClients::count).sum();
        let counted = |group: &Group| *group.clients.0.get_or_init(|| count(group));
        self.0.values().map(counted).sum()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Scope, &RevokedClients)> {
        self.0.values().flat_map(|group| group.tables.iter())
    }

    pub fn values(&self) -> impl Iterator<Item = &RevokedClients> {
        self.iter().map(|it| it.1)
    }

    pub(super) fn index(&self) {
        self.clients();
        self.0.values().for_each(|group| _ = group.pool());
    }

    /// Makes it if there is none.
    pub(super) fn edit(&mut self, scope: Scope) -> &mut RevokedClients {
        let group = self.0.edit().entry(group_of(&scope)).or_default();
        group.edit().entry(scope).or_default()
    }

    pub(super) fn edit_all(&mut self) -> impl Iterator<Item = (&Scope, &mut RevokedClients)> {
        (self.0.edit().values_mut()).flat_map(|group| group.edit().iter_mut())
    }

    pub(super) fn remove(&mut self, scope: &Scope) {
        let groups = self.0.edit();
        if let Some(group) = groups.get_mut(&group_of(scope)) {
            group.edit().remove(scope);
        }
        groups.retain(|_, it| !it.tables.is_empty());
    }
}

impl Group {
    fn edit(&mut self) -> &mut BTreeMap<Scope, RevokedClients> {
        // † Handshakes are judged by the pool, so it must not outlive a revocation.
        (self.clients, self.pool) = Default::default();
        self.tables.edit()
    }

    fn pool(&self) -> &Pool {
        self.pool.0.get_or_init(|| {
            let mut pool = Pool::default();
            for table in self.tables.values() {
                match table.count() {
                    ..=MAX_POOLED => pool.ids.extend(table.ids()),
                    _ => pool.large.push(table.clone()),
                }
            }
            pool.ids.sort_unstable();
            pool
        })
    }
}

/// In the order of the scopes.
fn group_of(scope: &Scope) -> u16 {
    match scope {
        Scope::App(id) => id.0[0].into(),
        Scope::Uris => u16::MAX,
    }
}

impl Index<&Scope> for Tables {
    type Output = RevokedClients;

    fn index(&self, scope: &Scope) -> &RevokedClients {
        self.get(scope).expect("there is such a table")
    }
}

impl Serialize for Tables {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        // Before format 7, every seal hashes a line for each table again.
        if digesting_for() >= Some(Format::V7) {
            return self.0.serialize(serializer);
        }
        let mut map = serializer.serialize_map(Some(self.len()))?;
        (self.iter()).try_for_each(|(scope, table)| map.serialize_entry(scope, table))?;
        map.end()
    }
}

impl<'de> Deserialize<'de> for Tables {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut groups = BTreeMap::<_, Group>::new();
        for (scope, table) in BTreeMap::<Scope, RevokedClients>::deserialize(deserializer)? {
            let group = groups.entry(group_of(&scope)).or_default();
            group.tables.edit().insert(scope, table);
        }
        Ok(Self(groups.into()))
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;
    use crate::{
        ids::AppId,
        policy::{Expiry, Moment, digest},
        wire,
    };

    proptest! {
        #[test]
        fn the_groups_answer_and_encode_as_one_map_does(
            steps in vec((0..4u8, 0..4u8, 0..3u8, 0..600u64, 0..600u64), 1..25),
        ) {
            let (mut tables, mut map) = (Tables::default(), BTreeMap::<_, RevokedClients>::new());
            let id = |it: u64| ClientId(it.to_be_bytes());
            for (kind, group, app, from, to) in steps {
                let scope = match group {
                    3 => Scope::Uris,
                    _ => Scope::App(AppId([group * 127, app, 0, 0, 0, 0, 0, 0])),
                };
                let (ids, at) = (Vec::from_iter((from..to).map(id)), Moment::default());
                for table in [tables.edit(scope), map.entry(scope).or_default()] {
                    match kind {
                        0 => table.restore(&ids, at),
                        _ => table.revoke(&ids, at, Expiry::NEVER, None),
                    }
                }
                if kind == 1 {
                    tables.remove(&scope);
                    map.remove(&scope);
                }
                for id in (0..600).step_by(7).map(id) {
                    prop_assert_eq!(tables.has_client(id), map.values().any(|it| it.contains(id)));
                }
                prop_assert_eq!(tables.clients(), map.values().map(RevokedClients::count).sum::<usize>());
                prop_assert_eq!(wire::encode(&tables), wire::encode(&map));
                prop_assert_eq!(digest(Format::V6, "", &tables), digest(Format::V6, "", &map));
                let read: Tables = wire::decode(&wire::encode(&map)).unwrap();
                prop_assert_eq!(digest(Format::V7, "", &tables), digest(Format::V7, "", &read));
            }
        }
    }
}
