//! What this node's clients have seen in the last few seconds, for `kedge status` and `kedge app usage`.

use std::collections::{BTreeMap, VecDeque};

use kedge_core::{
    ids::AppName,
    login::NO_LISTED_KEY,
    status::{RefusedLogins, Served},
    usage::{Refusals, Usages},
};
use tokio::time::Instant;

/// Reviews, which are a second apart.
const WINDOW: usize = 5;
/// Logins are rarer than requests.
const LOGIN_WINDOW: usize = 60;

#[derive(Default)]
pub(crate) struct Recent {
    reviews: VecDeque<Review>,
    /// Since the node started.
    refusals: BTreeMap<AppName, Refusals>,
    /// For each review, and then since the last.
    logins: (VecDeque<RefusedLogins>, RefusedLogins),
}

pub(crate) struct Review {
    pub at: Instant,
    /// Since the node started. It names no app.
    pub totals: Served,
    /// Each app that was active since the review before.
    pub apps: Vec<(AppName, Activity)>,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Activity {
    pub busy_us: u64,
    pub refusals: Refusals,
    /// Keys, reads and writes.
    pub used: [u64; 3],
}

impl Recent {
    pub fn refuse_login(&mut self, why: &str) {
        self.logins.1.add(&RefusedLogins {
            count: 1,
            unsigned: why.starts_with(NO_LISTED_KEY).into(),
            why: why.into(),
        });
    }

    /// Once a review.
    pub fn refused_logins(&mut self) -> RefusedLogins {
        let (past, latest) = &mut self.logins;
        if past.len() == LOGIN_WINDOW {
            past.pop_front();
        }
        past.push_back(std::mem::take(latest));
        let mut sum = RefusedLogins::default();
        past.iter().for_each(|it| sum.add(it));
        sum
    }

    pub fn add(&mut self, review: Review, lanes: usize) -> Served {
        for (app, activity) in review
            .apps
            .iter()
            .filter(|it| it.1.refusals != Refusals::default())
        {
            self.refusals
                .entry(app.clone())
                .or_default()
                .add(activity.refusals);
        }
        if self.reviews.len() > WINDOW {
            self.reviews.pop_front();
        }
        self.reviews.push_back(review);
        let (old, new) = (&self.reviews[0], &self.reviews[self.reviews.len() - 1]);
        let mut apps = BTreeMap::<_, (u64, u64)>::new();
        for (app, activity) in self.activities() {
            let sums = apps.entry(app).or_default();
            *sums = (
                sums.0 + activity.busy_us,
                sums.1 + activity.refusals.overloaded,
            );
        }
        let most = |pick: fn(&(u64, u64)) -> u64| {
            let most = apps.iter().max_by_key(|(_, sums)| pick(sums));
            most.map(|(&app, sums)| (app.clone(), pick(sums)))
        };
        let room_us = ((new.at - old.at).as_micros() as u64 * lanes as u64).max(1);
        let percent = |(app, busy_us): (_, u64)| (app, (100 * busy_us / room_us).min(100) as u8);
        let (old, new) = (&old.totals, &new.totals);
        let since = |old: [u64; 3], new: [u64; 3]| std::array::from_fn(|it| new[it] - old[it]);
        Served {
            asked: since(old.asked, new.asked),
            late: since(old.late, new.late),
            refused: since(old.refused, new.refused),
            handshakes_shed: new.handshakes_shed - old.handshakes_shed,
            busiest: most(|it| it.0).map(percent).filter(|it| it.1 > 0),
            most_refused: most(|it| it.1).filter(|it| it.1 > 0),
            ..Served::default()
        }
    }

    /// Without data or limits.
    pub fn usages(&self) -> Usages {
        let mut usages = Usages::new();
        for (app, activity) in self.activities() {
            let rates = &mut usages.entry(app.clone()).or_default().rates;
            (rates.iter_mut().zip(activity.used)).for_each(|(rate, used)| rate.used += used);
        }
        let ends = self.reviews.front().zip(self.reviews.back());
        let ms = ends.map_or(0, |(old, new)| (new.at - old.at).as_millis() as u64);
        for rate in usages.values_mut().flat_map(|it| &mut it.rates) {
            rate.used = (1000 * rate.used).div_ceil(ms.max(1));
        }
        for (app, refusals) in &self.refusals {
            usages.entry(app.clone()).or_default().refusals = *refusals;
        }
        usages
    }

    fn activities(&self) -> impl Iterator<Item = &(AppName, Activity)> {
        self.reviews.iter().skip(1).flat_map(|it| &it.apps)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_bad_second_shows_for_five_with_the_app_behind_it() {
        let (mut recent, start) = (Recent::default(), Instant::now());
        let hog: AppName = "hog".parse().unwrap();
        let mut busy = Activity::default();
        (busy.busy_us, busy.refusals.overloaded) = (1_000_000, 3);
        let seen = Vec::from_iter((0..7).map(|second| {
            let totals = Served {
                late: [if second > 0 { 7 } else { 0 }, 0, 0],
                ..Served::default()
            };
            let apps = Vec::from_iter((second == 1).then(|| (hog.clone(), busy)));
            let at = start + Duration::from_secs(second);
            recent.add(Review { at, totals, apps }, 2)
        }));
        assert!(seen[1..6].iter().all(|it| it.late[0] == 7));
        assert_eq!(seen[1].busiest, Some((hog.clone(), 50)));
        assert_eq!(seen[5].most_refused, Some((hog, 3)));
        assert_eq!(seen[6], Served::default());
    }

    #[test]
    fn refused_logins_show_for_a_minute_with_the_reason_that_an_admin_can_mend() {
        let mut recent = Recent::default();
        for why in ["expired", NO_LISTED_KEY, "revoked"] {
            recent.refuse_login(why);
        }
        let seen = Vec::from_iter((0..61).map(|_| recent.refused_logins()));
        let RefusedLogins {
            count,
            unsigned,
            why,
        } = &seen[59];
        assert_eq!((*count, *unsigned, &why[..]), (3, 1, NO_LISTED_KEY));
        assert_eq!(seen[60], RefusedLogins::default());
    }
}
