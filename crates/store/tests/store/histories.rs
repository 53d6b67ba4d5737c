//! Records with many revisions, beside those of format 1.

use kedge_testkit::store::*;

#[test]
fn a_deleted_value_is_unread_but_survives_restarts_and_copies() {
    let mut truth = history(50, 2);
    let counts: Vec<_> = (0..300).map(|_| Write::Count(7, 30, 1000)).collect();
    truth.block(&counts);
    truth.block(&[Write::Hide(7, 301), Write::Hide(7, 0), Write::Destroy(7, 1)]);
    let mut source = Node::with(1, &truth);
    source.crash();
    source.follow(&truth);
    source.assert_holds(&truth);

    let mut node = Node::new(2);
    node.store.begin_copy(&truth.header);
    node.copy_from(&source);
    truth.block(&[Write::Hide(7, 301), Write::Hide(7, 0)]);
    node.follow(&truth);
    node.assert_holds(&truth);
    assert!(truth.state[&key(7)].current().is_some());
}

#[test]
fn secrets_with_many_hidden_names_between_them_are_on_one_page() {
    let (mut truth, numbers) = (history(0, 0), (0..17_000).map(|it| 12 * it));
    truth.block(&Vec::from_iter(
        numbers.clone().map(|it| Write::Count(it, 8, 2)),
    ));
    // The first and the last in the order of names.
    let ends = [0, 99_996];
    let others = numbers.filter(|it| !ends.contains(it));
    truth.block(&Vec::from_iter(others.map(|it| Write::Hide(it, 0))));
    let mut node = Node::tuned(1, kedge_store::Tuning::default());
    node.follow(&truth);
    let wanted = kedge_store::Wanted {
        sight: key(0).app.into(),
        names: Vec::new(),
        prefixes: vec!["db/"],
    };
    let page = node.store.reader().secrets(&[wanted], None).unwrap();
    let names = page.secrets.into_iter().map(|it| it.name);
    assert!(names.eq(ends.map(|it| key(it).name.to_string())) && page.next.is_none());
}
