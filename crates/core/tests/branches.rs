//! What a client remembers, against the histories that a registry can have.

use kedge_core::branches::{
    Branch, BranchId, Branches, Cause, Extent, Kept, Mark, Seen, TermEnd, Version, Weighed,
};

const LEAP: u64 = 1 << 24;

/// Each left the one before five epochs in, at this version.
fn history(ends: &[(Cause, u64)]) -> Branches {
    let branch = |(index, &(cause, version)): (u64, _)| Branch {
        cause,
        group: 0,
        began_ms: 0,
        stopped_ms: 0,
        unsure_term: None,
        void_below: 0,
        root: None,
        key_generation: 0,
        era: 0,
        epoch: (index + 1) * LEAP,
        term: 0,
        after: Mark::of_epoch(0, index * LEAP + 5),
        version: Version::Exactly(version),
        first_version: 0,
        weighed: Weighed {
            sure_version: version,
            ..Weighed::default()
        },
    };
    Branches((0..).zip(ends).map(branch).collect())
}

/// Of a client that knows no branch's id.
fn lease(epoch: u64, height: u64) -> Extent {
    let branch = None;
    Extent {
        epoch,
        height,
        branch,
    }
}

fn lease_on(branch: u64, epoch: u64) -> Extent {
    Extent {
        branch: Some(BranchId(branch)),
        ..lease(epoch, 0)
    }
}

#[test]
fn a_client_is_told_if_its_lease_or_its_version_is_of_a_history_that_was_dropped() {
    let twice = history(&[(Cause::ColdStart, 10), (Cause::ColdStart, 50)]);
    for (epoch, version, is_forgotten) in [
        (5, 10, false),
        (5, 11, true),
        (6, 0, true),
        (LEAP, 50, false),
        (LEAP + LEAP / 3, 0, true),
        (2 * LEAP + 9, 99, false),
    ] {
        assert_eq!(
            twice.has_forgotten(&lease(epoch, 0), version),
            is_forgotten,
            "{epoch}, {version}"
        );
    }
}

#[test]
fn only_a_loss_that_the_admins_accepted_takes_a_client_back() {
    for (cause, is_forgotten) in [(Cause::Recovery, true), (Cause::Loss, false)] {
        let recovered = history(&[(cause, 10)]);
        assert_eq!(recovered.has_forgotten(&lease(9, 0), 11), is_forgotten);
        assert!(!recovered.has_forgotten(&lease(9, 0), 10));
    }
}

#[test]
fn versions_repeat_only_on_a_history_that_left_before_them() {
    let first = history(&[(Cause::ColdStart, 10)]);
    let second = history(&[(Cause::ColdStart, 10), (Cause::ColdStart, 50)]);
    let other = history(&[(Cause::ColdStart, 7)]);
    let recovered = history(&[(Cause::ColdStart, 10), (Cause::Loss, 20)]);
    assert_eq!(first.repeats_above(&first, 99), None);
    assert_eq!(second.repeats_above(&first, 50), None);
    assert_eq!(second.repeats_above(&first, 51), Some(50));
    assert_eq!(other.repeats_above(&second, 51), Some(7));
    assert_eq!(first.repeats_above(&second, 51), Some(50));
    assert_eq!(recovered.repeats_above(&first, 51), None);
}

#[test]
fn a_client_is_told_of_a_lost_block_until_a_recovery_has_weighed_it() {
    let cold = history(&[(Cause::ColdStart, 10)]);
    let end = cold.0[0].after.head.height;
    assert!(cold.has_lost_block(&lease(5, end + 1)));
    assert!(!cold.has_lost_block(&lease(5, end)) && !cold.has_lost_block(&lease(LEAP, end + 1)));
    let recovered = history(&[(Cause::ColdStart, 10), (Cause::Recovery, 10)]);
    assert!(!recovered.has_lost_block(&lease(5, end + 1)));
}

#[test]
fn a_client_keeps_its_version_through_a_recovery_unless_that_gave_it_up() {
    for (cause, is_forgotten) in [(Cause::Recovery, true), (Cause::Loss, false)] {
        let mut later = history(&[(cause, 10), (Cause::ColdStart, 10)]);
        later.0[0].era = 1;
        assert_eq!(later.has_forgotten(&lease(LEAP, 0), 11), is_forgotten);
    }
}

#[test]
fn a_block_that_a_recovery_kept_is_not_dropped_though_its_branch_was_left_out() {
    let mut recovered = history(&[(Cause::Recovery, 10)]);
    let (term, height) = (LEAP / 2, 7);
    recovered.0[0].era = 1;
    recovered.0[0].weighed.chain = vec![TermEnd { term, height }];
    for (term, height, is_dropped) in [(term, 7, false), (term, 8, true), (term + 1, 6, true)] {
        let mut seen = Mark::of_epoch(0, LEAP - LEAP / 4);
        (seen.term, seen.head.height) = (term, height);
        assert_eq!(recovered.has_dropped(&seen), is_dropped);
    }
}

#[test]
fn a_client_of_a_branch_that_a_plain_recovery_never_heard_of_is_told() {
    let (mut recovered, epoch) = (history(&[(Cause::Recovery, 10)]), LEAP / 2);
    assert!(recovered.has_forgotten(&lease(epoch, 0), 7));
    recovered.0[0].weighed.extents = vec![Extent::of(&Mark::of_epoch(0, epoch))];
    assert!(!recovered.has_forgotten(&lease(epoch, 0), 7));
}

#[test]
fn a_later_eras_version_tells_a_client_nothing_unless_the_view_has_that_era() {
    for (era, is_forgotten) in [(0, true), (1, false)] {
        let mut recovered = history(&[(Cause::Recovery, 1 << 40)]);
        recovered.0[0].after.era = era;
        assert_eq!(recovered.has_forgotten(&lease(5, 0), 22), is_forgotten);
        assert!(!recovered.has_forgotten(&lease(5, 0), 0));
    }
}

#[test]
fn a_recovery_vouches_for_each_branch_only_as_far_as_it_has_kept_that_ones_writes() {
    let (mut recovered, left_out) = (history(&[(Cause::Recovery, 900)]), LEAP / 2);
    recovered.0[0].weighed.kept = [(5, 10), (left_out, 20)]
        .map(|(epoch, version)| Kept { epoch, version })
        .into();
    for (epoch, kept) in [(5, 10), (left_out, 20), (LEAP / 4, 0)] {
        assert!(
            !recovered.has_forgotten(&lease(epoch, 0), kept)
                && recovered.has_forgotten(&lease(epoch, 0), kept + 1)
        );
    }
}

#[test]
fn a_head_whose_version_is_not_known_has_none_of_a_later_era() {
    let mut cold = history(&[(Cause::ColdStart, 0)]);
    cold.0[0].version = Version::AtLeast(10);
    assert!(!cold.has_forgotten(&lease(5, 0), 11) && cold.has_forgotten(&lease(5, 0), 1 << 40));
}

#[test]
fn a_founding_lets_on_only_the_clients_of_branches_that_it_heard_of() {
    let (mut founded, epoch) = (history(&[(Cause::Loss, 10)]), LEAP / 2);
    assert!(founded.has_forgotten(&lease(epoch, 0), 11));
    founded.0[0].weighed.extents = vec![Extent::of(&Mark::of_epoch(0, epoch))];
    assert!(!founded.has_forgotten(&lease(epoch, 0), 11));
}

#[test]
fn a_recovery_whose_chain_leapt_past_a_clients_version_does_not_vouch_for_it() {
    let mut recovered = history(&[(Cause::Recovery, 50)]);
    recovered.0[0].weighed.kept = vec![Kept {
        epoch: 5,
        version: 10,
    }];
    assert!(!recovered.has_forgotten(&lease(5, 0), 10));
    assert!(recovered.has_forgotten(&lease(5, 0), 11));
}

#[test]
fn a_founding_lets_on_the_clients_and_nodes_of_its_ancestors_however_many_epochs_it_loses() {
    let mut founded = history(&[(Cause::ColdStart, 10), (Cause::Loss, 10)]);
    (founded.0[1].era, founded.0[1].epoch) = (1, 1 << 40);
    for (branch, epoch) in [
        (0, LEAP / 2),
        (0, LEAP + 1),
        (0, 3 * LEAP),
        (LEAP, 3 * LEAP),
    ] {
        assert!(!founded.has_forgotten(&lease_on(branch, epoch), 11));
        let mut seen = Mark::of_epoch(0, epoch);
        seen.branch = Some(BranchId(branch));
        assert!(!founded.has_dropped(&seen));
    }
    assert!(founded.has_forgotten(&lease_on(LEAP / 2, LEAP / 2), 11));
    assert!(founded.has_forgotten(&lease_on(LEAP + 1, LEAP + 2), 11));
}

#[test]
fn a_founding_lets_on_the_clients_of_a_long_branch_that_it_only_heard_of() {
    let (mut founded, id) = (history(&[(Cause::Loss, 10)]), LEAP / 4);
    founded.0[0].weighed.extents = vec![lease_on(id, id)];
    assert!(!founded.has_forgotten(&lease_on(id, LEAP / 2), 11));
    assert!(founded.has_forgotten(&lease_on(id + 1, id + 1), 11));
}

#[test]
fn a_cold_start_that_lands_among_a_clients_lost_epochs_is_not_taken_for_its_branch() {
    let cold = history(&[(Cause::ColdStart, 10)]);
    assert!(!cold.has_forgotten(&lease_on(LEAP, LEAP + 9), 11));
    for lost in [0, LEAP - 1] {
        assert!(cold.has_forgotten(&lease_on(lost, LEAP + 9), 11));
    }
}

#[test]
fn a_recovery_keeps_the_clients_of_a_long_branch_however_old_its_last_block_or_their_lease() {
    let (mut recovered, end) = (history(&[(Cause::Recovery, 10)]), LEAP / 2);
    let (epoch, version) = (5, 10);
    recovered.0[0].after.epoch = end;
    recovered.0[0].weighed.kept = Kept::by_branch(0..=end, [Kept { epoch, version }].into_iter());
    for held in [lease(5, 0), lease(end, 0), lease_on(0, end + end / 2)] {
        assert!(!recovered.has_forgotten(&held, 10) && recovered.has_forgotten(&held, 11));
    }
}

#[test]
fn a_client_of_an_unknown_branch_goes_on_if_a_recovery_has_kept_all_that_an_earlier_one_gave_it() {
    let is_behind = |cause, version, earlier: Option<u64>| {
        let seen = Seen {
            version,
            height: 0,
            branch: Some(BranchId(LEAP / 2)),
            earlier: earlier.map(|it| lease_on(it, it + 1)),
        };
        history(&[(cause, 10)]).is_behind(LEAP / 2, &seen)
    };
    assert!(!is_behind(Cause::Recovery, 10, Some(0)));
    assert!(is_behind(Cause::Recovery, 11, Some(0)) && is_behind(Cause::Recovery, 10, None));
    assert!(is_behind(Cause::Recovery, 10, Some(LEAP / 4)));
    // Its lease may have shown it orders that no recovery has weighed.
    assert!(is_behind(Cause::ColdStart, 10, Some(0)));
}
