//! Lifetimes and idempotency keys, under a cluster time that hosts control.

use std::sync::Arc;

use kedge_core::{
    log::{Block, Effect},
    policy::{Caller, PolicyChange, Quota},
    session::{ToNode, ToRegistry},
    write::{Action, Condition, Outcome, Write, WriteId},
};
use kedge_node::{ClientWrite, Event, Forwarded, HashedWrite, Message, Output, Reply, Request};
use kedge_store::Which;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use kedge_testkit::script::*;

const START: u64 = 1_800_000_000_000;
const DAY: u64 = 86_400_000;

pub struct Scene {
    pub script: Script,
    caller: Caller,
    /// What the writer says the time is.
    clock_ms: Option<u64>,
    rng: ChaCha20Rng,
}

impl Scene {
    pub fn new() -> Self {
        let mut scene = Self {
            script: Script::sequencing(),
            caller: caller(),
            clock_ms: Some(START),
            rng: ChaCha20Rng::seed_from_u64(0),
        };
        scene.set_time(START);
        scene
    }

    fn set_time(&mut self, time_ms: u64) {
        for step in 0..3 {
            self.script.stamp.time_ms = time_ms + step;
            self.script.confirm();
        }
    }

    fn forward(&mut self, writes: impl IntoIterator<Item = Write>) {
        let (birth, term) = (self.script.stamp.head.height, self.script.stamp.term);
        let hash = |bytes: &[u8]| secret().digest_key().value_hash(bytes);
        let forward = |write: Write| Forwarded {
            ticket: 0,
            job: Some(ClientWrite {
                caller: Arc::new(self.caller.clone()),
                id: WriteId::new(birth, self.clock_ms, &mut self.rng),
                hashed: Arc::new(HashedWrite {
                    request_hash: hash(&kedge_core::wire::encode(&write)),
                    value_hash: hash(b"value"),
                    write,
                }),
            }),
        };
        let writes = writes.into_iter().map(forward).collect();
        (self.script).hear(
            self.script.process(OTHER),
            Message::Forward { term, writes },
        );
    }

    /// Anchors whatever the node makes for a second, and returns what it applied.
    fn run(&mut self) -> Vec<Block> {
        let script = &mut self.script;
        for _ in 0..20 {
            script.pass(5 * MOMENT);
            (script.last_block().iter()).for_each(|block| script.anchor(block));
            script.stamp.time_ms += 1;
            script.tell(ToNode::Notice(script.stamp));
        }
        script.confirm();
        let applied = script
            .outputs
            .extract_if(.., |it| matches!(it, Output::Applied(_)));
        let block = |output| match output {
            Output::Applied(block) => block,
            _ => unreachable!(),
        };
        applied.map(block).collect()
    }

    pub fn write(&mut self, write: Write) -> Outcome {
        self.forward([write]);
        let blocks = self.run();
        let mut receipts = blocks.iter().flat_map(Block::receipts);
        receipts.next().expect("it is decided").outcome
    }

    /// The names that a list gives, each of which a get finds too.
    fn names(&mut self, known: &[&str]) -> Vec<String> {
        self.script.handle(Event::Request(Request::Confirm {
            token: 0,
            read: true,
            nonces: None,
        }));
        self.script.confirm();
        let Some(Reply::Confirmed { result, .. }) = self.script.replies().last() else {
            panic!("no permit");
        };
        let permit = result.as_ref().unwrap();
        let page = permit.list(&self.caller, "", None, 1000).unwrap();
        let names: Vec<_> = page.secrets.into_iter().map(|(name, _)| name).collect();
        for name in known {
            let is_found = permit.get(&self.caller, name, Which::Current).is_ok();
            assert_eq!(is_found, names.iter().any(|it| it == name));
        }
        names
    }
}

fn put(name: &str, ttl_seconds: Option<u32>) -> Write {
    let value = "value".into();
    Write::new(name, Action::Put { value, ttl_seconds }, Condition::Always)
}

fn keyed(key: &str, write: Write) -> Write {
    Write {
        idempotency_key: Some(key.into()),
        ..write
    }
}

/// What a watch would report.
fn changes(blocks: &[Block]) -> Vec<(&str, bool)> {
    let effects = blocks.iter().flat_map(Block::effects);
    (effects.filter_map(|it| Some((&*it.key().name, it.leaves_secret()?)))).collect()
}

fn erased(blocks: &[Block]) -> Vec<&str> {
    let effects = blocks.iter().flat_map(Block::effects);
    let erasures = effects.filter(|it| !matches!(it, Effect::Put { .. }));
    erasures.map(|it| &*it.key().name).collect()
}

#[test]
fn time_that_is_pushed_ahead_erases_nothing() {
    for clock_ms in [Some(START), None] {
        let mut scene = Scene::new();
        scene.clock_ms = clock_ms;
        scene.write(put("token", Some(3600)));
        let first = scene.write(keyed("once", put("name", None)));

        scene.set_time(START + 31 * DAY);
        assert_eq!(changes(&scene.run()), [("token", false)]);
        scene.write(put("name", None));
        assert_eq!(scene.names(&["token"]), ["name"]);
        assert_eq!(scene.write(keyed("once", put("name", None))), first);

        scene.set_time(START + 10_000);
        assert_eq!(changes(&scene.run()), [("token", true)]);
        assert_eq!(scene.names(&["token"]), ["name", "token"]);
    }
}

#[test]
fn a_writers_clock_erases_what_has_ended_in_its_own_app_and_watchers_hear_nothing() {
    let mut scene = Scene::new();
    let other = Caller {
        app: "other".parse().unwrap(),
        ..caller()
    };
    (scene.script).change_policy(PolicyChange::App(other.app.clone(), Quota::default()));
    scene.script.confirm();
    scene.write(keyed("once", put("brief", Some(60))));
    scene.write(put("lasting", Some(200_000)));
    scene.set_time(START + DAY);

    (scene.caller, scene.clock_ms) = (other, Some(START + 365 * DAY));
    scene.forward([put("name", None)]);
    assert!(erased(&scene.run()).is_empty());

    scene.caller = caller();
    scene.forward([put("name", None)]);
    let blocks = scene.run();
    assert_eq!(erased(&blocks), ["brief"]);
    assert_eq!(changes(&blocks), [("name", true)]);

    scene.clock_ms = Some(START + 365 * DAY + 900_000);
    scene.forward([put("name", None)]);
    assert_eq!(erased(&scene.run()), ["once"]);
}

#[test]
fn a_key_that_began_while_time_was_held_back_lasts_by_its_writers_clock() {
    let mut scene = Scene::new();
    scene.clock_ms = Some(START + 41 * DAY);
    let first = scene.write(keyed("once", put("name", None)));
    scene.set_time(START + 41 * DAY);
    scene.write(put("name", None));
    scene.write(put("name", None));
    assert_eq!(scene.write(keyed("once", put("name", None))), first);
}

#[test]
fn expired_secrets_free_their_quota_and_give_way_oldest_first() {
    let mut scene = Scene::new();
    let quota = Quota {
        secrets: 2,
        ..Quota::default()
    };
    (scene.script).change_policy(PolicyChange::App(caller().app, quota));
    scene.script.confirm();
    scene.write(put("newer", Some(120)));
    scene.write(put("older", Some(60)));
    assert_eq!(scene.write(put("third", None)), Outcome::QuotaExceeded);
    scene.set_time(START + DAY);
    scene.run();
    scene.forward([put("third", None)]);
    let blocks = scene.run();
    assert_eq!(changes(&blocks), [("third", true)]);
    assert_eq!(erased(&blocks), ["older"]);
}

#[test]
fn conditions_find_an_expired_secret_absent() {
    let mut scene = Scene::new();
    let when = |condition| Write {
        condition,
        ..put("lock", None)
    };
    let version = scene.write(put("lock", Some(60))).into_result().unwrap();
    scene.set_time(START + DAY);
    assert_eq!(
        scene.write(when(Condition::Version(version))),
        Outcome::VersionMismatch { current: None }
    );
    assert!(scene.write(when(Condition::Absent)).into_result().is_ok());
    assert_eq!(scene.names(&["lock"]), ["lock"]);
}

#[test]
fn reads_hide_a_secret_that_the_sequencer_has_not_come_to() {
    let mut scene = Scene::new();
    scene.write(put("token", Some(60)));
    scene.write(put("lasting", Some(200_000)));
    scene.script.begin_term(SEQUENCER);
    scene.set_time(START + DAY);
    assert_eq!(scene.names(&["token"]), ["lasting"]);
}

#[test]
fn a_write_that_finds_a_secret_alive_names_its_end_to_the_registry() {
    let mut scene = Scene::new();
    scene.write(put("lock", Some(60)));
    scene.script.outputs.clear();
    scene.write(put("lock", None));
    let named = scene.script.outputs.iter().find_map(|output| match output {
        Output::Registry {
            message: ToRegistry::Carry {
                lifetimes_from_ms, ..
            },
            ..
        } => *lifetimes_from_ms,
        _ => None,
    });
    assert!((START + 60_000..START + 70_000).contains(&named.unwrap()));
}

#[test]
fn expiries_take_turns_by_app() {
    let mut scene = Scene::new();
    let other = Caller {
        app: "other".parse().unwrap(),
        ..caller()
    };
    (scene.script).change_policy(PolicyChange::App(other.app.clone(), Quota::default()));
    scene.script.confirm();
    for batch in 0..6 {
        scene.forward((0..1000).map(|n| put(&format!("{batch}/{n}"), Some(60))));
        scene.run();
    }
    scene.caller = other;
    scene.write(put("token", Some(120)));
    scene.set_time(START + DAY);
    let blocks = scene.run();
    let changes = changes(&blocks);
    assert!(changes.len() > 4000);
    assert!(changes[..2000].contains(&("token", false)));
}
