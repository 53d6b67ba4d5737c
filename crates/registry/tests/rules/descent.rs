//! A node that returns with any earlier view of the same history must find no revocation missing.

use kedge_core::{
    custody::{CustodyChange, Duty},
    format::Format,
    ids::{Hash, NodeId},
};
use kedge_registry::admin::{Action, Answer, Revocation};
use kedge_testkit::keys::key;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{orders::create, revocations::instance, world::World};

fn any_order(rng: &mut ChaCha8Rng, restores: bool) -> Action {
    let revocation = match rng.random_range(0..8) {
        0 => Revocation::App("pay".parse().unwrap()),
        1 => Revocation::Node(NodeId([7; 16])),
        2 => Revocation::Issuer(key("issuer", 7).public()),
        3 => Revocation::Release(Hash([7; 32])),
        number => instance(&format!("client-{}", number % 2)),
    };
    let (job, duty) = (
        key("job", 0).public(),
        Duty::Certify("pay".parse().unwrap()),
    );
    match rng.random_range(0..10) {
        0 | 1 if restores => Action::Restore(revocation),
        0..7 => Action::Revoke(revocation),
        7 => Action::AllowRelease(Hash([7; 32])),
        8 => Action::Custody(CustodyChange::Grant(job, [duty].into())),
        _ => Action::Custody(CustodyChange::Dismiss(job)),
    }
}

#[test]
fn every_view_keeps_the_revocations_of_all_before_it_also_across_a_raise() {
    for seed in 0..8 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let format = [Format::OLDEST, Format::NEWEST][seed as usize % 2];
        let mut world = World::at_format(3, format).with_members(3);
        world.must(create(&["pay"]));
        let mut views = vec![world.view()];
        for step in 0..40 {
            let action = match step {
                20 => Action::RaiseFormat(Format::NEWEST),
                _ => any_order(&mut rng, seed >= 4),
            };
            let is_done = matches!(world.order(action.clone()), Answer::Done { .. });
            world.run(rng.random_range(0..1500));
            let view = world.view();
            for old in &views {
                let keeps = view.keeps_revocations_of(old);
                assert!(keeps, "seed {seed}, step {step}: {action}");
            }
            views.extend(is_done.then_some(view));
        }
        assert!(views.len() > 20 && world.view().format == Format::NEWEST);
    }
}
