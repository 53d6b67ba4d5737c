//! Whether this node goes along with the registry, and why not.

use kedge_core::{branches::Mark, trust::Succession};

/// The last three have caught the registry behind in an era. In that era, only a history that has the objection counts again.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) enum Trust {
    #[default]
    Following,
    /// The registry's last word was that another node has objected.
    Disputed,
    /// It was shown a fork or another master secret, and has no mark to object with.
    Refusing {
        era: u32,
    },
    Objecting {
        era: u32,
        objection: Objection,
    },
    /// A founding in the registry's view has given up what it objects with.
    Stranger {
        era: u32,
        objection: Objection,
    },
}

/// What this node remembers that the registry lacked.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Objection {
    pub seen: Mark,
    /// The admins that this node knew then, if they are what the registry lacks.
    pub line: Vec<Succession>,
}

impl Trust {
    /// The latest era in which the registry was caught behind.
    pub fn caught_in(&self) -> Option<u32> {
        match self {
            Self::Following | Self::Disputed => None,
            Self::Refusing { era } | Self::Objecting { era, .. } | Self::Stranger { era, .. } => {
                Some(*era)
            }
        }
    }

    pub fn objection(&self) -> Option<&Objection> {
        match self {
            Self::Following | Self::Disputed | Self::Refusing { .. } => None,
            Self::Objecting { objection, .. } | Self::Stranger { objection, .. } => Some(objection),
        }
    }

    /// The registry's word changes nothing for a node that has caught it out.
    pub fn hear(&mut self, is_disputed: bool) {
        if self.caught_in().is_none() {
            *self = match is_disputed {
                true => Self::Disputed,
                false => Self::Following,
            };
        }
    }

    /// Keeps an earlier objection.
    pub fn refuse(&mut self, in_era: u32) {
        match self {
            Self::Following | Self::Disputed => *self = Self::Refusing { era: in_era },
            Self::Refusing { era } | Self::Objecting { era, .. } | Self::Stranger { era, .. } => {
                *era = in_era.max(*era)
            }
        }
    }

    /// Replaces an earlier objection.
    pub fn object(&mut self, in_era: u32, objection: Objection, is_given_up: bool) {
        let era = self.caught_in().map_or(in_era, |it| it.max(in_era));
        *self = match is_given_up {
            true => Self::Stranger { era, objection },
            false => Self::Objecting { era, objection },
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn objection() -> Objection {
        let (seen, line) = (crate::knowledge::blank(1, 9).mark(), Vec::new());
        Objection { seen, line }
    }

    #[test]
    fn the_registry_cannot_talk_a_node_out_of_its_objection() {
        let mut trust = Trust::Disputed;
        trust.object(1, objection(), false);
        let before = trust.clone();
        for is_disputed in [true, false] {
            trust.hear(is_disputed);
            assert_eq!(trust, before);
        }
    }

    #[test]
    fn a_later_find_lowers_no_era_and_drops_no_objection() {
        let mut trust = Trust::Following;
        trust.refuse(3);
        trust.object(2, objection(), true);
        trust.refuse(1);
        let (era, objection) = (3, objection());
        assert_eq!(trust, Trust::Stranger { era, objection });
    }
}
