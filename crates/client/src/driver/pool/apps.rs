//! Which app the client is. A new certificate or mapping can change that, and its links then disagree for a while.
//!
//! Invariant: only the links of one app serve at a time, and those of the former one never serve again.

use std::sync::Arc;

use tokio::time::Instant;

use super::Pool;
use crate::driver::link::{Health, Link, Whose};

impl Pool {
    /// After any frame. A node names the app in its first. Returns whether the link's standing is new.
    pub fn note_app(&mut self, index: usize) -> bool {
        let link = &mut self.links[index];
        let whose = match link.app == self.app {
            _ if link.whose == Whose::Former => Whose::Former,
            true => Whose::Own,
            false => Whose::Anothers,
        };
        std::mem::replace(&mut link.whose, whose) != whose
    }

    /// Moves to another app once that works, or nothing else is left. Returns whether it has.
    pub fn follow_app(&mut self, now: Instant) -> bool {
        let links =
            |whose| (self.links.iter()).filter(move |it| it.whose == whose && it.broken.is_none());
        // Under one credential, either link's node may be the one that has yet to hear of a mapping.
        let stands_against = |own: &Link, new: &Link| {
            own.health < Health::Refusing && (new.outdated || !own.outdated)
        };
        let prevails = |new: &&Link| {
            links(Whose::Own).all(|own| new.health == Health::Sound && !stands_against(own, new))
        };
        let others = links(Whose::Anothers).filter(prevails);
        let Some(new) = others.min_by_key(|it| (it.outdated, it.health)) else {
            return false;
        };
        let tls = new.tls.clone();
        self.app = new.app.clone();
        let is_kept = |its: &_| Arc::ptr_eq(its, &tls) || Arc::ptr_eq(its, &self.tls);
        self.dials.retain(|dial| is_kept(&dial.tls));
        for link in &mut self.links {
            if link.whose == Whose::Anothers && link.app == self.app {
                link.whose = Whose::Own;
            // † A hedge would take a former app's link, however low its rank.
            } else if link.whose == Whose::Own || !is_kept(&link.tls) {
                link.whose = Whose::Former;
                self.upkeep_at = now;
            }
        }
        true
    }
}
