//! Which members may go without an admin.
//!
//! To *drop* a member is to take its slot because it is silent. Silence proves nothing, so a drop ends like any
//! removal: in an anchor for which a majority of the rest hold all the data. The dropped process may join again.

use std::collections::BTreeMap;

use crate::{
    seats::{Seat, Seats},
    view::{SPANNED_FROM, Slot, SlotState, View},
};

impl Slot {
    /// Whether it leaves on somebody's word, and so even if it is heard again.
    pub fn is_removed(&self) -> bool {
        self.leaving && !self.is_silent
    }
}

impl View {
    /// The fewest members that drops may leave, if the admins allow drops.
    pub fn drop_floor(&self) -> Option<usize> {
        let floor = self.policy.drop_silent_above?;
        Some(floor.max(self.policy.min_nodes).into())
    }

    /// Whether more than `min_nodes` members stay.
    pub fn has_spare_member(&self) -> bool {
        self.has_more_members_than(self.policy.min_nodes)
    }

    pub fn has_more_members_than(&self, minimum: u16) -> bool {
        let staying = self.lasting_members().filter(|(_, it)| !it.leaving);
        staying.count() > usize::from(minimum.max(1))
    }

    /// As many of the members that `should_go` as leave `floor` others, and writes in two regions.
    pub fn spare_among(&self, floor: usize, should_go: impl Fn(&Slot) -> bool) -> Seats {
        let mut sizes = self.region_sizes();
        let mut spare = sizes.values().sum::<usize>().saturating_sub(floor.max(1));
        let mut candidates = Vec::from_iter(self.lasting_members().filter(|it| should_go(it.1)));
        candidates.sort_by_key(|(_, slot)| !slot.leaving);
        let mut seats = Seats::default();
        for (seat, slot) in candidates {
            let regions = sizes.values().filter(|&&it| it > 0).count();
            let size = sizes.entry(&slot.region).or_default();
            // † With two regions left, a write could be stored in only one.
            let ends_third_region = *size == 1 && regions == SPANNED_FROM;
            // † A hostile network can silence any members, and so choose the disks that later writes are on.
            if spare > 0 && !ends_third_region {
                (spare, *size) = (spare - 1, *size - 1);
                seats.insert(seat);
            }
        }
        seats
    }

    fn lasting_members(&self) -> impl Iterator<Item = (Seat, &Slot)> {
        let slots = self.slots.iter().map(|(&seat, slot)| (seat, &**slot));
        slots.filter(|(_, it)| it.state == SlotState::Member && !it.is_removed())
    }

    fn region_sizes(&self) -> BTreeMap<&str, usize> {
        let mut sizes = BTreeMap::new();
        for (_, slot) in self.lasting_members() {
            *sizes.entry(slot.region.as_str()).or_default() += 1;
        }
        sizes
    }
}
