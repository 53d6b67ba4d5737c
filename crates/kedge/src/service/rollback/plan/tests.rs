use super::*;

#[test]
fn it_does_not_guess_at_a_version_whose_date_is_wrong_or_missing() {
    let step = |dates: &[(u32, Option<u32>)]| {
        let kept = |(number, &(created_s, deleted_s))| Kept {
            number,
            created_s,
            deleted_s,
            ..Kept::default()
        };
        let history = History {
            revisions: (1..).zip(dates).map(kept).collect(),
            ..History::default()
        };
        let judge = Judge {
            time_s: 50,
            latest_s: 100,
            sees_all: false,
        };
        judge.step(&history, None)
    };
    let (misdated, hidden) = (Step::Lost(Loss::Misdated), Step::Lost(Loss::PerhapsHidden));
    assert_eq!(step(&[(10, None), (900, None)]), Some(misdated));
    assert_eq!(step(&[(10, None), (90, None), (60, None)]), Some(misdated));
    assert_eq!(
        step(&[(900, None), (40, None), (60, None)]),
        Some(Step::Restore(2))
    );
    assert_eq!(step(&[(0, Some(60))]), Some(hidden));
}

#[test]
fn a_version_that_is_dated_after_the_time_must_be_among_the_changes() {
    let kept = |(version, created_s)| Kept {
        version,
        number: version,
        created_s,
        ..Kept::default()
    };
    let history = History {
        revisions: [(1, 10), (2, 60), (3, 70)].map(kept).into(),
        ..History::default()
    };
    let turn = Turn {
        time_s: 70,
        before: None,
        after: Shown::Value(0),
        end: End::Never,
        erases: false,
    };
    let judge = Judge {
        time_s: 50,
        latest_s: 100,
        sees_all: true,
    };
    let is_missed =
        |first| judge.is_missed(&history, judge.since(None, (first, turn), None).as_ref());
    assert_eq!([2, 3].map(is_missed), [false, true]);
}

#[test]
fn a_version_is_not_restored_if_a_dropped_one_may_have_replaced_it_by_then() {
    let step = |numbers: [u64; 2]| {
        let kept = |(number, created_s)| Kept {
            number,
            created_s,
            ..Kept::default()
        };
        let history = History {
            revisions: std::iter::zip(numbers, [10, 60]).map(kept).collect(),
            ..History::default()
        };
        let judge = Judge {
            time_s: 50,
            latest_s: 100,
            sees_all: false,
        };
        judge.step(&history, None)
    };
    assert_eq!(step([1, 2]), Some(Step::Restore(1)));
    assert_eq!(step([1, 3]), Some(Step::Lost(Loss::NoLongerKept)));
}

const JUDGE: Judge = Judge {
    time_s: 50,
    latest_s: 100,
    sees_all: true,
};

/// Each version is `(version, created_s, deleted_s)`.
fn history(versions: &[(u64, u32, Option<u32>)]) -> History {
    let kept = |(number, &(version, created_s, deleted_s))| Kept {
        number,
        version,
        created_s,
        deleted_s,
        ..Kept::default()
    };
    History {
        revisions: (1..).zip(versions).map(kept).collect(),
        ..History::default()
    }
}

fn turn(time_s: u32, before: Shown, after: Shown) -> Turn {
    Turn {
        time_s,
        before: Some(before),
        after,
        end: End::Never,
        erases: false,
    }
}

fn step(history: &History, changes: &[(u64, Turn)]) -> Option<Step> {
    let since = changes
        .iter()
        .fold(None, |since, it| JUDGE.since(since, *it, None));
    JUDGE.step(history, since.as_ref())
}

#[test]
fn what_outlasts_an_expiry_is_restored_only_if_it_was_the_secret_then() {
    use Shown::{Nothing, Value};
    let expiry = (
        8,
        Turn {
            end: End::At(70),
            ..turn(70, Value(3), Nothing)
        },
    );
    let changes = [
        (7, turn(60, Value(2), Value(3))),
        expiry,
        (9, turn(80, Nothing, Value(1))),
    ];
    let lost = Some(Step::Lost(Loss::Erased));
    assert_eq!(step(&history(&[(9, 10, None)]), &changes), lost);
    assert_eq!(
        step(&history(&[(2, 10, None), (9, 80, None)]), &changes),
        lost
    );

    let changes = [
        (6, turn(55, Value(1), Nothing)),
        (7, turn(60, Nothing, Value(3))),
        expiry,
    ];
    assert_eq!(
        step(&history(&[(6, 10, Some(55))]), &changes),
        Some(Step::Restore(1))
    );
}

#[test]
fn the_old_dates_of_an_import_do_not_hide_an_erasure_before_it() {
    use Shown::{Nothing, Value};
    let erasure = Turn {
        before: None,
        erases: true,
        ..turn(60, Nothing, Nothing)
    };
    let changes = [
        (7, erasure),
        (8, turn(10, Nothing, Value(1))),
        (9, turn(20, Value(1), Value(2))),
    ];
    let imported = history(&[(8, 10, None), (9, 20, None)]);
    assert_eq!(step(&imported, &changes), Some(Step::Lost(Loss::Erased)));
}

#[test]
fn a_history_that_was_imported_since_is_left_alone() {
    let import = Turn {
        before: None,
        ..turn(70, Shown::Nothing, Shown::Value(1))
    };
    let step = |first_s| {
        step(
            &history(&[(8, first_s, None), (9, 60, None)]),
            &[(7, import)],
        )
    };
    assert_eq!(step(10), Some(Step::Lost(Loss::Imported(70))));
    assert_eq!(step(55), Some(Step::Hide));
}

#[test]
fn a_lifetime_that_is_over_does_not_begin_again() {
    let put = Turn {
        end: End::At(70),
        ..turn(60, Shown::Value(1), Shown::Value(2))
    };
    let (history, since) = (
        history(&[(1, 10, None), (2, 60, None)]),
        JUDGE.since(None, (2, put), None),
    );
    let at = |now_ms| JUDGE.lifetime(&history, since.as_ref(), now_ms);
    assert_eq!(
        [65_000, 75_000].map(at),
        [Lifetime::Becomes(Some(70_000)), Lifetime::Ended]
    );
    let longer = History {
        expires_ms: Some(900_000),
        ..history
    };
    assert_eq!(
        JUDGE.lifetime(&longer, since.as_ref(), 75_000),
        Lifetime::Ended
    );
}
