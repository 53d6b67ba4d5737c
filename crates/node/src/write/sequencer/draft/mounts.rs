//! Giving each share a place in the log, so that any node can tell a watch from before it.

use bytes::Bytes;
use kedge_core::{
    log::{ERA_SHIFT, Key},
    policy::Fate,
};

use super::{Draft, Facts};

/// Other apps' writes share the block.
const MAX_A_BLOCK: usize = 500;

impl Draft {
    /// Call it before deciding writes.
    pub fn note_mounts(&mut self, facts: &Facts<'_>) {
        let (apps, lost) = (&facts.policy.apps, facts.store.lost_app());
        let earlier = self.mounted.replace((apps.clone(), lost));
        if earlier == self.mounted {
            return;
        }
        let shares = apps.iter().flat_map(|(owner, app)| {
            let readers = app.shares.keys().filter_map(|name| apps.get(name));
            let readers = readers.filter(|it| it.fate != Fate::Destroyed && Some(it.id) != lost);
            readers.map(|reader| Key::mount(reader.id, owner.as_str()))
        });
        let mut room = MAX_A_BLOCK;
        for key in shares {
            let old = self.record(&key, facts);
            // A recovery may have lost the share, and kept its record.
            let era = self.header.version >> ERA_SHIFT;
            if old
                .as_ref()
                .is_some_and(|it| it.version >> ERA_SHIFT == era)
            {
                continue;
            }
            if room == 0 {
                self.mounted = None;
                return;
            }
            room -= 1;
            let nothing = (Bytes::new(), self.digest_key.value_hash(&[]));
            self.put(key, old, nothing, None, facts);
        }
    }
}
