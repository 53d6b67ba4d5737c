//! Every kind of request leaves a record when it is denied, which names what it asked for.
//!
//! The kinds are counted from the frames' decoder and from the OpenAPI file, so a new one fails here until it has a case.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    time::Instant,
};

use kedge_audit::{Event as Audited, Folder};
use kedge_core::{
    derive::DeriveRequest,
    error::Code,
    frames::{Request as Frame, Which},
    named::{Algorithm, KeyChange, KeyOp, KeyUse, KeyUses, Material},
    policy::{Grant, Right, Role},
    query::{Period, Query, Selection, Values},
    revise::Revise,
    write::{self, Action, Condition, WriteId},
};

use super::*;

/// What every case asks for, if it can name anything.
const NAME: &str = "cards";

#[derive(Debug, Clone, Copy, PartialEq)]
enum Cause {
    Revocation,
    /// It allows only other names, and so any request that has none.
    Role,
}

struct Trial {
    port: Port,
    cause: Cause,
    /// By instance, of which each case has its own: the name in its one record.
    expected: BTreeMap<String, Vec<Option<String>>>,
}

impl Trial {
    fn new(cause: Cause) -> Self {
        let mut port = Port::start();
        // So that its lease spares a derive the confirm.
        port.script.unix_ms = u64::MAX / 2;
        let grant = Grant {
            right: Right::Read,
            prefix: "other/".into(),
        };
        let (name, role) = ("narrow".parse().unwrap(), Role([grant].into()));
        port.script
            .change_policy(PolicyChange::Role(caller().app, name, Some(role)));
        Self {
            port,
            cause,
            expected: BTreeMap::new(),
        }
    }

    fn begin(&mut self, instance: String, name: Option<&str>) {
        let access = match self.cause {
            Cause::Role => "role=narrow",
            Cause::Revocation => {
                let revocation = PolicyChange::RevokeInstance(caller().app, instance.clone());
                self.port.script.change_policy(revocation);
                "write"
            }
        };
        self.port.script.commit();
        self.port.script.confirm();
        self.port.credential = issue_as(
            &self.port.ca,
            &format!("kedge://pay/{instance}/{access}"),
            1,
        );
        self.expected.insert(instance, vec![name.map(String::from)]);
    }

    fn judge(self) {
        let deadline = Instant::now() + PATIENCE;
        while self.recorded().len() < self.expected.len() && Instant::now() < deadline {
            thread::sleep(Duration::from_millis(100));
        }
        assert_eq!(self.recorded(), self.expected, "{:?}", self.cause);
    }

    fn recorded(&self) -> BTreeMap<String, Vec<Option<String>>> {
        let (gate, mut folder) = (self.port.script.node.gate(), Folder::default());
        folder.add(self.port.audit.path()).unwrap();
        let mut found = BTreeMap::<_, Vec<_>>::new();
        let read = folder.read(gate.node, &gate.audit_keys(), &[], |entry| {
            let event = entry.record.event;
            if let Audited::Denied { .. }
            | Audited::Get {
                version: Err(Code::Forbidden),
                ..
            }
            | Audited::Put {
                version: Err(Code::Forbidden),
                ..
            }
            | Audited::Delete {
                version: Err(Code::Forbidden),
                ..
            }
            | Audited::KeyChanged {
                version: Err(Code::Forbidden),
                ..
            }
            | Audited::KeyUsed {
                version: Err(Code::Forbidden),
                ..
            } = event
            {
                let names = found.entry(entry.record.instance.to_owned()).or_default();
                names.push(event.name().map(String::from));
            }
        });
        read.unwrap();
        found
    }
}

fn queries() -> Vec<Query> {
    let (name, after) = (|| NAME.to_owned(), None::<String>);
    let uses = vec![KeyUse::new(KeyOp::Encrypt, NAME, "", "")];
    vec![
        Query::History {
            name: name(),
            values: Values::All,
        },
        Query::Names {
            prefix: name(),
            after: after.clone(),
        },
        Query::Settings,
        Query::Secrets(Selection::names([NAME])),
        Query::Secrets(Selection::prefix(NAME)),
        Query::Secrets(Selection::default()),
        Query::Batched(Selection::prefix(NAME), 0),
        Query::Changed(Selection::prefix(NAME), (0, 0)),
        Query::Key(name()),
        Query::Keys {
            prefix: name(),
            after,
        },
        Query::KeyLabels(name()),
        Query::KeyState(name()),
        Query::Binned {
            prefix: name(),
            after: None,
        },
        Query::DoomedKeys {
            prefix: name(),
            after: None,
        },
        Query::Aliases {
            prefix: name(),
            after: None,
        },
        Query::Use(KeyUses { uses, seen: (0, 0) }),
        Query::Timeline(Period {
            prefix: name(),
            after_s: 0,
            after: None,
            needs_all: false,
            with_pasts: false,
            clock_s: 0,
        }),
    ]
}

fn actions() -> Vec<Action> {
    vec![
        Action::put(""),
        Action::Delete,
        Action::Revise(Revise::Purge),
        Action::Batch(vec![write::Part::put(NAME, "")]),
        Action::Key(KeyChange::Rotate),
        Action::ImportKey(Box::new(Material::new(Algorithm::Hmac, &[7; 32]).into())),
        Action::LabelKey {
            labels: "x".into(),
            unchanged_since: 0,
            creates: None,
        },
    ]
}

fn all_frames() -> Vec<Frame<'static>> {
    let derive = DeriveRequest {
        path: NAME,
        context: "",
        length: 32,
        generation: 0,
    };
    let (nonce, prefix) = (Nonce::default(), NAME);
    let get = Frame::Get {
        name: NAME,
        which: Which::Current,
    };
    let mut all = vec![
        Frame::Derive(derive),
        Frame::Batch(vec![derive; 2]),
        Frame::Lease {
            nonce,
            roster: None,
            signer: None,
            seen: None,
        },
        get.clone().dated(|| 1000),
        get,
        Frame::List {
            prefix,
            after: None,
            limit: 1,
        },
        Frame::Watch {
            prefix,
            after: None,
        },
        Frame::Cancel,
        Frame::clock(1000),
        Frame::Status,
        Frame::Ping,
    ];
    all.extend(queries().into_iter().map(Frame::Query));
    all.extend(actions().into_iter().map(|action| Frame::Write {
        id: WriteId {
            may_be_repeated: false,
            series: None,
            call: None,
            birth: 0,
            nonce,
        },
        write: match action {
            Action::Batch(parts) => write::Write::batch(parts),
            action => write::Write::new(NAME, action, Condition::Always),
        },
    }));
    all
}

/// Serde lists an enum's variants when it is asked for one that it lacks.
macro_rules! assert_has_every_variant {
    ($cases:expr, $kind:ty) => {
        let complaint = serde_json::from_str::<$kind>(r#""?""#)
            .err()
            .unwrap()
            .to_string();
        let variants = complaint.matches('`').count() / 2 - 1;
        let covered = HashSet::<_>::from_iter($cases.iter().map(std::mem::discriminant::<$kind>));
        assert_eq!(covered.len(), variants, "{complaint}");
    };
}

#[test]
fn every_kind_of_frame_is_recorded_by_name_when_it_is_denied() {
    assert_has_every_variant!(all_frames(), Frame);
    assert_has_every_variant!(queries(), Query);
    assert_has_every_variant!(actions(), Action);
    for cause in [Cause::Revocation, Cause::Role] {
        let mut trial = Trial::new(cause);
        for (number, frame) in all_frames().into_iter().enumerate() {
            let has_name = wire::encode(&frame)
                .windows(NAME.len())
                .any(|it| it == NAME.as_bytes());
            // A cancel gets no answer, and so no denial.
            if !matches!(frame, Frame::Cancel | Frame::Clock { .. })
                && (has_name || cause == Cause::Revocation)
            {
                trial.begin(format!("frame-{number}"), has_name.then_some(NAME));
                let error = trial.port.ask_framed(frame);
                assert!(
                    error.as_ref().is_none_or(|it| it.code == Code::Forbidden),
                    "{number}: {error:?}"
                );
            }
        }
        trial.judge();
    }
}

#[test]
fn a_list_of_kept_deletes_is_recorded() {
    let mut port = Port::start();
    let (prefix, after) = (NAME.into(), None);
    assert!(
        port.ask_framed(Frame::Query(Query::Binned { prefix, after }))
            .is_none()
    );
    let (gate, deadline) = (port.script.node.gate(), Instant::now() + PATIENCE);
    let mut is_recorded = false;
    while !is_recorded {
        assert!(Instant::now() < deadline, "it has no record");
        thread::sleep(Duration::from_millis(100));
        let mut folder = Folder::default();
        folder.add(port.audit.path()).unwrap();
        let read = folder.read(gate.node, &gate.audit_keys(), &[], |it| {
            is_recorded |= it.record.event == Audited::List { prefix: NAME }
        });
        read.unwrap();
    }
}

#[test]
fn every_operation_of_http_is_recorded_by_name_when_it_is_denied() {
    let (derive, encrypt) = (
        r#"{"path": "cards"}"#,
        r#"{"op": "encrypt", "key": "cards", "data": ""}"#,
    );
    let [derives, uses] = [derive, encrypt].map(|it| format!(r#"{{"requests": [{it}, {it}]}}"#));
    let cases = BTreeMap::from([
        ("derive", ("POST /v1/derive", derive)),
        ("deriveBatch", ("POST /v1/derive/batch", &derives)),
        ("readSecrets", ("POST /v1/read", r#"{"names": ["cards"]}"#)),
        (
            "writeSecrets",
            (
                "POST /v1/write",
                r#"{"writes": [{"name": "cards", "value": ""}]}"#,
            ),
        ),
        ("listSecrets", ("GET /v1/secrets?prefix=cards", "")),
        ("getSecret", ("GET /v1/secrets/cards", "")),
        ("putSecret", ("PUT /v1/secrets/cards", "")),
        ("deleteSecret", ("DELETE /v1/secrets/cards", "")),
        ("getHistory", ("GET /v1/history/cards", "")),
        ("listKeys", ("GET /v1/keys?prefix=cards", "")),
        ("describeKey", ("GET /v1/keys/cards", "")),
        (
            "changeKey",
            ("POST /v1/keys/cards", r#"{"action": "rotate"}"#),
        ),
        ("getJwks", ("GET /v1/jwks/cards", "")),
        ("useKey", ("POST /v1/use", encrypt)),
        ("useKeys", ("POST /v1/use/batch", &uses)),
        ("watch", ("GET /v1/watch?prefix=cards", "")),
        ("status", ("GET /v1/status", "")),
    ]);
    let documented = include_str!("../../../../docs/reference/openapi.yaml").lines();
    let documented = documented.filter_map(|it| it.trim().strip_prefix("operationId: "));
    assert_eq!(
        BTreeSet::from_iter(documented),
        cases.keys().copied().collect()
    );

    for cause in [Cause::Revocation, Cause::Role] {
        let mut trial = Trial::new(cause);
        for (operation, (request, body)) in &cases {
            let has_name = request.contains(NAME) || body.contains(NAME);
            if has_name || cause == Cause::Revocation {
                trial.begin(operation.to_lowercase(), has_name.then_some(NAME));
                let mut lines = trial.port.ask_with(request, "", body);
                trial.port.while_confirming(|| lines.next().unwrap());
            }
        }
        trial.judge();
    }
}

#[test]
fn a_watch_that_loses_its_right_is_recorded() {
    let mut trial = Trial::new(Cause::Revocation);
    let mut lines = trial.port.ask("GET /v1/watch?prefix=cards");
    assert!(
        trial
            .port
            .while_confirming(|| lines.any(|it| it == "event: heartbeat"))
    );
    trial.begin(caller().instance, Some(NAME));
    trial
        .port
        .front
        .applied(&script::block(trial.port.script.header.clone()));
    assert!(
        trial
            .port
            .while_confirming(|| lines.any(|it| it == "event: error"))
    );
    trial.judge();
}

#[test]
fn a_read_that_one_name_fails_calls_no_other_forbidden() {
    let mut trial = Trial::new(Cause::Role);
    trial.begin("reader".into(), Some(NAME));
    let body = format!(r#"{{"names": ["other/a", "{NAME}"]}}"#);
    let mut answer = trial.port.ask_with("POST /v1/read", "", &body);
    let status = trial.port.while_confirming(|| answer.next().unwrap());
    assert_eq!(status, "HTTP/1.1 403 Forbidden");
    trial.judge();
}
