//! A recovery that interrupts a cold start, while stored writes are proposed again.

use kedge_core::{
    format::Format, generations::TERM_GAP, log::Header, session::TermEnd, trust::Endorsed,
};
use kedge_registry::admin::Order;

use crate::{
    branches::write_up_to,
    recovery::{await_done, disks, highest_tip, restart_from, stays_pending},
    roll::ends::end_a_term_without_a_quorum,
    world::{World, block},
};

/// Three members at the head, after a cold start that has anchored nothing.
struct Scene {
    world: World,
    head: Header,
    /// The term that the cold start cut short, and the branch's own.
    cut_short: u64,
    copying: u64,
}

impl Scene {
    fn at(format: Format) -> Self {
        let mut world = World::at_format(5, format).with_members(3);
        write_up_to(&mut world, 10);
        let head = highest_tip(&world);
        world.until(10_000, |it| it.stamp().term > head.term);
        world.stop_nodes(0..3);
        world.run(3000);
        let (cut_short, same) = (world.stamp().term, disks(&world));
        restart_from(&mut world, same);
        let copying = world.stamp().term;
        Self {
            world,
            head,
            cut_short,
            copying,
        }
    }

    /// The last of so many blocks above the head, each with one write.
    fn stored(&self, term: u64, blocks: u64) -> Header {
        Header {
            version: self.head.version + blocks,
            ..block(term, self.head.height + blocks)
        }
    }

    /// `None` is an emptied disk.
    fn recover_with(&mut self, tips: [Option<&Header>; 3]) -> Endorsed<Order> {
        let order = self.world.recovery(|_| {});
        self.world.submit(&order, 3);
        let Header { term, height, .. } = self.head;
        for (number, tip) in tips.into_iter().enumerate() {
            let node = &mut self.world.nodes[number];
            node.tip = tip.cloned();
            node.applied = tip.map(|_| self.head.head());
            node.term_ends = vec![TermEnd { term, height }];
            self.world.reboot(number);
        }
        order
    }

    #[track_caller]
    fn recovers_from(&mut self, tips: [Option<&Header>; 3], tip: &Header) {
        let order = self.recover_with(tips);
        await_done(&mut self.world, &order);
        assert_eq!(self.world.stamp().head, tip.head());
    }
}

#[test]
fn a_whole_original_wins_over_the_start_of_its_copy() {
    for (format, copied) in [(Format::V6, 1), (Format::V7, 2)] {
        let mut scene = Scene::at(format);
        let original = scene.stored(scene.cut_short, 3);
        let copy = scene.stored(scene.copying, copied);
        scene.recovers_from([None, Some(&copy), Some(&original)], &original);
    }
}

#[test]
fn an_original_counts_although_its_own_disk_has_a_copy() {
    for copied in [1, 3] {
        let mut scene = Scene::at(Format::V6);
        let [start, original] = [1, 3].map(|it| scene.stored(scene.cut_short, it));
        let copy = scene.stored(scene.copying, copied);
        scene.world.nodes[2].other_tip = Some(original.clone());
        scene.recovers_from([Some(&start), Some(&start), Some(&copy)], &original);
    }
}

#[test]
fn a_copy_wins_over_a_longer_chain_whose_term_the_registry_saw_end() {
    let mut scene = Scene::at(Format::NEWEST);
    let ended = scene.stored(scene.head.term, 3);
    let copy = scene.stored(scene.copying, 1);
    scene.recovers_from([None, Some(&copy), Some(&ended)], &copy);
}

#[test]
fn but_not_if_only_a_leader_without_a_quorum_saw_that() {
    let mut world = World::serving(3);
    let cut_short = end_a_term_without_a_quorum(&mut world);
    let (stamp, view) = (world.stamp(), world.view());
    let mut scene = Scene {
        head: block(cut_short, stamp.head.height),
        cut_short,
        copying: view.branches.last().unwrap().term,
        world,
    };
    let original = scene.stored(cut_short, 3);
    let copy = scene.stored(scene.copying, 1);
    scene.recovers_from([None, Some(&copy), Some(&original)], &original);
}

#[test]
fn a_later_terms_own_writes_do_not_give_way_unasked() {
    let mut scene = Scene::at(Format::NEWEST);
    let [mut earlier, mut own] = [scene.cut_short, scene.copying].map(|it| scene.stored(it, 1));
    earlier.version += 100 * TERM_GAP;
    own.version += 50 * TERM_GAP;
    let order = scene.recover_with([None, Some(&own), Some(&earlier)]);
    stays_pending(&mut scene.world, &order, "may lack acknowledged writes");
}
