//! Going on without an app of which every disk has lost a record.

use kedge_store::{Pool, ReadError, Which};
use kedge_testkit::store::*;

/// Keys 1, 4, 7 and so on are one app's.
const LOST: u32 = 1;

/// A store whose log lacks the blocks at these heights, and their echoes.
pub fn damaged(id: u8, truth: &Truth, heights: &[u64]) -> Node {
    damage(Node::new(id), truth, heights)
}

fn damage(mut node: Node, truth: &Truth, heights: &[u64]) -> Node {
    let mut hits = Vec::new();
    for block in &truth.blocks[node.height() as usize..] {
        node.store.keep_locator();
        let before = node.disk.contents();
        node.store.apply(block);
        node.store.require_applied();
        node.sync();
        let mut grown = node
            .disk
            .contents()
            .into_iter()
            .filter_map(|(name, bytes)| {
                let at = before.get(&name).map_or(0, Vec::len);
                (bytes.len() > at).then_some((name, at as u64 + 20))
            });
        hits.extend(
            grown
                .next()
                .filter(|_| heights.contains(&block.head().height)),
        );
    }
    for (name, at) in hits {
        node.disk.corrupt(&name, at);
    }
    node.reopen();
    assert!(!node.store.has_all_records());
    node
}

/// Returns the heights of the blocks that have these writes.
fn truth_with(blocks: &[&[Write]]) -> (Truth, Vec<u64>) {
    let mut truth = history(600, 1);
    truth.is_old = false;
    let heights = Vec::from_iter(blocks.iter().map(|it| truth.block(it).head().height));
    truth.block(&puts(30..40));
    truth.block(&[]);
    (truth, heights)
}

pub fn write_off(node: &mut Node) {
    let inquest = node.store.inquest_into_records((0..3).map(|n| key(n).app));
    node.store.write_off(&inquest.unwrap());
}

#[track_caller]
pub fn assert_serves_only_the_others(node: &Node, truth: &Truth) {
    assert_eq!(node.store.lost_app(), Some(key(LOST).app));
    for key in (0..1000).map(key) {
        let read = node.store.reader().get(&key, Which::Current);
        let expected = match Some(key.app) == node.store.lost_app() {
            true => Err(ReadError::LostRecord),
            false => Ok(truth.state.get(&key).map(|it| it.version)),
        };
        assert_eq!(read.map(|it| it.map(|it| it.0)), expected);
    }
    node.check(truth);
}

fn compare(node: &mut Node, source: &Node) {
    (0..50).for_each(|_| _ = node.copy_from(source));
}

fn pool(node: &mut Node, peer: &Node) -> bool {
    let mut pool = Pool::new(&node.store);
    pool.turn_to_next_peer();
    while let Some(request) = pool.next_request(&node.store) {
        let (reply, _) = peer.answer(&request).unwrap();
        assert!(pool.take(&node.store, request, reply));
    }
    node.store.mend(&pool)
}

#[test]
fn a_lost_create_put_or_delete_fails_only_its_app_until_a_whole_disk_returns() {
    for write in [Write::Put(901, 9), Write::Put(LOST, 9), Write::Delete(LOST)] {
        let (mut truth, heights) = truth_with(&[&[write]]);
        let mut node = damaged(1, &truth, &heights);
        write_off(&mut node);
        assert!(node.store.is_whole() && node.store.take_damage_to_keep());
        truth.block(&[Write::Put(0, 9), Write::Delete(2)]);
        node.follow(&truth);
        node.settle();
        node.crash();
        assert_serves_only_the_others(&node, &truth);

        let mut joiner = Node::new(2);
        joiner.store.begin_copy(&truth.header);
        joiner.copy_from(&node);
        assert_serves_only_the_others(&joiner, &truth);
        assert_eq!(joiner.store.lost_digest(), node.store.lost_digest());

        compare(&mut joiner, &Node::with(3, &truth));
        joiner.assert_holds(&truth);
        assert_eq!(joiner.store.lost(), None);
    }
}

#[test]
fn no_app_is_blamed_alone_for_the_lost_records_of_two() {
    let (truth, heights) = truth_with(&[&puts([1, 2])]);
    let node = damaged(1, &truth, &heights);
    assert!((node.store.inquest_into_records((0..3).map(|n| key(n).app))).is_none());
}

#[test]
fn a_written_off_app_excuses_no_later_damage_to_another() {
    let (mut truth, heights) = truth_with(&[&puts([LOST])]);
    let mut node = damaged(1, &truth, &heights);
    write_off(&mut node);
    truth.block(&puts([0]));
    node.store.begin_copy(&truth.header);
    let read = node.store.reader().get(&key(0), Which::Current);
    assert_eq!(read, Err(ReadError::Incomplete));
}

#[test]
fn a_copy_keeps_the_records_that_its_source_has_lost() {
    for write in [Write::Put(901, 9), Write::Put(LOST, 9), Write::Delete(LOST)] {
        let (mut truth, heights) = truth_with(&[&[write]]);
        let (mut node, mut holder) = (damaged(1, &truth, &heights), Node::with(2, &truth));
        write_off(&mut node);
        truth.block(&puts((0..9000).step_by(3)));
        node.follow(&truth);
        holder.store.begin_copy(&truth.header);
        holder.copy_from(&node);
        holder.assert_holds(&truth);
    }
}

#[test]
fn stores_that_have_written_off_different_records_mend_each_other() {
    for other in [LOST + 3, LOST + 1] {
        let (truth, heights) = truth_with(&[&puts([LOST]), &puts([other])]);
        let [mut one, mut two] = [0, 1].map(|it| damaged(1, &truth, &heights[it..=it]));
        write_off(&mut one);
        write_off(&mut two);
        compare(&mut one, &two);
        one.assert_holds(&truth);
    }
}

#[test]
fn a_disk_mends_the_app_although_it_has_missed_many_of_its_creates_and_deletes() {
    let missed = (100..600)
        .step_by(3)
        .flat_map(|n| [Write::Delete(n), Write::Put(n + 900, 9)]);
    let missed = Vec::from_iter(missed);
    let lost = [
        Write::Put(901, 9),
        Write::Put(LOST, 9),
        Write::Delete(LOST + 3),
    ];
    for (lost, missed) in lost
        .chunks(1)
        .map(|it| (it, &missed[..]))
        .chain([(&lost[..], &missed[..20])])
    {
        let (truth, heights) = truth_with(&[lost, missed]);
        let (mut node, mut holder) = (damaged(1, &truth, &heights[..1]), Node::new(2));
        write_off(&mut node);
        (truth.blocks[..heights[0] as usize].iter()).for_each(|it| holder.store.apply(it));
        holder.store.begin_copy(&truth.header);
        holder.copy_from(&node);
        compare(&mut node, &holder);
        node.assert_holds(&truth);
    }
}

#[test]
fn other_apps_records_are_pooled_beside_a_lost_app() {
    let (mut truth, heights) = truth_with(&[&puts([LOST])]);
    let mut nodes = [1, 2].map(|id| damaged(id, &truth, &heights));
    nodes.iter_mut().for_each(write_off);
    let mut heights = [0, 3]
        .map(|n| truth.block(&puts([n])).head().height)
        .into_iter();
    let [mut one, two] = nodes.map(|it| damage(it, &truth, &[heights.next().unwrap()]));
    assert!(pool(&mut one, &two));
    assert_eq!(one.store.lost_app(), Some(key(LOST).app));
    assert_eq!(one.store.record(&key(0)).as_ref(), truth.state.get(&key(0)));
}

/// A store that has these writes too, and has begun to copy from the history that gave them up.
fn given_up(shared: &Truth, writes: &[Write], kept: &Truth) -> Node {
    let mut node = Node::with(2, &shared.fork(writes));
    node.store.give_up_above(shared.header.version);
    node.store.begin_copy(&kept.header);
    node.sync();
    node.crash();
    node
}

#[test]
fn a_disk_mends_the_app_although_its_later_writes_were_given_up() {
    let later = (4..400).step_by(9).flat_map(|n| {
        let (put, create) = (Write::Put(n, 9), Write::Put(n + 900, 9));
        [put, create, Write::Delete(n + 3)]
    });
    let later = Vec::from_iter(later);
    let (shared, heights) = truth_with(&[&puts([LOST])]);
    let mut truth = shared.clone();
    (0..3).for_each(|_| drop(truth.block(&[])));
    for is_pooled in [false, true] {
        let mut node = damaged(1, &truth, &heights);
        let mut holder = given_up(&shared, &later, &truth);
        if is_pooled {
            assert!(pool(&mut node, &holder));
        } else {
            write_off(&mut node);
            holder.copy_from(&node);
        }
        compare(&mut node, &holder);
        node.assert_holds(&truth);
    }
}

#[test]
fn a_given_up_record_keeps_its_earlier_values() {
    let (shared, _) = truth_with(&[&puts([LOST])]);
    let mut truth = shared.clone();
    (0..3).for_each(|_| drop(truth.block(&[])));
    let mut holder = given_up(&shared, &puts([LOST]), &truth);
    let right = &truth.state[&key(LOST)];
    let own = holder.store.record(&key(LOST)).unwrap();
    assert!(own.version < right.version);
    assert!(own.values().any(|it| it.version == right.version));
    compare(&mut holder, &Node::with(3, &truth));
    holder.assert_holds(&truth);
}
