//! The race on a modelled network, on which each way has its own fate.

mod world;

use std::{iter::repeat_n, time::Duration};

use kedge_core::{frames::datagram::opening::Fitness, limits::DEADLINE};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use self::world::{Fate, Network, Node, Outcome, Step};
use super::{Act, LAG, Means};

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

const NEAR: Duration = ms(1);
const FAR: Duration = ms(140);
const GONE: Node = node(Fate::Lost(Step::Reach), Fate::Lost(Step::Reach), NEAR);
const SOUND: Node = node(Fate::Sound, Fate::Sound, NEAR);
const WITHOUT_UDP: Node = node(Fate::Lost(Step::Reach), Fate::Sound, NEAR);
/// The times that the manual states: where the other nodes are gone, where they all fail alike, and whatever they do.
const FIRST_TRY: Duration = DEADLINE;
const AMONG_FEW_KINDS: Duration = Duration::from_secs(30);
const AT_WORST: Duration = Duration::from_secs(300);

const fn node(opening: Fate, stream: Fate, round_trip: Duration) -> Node {
    Node {
        fates: [opening, stream],
        round_trip,
    }
}

fn fates(means: Means) -> Vec<Fate> {
    let at_each = |it| [Fate::Lost(it), Fate::Late(it), Fate::Broken(it)];
    let mut fates = Vec::from_iter(
        [Step::Reach, Step::Handshake, Step::Plea]
            .map(at_each)
            .concat(),
    );
    fates.extend([
        Fate::Sound,
        Fate::TurnsAway(Step::Handshake),
        Fate::TurnsAway(Step::Plea),
    ]);
    if means == Means::Opening {
        fates.extend([Fitness::CutOff, Fitness::Full].map(Fate::Says));
        fates.push(Fate::LostOnce);
    }
    fates
}

fn kinds_of_node() -> Vec<Node> {
    let with_streams = |opening| {
        let streams = fates(Means::Stream).into_iter();
        streams.flat_map(move |stream| [NEAR, FAR].map(|it| node(opening, stream, it)))
    };
    Vec::from_iter(fates(Means::Opening).into_iter().flat_map(with_streams))
}

fn seeds(nodes: impl IntoIterator<Item = Node>) -> Network {
    let nodes = Vec::from_iter(nodes);
    Network {
        seeds: nodes.len(),
        nodes,
        ..Network::default()
    }
}

fn with_beacon(gone: usize, named: &[Node]) -> Network {
    let mut network = seeds(repeat_n(GONE, gone));
    network.named = Some(Vec::from_iter(gone..gone + named.len()));
    network.nodes.extend(named);
    network
}

#[track_caller]
fn gets_in(network: &Network, within: Duration) -> Outcome {
    let outcome = network.run(within);
    assert!(
        outcome.took.is_some(),
        "not within {within:?}: {network:#?} {outcome:#?}"
    );
    outcome
}

/// Each means has its reserve, three for the beacon's nodes, and a probe a second at most. Six hellos may be early.
#[track_caller]
fn check(network: &Network, within: Duration) -> Outcome {
    let can_be_reached = network.nodes.iter().any(Node::can_be_reached);
    let within = if can_be_reached { within } else { 3 * DEADLINE };
    let outcome = match can_be_reached {
        true => gets_in(network, within),
        false => network.run(within),
    };
    let seconds = outcome.took.unwrap_or(within).as_secs() as usize;
    assert!(
        outcome.handshakes() <= 2 * (12 + seconds) + 6,
        "{network:#?} {outcome:#?}"
    );
    outcome
}

#[test]
fn any_two_nodes_let_a_client_in_if_one_can_be_reached() {
    let kinds = kinds_of_node();
    for (first, second) in kinds
        .iter()
        .flat_map(|a| kinds.iter().map(move |b| (*a, *b)))
    {
        check(&seeds([first, second]), AMONG_FEW_KINDS);
    }
}

#[test]
fn one_way_is_found_whatever_all_the_others_do() {
    let kinds = kinds_of_node();
    let is_bad = |it: &&Node| it.round_trip == NEAR && !it.can_be_reached();
    let (lost, sound) = (Fate::Lost(Step::Reach), Fate::Sound);
    for bad in kinds.iter().filter(is_bad) {
        for good in [node(lost, sound, FAR), node(sound, lost, FAR)] {
            for named in [None, Some(vec![0, 1, 2]), Some(vec![6, 7, 8])] {
                let network = seeds(repeat_n(*bad, 8).chain([good]));
                check(&Network { named, ..network }, AMONG_FEW_KINDS);
            }
        }
    }
}

#[test]
fn any_mix_of_fates_lets_a_client_in_and_bounds_its_handshakes() {
    let (good, bad): (Vec<_>, Vec<_>) = kinds_of_node().into_iter().partition(Node::can_be_reached);
    for seed in 0..5_000 {
        let mut rng = StdRng::seed_from_u64(seed);
        let (seed_count, further) = (rng.random_range(1..=9), rng.random_range(0..=6));
        let mut nodes =
            Vec::from_iter((0..seed_count + further).map(|_| *bad.choose(&mut rng).unwrap()));
        if seed % 8 > 0 {
            let place = rng.random_range(0..nodes.len());
            nodes[place] = *good.choose(&mut rng).unwrap();
        }
        let named = (further > 0).then(|| Vec::from_iter((0..nodes.len()).rev().take(6)));
        let network = Network {
            nodes,
            seeds: seed_count,
            named,
            seed,
            ..Network::default()
        };
        check(&network, AT_WORST);
    }
}

#[test]
fn the_first_try_finds_one_way_among_seeds_that_are_gone() {
    let (lost, refused) = (Fate::Lost(Step::Reach), Fate::Broken(Step::Reach));
    for gone in [GONE, node(refused, refused, NEAR), node(refused, lost, FAR)] {
        for good in [
            node(lost, Fate::Sound, FAR),
            node(Fate::LostOnce, lost, FAR),
        ] {
            for (count, named) in [(30, None), (15, Some(Vec::from_iter(9..15)))] {
                for place in 0..count {
                    let mut network = seeds(repeat_n(gone, count));
                    network.nodes[place] = good;
                    network.seeds -= named.as_ref().map_or(0, Vec::len);
                    network.named.clone_from(&named);
                    gets_in(&network, FIRST_TRY);
                }
            }
        }
    }
}

#[test]
fn the_beacons_nodes_wait_for_no_seed() {
    for gone in [0, 3, 6, 9, 30, 200] {
        assert_eq!(
            gets_in(&with_beacon(gone, &[SOUND; 3]), ms(50)).handshakes_begun(),
            1
        );
        gets_in(&with_beacon(gone, &[WITHOUT_UDP; 3]), ms(75));
        gets_in(&with_beacon(gone, &[GONE, GONE, WITHOUT_UDP]), ms(100));
        // Also if they are seeds already.
        let mut network = with_beacon(gone, &[WITHOUT_UDP; 3]);
        network.seeds += 3;
        gets_in(&network, ms(75));
    }
}

#[test]
fn a_stream_follows_soon_wherever_openings_end() {
    for (fate, within) in [
        (Fate::Lost(Step::Reach), 30),
        (Fate::Broken(Step::Reach), 15),
        (Fate::Lost(Step::Handshake), 125),
        (Fate::Broken(Step::Handshake), 15),
        (Fate::Lost(Step::Plea), 1050),
        (Fate::Broken(Step::Plea), 15),
    ] {
        for count in [1, 3, 9, 30] {
            let network = seeds(repeat_n(node(fate, Fate::Sound, NEAR), count));
            let outcome = gets_in(&network, ms(within));
            assert!(outcome.handshakes_begun() <= 3, "{outcome:#?}");
        }
    }
}

#[test]
fn a_far_nodes_opening_does_not_overtake_the_stream_that_follows_a_lost_finish() {
    let lost = Fate::Lost(Step::Plea);
    let far = node(lost, Fate::Sound, FAR);
    for near in [
        Fate::Sound,
        Fate::Lost(Step::Reach),
        Fate::Broken(Step::Reach),
    ] {
        let outcome = gets_in(
            &seeds([far, node(lost, near, NEAR), far]),
            ms(1050) + 3 * FAR,
        );
        assert_eq!(outcome.handshakes_begun(), 2);
    }
}

#[test]
fn a_balancer_that_leads_to_bad_nodes_is_dialled_again() {
    let bad = fates(Means::Stream)
        .into_iter()
        .filter(|it| *it != Fate::Sound);
    // Where UDP is blocked, the beacon stays silent.
    for (bad, named) in bad.flat_map(|it| [(it, 0), (it, 6)]) {
        // Two pleas that are swallowed take most of a try.
        let tries = 1 + u32::from(bad == Fate::Lost(Step::Plea));
        for (times, within) in [(1, ms(1400)), (2, tries * FIRST_TRY)] {
            let mut network = with_beacon(1, &vec![GONE; named]);
            (network.nodes[0], network.balanced) = (WITHOUT_UDP, vec![bad; times]);
            gets_in(
                &network,
                within + ms(1000) * u32::from(named > 0 && times == 1),
            );
        }
    }
}

#[test]
fn a_near_node_is_found_behind_far_ones_with_one_handshake() {
    for near in [SOUND, WITHOUT_UDP] {
        let far = Node {
            round_trip: FAR,
            ..near
        };
        let outcome = gets_in(&seeds([far, far, far, near]), ms(65));
        assert_eq!(outcome.handshakes_begun(), 1);
    }
    assert_eq!(gets_in(&seeds([SOUND; 9]), ms(10)).acts.len(), 3 + 2);
}

#[test]
fn a_client_that_no_answer_pleases_soon_shakes_hands_rarely() {
    for fate in [Fate::Broken(Step::Handshake), Fate::Broken(Step::Plea)] {
        let outcome = seeds([node(fate, fate, NEAR); 200]).run(ms(600_000));
        assert!(
            (200..500).contains(&outcome.handshakes()),
            "{}",
            outcome.handshakes()
        );
    }
}

#[test]
fn a_login_that_nobody_answers_probes_rarely_until_a_node_does() {
    let full = node(Fate::Says(Fitness::Full), Fate::Lost(Step::Reach), NEAR);
    for silent in [GONE, full] {
        let mut network = with_beacon(0, &[silent; 6]);
        network.seeds = 3;
        for seed in 0..20 {
            network.seed = seed;
            let outcome = network.run(ms(60_000));
            let end = outcome
                .acts
                .iter()
                .find(|it| it.1 == Act::GiveUp)
                .unwrap()
                .0;
            let [taps, dials] = outcome.reaches(Duration::ZERO..end);
            // Its first try goes to each of the six once.
            assert!(taps == 6 && dials <= 6, "{taps} {dials}");
            let [taps, _] = outcome.reaches(Duration::ZERO..Duration::MAX);
            let [_, dials] = outcome.reaches(ms(1000)..Duration::MAX);
            let is_rare = (15..=40).contains(&taps) && (4..=12).contains(&dials);
            assert!(is_rare, "seed {seed}: {taps} {dials}");
        }
    }
    let mut network = with_beacon(9, &[SOUND; 3]);
    network.cut_for = ms(60_000);
    gets_in(&network, ms(75_000));
    network.nodes[9..].fill(WITHOUT_UDP);
    gets_in(&network, ms(75_000));
}

#[test]
fn a_prompt_handshake_ends_the_back_off_at_once() {
    let refuses = Fate::TurnsAway(Step::Plea);
    let mut network = seeds([node(refuses, refuses, NEAR), GONE, GONE, GONE]);
    network.cut_for = ms(30_000);
    let outcome = network.run(ms(90_000));
    let first = |after, is_it: fn(&Act) -> bool| {
        let mut acts = outcome
            .acts
            .iter()
            .filter(|it| it.0 >= after && is_it(&it.1));
        acts.next().unwrap().0
    };
    let heard = first(network.cut_for, |it| matches!(it, Act::Plead(..)));
    let next_try = first(heard, |it| *it == Act::GiveUp);
    assert_eq!(outcome.reaches(next_try..next_try + ms(100)), [4, 3]);
}

#[test]
fn a_client_hurries_for_silent_nodes_and_not_for_its_own_lag() {
    let bothered = |lag, round_trip| {
        let network = seeds(repeat_n(GONE, 5).chain([Node {
            round_trip,
            ..SOUND
        }]));
        let outcome = gets_in(&Network { lag, ..network }, FIRST_TRY);
        let bothers = |act: &Act| match act {
            Act::Reach { way, .. } => way.means == Means::Stream,
            act => matches!(act, Act::Hurry(_) | Act::AskBeacon),
        };
        outcome.acts.iter().filter(|it| bothers(&it.1)).count()
    };
    assert_eq!(bothered(4 * LAG, NEAR), 0);
    assert!(bothered(Duration::ZERO, FAR) >= 6);
}
