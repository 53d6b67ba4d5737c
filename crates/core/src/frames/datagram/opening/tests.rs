use std::net::IpAddr;

use proptest::prelude::*;

use super::{
    lobby::{LIFETIME, MOST_UNPROVEN, PLACES},
    *,
};
use crate::{
    crypto::SecretKey,
    frames::datagram::{Session, Side, reset, session_of},
};

const START: Duration = Duration::ZERO;
const HELLO_BYTES: usize = 1500;

fn lobby() -> Lobby<()> {
    Lobby::new(SecretKey::from_bytes([1; 32]))
}

fn host(number: usize) -> IpAddr {
    (number as u32).to_be_bytes().into()
}

fn bytes(count: usize) -> Vec<u8> {
    (0..count).map(|it| (it % 251) as u8).collect()
}

fn knock(id: usize) -> Knock {
    loaded(Knock::new(id as u64), HELLO_BYTES)
}

fn loaded(mut knock: Knock, flight_bytes: usize) -> Knock {
    assert!(knock.load(bytes(flight_bytes)));
    knock
}

fn send(knock: &Knock, lobby: &mut Lobby<()>, from: IpAddr, now: Duration) -> Option<Heard<()>> {
    let datagrams = knock.datagrams();
    let heard = datagrams.chunks(DATAGRAM_BYTES);
    let mut heard = Vec::from_iter(heard.filter_map(|it| lobby.hear(it, from, now)));
    assert!(heard.len() <= 1);
    heard.pop()
}

fn tell(knock: &mut Knock, datagrams: &[u8]) -> Option<Told> {
    (datagrams.chunks(DATAGRAM_BYTES)).find_map(|it| knock.hear(it))
}

/// Repeats the hello as it is asked to. Returns what it is told at last, and how many round trips that took.
fn greet(knock: &mut Knock, lobby: &mut Lobby<()>, from: IpAddr, welcome: usize) -> (Told, usize) {
    let trip = |trips| {
        let reply = match send(knock, lobby, from, START).unwrap() {
            Heard::Hello(visitor, hello) => {
                assert_eq!(hello, bytes(HELLO_BYTES));
                lobby.welcome(visitor, &bytes(welcome), ())
            }
            Heard::Reply(reply) => reply,
            Heard::Finish(..) | Heard::Tap(_) => panic!("it has sent none"),
        };
        Some((tell(knock, &reply).unwrap(), trips)).filter(|it| it.0 != Told::Repeat)
    };
    (1..10).find_map(trip).unwrap()
}

/// How many of so many forged hellos reach TLS. Each fails there or is welcomed, and is followed by a forged leave and finish.
fn flood(lobby: &mut Lobby<()>, count: usize, now: Duration) -> usize {
    let reaches_tls = |&number: &usize| {
        let (knock, from) = (knock(number), host(1000 + number));
        let Some(Heard::Hello(visitor, _)) = send(&knock, lobby, from, now) else {
            return false;
        };
        if number % 2 == 0 {
            lobby.welcome(visitor, b"welcome", ());
        }
        assert_eq!(lobby.hear(&knock.leave(), from, now), None);
        let finish = Label {
            id: visitor.id,
            token: 0,
        }
        .cut(Flight::Finish, b"tls");
        assert_eq!(lobby.hear(&finish, from, now), None);
        true
    };
    (0..count).filter(reaches_tls).count()
}

#[test]
fn a_datagram_keeps_its_bytes() {
    let label = Label { id: 1, token: 2 };
    let (id, token) = (
        &b"\x01\0\0\0\0\0\0\0\xff\xff\xff\xff"[..],
        b"\x02\0\0\0\0\0\0\0",
    );
    let finish = [id, b"\x02\0\x03\0", token, b"tls"].concat();
    assert_eq!(label.cut(Flight::Finish, b"tls"), finish);
    let again = [id, b"\x03\0\xe8\x03", token].concat();
    assert_eq!(label.again(Duration::from_secs(1)), again);
    let welcome = [id, b"\x01\0\x03\0", token, b"tls"].concat();
    assert_eq!(label.cut(Flight::Welcome, b"tls"), welcome);
    let hello = [id, b"\0\0\x03\0", token, b"tls", &[0; 1173]].concat();
    assert_eq!(label.cut(Flight::Hello, b"tls"), hello);
    assert_eq!(label.tap(), [id, b"\x04\0\0\0", token, &[0; 6]].concat());
    for (fitness, number) in [(Fitness::Well, 0), (Fitness::CutOff, 1), (Fitness::Full, 2)] {
        assert_eq!(
            label.here(fitness),
            [id, &[5, 0, number, 0], token].concat()
        );
    }
    let leave = [id, b"\x06\0\0\0", token].concat();
    assert!(matches!(parse(&leave), Some((_, Content::Leave))));
}

#[test]
fn a_finish_is_taken_once_and_only_from_where_the_welcome_went() {
    let (mut lobby, mut knock) = (lobby(), knock(1));
    let welcomed = greet(&mut knock, &mut lobby, host(1), 2000);
    assert_eq!(welcomed, (Told::Welcome(bytes(2000)), 1));
    let knock = loaded(knock, 3000);
    assert_eq!(send(&knock, &mut lobby, host(2), START), None);
    let finished = Some(Heard::Finish(
        Visitor {
            id: 1,
            address: host(1),
        },
        (),
        bytes(3000),
    ));
    assert_eq!(send(&knock, &mut lobby, host(1), START), finished);
    assert_eq!(send(&knock, &mut lobby, host(1), START), None);
}

#[test]
fn a_lost_welcome_is_sent_again_without_a_second_handshake() {
    let (mut lobby, knock) = (lobby(), knock(1));
    let Some(Heard::Hello(visitor, _)) = send(&knock, &mut lobby, host(1), START) else {
        panic!("the hello is whole");
    };
    let here = Heard::Reply(lobby.here(visitor, Fitness::Well));
    assert_eq!(send(&knock, &mut lobby, host(1), START), Some(here));
    let welcome = lobby.welcome(visitor, &bytes(2000), ());
    let again = send(&knock, &mut lobby, host(1), START);
    assert_eq!(again, Some(Heard::Reply(welcome)));
}

#[test]
fn a_long_welcome_waits_until_the_client_has_sent_as_much() {
    let greet = |welcome| greet(&mut knock(1), &mut lobby(), host(1), welcome);
    assert_eq!(greet(2352), (Told::Welcome(bytes(2352)), 1));
    assert_eq!(greet(2353), (Told::Welcome(bytes(2353)), 2));
    assert_eq!(greet(5000), (Told::Declined, 1));
}

#[test]
fn a_flood_of_forged_hellos_causes_few_handshakes_and_costs_others_one_trip() {
    let mut lobby = lobby();
    assert_eq!(flood(&mut lobby, 3 * PLACES, START), MOST_UNPROVEN);
    let welcomed = greet(&mut knock(1), &mut lobby, host(1), 2000);
    assert_eq!(welcomed, (Told::Welcome(bytes(2000)), 2));
    assert_eq!(flood(&mut lobby, PLACES, LIFETIME / 2), 0);
    assert_eq!(flood(&mut lobby, PLACES, LIFETIME), MOST_UNPROVEN);
}

#[test]
fn openings_that_finish_leave_their_places() {
    let mut lobby = lobby();
    for id in 0..2 * PLACES {
        let mut knock = knock(id);
        assert_eq!(greet(&mut knock, &mut lobby, host(1), 9).1, 1);
        assert!(send(&loaded(knock, 9), &mut lobby, host(1), START).is_some());
    }
}

#[test]
fn openings_that_leave_or_are_put_off_free_their_places() {
    let mut lobby = lobby();
    for id in 0..PLACES {
        let mut knock = knock(id);
        if id % 2 == 0 {
            assert_eq!(greet(&mut knock, &mut lobby, host(1), 9).1, 1);
            assert_eq!(lobby.hear(&knock.leave(), host(1), START), None);
        } else if let Some(Heard::Hello(visitor, _)) = send(&knock, &mut lobby, host(1), START) {
            lobby.put_off(visitor, LIFETIME);
        }
    }
    assert_eq!(flood(&mut lobby, PLACES, START), MOST_UNPROVEN);
}

#[test]
fn a_tap_gets_fewer_bytes_and_a_token_that_passes_a_flood() {
    let (mut lobby, mut knock) = (lobby(), knock(1));
    flood(&mut lobby, PLACES, START);
    let Some(Heard::Tap(visitor)) = lobby.hear(&knock.tap(), host(1), START) else {
        panic!("it is a tap");
    };
    for fitness in Fitness::ALL {
        let here = lobby.here(visitor, fitness);
        assert!(here.len() <= HEADER_BYTES);
        assert_eq!(knock.hear(&here), Some(Told::Here(fitness)));
    }
    assert_eq!(greet(&mut knock, &mut lobby, host(1), 2000).1, 1);
}

#[test]
fn one_address_that_never_finishes_leaves_half_the_places() {
    let mut lobby = lobby();
    let mut welcomed = |from| {
        let told = (0..PLACES).map(|id| greet(&mut knock(id), &mut lobby, host(from), 9).0);
        told.take_while(|it| !matches!(it, Told::Wait(_))).count()
    };
    assert_eq!([1, 2].map(&mut welcomed), [PLACES / 2, PLACES / 4]);
}

#[test]
fn a_node_without_openings_declines_and_no_session_opens_one() {
    let mut knock = knock(7);
    let hello = &mut knock.datagrams()[..DATAGRAM_BYTES];
    assert!(is_opening(hello));
    assert_eq!(knock.hear(&reset(8)), None);
    let answer = reset(session_of(hello).unwrap());
    assert_eq!(knock.hear(&answer), Some(Told::Declined));
    assert_eq!(session_of(&knock.tap()), session_of(hello));
    assert!(Session::new(&[1; _], Side::Node).open(hello).is_err());
}

#[test]
fn a_client_repeats_its_hello_only_a_few_times_when_asked() {
    let (mut knock, again) = (knock(1), Label { id: 1, token: 2 }.again(START));
    let told = [(); 4].map(|()| knock.hear(&again).unwrap());
    assert_eq!(
        told,
        [Told::Repeat, Told::Repeat, Told::Repeat, Told::Declined]
    );
}

proptest! {
    #[test]
    fn pieces_come_in_any_order_and_any_number_of_times(
        length in 1..=16 * PIECE_BYTES,
        order in prop::collection::vec(0..16usize, 0..80),
    ) {
        let datagrams = Label { id: 1, token: 2 }.cut(Flight::Finish, &bytes(length));
        let datagrams = Vec::from_iter(datagrams.chunks(DATAGRAM_BYTES));
        let (mut gathering, mut places) = (Gathering::default(), std::collections::BTreeSet::new());
        for place in order.into_iter().chain(0..16).map(|it| it % datagrams.len()) {
            let Some((_, Content::Piece(piece))) = parse(datagrams[place]) else {
                panic!("it was cut here");
            };
            places.insert(place);
            let whole = (places.len() == datagrams.len()).then(|| bytes(length));
            prop_assert_eq!(gathering.add(&piece), whole.clone());
            if whole.is_some() {
                break;
            }
        }
    }
}
