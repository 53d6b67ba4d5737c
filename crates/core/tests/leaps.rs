//! The odds that two histories share a number, and how long the numbers last.

use std::collections::BTreeSet;

use kedge_core::{
    branches::{Branch, Branches, Cause, LEAPS, Mark, Version},
    format::Format,
    generations::{
        CHOICES, Generation, GenerationChange, Generations, Leaps, PER_ERA, Rotation,
        last_client_version,
    },
    ids::{AppId, Hash},
    log::{ERA_SHIFT, Key, Record, SECOND_SHIFT, ValueRef},
};
use rand::{Rng, RngExt, SeedableRng, rngs::StdRng};

const WEEKS_IN_50_YEARS: usize = 50 * 52;

#[derive(Clone, Default)]
struct Cluster {
    branches: Branches,
    generations: Generations,
    era: u32,
    version: u64,
    key: Option<Record>,
}

fn rng() -> StdRng {
    StdRng::seed_from_u64(0)
}

impl Cluster {
    /// With the least room that restores and a recovery can leave.
    fn cramped(rng: &mut impl Rng) -> Self {
        let mut cluster = Self {
            era: 8000,
            ..Self::default()
        };
        cluster.generations.offset = i32::MAX as u32;
        cluster.begin(
            Cause::Recovery,
            (8000 << ERA_SHIFT) + (1 << (ERA_SHIFT - 1)),
            rng,
        );
        cluster
    }

    fn begin(&mut self, cause: Cause, first_version: u64, rng: &mut impl Rng) {
        let (epoch, term) = self
            .branches
            .last()
            .map_or((0, 0), |it| (it.epoch, it.term));
        self.branches.0.push(Branch {
            cause,
            group: 0,
            began_ms: 0,
            stopped_ms: 0,
            unsure_term: None,
            void_below: 0,
            root: None,
            key_generation: 0,
            era: self.era,
            epoch: epoch + rng.random_range(LEAPS),
            term: term + rng.random_range(LEAPS),
            after: Mark::of_epoch(self.era, epoch),
            version: Version::Exactly(self.version),
            first_version,
            weighed: Default::default(),
        });
        self.generations.leap(&self.branches, self.era);
    }

    fn start_cold(&mut self, rng: &mut impl Rng) -> &mut Self {
        self.begin(Cause::ColdStart, 0, rng);
        self
    }

    fn write(&mut self) -> u64 {
        self.version = self.version.max(self.generations.leaps.version) + 1;
        self.version
    }

    fn order(&mut self) -> u32 {
        let (number, order) = (self.generations.next(self.era).unwrap(), Hash([1; 32]));
        self.generations
            .apply(GenerationChange::Order(Rotation { number, order }));
        number
    }

    fn rotate(&mut self) -> u32 {
        let (number, hash, since_ms) = (self.order(), Hash([2; 32]), 0);
        assert_eq!(self.generations.pending(self.era).unwrap().number, number);
        self.generations.apply(GenerationChange::Anchor(
            number,
            Generation {
                hash,
                since_ms,
                version: 0,
            },
        ));
        assert_eq!(self.generations.newest(), number);
        number
    }

    /// The first call makes the key.
    fn rotate_key(&mut self, rng: &mut impl Rng) -> Option<u32> {
        let (name, version) = (Key::named(AppId([1; 8]), "k"), self.write());
        let old = self.key.clone().unwrap_or(Record::empty(name.clone()));
        let number = self
            .generations
            .next_version(&old, version, rng.random(), Format::NEWEST)?;
        let seed = ValueRef {
            version,
            len: 32,
            hash: [0; 16],
        };
        self.key
            .insert(Record::plain(name, seed, None, None))
            .revisions[0]
            .number = number.into();
        Some(number)
    }
}

#[test]
fn histories_from_one_snapshot_share_a_number_about_once_in_a_million_pairs() {
    let rng = &mut rng();
    for (cause, has_key) in [
        (Cause::ColdStart, false),
        (Cause::ColdStart, true),
        (Cause::Recovery, true),
    ] {
        let mut snapshot = Cluster::default();
        if has_key {
            assert_eq!(snapshot.rotate_key(rng), Some(1));
        }
        let mut given = [(); 3].map(|()| BTreeSet::new());
        // Two million pairs.
        for _ in 0..2000 {
            let mut cluster = snapshot.clone();
            cluster.era = u32::from(cause == Cause::Recovery);
            cluster.begin(cause, 0, rng);
            given[0].insert(cluster.write());
            given[1].insert(cluster.rotate().into());
            given[2].insert(cluster.rotate_key(rng).unwrap().into());
        }
        for numbers in given {
            assert!(numbers.len() > 1990, "{cause:?}: {}", numbers.len());
            assert!(numbers.first() > Some(&PER_ERA.into()));
        }
    }
}

#[test]
fn within_a_branch_numbers_count_by_one() {
    let (mut cluster, rng) = (Cluster::default(), &mut rng());
    for _ in 0..3 {
        let (key, generation, version) = (
            cluster.rotate_key(rng).unwrap(),
            cluster.rotate(),
            cluster.write(),
        );
        assert_eq!(
            (cluster.write(), cluster.rotate(), cluster.rotate_key(rng)),
            (version + 1, generation + 1, Some(key + 1))
        );
        cluster.start_cold(rng);
    }
}

#[test]
fn a_rotation_that_is_under_way_goes_on_under_a_new_number() {
    let (mut cluster, rng) = (Cluster::default(), &mut rng());
    let mut numbers = BTreeSet::from([cluster.order()]);
    for _ in 0..20 {
        assert!(
            numbers.insert(
                cluster
                    .start_cold(rng)
                    .generations
                    .pending(0)
                    .unwrap()
                    .number
            )
        );
    }
}

#[test]
fn cold_starts_alone_use_up_nothing() {
    let (mut cluster, rng) = (Cluster::default(), &mut rng());
    cluster.rotate_key(rng);
    cluster.order();
    for _ in 0..5000 {
        cluster.start_cold(rng);
    }
    assert!((1 << 33..1 << 35).contains(&cluster.write()));
    let one_leap = CHOICES as u32 + 2 * PER_ERA;
    assert!(cluster.rotate_key(rng).unwrap() < one_leap && cluster.rotate() < one_leap);
}

#[test]
fn a_cold_start_and_a_rotation_every_week_fit_for_fifty_years() {
    let rng = &mut rng();
    let mut cluster = Cluster::cramped(rng);
    let end = last_client_version(cluster.write());
    let room = end - cluster.version;
    for week in 0..WEEKS_IN_50_YEARS {
        cluster.start_cold(rng).rotate_key(rng).unwrap();
        if week < PER_ERA as usize - 1 {
            cluster.rotate();
        }
    }
    assert!(end - cluster.version > room / 4 * 3 && end < 1 << 53);
}

#[test]
fn a_hundred_thousand_cold_starts_under_load_leave_a_third_of_any_era() {
    let rng = &mut rng();
    let mut cluster = Cluster::cramped(rng);
    let end = last_client_version(cluster.write());
    let room = end - cluster.version;
    for _ in 0..9000 {
        cluster.start_cold(rng).write();
    }
    // By now each leap is the shortest kind.
    for _ in 0..1000 {
        let before = cluster.version;
        assert!((CHOICES..=2 * CHOICES).contains(&(cluster.start_cold(rng).write() - before)));
    }
    assert!(end - cluster.version - 90_000 * 2 * CHOICES > room / 3);
}

#[test]
fn a_keys_numbers_end_after_thousands_of_leaps_and_never_wrap() {
    let rng = &mut rng();
    let mut cluster = Cluster::cramped(rng);
    let rotations = std::iter::from_fn(|| cluster.start_cold(rng).rotate_key(rng));
    let numbers = Vec::from_iter(rotations.take(5000));
    assert!((3900..4300).contains(&numbers.len()) && numbers.is_sorted());
}

#[test]
fn no_leap_leaves_its_era_or_passes_a_later_recovery() {
    let rng = &mut rng();
    let end = last_client_version(0);
    for (version, start) in [(end - 5, end), (end + 5, end + 5)] {
        let mut cluster = Cluster {
            version,
            ..Cluster::default()
        };
        assert_eq!(cluster.start_cold(rng).generations.leaps.version, start);
    }
    let recovered = Cluster::cramped(rng).branches;
    let leap = Leaps::draw(&recovered).unwrap().version - recovered.0[0].first_version;
    assert!(leap < 1 << SECOND_SHIFT);
}

/// Their cold starts may draw the same leap, so here they have none.
#[test]
fn restores_of_one_backup_give_out_different_numbers() {
    let (mut backup, mut rng) = (Cluster::default(), rng());
    backup.rotate();
    backup.rotate_key(&mut rng);
    let (mut generations, mut versions) = (BTreeSet::new(), BTreeSet::new());
    for _ in 0..100 {
        let mut restored = backup.clone();
        restored.generations.branch(&mut rng);
        assert!(generations.insert(restored.rotate()));
        assert!(versions.insert(restored.rotate_key(&mut rng).unwrap()));
    }
}
