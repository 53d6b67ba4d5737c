//! The keys to this node's disk: one for each of the registry's per-node keys, alone and under each [guard](kedge_core::guard).

use kedge_core::{crypto::SecretKey, guard::Guard, keying::Keying, view::View};

/// Takes both the platform and the registry's word.
pub fn disk_key(sealing_key: &SecretKey, node_key: &SecretKey) -> SecretKey {
    sealing_key.subkey("kedge disk key", node_key.expose())
}

#[derive(Default)]
pub struct DiskKeys {
    /// One for each generation.
    bare: Vec<SecretKey>,
    guards: Vec<Guard>,
    /// It ends with the present key, and only grows while a store is open.
    all: Vec<SecretKey>,
    /// The generation and the guards of the last view that was checked.
    checked: Option<(usize, Vec<Guard>)>,
    present: Option<SecretKey>,
}

impl DiskKeys {
    pub fn all(&self) -> &[SecretKey] {
        &self.all
    }

    pub fn newest_generation(&self) -> Option<u32> {
        (self.bare.len() as u32).checked_sub(1)
    }

    pub fn guards(&self) -> &[Guard] {
        &self.guards
    }

    /// Forgets the keys under every other guard than those of the last view that was checked.
    pub fn drop_stray_guards(&mut self) {
        let Some((_, guards)) = &self.checked else {
            return;
        };
        self.guards.clone_from(guards);
        let guarded = guards.iter().flat_map(|guard| {
            let keys = self.bare.iter().skip(guard.key_generation as usize);
            keys.map(|key| guard.mix_into(key))
        });
        self.all = self.bare.iter().cloned().chain(guarded).collect();
        self.choose();
    }

    pub fn has_those_of(&self, view: &View) -> bool {
        self.bare.len() > view.key_generation as usize
            && (view.policy.custody.guards.iter()).all(|it| self.guards.contains(it))
    }

    pub fn has(&self, keying: &Keying) -> bool {
        (self.newest_generation()).is_some_and(|it| keying.is_within(it, &self.guards))
    }

    /// Whoever calls this must hold every replica to `guards`, from now on and for the view in hand.
    pub fn add(&mut self, sealing_key: &SecretKey, node_keys: &[SecretKey], guards: &[Guard]) {
        let (had_keys, known) = (self.bare.len(), self.guards.clone());
        let new = node_keys.iter().skip(had_keys);
        self.bare.extend(new.map(|key| disk_key(sealing_key, key)));
        if guards.iter().any(|it| !known.contains(it)) {
            self.guards.retain(|it| !guards.contains(it));
            self.guards.extend_from_slice(guards);
        } else if self.bare.len() == had_keys {
            return;
        }
        self.all.extend_from_slice(&self.bare[had_keys..]);
        for guard in &self.guards {
            let from = guard.key_generation as usize;
            let from = if known.contains(guard) {
                from.max(had_keys)
            } else {
                from
            };
            self.all
                .extend(self.bare.iter().skip(from).map(|key| guard.mix_into(key)));
        }
        self.choose();
    }

    /// The one that new data is stored under. `None` until a view has been checked.
    pub fn present(&self) -> Option<&SecretKey> {
        self.present.as_ref()
    }

    /// Returns whether that changes the present key.
    pub fn write_as_in(&mut self, view: &View, sealing_key: &SecretKey) -> bool {
        let (before, guards) = (self.present.clone(), &view.policy.custody.guards);
        let checked = Some((view.key_generation as usize, guards.clone()));
        if self.checked == checked {
            return false;
        }
        self.checked = checked;
        // From the view, since a host could keep a new admission from it.
        self.add(sealing_key, &[], guards);
        self.choose();
        before.as_ref().map(SecretKey::expose) != self.present().map(SecretKey::expose)
    }

    fn choose(&mut self) {
        let Some((generation, guards)) = &self.checked else {
            return;
        };
        let held = &self.bare[..self.bare.len().min(generation + 1)];
        let guard = (guards.iter()).rfind(|it| (it.key_generation as usize) < held.len());
        self.present = held.last().cloned();
        if let Some((guard, key)) = guard.zip(held.last()) {
            // † The first root alone, which former admins have had, must not open new data.
            let key = guard.mix_into(key);
            self.present = Some(key);
        }
        if let Some(key) = &self.present
            && self.all.last().is_none_or(|it| it.expose() != key.expose())
        {
            self.all.push(key.clone());
        }
    }
}
