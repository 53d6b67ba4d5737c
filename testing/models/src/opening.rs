//! A session that opens in datagrams: hello, welcome and finish, beside a forger who has a certificate of its own.
//!
//! TLS is taken as sound: a finish fits only the handshake whose welcome its author has seen. The forger sees and repeats
//! all that the client sends and gets, and sends from any address. It hears nothing that goes to the victim.

use stateright::{Model, Property};

use crate::{Case, Rules, set::Set};

const REFLECTION: &str = "the victim gets no more bytes than came in its name";
const ONCE: &str = "the client's request is charged once at most";
const BOUNDED: &str = "forged hellos cause few handshakes in a lifetime";
const ROOM: &str = "no address holds every place";
const LISTED: &str = "only a process that the lease lists can read a request";
const THROUGH_A_FLOOD: &str = "the client is answered while forged hellos hold their places";
const LONG: &str = "the client is answered after a welcome that is longer than its hello";

const IDS: u8 = 3;
const CLIENTS_ID: u8 = 0;
const PLACES: usize = 3;
const MOST_UNPROVEN: usize = 1;
const HELLO_BYTES: i8 = 2;
const LONG_WELCOME_BYTES: i8 = 3;
/// More than all hellos together.
const ANSWER_BYTES: i8 = 20;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    WithinCredit,
    PlaceHasAddress,
    TokenNamesAddress,
    FinishNeedsToken,
    FailuresKeepPlaces,
    FewUnproven,
    LeaveAsManyFree,
    FreshHandshakes,
    FinishOnce,
    RequestsInTheFinish,
    OnlyListed,
}

#[derive(Clone)]
pub struct Opening {
    rules: Rules<Rule>,
    hellos: u8,
    /// A missing rule may break another invariant sooner.
    only: Option<&'static str>,
}

pub fn cases() -> Vec<Case> {
    let needs = |rule, invariant| {
        Case::needs("opening", rule, invariant, |rules| Opening {
            rules,
            hellos: 5,
            only: Some(invariant),
        })
    };
    let safe = |name, hellos| {
        let (rules, only) = (Rules::all(), None);
        let model = Opening {
            rules,
            hellos,
            only,
        };
        Case::safe(name, model, &[THROUGH_A_FLOOD, LONG])
    };
    vec![
        safe("opening/four-hellos", 4),
        safe("opening/six-hellos", 6).large(),
        needs(Rule::WithinCredit, REFLECTION),
        needs(Rule::PlaceHasAddress, REFLECTION),
        needs(Rule::TokenNamesAddress, BOUNDED),
        needs(Rule::FinishNeedsToken, BOUNDED),
        needs(Rule::FailuresKeepPlaces, BOUNDED),
        needs(Rule::FewUnproven, BOUNDED),
        needs(Rule::LeaveAsManyFree, ROOM),
        needs(Rule::FreshHandshakes, ONCE),
        needs(Rule::FinishOnce, ONCE),
        needs(Rule::RequestsInTheFinish, ONCE),
        needs(Rule::OnlyListed, LISTED),
    ]
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Address {
    Client,
    Forger,
    Victim,
}

/// Whom a datagram claims to be from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Visitor(u8, Address);

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Stage {
    AtWork,
    Failed,
    Welcomed { handshake: u8 },
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Place {
    visitor: Visitor,
    is_proven: bool,
    credit: i8,
    stage: Stage,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Author {
    Client,
    Forger,
    /// TLS refuses it.
    Nobody,
}

#[derive(Clone, Default, PartialEq, Hash)]
pub struct State {
    welcome_bytes: i8,
    /// In their visitors' order.
    places: Vec<Place>,
    hellos: u8,
    handshakes: u8,
    /// The visitors whose tokens have been heard, and the handshakes whose welcomes have.
    tokens: Set,
    welcomes: Set,
    /// The one for which the client has made its finish.
    finished: Option<u8>,
    /// The client's lease has stopped listing this node, which is broken.
    is_unlisted: bool,
    has_leaked: bool,
    charged: u8,
    /// What came in the victim's name, less what it got.
    victims_balance: i8,
    forged_handshakes: usize,
    was_flooded: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Hello {
        from: Visitor,
        has_token: bool,
    },
    Welcome(Visitor),
    Fail(Visitor),
    ClientFinishes {
        handshake: u8,
    },
    Finish {
        from: Visitor,
        author: Author,
    },
    /// A lifetime passes, or the host moves the clock, or the node restarts.
    Expire,
    Unlist,
}

impl Visitor {
    fn all() -> impl Iterator<Item = Self> {
        let addresses = [Address::Client, Address::Forger, Address::Victim];
        (0..IDS).flat_map(move |id| addresses.map(|address| Self(id, address)))
    }

    fn number(self) -> u8 {
        self.0 + IDS * self.1 as u8
    }
}

impl State {
    fn send(&mut self, to: Visitor, bytes: i8, handshake: Option<u8>) {
        if to.1 == Address::Victim {
            self.victims_balance -= bytes;
        } else {
            self.tokens = self.tokens.with(to.number());
            self.welcomes = self.welcomes.union(Set::from_iter(handshake));
        }
    }

    fn held_by(&self, address: Address) -> usize {
        let held = self.places.iter().filter(|it| it.visitor.1 == address);
        held.count()
    }

    fn charge_client(&mut self) {
        self.charged += 1;
        self.was_flooded |= self.held_by(Address::Victim) >= MOST_UNPROVEN;
    }
}

impl Opening {
    fn has_token(&self, state: &State, visitor: Visitor) -> bool {
        let serves = |it: &Visitor| {
            it.0 == visitor.0 && (it.1 == visitor.1 || !self.rules.on(Rule::TokenNamesAddress))
        };
        (Visitor::all().filter(serves)).any(|it| state.tokens.has(it.number()))
    }

    fn place_of(&self, state: &State, Visitor(id, address): Visitor) -> Option<usize> {
        state.places.iter().position(|it| {
            it.visitor.0 == id && (it.visitor.1 == address || !self.rules.on(Rule::PlaceHasAddress))
        })
    }

    fn hear_hello(&self, state: &mut State, from: Visitor, is_proven: bool) {
        state.hellos += 1;
        state.victims_balance += HELLO_BYTES * i8::from(from.1 == Address::Victim);
        if let Some(place) = self.place_of(state, from) {
            state.places[place].credit += HELLO_BYTES;
            return self.reply(state, place, from);
        }
        let unproven = state.places.iter().filter(|it| !it.is_proven).count();
        let held = state.held_by(from.1) * usize::from(self.rules.on(Rule::LeaveAsManyFree));
        let is_flooded = unproven >= MOST_UNPROVEN && self.rules.on(Rule::FewUnproven);
        if (is_flooded && !is_proven) || held >= PLACES - state.places.len() {
            return state.send(from, 0, None);
        }
        state.forged_handshakes += usize::from(from.1 == Address::Victim);
        state.places.push(Place {
            visitor: from,
            is_proven,
            credit: HELLO_BYTES,
            stage: Stage::AtWork,
        });
        state.places.sort_by_key(|it| it.visitor);
        // The rival design, without a memory of openings.
        if !self.rules.on(Rule::RequestsInTheFinish) && from.0 == CLIENTS_ID {
            state.charge_client();
        }
    }

    fn reply(&self, state: &mut State, place: usize, to: Visitor) {
        let (bytes, place) = (state.welcome_bytes, &mut state.places[place]);
        let Stage::Welcomed { handshake } = place.stage else {
            return;
        };
        if place.credit < bytes && self.rules.on(Rule::WithinCredit) {
            return state.send(to, 0, None);
        }
        place.credit -= bytes;
        state.send(to, bytes, Some(handshake));
    }

    fn hear_finish(&self, state: &mut State, from: Visitor, author: Author) -> Option<()> {
        let place = self.place_of(state, from)?;
        let Stage::Welcomed { handshake } = state.places[place].stage else {
            return None;
        };
        match author {
            Author::Client if state.finished == Some(handshake) => state.charge_client(),
            Author::Forger if state.welcomes.has(handshake) => state.send(from, ANSWER_BYTES, None),
            Author::Client | Author::Forger => return None,
            Author::Nobody => {}
        }
        if self.rules.on(Rule::FinishOnce) {
            state.places.remove(place);
        }
        Some(())
    }
}

impl Model for Opening {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let with = |welcome_bytes| State {
            welcome_bytes,
            ..State::default()
        };
        [HELLO_BYTES, LONG_WELCOME_BYTES].map(with).into()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for from in Visitor::all() {
            let may_prove = self.has_token(state, from);
            if state.hellos < self.hellos {
                actions
                    .extend([false, may_prove].map(|has_token| Action::Hello { from, has_token }));
            }
            if may_prove || !self.rules.on(Rule::FinishNeedsToken) {
                let authors = [Author::Client, Author::Forger, Author::Nobody];
                actions.extend(authors.map(|author| Action::Finish { from, author }));
            }
        }
        for place in state.places.iter().filter(|it| it.stage == Stage::AtWork) {
            actions.extend([Action::Welcome(place.visitor), Action::Fail(place.visitor)]);
        }
        let welcomes = state.welcomes.iter().filter(|_| state.finished.is_none());
        actions.extend(welcomes.map(|handshake| Action::ClientFinishes { handshake }));
        actions.extend([Action::Expire, Action::Unlist]);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Hello { from, has_token } => self.hear_hello(&mut next, from, has_token),
            Action::Welcome(visitor) => {
                let (place, handshake) = (self.place_of(state, visitor)?, state.handshakes);
                next.handshakes += u8::from(self.rules.on(Rule::FreshHandshakes));
                next.places[place].stage = Stage::Welcomed { handshake };
                self.reply(&mut next, place, visitor);
            }
            Action::Fail(visitor) => {
                let place = self.place_of(state, visitor)?;
                next.places[place].stage = Stage::Failed;
                if !self.rules.on(Rule::FailuresKeepPlaces) {
                    next.places.remove(place);
                }
            }
            // It may still ask for a lease, which is neither secret nor charged.
            Action::ClientFinishes { .. }
                if state.is_unlisted && self.rules.on(Rule::OnlyListed) => {}
            Action::ClientFinishes { handshake } => {
                (next.finished, next.has_leaked) = (Some(handshake), state.is_unlisted);
            }
            Action::Finish { from, author } => self.hear_finish(&mut next, from, author)?,
            Action::Expire => (next.places, next.forged_handshakes) = (Vec::new(), 0),
            Action::Unlist => next.is_unlisted = true,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut all = vec![
            Property::always(REFLECTION, |_, state: &State| state.victims_balance >= 0),
            Property::always(ONCE, |_, state: &State| state.charged <= 1),
            Property::always(BOUNDED, |_, state: &State| {
                state.forged_handshakes <= MOST_UNPROVEN
            }),
            Property::always(ROOM, |_, state: &State| {
                Visitor::all().all(|it| state.held_by(it.1) < PLACES)
            }),
            Property::always(LISTED, |_, state: &State| !state.has_leaked),
            Property::sometimes(THROUGH_A_FLOOD, |_, state: &State| state.was_flooded),
            Property::sometimes(LONG, |_, state: &State| {
                state.charged > 0 && state.welcome_bytes > HELLO_BYTES
            }),
        ];
        all.retain(|it| self.only.is_none_or(|only| only == it.name));
        all
    }
}
