//! A replica's vote for cluster time: its wall clock, without the steps.
//!
//! The vote goes on at the pace of the monotonic clock, whatever the wall clock does. It takes a new
//! reading only when cluster time bears that out, or when the process has been away.

use std::time::Duration;

use kedge_core::clock::Clock;

use crate::{Registry, state::State};

/// A wall clock that is at most this far past cluster time is right.
const AGREES_WITHIN: Duration = Duration::from_secs(2);
/// The vote drifts towards the wall clock by one part in this many.
const SLEW: u32 = 100;
/// A gap in which key nodes would have stopped serving.
pub(crate) const OUTAGE: Duration = Duration::from_secs(8);
/// More than clocks that agree differ by, and more than a running process stands still.
pub(crate) const LEAP: Duration = Duration::from_secs(1);
/// Both clocks jumping look like a pause. So a longer one counts only if they keep to it for a while.
const PLAUSIBLE_PAUSE: Duration = Duration::from_secs(5 * 60);
pub(crate) const DOUBT_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct TimeVote {
    /// Since 1970.
    vote: Duration,
    /// The wall clock at the last reading. Unlike the vote, it may be behind cluster time.
    pub wall_ms: u64,
    /// The monotonic clock at the last reading.
    read_at: Option<Duration>,
    /// Since then, while that clock stood still.
    slept: Duration,
    /// On the replica's timer, which no jump moves.
    doubts_until: Option<Duration>,
    /// Cluster time, and when on that timer it last moved.
    moved: (Duration, Duration),
    /// When it last began to move, after standing still.
    moving_since: Duration,
    /// How many of the admins' corrections it has followed.
    corrections: u32,
    /// It has seen cluster time take a usual step. Before that it only replays its log.
    is_following: bool,
    /// Since when neither cluster time nor the wall clock has come near the vote.
    alone_since: Option<Duration>,
}

impl Registry {
    /// The machine slept, and its monotonic clock left that out. Call it before the next input.
    pub fn was_suspended(&mut self, slept: Duration) {
        self.time_vote.slept += slept;
    }

    /// One for each slot that has told it, this one among them, earliest first.
    pub(crate) fn wall_clocks(&self) -> Vec<u64> {
        let of_slot = |slot: u8| {
            let fellows = self.fellows.iter().filter(|it| it.1.slot == slot);
            fellows.filter_map(|it| it.1.wall).max_by_key(|it| it.1)
        };
        let slots = 0..self.state().view.policy.replicas.len() as u8;
        let others = slots.filter(|it| *it != self.me.slot).filter_map(of_slot);
        let mut clocks = Vec::from_iter(others.map(|it| it.0).chain([self.time_vote.wall_ms]));
        clocks.sort_unstable();
        clocks
    }
}

impl TimeVote {
    /// 0, which moves nothing, while the clocks are in doubt.
    pub fn vote_ms(&self) -> u64 {
        match self.doubts_until {
            Some(_) => 0,
            None => self.vote.as_millis() as u64,
        }
    }

    /// Returns whether the others' votes may be from before a pause.
    pub fn read(&mut self, clock: Clock, timer: Duration, state: &State) -> bool {
        let before_ms = self.vote_ms();
        self.wall_ms = clock.unix_ms;
        let wall = Duration::from_millis(clock.unix_ms);
        let cluster = Duration::from_millis(state.time_ms);
        let slept = std::mem::take(&mut self.slept);
        let step = (self.read_at.replace(clock.since_boot))
            .map(|at| clock.since_boot.saturating_sub(at) + slept);
        let was_following = self.is_following;
        let is_recent = |moved_at| timer < moved_at + AGREES_WITHIN / 2;
        if cluster != self.moved.0 {
            if !is_recent(self.moved.1) {
                self.moving_since = timer;
            }
            self.is_following |= cluster.abs_diff(self.moved.0) < OUTAGE;
            self.moved = (cluster, timer);
        }
        // Cluster time that stands still, as in an outage, bears out no step back. Nor does one move, which may be from before that.
        let is_moving = is_recent(self.moved.1) && timer >= self.moving_since + AGREES_WITHIN;
        let agrees =
            (cluster..=cluster + AGREES_WITHIN).contains(&wall) && (wall >= self.vote || is_moving);
        // A vote from a clock that has since been mended would keep the time in doubt for good.
        let is_alone = is_moving && wall < cluster && self.vote > cluster + AGREES_WITHIN;
        self.alone_since = is_alone.then(|| self.alone_since.unwrap_or(timer));
        let agrees = agrees || self.alone_since.is_some_and(|at| timer >= at + DOUBT_FOR);
        match step {
            // † A running replica follows no step of its wall clock, forward or back.
            Some(step) if step < OUTAGE && !agrees => {
                let paced = self.vote + step;
                self.vote = wall.clamp(paced - step / SLEW, paced + step / SLEW);
            }
            Some(_) if !agrees && wall > self.vote + PLAUSIBLE_PAUSE => {
                self.doubts_until = Some(timer + DOUBT_FOR);
            }
            _ => (self.vote, self.doubts_until) = (wall, None),
        }
        // A correction from before this boot says nothing about this boot's clock.
        let seen = std::mem::replace(&mut self.corrections, state.corrections.count);
        if seen != self.corrections && was_following {
            let is_wrong = state.corrections.disowns(clock.unix_ms);
            (self.vote, self.doubts_until) = (if is_wrong { cluster } else { wall }, None);
        }
        let is_settled =
            |until: &mut Duration| timer >= *until || wall <= self.vote + PLAUSIBLE_PAUSE;
        let ends_doubt = self.doubts_until.take_if(is_settled).is_some();
        if ends_doubt {
            self.vote = self.vote.max(wall);
        }
        // † Time that went back, or stood still, would keep certificates and secrets past their end.
        self.vote = self.vote.max(cluster);
        let has_leapt = Duration::from_millis(before_ms.abs_diff(self.vote_ms())) >= LEAP;
        // The pause came before the doubt, so the votes that were heard meanwhile are new.
        step >= Some(LEAP) || (has_leapt && !ends_doubt)
    }
}

#[test]
fn a_move_from_before_an_outage_bears_out_no_step_back() {
    const START_MS: u64 = 1_800_000_000_000;
    let keys = kedge_testkit::keys::Keys::new(
        3,
        &mut <rand_chacha::ChaCha20Rng as rand::SeedableRng>::seed_from_u64(0),
    );
    let (mut state, mut vote) = (State::first(&keys.trust), TimeVote::default());
    for ms in (0..9000).step_by(100) {
        // The log stands from 5 s, and applies its last entry at 8.5 s. The clock steps back at 8 s.
        state.time_ms = START_MS
            + if ms < 8500 {
                ms.min(5000) / 500 * 500
            } else {
                5500
            };
        let timer = Duration::from_millis(ms);
        let clock = Clock {
            since_boot: timer,
            unix_ms: START_MS + ms - if ms < 8000 { 0 } else { 2500 },
        };
        vote.read(clock, timer, &state);
        assert!(vote.vote_ms() + 100 >= START_MS + ms, "at {ms} ms");
    }
}
