//! The [tokens](crate::bearer) that their holders have ended early. Each is listed only until it would have ended anyway.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{format::since_8, ids::AppId, policy::Shared};

/// Of the tokens that would end in one minute. As many again are kept in equal shares for the apps that come late.
/// Tokens last an hour at most, so the whole list stays under 8 MiB.
pub const MAX_A_MINUTE: usize = 4096;
/// So that one app can't use the list up.
pub const MAX_AN_APP_A_MINUTE: usize = 1024;

pub type TokenId = [u8; 8];
/// Stands for the stretch of the cluster's history in which a token was issued. It counts in no other.
pub type Series = [u8; 8];

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ending {
    pub series: Series,
    /// By the start of this minute of cluster time, the token has expired.
    pub minute: u64,
    pub app: AppId,
    pub id: TokenId,
}

/// One change to the list.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endings {
    /// The list forgets any other.
    pub series: Series,
    pub time_ms: u64,
    pub tokens: Vec<Ending>,
    /// How many each app can end in a minute, whatever the others do.
    #[serde(with = "since_8")]
    pub share: usize,
    /// It ends with this change's epoch.
    #[serde(with = "since_8")]
    pub lull: Lull,
}

/// The epochs after the first, up to the last, did nothing but end tokens.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lull {
    pub first: u64,
    pub last: u64,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EndedTokens {
    series: Series,
    /// The minutes below this have been dropped.
    lapsed_below: u64,
    /// A change copies and hashes only the minutes that it adds to.
    by_minute: BTreeMap<u64, Shared<BTreeSet<(AppId, TokenId)>>>,
    #[serde(with = "since_8")]
    pub(crate) lull: Lull,
}

impl EndedTokens {
    pub fn has(&self, token: &Ending) -> bool {
        // † What a dropped minute barred stays barred, whichever time a node goes by.
        let has_lapsed = token.minute < self.lapsed_below;
        let is_listed = |it: &Shared<BTreeSet<_>>| it.contains(&(token.app, token.id));
        token.series == self.series
            && (has_lapsed || self.by_minute.get(&token.minute).is_some_and(is_listed))
    }

    pub fn has_room_for(&self, token: &Ending, share: usize) -> bool {
        let listed = self.by_minute.get(&token.minute);
        listed
            .filter(|_| token.series == self.series)
            .is_none_or(|all| {
                let own = all.range((token.app, [0; 8])..=(token.app, [u8::MAX; 8]));
                let own = own.count();
                let most = if own < share { 2 } else { 1 } * MAX_A_MINUTE;
                all.len() < most && own < MAX_AN_APP_A_MINUTE
            })
    }

    pub fn count(&self) -> usize {
        self.by_minute.values().map(|it| it.len()).sum()
    }

    /// Whether some have expired by then.
    pub fn has_lapses(&self, time_ms: u64) -> bool {
        (self.by_minute.keys().next()).is_some_and(|first| *first < minute_of(time_ms))
    }

    /// Passes over the tokens for which it has no room.
    pub fn apply(&mut self, change: &Endings) {
        if self.series != change.series {
            *self = Self::default();
            self.series = change.series;
        }
        self.lull = change.lull;
        self.lapsed_below = self.lapsed_below.max(minute_of(change.time_ms));
        self.by_minute = self.by_minute.split_off(&self.lapsed_below);
        for token in &change.tokens {
            if token.series == self.series
                && !self.has(token)
                && self.has_room_for(token, change.share)
            {
                let minute = self.by_minute.entry(token.minute).or_default();
                minute.edit().insert((token.app, token.id));
            }
        }
    }
}

fn minute_of(time_ms: u64) -> u64 {
    time_ms / 60_000
}

#[cfg(test)]
mod tests {
    use super::*;

    const SERIES: Series = [1; 8];

    fn token(minute: u64, app: u8, number: usize) -> Ending {
        Ending {
            series: SERIES,
            minute,
            app: AppId([app; 8]),
            id: (number as u64).to_be_bytes(),
        }
    }

    fn end(list: &mut EndedTokens, minute: u64, tokens: impl IntoIterator<Item = Ending>) {
        list.apply(&Endings {
            series: SERIES,
            time_ms: minute * 60_000,
            tokens: tokens.into_iter().collect(),
            ..Endings::default()
        });
    }

    #[test]
    fn an_ended_token_leaves_the_list_when_it_has_expired_and_stays_ended() {
        let (mut list, [early, late]) =
            (EndedTokens::default(), [10, 20].map(|it| token(it, 1, 1)));
        end(&mut list, 5, [early, late]);
        assert!(list.has(&early) && !list.has(&token(10, 1, 2)) && !list.has(&token(10, 2, 1)));
        assert!(!list.has_lapses(10 * 60_000) && list.has_lapses(11 * 60_000));
        end(&mut list, 11, []);
        assert_eq!(list.count(), 1);
        end(&mut list, 5, []);
        assert!(list.has(&early) && list.has(&late));
    }

    #[test]
    fn no_app_can_use_the_list_up_and_all_of_them_can_not_pass_its_limit() {
        let mut list = EndedTokens::default();
        for app in 0..6 {
            end(&mut list, 5, (0..2000).map(|it| token(10, app, it)));
            let most = MAX_A_MINUTE.min((usize::from(app) + 1) * MAX_AN_APP_A_MINUTE);
            assert_eq!(list.count(), most);
        }
        assert!(!list.has_room_for(&token(10, 9, 0), 0) && list.has_room_for(&token(11, 0, 0), 0));
    }

    #[test]
    fn each_app_gets_its_share_whatever_the_others_have_ended() {
        let (mut list, share) = (EndedTokens::default(), MAX_A_MINUTE / 40);
        for app in 0..40 {
            let tokens = Vec::from_iter((0..1100).map(|it| token(10, app, it)));
            list.apply(&Endings {
                series: SERIES,
                tokens: tokens.clone(),
                share,
                ..Endings::default()
            });
            assert!(tokens[..share].iter().all(|it| list.has(it)));
        }
        assert_eq!(list.count(), MAX_A_MINUTE + 36 * share);
    }
}
