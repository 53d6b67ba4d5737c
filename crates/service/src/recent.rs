//! What this node's clients have seen in the last few seconds, for `kedge status`.

use std::collections::{BTreeMap, VecDeque};

use kedge_core::{ids::AppName, status::Served};
use tokio::time::Instant;

/// Reviews, which are a second apart.
const WINDOW: usize = 5;

#[derive(Default)]
pub(crate) struct Recent(VecDeque<Review>);

pub(crate) struct Review {
    pub at: Instant,
    /// Since the node started. It names no app.
    pub totals: Served,
    /// Each app that was active since the review before, with its busy microseconds and its refusals.
    pub apps: Vec<(AppName, u64, u64)>,
}

impl Recent {
    pub fn add(&mut self, review: Review, lanes: usize) -> Served {
        if self.0.len() > WINDOW {
            self.0.pop_front();
        }
        self.0.push_back(review);
        let (old, new) = (&self.0[0], &self.0[self.0.len() - 1]);
        let mut apps = BTreeMap::<_, (u64, u64)>::new();
        for (app, busy_us, refused) in self.0.iter().skip(1).flat_map(|it| &it.apps) {
            let sums = apps.entry(app).or_default();
            *sums = (sums.0 + busy_us, sums.1 + refused);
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
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_bad_second_shows_for_five_with_the_app_behind_it() {
        let (mut recent, start) = (Recent::default(), Instant::now());
        let hog: AppName = "hog".parse().unwrap();
        let seen = Vec::from_iter((0..7).map(|second| {
            let totals = Served {
                late: [if second > 0 { 7 } else { 0 }, 0, 0],
                ..Served::default()
            };
            let apps = Vec::from_iter((second == 1).then(|| (hog.clone(), 1_000_000, 3)));
            let at = start + Duration::from_secs(second);
            recent.add(Review { at, totals, apps }, 2)
        }));
        assert!(seen[1..6].iter().all(|it| it.late[0] == 7));
        assert_eq!(seen[1].busiest, Some((hog.clone(), 50)));
        assert_eq!(seen[5].most_refused, Some((hog, 3)));
        assert_eq!(seen[6], Served::default());
    }
}
