//! Which sessions a node hears whatever their rank: those of apps that ask for less than an equal part of it.
//!
//! The kernel knows no apps, so it gets a list of their sessions.

use std::{collections::HashMap, hash::Hash};

use crate::frames::datagram::SessionId;

/// Two filters with so many fit the 20 KiB that older kernels allow a socket, as they must while one replaces the other.
pub const MOST_SPARED: usize = 960;

/// Sorted [marks](mark).
#[derive(Clone, Default, PartialEq)]
pub struct Spared(Vec<u32>);

/// How many datagrams a session sends. It keeps its last value while the session is ignored.
#[derive(Clone, Copy, Default)]
pub struct Pace {
    second: u64,
    count: u32,
    before: u32,
}

/// What each app's sessions ask of a node, in datagrams a second.
pub struct Survey<App> {
    apps: HashMap<App, (u64, Vec<u32>)>,
    heard: u64,
}

/// Of a session's id, as the kernel reads it.
pub(super) fn first_word(datagram: &[u8]) -> u32 {
    (datagram.first_chunk()).map_or(0, |it| u32::from_be_bytes(*it))
}

/// A datagram's first word, less a bit: the kernel takes one instruction to compare 31 bits, and two for 32.
fn mark(word: u32) -> u32 {
    word >> 1
}

impl Spared {
    pub fn marks(&self) -> &[u32] {
        &self.0
    }

    pub(super) fn has(&self, word: u32) -> bool {
        self.0.binary_search(&mark(word)).is_ok()
    }
}

impl Pace {
    pub fn note(&mut self, second: u64) {
        if std::mem::replace(&mut self.second, second) != second {
            self.before = std::mem::take(&mut self.count);
        }
        self.count = self.count.saturating_add(1);
    }
}

impl<App> Default for Survey<App> {
    fn default() -> Self {
        let (apps, heard) = Default::default();
        Self { apps, heard }
    }
}

impl<App: Eq + Hash> Survey<App> {
    pub fn add(&mut self, app: App, session: SessionId, pace: Pace, second: u64) {
        let rate = u64::from(pace.count.max(pace.before).max(1));
        if second.abs_diff(pace.second) <= 1 {
            self.heard += rate;
        }
        let (asked, marks) = self.apps.entry(app).or_default();
        *asked += rate;
        if marks.len() <= MOST_SPARED {
            marks.push(mark(first_word(&session.to_le_bytes())));
        }
    }

    /// The modest apps, and as many of their sessions as the kernel can list. The least apps come first.
    /// They get half of what is heard at most, or the node could not keep its queue short.
    pub fn modest(self) -> (Vec<App>, Spared) {
        let mut apps = Vec::from_iter(self.apps);
        apps.sort_unstable_by(|one, other| one.1.cmp(&other.1));
        let (mut given, mut modest, mut spared) = (0, Vec::new(), Vec::new());
        for (left, (app, (asked, marks))) in (1..=apps.len() as u64).rev().zip(apps) {
            if asked * left > self.heard - given || 2 * (given + asked) > self.heard {
                break;
            }
            given += asked;
            modest.push(app);
            if spared.len() + marks.len() <= MOST_SPARED {
                spared.extend(marks);
            }
        }
        spared.sort_unstable();
        (modest, Spared(spared))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each app has so many sessions, of which so many are heard, and each sends so much. Returns how many are spared.
    fn spared(apps: &[(u64, u64, u32)]) -> usize {
        let mut survey = Survey::default();
        for (app, &(sessions, heard, rate)) in apps.iter().enumerate() {
            for session in 0..sessions {
                let mut pace = Pace::default();
                (0..rate).for_each(|_| pace.note(if session < heard { 9 } else { 2 }));
                survey.add(app, session << 8 | (app as u64), pace, 10);
            }
        }
        survey.modest().1.0.len()
    }

    #[test]
    fn an_app_is_spared_only_if_it_asks_for_less_than_an_equal_part() {
        assert_eq!(spared(&[(9000, 3000, 1), (200, 0, 1), (30, 10, 5)]), 230);
        assert_eq!(spared(&[(400, 200, 1); 5]), 0);
    }

    #[test]
    fn a_few_sessions_that_flood_are_not_spared_even_once_they_are_ignored() {
        assert_eq!(spared(&[(9000, 3000, 1), (2, 0, 50_000), (7, 7, 1)]), 7);
    }

    #[test]
    fn the_spared_take_half_of_the_node_at_most_and_fit_the_kernel() {
        assert_eq!(spared(&[(10, 10, 1); 20]), 100);
        assert_eq!(spared(&[(50_000, 9000, 1), (600, 0, 1), (500, 0, 1)]), 500);
    }
}
