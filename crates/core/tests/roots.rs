use kedge_core::{
    custody::CustodyChange,
    format::Format,
    ids::NodeId,
    policy::{ClientUri, PolicyChange, Quota},
    roots::RootChange,
    trust::TrustRoot,
    view::{Change, View},
};

fn change(view: &mut View, change: RootChange) {
    view.apply(Change::Policy(PolicyChange::Custody(CustodyChange::Roots(
        change,
    ))));
}

#[test]
fn a_retired_roots_client_is_refused_at_its_next_request() {
    let mut view = View::first(&TrustRoot::empty(Format::NEWEST));
    view.apply(Change::Policy(PolicyChange::App(
        "pay".parse().unwrap(),
        Quota::default(),
    )));
    let uri = ClientUri::parse("kedge://pay/a/read").unwrap();
    let mut caller = view.policy.callers_with(uri).next().unwrap();
    change(&mut view, RootChange::Retire(2));
    let is_served = [None, Some(1), Some(2)].map(|root| {
        caller.chain.root = root;
        view.authorize(&caller, 0).is_ok()
    });
    assert_eq!(is_served, [true, false, true]);
}

#[test]
fn a_recovery_keeps_what_was_retired_and_who_has_left() {
    let mut old = View::first(&TrustRoot::empty(Format::NEWEST));
    let mut new = old.clone();
    change(&mut new, RootChange::Depart(NodeId::default()));
    change(&mut new, RootChange::Order);
    change(&mut new, RootChange::Retire(1));
    assert!(new.keeps_revocations_of(&old) && !old.keeps_revocations_of(&new));
    old.keep_revocations(&new);
    assert_eq!(old.policy, new.policy);
}
