//! What each command can do, for those who must know before it is applied.

use kedge_core::{
    log::Head,
    session::{Anchor, Horizon},
};

use super::{Command, State};

pub(crate) struct Terms<'a> {
    /// It takes no process's seat, except that an anchor may complete a removal.
    pub is_routine: bool,
    /// It can change more of the witnesses' note than its rank and its write.
    pub alters_note: bool,
    pub advance: Advance<'a>,
}

/// How far a command can move what quorum checks go by.
pub(crate) enum Advance<'a> {
    Nothing,
    Time(u64),
    Anchor(&'a Anchor),
    Carry(&'a super::Carry),
    /// It can make an epoch, or stop the registry.
    Unknown,
}

impl Command {
    /// The only list of commands besides the one that applies them.
    pub fn terms(&self) -> Terms<'_> {
        let terms = |is_routine, alters_note, advance| Terms {
            is_routine,
            alters_note,
            advance,
        };
        let routine = |advance| terms(true, false, advance);
        let rare = |alters_note| terms(false, alters_note, Advance::Unknown);
        match self {
            Self::Anchor(_, anchor) => routine(Advance::Anchor(anchor)),
            Self::Carry(carry) => routine(Advance::Carry(carry)),
            Self::Time(time_ms) => routine(Advance::Time(*time_ms)),
            Self::Term { .. }
            | Self::SettleEnds(_)
            | Self::SettleEpochs(_)
            | Self::Vouch(_)
            | Self::AuditHeads(_) => routine(Advance::Nothing),
            Self::EndTokens(_) => routine(Advance::Unknown),
            Self::Slots(_)
            | Self::Claim(..)
            | Self::DropClaim(_)
            | Self::Genesis(_)
            | Self::Shelved(..)
            | Self::Roots(_)
            | Self::Object(..)
            | Self::Minutes(..)
            | Self::PassOver(..) => rare(false),
            // † Its entry in the admin log counts as an order's.
            Self::Publish(_) => rare(true),
            Self::Order(_)
            | Self::Generation(..)
            | Self::Witness(_)
            | Self::Branch(..)
            | Self::Migrate(..)
            | Self::Gap(_)
            | Self::VoidTerms(..)
            | Self::Adopt(_)
            | Self::Resume(_) => rare(true),
        }
    }
}

impl State {
    pub(super) fn widen(&self, mut bound: Horizon, command: &Command) -> Option<Horizon> {
        let mut reach = |head: Head| bound.height = bound.height.max(head.height);
        match command.terms().advance {
            // † It can end a removal.
            Advance::Anchor(anchor) if self.may_change_slots(&anchor.storers) => return None,
            Advance::Anchor(anchor) => reach(anchor.head),
            Advance::Carry(carry) => carry.blocks.iter().for_each(|it| reach(it.head)),
            Advance::Time(time_ms) => bound.time_ms = bound.time_ms.max(time_ms),
            Advance::Nothing => {}
            Advance::Unknown if matches!(command, Command::EndTokens(_)) && self.may_lull() => {}
            Advance::Unknown => return None,
        }
        Some(bound)
    }
}
