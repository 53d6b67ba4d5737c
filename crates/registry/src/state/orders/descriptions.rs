//! What the admin log says of an order whose whole text would not fit in a record.

use kedge_core::{format::Format, ids::Hash, policy::Mappings};

use super::plan::Planner;

const MAX_BYTES: usize = 64 << 10;
/// A longer list is described by its changes.
const MAX_LISTED_BYTES: usize = 4 << 10;

impl Planner<'_> {
    /// `None` if the whole list will do.
    pub(super) fn changes_of_mappings(&self, ca: &Hash, new: &Mappings) -> Option<String> {
        let listed = (self.policy.client_cas.get(ca)).or(self.policy.revoked_cas.get(ca));
        let none = Mappings::default();
        let old = listed.map_or(&none, |it| it.uris.mappings());
        let is_long = new.bytes() > MAX_LISTED_BYTES;
        (is_long && self.view.format >= Format::V8 && !self.is_preview).then(|| changes(old, new))
    }
}

fn changes<'a>(old: &'a Mappings, new: &'a Mappings) -> String {
    let mut text = format!("for {} mappings", new.len());
    // One that follows another than it did has moved, or marks the gap that a moved one has left.
    let kept =
        |list: &'a Mappings, other: &'a Mappings| list.iter().filter(|it| other.contains(it));
    let mut previous = vec![None; old.len()];
    for (first, next) in kept(old, new).zip(kept(old, new).skip(1)) {
        previous[old.position(next).unwrap_or_default()] = Some(first);
    }
    let mut last = None;
    for (place, mapping) in (1..).zip(new.iter()) {
        match old.position(mapping) {
            None => text += &format!(", with {mapping} added at place {place}"),
            Some(at) if previous[at] != last.replace(mapping) => {
                text += &format!(", with {mapping} now at place {place}")
            }
            Some(_) => {}
        }
    }
    let gone = old.iter().filter(|it| !new.contains(it));
    text + &String::from_iter(gone.map(|it| format!(", without {it}")))
}

pub(super) fn cut(mut description: String, format: Format) -> String {
    let (bytes, end) = (
        description.len(),
        description.floor_char_boundary(MAX_BYTES),
    );
    description.truncate(end);
    if end < bytes && format >= Format::V8 {
        description += &format!(" ... and {} more bytes", bytes - end);
    }
    description
}
