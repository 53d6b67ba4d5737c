//! Which of two copies of a CA's keys is the later. A date is compared only with others by the same kind of clock.

use serde::{Deserialize, Serialize};

use crate::ids::Hash;

/// Of the sets that were listed before.
const MAX_PAST: usize = 32;
const MAX_SOURCE_LEAD_MS: u64 = 24 * 3_600_000;

/// Stands for all of a CA's keys.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetId([u8; 8]);

impl SetId {
    pub fn of(keys: &impl Serialize) -> Self {
        Self(Hash::of("kedge set of keys", keys).truncated())
    }
}

/// Of a keeper's copy, in Unix time.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyDates {
    /// When it was last known to be the present one, by the keeper's clock.
    pub current_ms: u64,
    /// When it last changed, by its source's clock, or 0. A source that is behind can't always tell that it is.
    pub changed_ms: u64,
}

impl CopyDates {
    /// For a copy that was read then. A source's clock may be fast, but one wrong date must not bar its later copies for good.
    pub fn as_of(self, read_ms: u64) -> Self {
        Self {
            current_ms: self.current_ms.min(read_ms),
            changed_ms: self
                .changed_ms
                .min(read_ms.saturating_add(MAX_SOURCE_LEAD_MS)),
        }
    }

    pub fn or_later(self, other: Self) -> Self {
        Self {
            current_ms: self.current_ms.max(other.current_ms),
            changed_ms: self.changed_ms.max(other.changed_ms),
        }
    }

    /// † An older set may have a key that was withdrawn since.
    pub(super) fn is_before(self, other: Self) -> bool {
        self.current_ms < other.current_ms || (1..other.changed_ms).contains(&self.changed_ms)
    }
}

/// A keeper's last word on the keys that were listed then. It changes no right, so it is in no view.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heard {
    pub keys: SetId,
    pub as_of_ms: u64,
    pub copy: CopyDates,
}

/// How the listed keys came about.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyHistory {
    /// No earlier copy replaces them.
    pub(super) dates: CopyDates,
    /// The admins' last set, unless that was before format 8.
    ordered: Option<SetId>,
    past: Vec<SetId>,
    /// An order has replaced the keys, and no keeper has been heard since.
    pub(super) is_unconfirmed: bool,
}

impl KeyHistory {
    /// Of keys that have had no bond. `ordered` are those keys, if only the admins can have listed them.
    pub(super) fn since(as_of_ms: u64, ordered: Option<SetId>) -> Self {
        // † Whoever listed them may have withdrawn what an earlier copy has.
        let dates = CopyDates {
            current_ms: as_of_ms,
            changed_ms: 0,
        };
        Self {
            dates,
            ordered,
            ..Self::default()
        }
    }

    /// For an order that lists `new`, whether or not it changes the keys.
    pub(super) fn note_order(&mut self, new: SetId) {
        self.ordered = Some(new);
    }

    /// An order replaces the keys. `only_withdraws` if it has none that are not listed.
    pub(super) fn on_order(
        &mut self,
        (old, new): (SetId, SetId),
        only_withdraws: bool,
        as_of_ms: u64,
    ) {
        // Every order for a mapping has keys too, which may be from an old checkout.
        let may_be_old =
            self.past.contains(&new) || self.ordered.map_or(!only_withdraws, |it| it == new);
        self.dates.current_ms = match may_be_old {
            // † The keeper must be able to mend that, however long its copy has been as it is.
            true => 0,
            // † Or a copy from before the order would bring back what that has withdrawn.
            false => as_of_ms,
        };
        self.is_unconfirmed = true;
        self.note_past(old);
    }

    /// A keeper replaces the keys, whose dates were `last`.
    pub(super) fn on_publication(&mut self, old: SetId, last: CopyDates, new: CopyDates) {
        (self.dates, self.is_unconfirmed) = (new, false);
        // † A file by hand stays until the source changes. Only with no date of the source's does the keeper's clock stand in.
        self.dates.changed_ms = match (new.changed_ms, last.changed_ms) {
            (0, 0) => new.current_ms,
            (0, last_ms) => last_ms + 1,
            (changed_ms, _) => changed_ms,
        };
        self.note_past(old);
    }

    /// For a restore, which takes the withdrawals that `later` has seen.
    pub(super) fn add(&mut self, later: &Self) {
        // † Or the copy that had those keys would bring them back.
        self.dates = self.dates.or_later(later.dates);
        later.past.iter().for_each(|it| self.note_past(*it));
    }

    fn note_past(&mut self, set: SetId) {
        self.past.retain(|it| *it != set);
        self.past.push(set);
        self.past.drain(..self.past.len().saturating_sub(MAX_PAST));
    }
}
