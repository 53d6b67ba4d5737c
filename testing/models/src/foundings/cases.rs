//! The sizes at which the design must hold, and what each altered design must break.

use super::{
    checks::*,
    model::{BESIDE_A_STRANGER, Foundings, MERGED, TWO_FOUNDINGS},
    rules::Rule::{self, *},
};
use crate::{Case, Rules};

const REACHES: &[&str] = &[BESIDE_A_STRANGER, TWO_FOUNDINGS, MERGED];

const NEEDS: [(Rule, &str); 23] = [
    (OnlyLossesFound, NO_STALE_SERVICE),
    (FoundingsAreOrdered, NO_STRANGER_STOPS),
    (UnheardNodesAreStrangers, NO_STRANGER_STOPS),
    (HeardNodesAreListed, NO_STALE_SERVICE),
    (OnlyLaterFoundingsGiveUp, NO_STALE_SERVICE),
    (StrangersKeepTheirDisks, SET_ASIDE_AGREED),
    (FollowOnlyOwnAdmins, OWN_ADMINS),
    (StrangersHaveNoSay, NO_RETURN),
    (HighestFoundingJudges, NO_CHOICE),
    (ConflictsWait, NO_CHOICE),
    (RegistryCounts, PLAIN_KEEPS_ALL),
    (AdminSetNamesFounding, NO_GIVEN_UP_ADMINS),
    (HeirsMaySign, WAY_OUT),
    (HeirsTakeOffice, WAY_OUT),
    (EveryStatesAdminsSign, NO_FORMER_ADMINS),
    (KeepEveryRevocation, REVOCATIONS_STAY),
    (StrangersRevokeNothing, NO_RETURN),
    (HeirsOutweighRevocations, NO_CHOICE),
    (RevokedNodesNameAdmins, NO_FORMER_ADMINS),
    (RevokedHaveNoSay, NO_REVOKED_SOURCE),
    (RevokedMakeNoStrangers, SETTLES),
    (NoteKeysFirst, WAY_OUT),
    (GuardsNeedTheirAdmins, SEALED),
];

pub fn cases() -> Vec<Case> {
    let design = |rounds, samples| Foundings {
        rules: Rules::all(),
        rounds,
        samples,
        only: None,
    };
    let search = |rules, invariant| Foundings {
        rules,
        only: Some(invariant),
        ..design(7, Some(200_000))
    };
    let limit = |name, invariant| Case::breaks(name, search(Rules::all(), invariant), invariant);
    let mut cases = vec![
        Case::safe(
            "foundings/two-rounds",
            design(2, None),
            &[TWO_FOUNDINGS, MERGED],
        ),
        Case::safe("foundings/three-rounds", design(3, None), REACHES).large(),
        Case::safe("foundings/random", design(7, Some(20_000)), REACHES),
        Case::safe(
            "foundings/random-million",
            design(7, Some(1_000_000)),
            REACHES,
        )
        .large(),
        limit("foundings/limit-A", NOTHING_FORGOTTEN),
        limit("foundings/limit-B", STRANGERS_ARE_HEEDED),
    ];
    cases.extend(NEEDS.map(|(rule, invariant)| {
        Case::needs("foundings", rule, invariant, |rules| {
            search(rules, invariant)
        })
    }));
    cases.into_iter().map(Case::depth_first).collect()
}
