//! [The guarantee with witnesses](../../../../../docs/operate/witnesses.md#the-guarantee). Only a loss that the admins were shown
//! excuses an older answer, whichever disks went back.

use std::{collections::BTreeMap, time::Duration};

use kedge_core::view::View;
use kedge_registry::admin::Recover;

use super::{Fact, Forks};
use crate::{oracle::require, violation::Checked};

/// From the moment at which `witness set` said "Done", until the admins sign a removal.
#[derive(Default)]
pub(super) struct Witnessed {
    /// When each was first acknowledged.
    facts: BTreeMap<Fact, Duration>,
    /// When each founding first answered a client.
    foundings: BTreeMap<u64, Duration>,
}

impl Forks {
    pub fn witnesses_are_named(&mut self) {
        self.witnessed = Some(Witnessed::default());
    }

    pub fn has_witnesses(&self) -> bool {
        self.witnessed.is_some()
    }

    pub(super) fn acknowledge(&mut self, fact: Fact, now: Duration) {
        if let Some(it) = &mut self.witnessed {
            it.facts.entry(fact).or_insert(now);
        }
    }

    pub(super) fn was_witnessed(&self, fact: &Fact, by: Duration) -> bool {
        let since = self.witnessed.as_ref().and_then(|it| it.facts.get(fact));
        since.is_some_and(|it| *it < by)
    }

    /// Whether the admins have been shown that the witnesses know of orders which are lost.
    pub(super) fn is_told_of_lost_orders(terms: &Recover) -> bool {
        (terms.told.and_then(|it| it.missing)).is_some_and(|it| it.actions.is_some())
    }

    /// A node answers a request that began then.
    pub(super) fn serves_the_last_founding(
        &mut self,
        view: &View,
        began: Duration,
        now: Duration,
    ) -> Checked {
        let Some(it) = &mut self.witnessed else {
            return Ok(());
        };
        let later = it
            .foundings
            .range(view.founding() + 1..)
            .find(|it| *it.1 < began);
        require!(
            P2Saved,
            later.is_none(),
            "old disks serve from before an accepted loss: founding {}, after {later:?}",
            view.founding()
        );
        it.foundings.entry(view.founding()).or_insert(now);
        Ok(())
    }

    /// A recovery has gone on from this view.
    pub(super) fn undoes_a_loss_only_by_name(&self, adopted: &View, terms: &Recover) -> Checked {
        let last = self
            .witnessed
            .as_ref()
            .and_then(|it| it.foundings.keys().last());
        require!(
            P2Saved,
            terms.keep.is_some() || last.is_none_or(|it| *it <= adopted.founding()),
            "a recovery goes back to before founding {last:?}, and nobody has named a node"
        );
        Ok(())
    }
}
