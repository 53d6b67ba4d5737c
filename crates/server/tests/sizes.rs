//! The largest of what is stored or sent, under the documented limits, against what must take it.
//! `docs/internals/storage.md` lists them all, with the tests of the others.

use std::sync::Arc;

use kedge_core::{
    carry::MAX_CARRIED_BYTES,
    custody::{CustodyChange, Duty},
    format::Format,
    frames::{self, Listed, Page, Reply, ReplyFrame},
    ids::{AppName, Hash, PublicKey},
    limits::{MAX_ANSWER_BYTES, MAX_BATCH, MAX_NAME_BYTES, MAX_PAGE, MAX_VALUE_BYTES},
    policy::{
        ClientCa, ClientId, Expiry, Moment, PolicyChange, Quota, Scope, Standing, Subject,
        UriScheme,
    },
    query::{Found, History, Kept, Named, Secrets},
    revise::MAX_KEPT,
    trust::TrustRoot,
    view::View,
    wire,
};

const MIB: usize = 1 << 20;
/// The registry bounds these by their bytes: roles and shares, and 5,000 slots with two addresses each.
const BESIDES_IN_A_VIEW: usize = 8 * MIB + 5000 * 1024;
/// Recent orders, audit heads, withdrawals and the like.
const BESIDES_IN_THE_STATE: usize = 16 * MIB;

/// 100,000 revoked apps with the longest names, each with a certifier and 20 revoked clients, and 64 CAs.
fn largest_view() -> usize {
    let mut view = View::first(&TrustRoot::empty(Format::NEWEST));
    let (policy, at) = (Arc::make_mut(&mut view.policy), Moment::of(u64::MAX));
    let quota = Quota {
        secrets: u64::MAX,
        bytes: u64::MAX,
        versions: MAX_KEPT,
        min_destroy_wait_s: kedge_core::policy::LeastWait(u32::MAX),
        keep_deleted_s: u32::MAX,
    };
    for number in 0..100_000 {
        let app: AppName = format!("a{number:062}").parse().unwrap();
        let key = PublicKey(Hash::of_bytes(app.as_str().as_bytes()).0);
        let clients = Vec::from_iter((0..20).map(|it| ClientId::of(&it.to_string())));
        let duties = [Duty::Certify(app.clone())].into();
        let changes = [
            PolicyChange::App(app.clone(), quota),
            PolicyChange::Clients(Scope::App(app.id()), clients, at, Some(Expiry::NEVER), None),
            PolicyChange::Custody(CustodyChange::Grant(key, duties)),
            PolicyChange::Standing(Subject::App(app), Standing { at, revoked: true }),
        ];
        changes.into_iter().for_each(|it| policy.apply(it));
    }
    for number in 0..64 {
        let ca = ClientCa::new(vec![number; 64 << 10], UriScheme::Native);
        policy.apply(PolicyChange::AddClientCa(ca));
    }
    wire::encode(&view).len() + BESIDES_IN_A_VIEW
}

#[test]
fn the_registrys_state_fits_a_link_while_a_recovery_keeps_its_view_twice() {
    let view = largest_view();
    let state = 2 * view + MAX_CARRIED_BYTES + BESIDES_IN_THE_STATE;
    assert!(state <= kedge_net::MAX_FRAME_BYTES, "{} MiB", view / MIB);
}

#[test]
fn each_answer_to_a_client_fits_a_frame() {
    let (name, version) = (|| "n".repeat(MAX_NAME_BYTES), u64::MAX);
    let value = |count: usize| vec![0; MAX_ANSWER_BYTES / count].into();
    let named = Named {
        name: name(),
        version,
        value: value(MAX_PAGE),
    };
    let secrets = Secrets {
        secrets: vec![named; MAX_PAGE],
        missing: vec![name(); MAX_BATCH],
        next: Some(name()),
        version,
    };
    let kept = Kept {
        number: version,
        version,
        created_s: u32::MAX,
        deleted_s: Some(u32::MAX),
        value: Some(value(MAX_KEPT as usize)),
        writer: Some("w".repeat(255)),
        ..Kept::default()
    };
    let history = History {
        revisions: vec![kept; MAX_KEPT as usize],
        labels: vec![0; MAX_VALUE_BYTES].into(),
        ..History::default()
    };
    let listed = Listed {
        name: name(),
        version,
    };
    let page = Page {
        secrets: vec![listed; MAX_PAGE],
        next: Some(name()),
        version,
    };
    for found in [
        Found::Secrets(secrets),
        Found::History(Some(history)),
        Found::Names(page),
    ] {
        let (id, reply, mut bytes) = (u64::MAX, Reply::Found(found), Vec::new());
        frames::encode(&ReplyFrame { id, reply }, &mut bytes);
        assert!(frames::decode::<ReplyFrame>(&bytes).is_ok_and(|it| it.is_some()));
    }
}
