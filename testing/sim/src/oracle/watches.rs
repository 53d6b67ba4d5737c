//! A watch tells every change under its prefix, once and in order.

use kedge_core::{frames::Change, ids::AppId};

use super::{history::History, require};
use crate::violation::Checked;

impl History {
    /// `changes` claims to be all that came after `after`, up to `through`.
    pub fn p2_watch_misses_nothing(
        &self,
        app: AppId,
        prefix: &str,
        (after, through): (u64, u64),
        changes: &[Change],
    ) -> Checked {
        let mut expected = Vec::new();
        for (name, versions) in self.names_under(app, prefix) {
            let within = versions
                .iter()
                .filter(|(it, _)| after < *it && *it <= through);
            expected.extend(within.map(|(version, value)| (*version, name, value.is_none())));
        }
        expected.sort_unstable();
        let told = changes.iter().map(|it| (it.version, &it.name, it.deleted));
        let told: Vec<_> = told.collect();
        require!(
            P2Saved,
            told == expected && through <= self.version,
            "a watch from {after} through {through} told {told:?}, and the log has {expected:?} up to {}",
            self.version
        );
        Ok(())
    }
}
