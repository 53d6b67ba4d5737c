//! Set disasters, under the same oracle and admin. Unlike a seed, each stays what it is when the protocol changes.

mod clients;
mod copies;
mod ends;
mod foundings;
mod given_up;
mod hearing;
mod later_writes;
mod losses;
mod rivals;
mod unreadable;
mod witnesses;

use kedge_core::status::Refusal;
use kedge_store::{Disk, Tuning};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::{
    found,
    hosts::Lot,
    stage::{SECOND, Stage},
};
use crate::{
    clients::{Kind, PROBE_CLIENT, Served},
    disasters::restart_from,
    oracle::forks::name_of,
    progress::PATIENCE,
    violation::Checked,
    world::{Ending, Layout, MachineId, World, network::Cut},
};

const ANY: &str = "recoveries";
const PLAIN: &str = "recoveries, plain";
const SHOWN: &str = "recoveries with a shown loss";
const LARGE: usize = 5000;
/// One more change of the disks' keys than a recovery tries.
const PAST_THE_TRIED_KEYS: usize = 9;

/// For scripts that restart everything, and go on while a member is off.
fn excused(nodes: usize, seed: u64) -> Checked<Stage> {
    let mut stage = founded(nodes, seed)?;
    stage.excuse_the_absent()?;
    stage.pass(2 * SECOND)?;
    Ok(stage)
}

fn cluster(nodes: usize, seed: u64) -> Checked<Stage> {
    let mut stage = founded(nodes, seed)?;
    stage.pass(2 * SECOND)?;
    Ok(stage)
}

fn founded(nodes: usize, seed: u64) -> Checked<Stage> {
    let layout = Layout {
        replicas: 3,
        regions: 1,
        min_nodes: 3,
        tuning: Tuning::tiny(),
    };
    let mut stage = Stage::new(World::new(layout, ChaCha8Rng::seed_from_u64(seed)));
    found(&mut stage, nodes)?;
    Ok(stage)
}

/// Plays the script with a few seeds, starts every machine, and counts the recoveries of one kind.
fn ends_in(kind: &str, count: u64, nodes: usize, script: fn(&mut Stage) -> Checked) -> Checked {
    ends_on(cluster, kind, count, nodes, script)
}

fn ends_on(
    set_up: fn(usize, u64) -> Checked<Stage>,
    kind: &str,
    count: u64,
    nodes: usize,
    script: fn(&mut Stage) -> Checked,
) -> Checked {
    for seed in 0..3 {
        let mut stage = set_up(nodes, seed)?;
        script(&mut stage)?;
        stage.demand_recovery()?;
        stage.world.no_term_has_two_chains()?;
        let counts = &stage.world.forks().counts;
        let of_kind = counts.iter().filter(|it| it.0.starts_with(kind));
        assert_eq!(of_kind.map(|it| it.1).sum::<u64>(), count, "{counts:?}");
    }
    Ok(())
}

fn sever(world: &mut World, one: &[MachineId], other: &[MachineId]) {
    let (until, holds) = (std::time::Duration::MAX, false);
    let ways = [(one.into(), other.into()), (other.into(), one.into())];
    (world.network.cuts).extend(ways.map(|(from, to)| Cut {
        from,
        to,
        until,
        holds,
    }));
}

impl Stage {
    /// A letter for each replica, a space, and one for each node: `b` goes back to the snapshot, `e` is
    /// emptied, `o` stays off, `r` restarts, and `.` is left alone.
    fn strike_as(&mut self, snapshot: usize, letters: &str) {
        let lot = |letter| Lot {
            back_to: (letter == 'b').then_some(snapshot),
            is_emptied: letter == 'e',
            is_damaged: false,
            restarts: letter == 'r',
            stays_off: letter == 'o',
        };
        self.strike(&Vec::from_iter(letters.replace(' ', "").chars().map(lot)));
    }

    /// Of a node that is off.
    fn lose_view(&mut self, node: usize) {
        let machine = self.world.nodes().start + node;
        let disk = &self.world.machines[machine].disk;
        disk.remove("view").and_then(|()| disk.sync()).unwrap();
        self.world.forks().node_has_no_view(machine);
    }

    fn mark(&mut self) -> usize {
        self.take_snapshot();
        self.snapshots.len() - 1
    }

    /// Returns the moment that it is answered.
    fn write(&mut self) -> Checked<usize> {
        let put = self.put();
        let write = self.world.begin(PROBE_CLIENT, put, None);
        while self.world.clients.operations[write].answer.is_none() {
            self.world.run_for(SECOND / 5000)?;
        }
        let answer = &self.world.clients.operations[write].answer;
        assert!(matches!(answer, Some(Served::Written(_))));
        Ok(write)
    }

    fn reads_back(&mut self, write: usize) -> Checked {
        let read = (self.world).begin(PROBE_CLIENT, Kind::Get(name_of(write)), None);
        self.pass(SECOND)?;
        let answer = &self.world.clients.operations[read].answer;
        assert!(
            matches!(answer, Some(Served::Value(Some(_)))),
            "the last write is gone"
        );
        Ok(())
    }

    /// The cluster serves, and takes writes.
    fn goes_on(&mut self) -> Checked {
        assert!(self.follow_status(PATIENCE)?.is_some());
        self.pass(3 * SECOND)
    }
}

#[test]
fn a_minority_of_the_registry_goes_back_and_needs_no_admin() -> Checked {
    ends_in(ANY, 0, 3, |stage| {
        stage.strike_as(0, "brr bbr");
        Ok(())
    })
}

#[test]
fn the_registry_goes_back_and_one_node_remembers() -> Checked {
    ends_in(PLAIN, 1, 3, |stage| {
        stage.strike_as(0, "bbb bbr");
        stage.pass(5 * SECOND)
    })
}

#[test]
fn two_histories_have_writes_and_the_loss_is_shown() -> Checked {
    ends_on(excused, SHOWN, 1, 3, |stage| {
        stage.strike_as(0, "bbb bbo");
        stage.goes_on()
    })
}

/// The only whole disk has writes that were never anchored, whose versions acknowledged ones got afterwards.
#[test]
fn a_shown_loss_begins_below_the_versions_that_were_given_out_again() -> Checked {
    ends_in(SHOWN, 1, 3, |stage| {
        stage.strike_as(0, "ooo ...");
        stage.pass(2 * SECOND)?;
        stage.strike_as(0, "ooo ooo");
        let (unanchored, first) = (stage.mark(), stage.world.nodes().start);
        assert!(stage.world.has_unapplied_writes(first));
        stage.strike_as(0, "rrr rrr");
        stage.goes_on()?;
        stage.strike_as(0, "ooo ooo");
        let disk = &stage.world.machines[first + 1].disk;
        let mut files = disk.list().unwrap();
        files.retain(|it| it.contains("-v1-"));
        files.pop();
        files.iter().for_each(|it| disk.remove(it).unwrap());
        disk.sync().unwrap();
        stage.world.forks().node_is_damaged(first + 1, false);
        stage.strike_as(unanchored, "bbb bre");
        stage.demand_recovery()?;
        let kept = stage.world.forks().writes_shown_as_kept();
        assert!(!kept.is_empty());
        kept.into_iter().try_for_each(|it| stage.reads_back(it))
    })
}

#[test]
fn only_nodes_that_joined_later_remember() -> Checked {
    ends_in(ANY, 1, 3, |stage| {
        stage.grow(2)?;
        stage.pass(3 * SECOND)?;
        stage.strike_as(0, "bbb bbb..");
        Ok(())
    })
}

#[test]
fn empty_disks_do_not_vouch_for_an_old_one() -> Checked {
    ends_in(PLAIN, 1, 3, |stage| {
        stage.strike_as(0, "eee beo");
        stage.office.incident = Default::default();
        assert!(stage.follow_status(PATIENCE)?.is_none());
        Ok(())
    })
}

#[test]
fn former_admins_orders_do_not_outlast_the_recovery() -> Checked {
    ends_in(PLAIN, 1, 3, |stage| {
        stage.revoke_a_release()?;
        stage.pass(2 * SECOND)?;
        let before = stage.mark();
        stage.replace_admins()?;
        stage.pass(2 * SECOND)?;
        stage.strike_as(before, "bbb ooo");
        stage.pass(SECOND)?;
        (0..8).try_for_each(|_| stage.give_an_order_as(0))
    })
}

#[test]
fn a_node_from_a_later_era_takes_no_writes_away_unasked() -> Checked {
    ends_on(excused, SHOWN, 1, 3, |stage| {
        stage.strike_as(0, "bbb ...");
        stage.demand_recovery()?;
        stage.strike_as(0, "bbb bbo");
        stage.goes_on()
    })
}

/// One node runs alone for a while. The registry then goes back, and the other nodes' disks are lost.
fn leave_one_disk(stage: &mut Stage, revokes: bool) -> Checked {
    let before = stage.mark();
    stage.strike_as(0, "... .oo");
    stage.pass(10 * SECOND)?;
    if revokes {
        stage.revoke_a_release()?;
    }
    stage.pass(SECOND)?;
    stage.strike_as(before, "bbb ree");
    stage.demand_recovery()
}

#[test]
fn the_one_disk_that_is_left_is_enough() -> Checked {
    leave_one_disk(&mut cluster(3, 0)?, false)
}

#[test]
fn a_disk_opens_although_no_saved_view_leads_to_its_keys() -> Checked {
    leave_one_disk(&mut cluster(3, 0)?, true)
}

#[test]
fn a_disk_opens_although_only_its_note_is_left_of_a_change_of_admins() -> Checked {
    let mut stage = cluster(3, 0)?;
    stage.replace_admins()?;
    stage.pass(7 * SECOND)?;
    stage.strike_as(0, "bbo ooo");
    stage.lose_view(0);
    stage.strike_as(0, "bbb ree");
    stage.demand_recovery()?;
    assert_eq!(stage.world.forks().counts["admins replaced"], 1);
    Ok(())
}

#[test]
fn a_joiner_without_a_view_has_its_writes_kept() -> Checked {
    ends_in(SHOWN, 0, 3, |stage| {
        stage.grow(1)?;
        stage.pass(3 * SECOND)?;
        let last = stage.write()?;
        stage.pass(SECOND)?;
        stage.strike_as(0, "ooo oooo");
        stage.lose_view(3);
        stage.strike_as(0, "eee bbbr");
        stage.demand_recovery()?;
        assert_eq!(stage.count(ANY), 1);
        stage.reads_back(last)
    })
}

#[test]
fn the_last_write_outlasts_a_power_loss_in_which_the_registry_goes_back_a_moment() -> Checked {
    for (seed, letters) in (0..).zip(["bbb rrr", "bbb rro", "bbb orr", "bbb ror"].repeat(6)) {
        let mut stage = cluster(3, seed)?;
        stage.are_writing = false;
        // A quick disk has its mark before any answer could reach the client.
        for node in stage.world.nodes().filter(|_| seed >= 12) {
            stage.world.machines[node].disk_delay = SECOND / 20;
        }
        stage.pass(SECOND)?;
        let (before, write) = (stage.mark(), stage.write()?);
        for machine in stage.world.nodes() {
            stage.world.end_all(machine, Ending::PowerLoss);
        }
        stage.strike_as(before, letters);
        stage.follow_status(PATIENCE)?;
        stage.demand_recovery()?;
        stage.reads_back(write)?;
    }
    Ok(())
}

#[test]
fn a_node_that_copies_a_shorter_history_shows_it_at_once() -> Checked {
    let mut stage = excused(3, 0)?;
    let early = stage.mark();
    stage.pass(60 * SECOND)?;
    stage.strike_as(early, "... boo");
    stage.keep(stage.world.nodes().start)?;
    stage.follow_status(45 * SECOND)?;
    let nodes = Vec::from_iter(stage.world.nodes());
    sever(&mut stage.world, &nodes[..1], &nodes[1..]);
    nodes.iter().for_each(|&it| stage.start(it));
    stage.pass(2 * SECOND)?;
    stage.world.network.cuts.clear();
    stage.pass(5 * SECOND)?;
    for pid in Vec::from_iter(stage.world.running_nodes()) {
        let list = (stage.world).begin(PROBE_CLIENT, Kind::List(""), Some(pid));
        stage.pass(SECOND)?;
        let answer = &stage.world.clients.operations[list].answer;
        assert!(matches!(answer, Some(Served::Page(_))));
    }
    Ok(())
}

#[test]
fn a_write_that_was_only_read_outlasts_a_power_loss_in_which_the_registry_goes_back_a_moment() {
    let play = |seed| {
        let mut stage = cluster(3, seed)?;
        stage.are_writing = false;
        stage.pass(SECOND)?;
        let (before, put) = (stage.mark(), stage.put());
        let nodes = Vec::from_iter(stage.world.running_nodes());
        let write = stage.world.begin(PROBE_CLIENT, put, Some(nodes[0]));
        let is_read = |world: &World| {
            let mut answers = world.clients.operations[write..]
                .iter()
                .map(|it| &it.answer);
            answers.any(|it| matches!(it, Some(Served::Value(Some(_)))))
        };
        while !is_read(&stage.world) {
            (stage.world).begin(PROBE_CLIENT, Kind::Get(name_of(write)), Some(nodes[1]));
            stage.world.run_for(SECOND / 5000)?;
        }
        if stage.world.clients.operations[write].answer.is_some() {
            return Ok(false);
        }
        for machine in stage.world.nodes() {
            stage.world.end_all(machine, Ending::PowerLoss);
        }
        stage.strike_as(before, "bbb rrr");
        stage.demand_recovery()?;
        stage.reads_back(write).map(|()| true)
    };
    let played = (0..30).filter(|&seed| play(seed).unwrap()).count();
    assert!(played > 0, "every write was answered before it was read");
}

/// The standing excuse covers a member that is off, since nothing shows that the registry has gone back.
fn recover_under_the_excuse(stage: &mut Stage) -> Checked {
    let status = stage.follow_status(PATIENCE)?.expect("it serves");
    stage.recover(stage.office.present, Default::default(), &status);
    let after = stage.follow_status(PATIENCE)?.expect("it recovers");
    assert!(after.view.era > status.view.era);
    Ok(())
}

/// The third node alone has the last writes, and is off during a plain recovery.
fn recover_without_the_only_witness(stage: &mut Stage) -> Checked {
    stage.strike_as(0, "bbb bbo");
    stage.office.incident = Default::default();
    stage.are_writing = false;
    recover_under_the_excuse(stage)
}

#[test]
fn a_node_that_missed_a_plain_recovery_has_its_writes_kept() -> Checked {
    ends_on(excused, SHOWN, 0, 3, recover_without_the_only_witness)
}

#[test]
fn a_node_that_missed_a_plain_recovery_and_later_writes_has_the_loss_shown() -> Checked {
    ends_on(excused, SHOWN, 1, 3, |stage| {
        recover_without_the_only_witness(stage)?;
        stage.are_writing = true;
        stage.pass(3 * SECOND)
    })
}

#[test]
fn a_node_that_only_lags_follows_a_recovery_that_it_missed() -> Checked {
    ends_on(excused, ANY, 1, 3, |stage| {
        stage.strike_as(0, "... ..o");
        stage.pass(2 * SECOND)?;
        stage.strike_as(0, "rrr rro");
        recover_under_the_excuse(stage)?;
        stage.goes_on()
    })
}

#[test]
fn a_loss_accepted_long_ago_does_not_cover_a_history_that_began_since() -> Checked {
    ends_on(excused, SHOWN, 2, 3, |stage| {
        stage.strike_as(0, "bbb bbo");
        stage.goes_on()?;
        stage.demand_recovery()?;
        let recovered = stage.mark();
        stage.strike_as(0, "bbb bbb");
        stage.goes_on()?;
        stage.strike_as(recovered, "bbb bb.");
        Ok(())
    })
}

#[test]
fn nodes_that_have_objected_serve_again_once_the_true_disks_are_back() -> Checked {
    ends_in(ANY, 0, 3, |stage| {
        stage.strike_as(0, "ooo ...");
        stage.pass(SECOND)?;
        let present = stage.mark();
        stage.strike_as(0, "bbb ...");
        stage.pass(5 * SECOND)?;
        let status = stage.status(stage.office.present)?;
        assert!(status.is_some_and(|it| !it.objectors.is_empty()));
        stage.strike_as(present, "bbb ...");
        Ok(())
    })
}

/// A known issue: see docs/operate/recovery.md. Nothing is lost that the other disks did not take with them.
#[test]
#[should_panic(expected = "an admin had to put a folder back")]
fn known_issue_no_recovery_goes_back_by_itself_to_a_state_that_was_set_aside() {
    let play = || {
        let mut stage = cluster(3, 0)?;
        let before = stage.mark();
        stage.strike_as(0, "... o..");
        stage.pass(30 * SECOND)?;
        stage.strike_as(before, "... b..");
        let pid = stage.world.machines[stage.world.nodes().start].running[0];
        while stage.world.processes[pid].refusal() != Some(Refusal::Copying) {
            assert!(stage.world.now < 2 * PATIENCE, "it never copies");
            stage.world.run_for(SECOND / 10_000)?;
        }
        (stage.world.nodes().skip(1)).for_each(|it| stage.stop(it));
        stage.pass(SECOND)?;
        for machine in stage.world.nodes().skip(1) {
            stage.befall(
                machine,
                Lot {
                    is_emptied: true,
                    ..Lot::default()
                },
            );
        }
        stage.demand_recovery()?;
        Checked::Ok(stage.office.incident.has_gone_back)
    };
    assert!(!play().unwrap(), "an admin had to put a folder back");
}

/// A node that joined after the snapshot returns once the admins have changed. Returns a write that only it has.
fn turn_a_witness_away(stage: &mut Stage) -> Checked<usize> {
    stage.grow(1)?;
    stage.pass(3 * SECOND)?;
    let write = stage.write()?;
    stage.pass(SECOND)?;
    stage.strike_as(0, "bbb bbbo");
    stage.goes_on()?;
    stage.replace_admins()?;
    stage.start(stage.world.nodes().end - 1);
    Ok(write)
}

#[test]
fn a_former_member_is_heard_although_only_former_admins_have_certified_it() {
    let mut stage = cluster(3, 0).unwrap();
    turn_a_witness_away(&mut stage).unwrap();
    stage.pass(5 * SECOND).unwrap();
    let status = stage.status(stage.office.present).unwrap().unwrap();
    assert!(!status.objectors.is_empty(), "it stops nothing");
}

#[test]
fn a_node_that_is_turned_away_for_its_admins_is_heard_by_its_mark() {
    let mut stage = cluster(3, 0).unwrap();
    turn_a_witness_away(&mut stage).unwrap();
    stage.strike_as(0, "... ...o");
    stage.lose_view(3);
    stage.strike_as(0, "... ...r");
    stage.pass(10 * SECOND).unwrap();
    let status = stage.status(stage.office.present).unwrap().unwrap();
    assert!(!status.objectors.is_empty(), "it stops nothing");
}

#[test]
fn a_node_that_was_turned_away_is_heard_once_the_present_admins_certify_it() -> Checked {
    ends_in(SHOWN, 1, 3, |stage| {
        let write = turn_a_witness_away(stage)?;
        let machine = stage.world.nodes().end - 1;
        stage.pass(5 * SECOND)?;
        stage.stop(machine);
        assert!(stage.world.forks().has_applied(machine, write));
        stage.world.reissue(machine);
        stage.start(machine);
        stage.pass(5 * SECOND)
    })
}

#[test]
fn a_plain_recovery_waits_for_a_node_that_the_admins_in_its_own_note_turn_away() -> Checked {
    ends_in(SHOWN, 0, 3, |stage| {
        stage.grow(1)?;
        stage.pass(3 * SECOND)?;
        stage.replace_admins()?;
        stage.pass(2 * SECOND)?;
        let write = stage.write()?;
        stage.are_writing = false;
        stage.pass(SECOND)?;
        stage.strike_as(0, "ooo oooo");
        stage.lose_view(3);
        stage.strike_as(0, "eee bbbr");
        while !stage.office.incident.last_status.contains("certify it") {
            assert!(stage.world.now < PATIENCE, "it has gone on");
            stage.follow_status(SECOND / 2)?;
        }
        let machine = stage.world.nodes().end - 1;
        stage.world.reissue(machine);
        stage.stop(machine);
        stage.demand_recovery()?;
        stage.reads_back(write)
    })
}

/// With the copy of `keys` that follows its marks.
fn lose_view_and_keys(disk: &kedge_testkit::MemDisk) {
    disk.remove("view").and(disk.remove("keys")).unwrap();
    let mark = disk
        .contents()
        .into_keys()
        .find(|it| it.starts_with("mark-"));
    disk.truncate(&mark.unwrap(), 8192);
}

/// Every machine is off afterwards.
fn write_under_new_keys(stage: &mut Stage, changes: usize) -> Checked<usize> {
    (0..changes).try_for_each(|_| stage.revoke_a_release())?;
    stage.goes_on()?;
    stage.are_writing = false;
    let write = stage.write()?;
    stage.pass(7 * SECOND)?;
    stage.strike_as(0, "ooo ooo");
    Ok(write)
}

/// The third node loses these files, while all others go back to before its keys.
fn lose_what_leads_to_the_keys(files: &[&str], changes: usize) -> Checked {
    let mut stage = cluster(3, 0)?;
    let write = write_under_new_keys(&mut stage, changes)?;
    let machine = stage.world.nodes().end - 1;
    let disk = stage.world.machines[machine].disk.clone();
    files.iter().for_each(|it| disk.remove(it).unwrap());
    disk.sync().unwrap();
    if files.len() > 1 {
        // To the oracle it is an empty disk.
        stage.world.forks().node_is_damaged(machine, true);
        stage.world.forks().node_forgets_its_writes(machine);
    }
    stage.strike_as(0, "bbb bbo");
    stage.world.boot(machine);
    stage.pass(5 * SECOND)?;
    stage.demand_recovery()?;
    stage.reads_back(write)
}

#[test]
fn either_file_leads_to_keys_that_the_registry_has_forgotten() -> Checked {
    ["view", "keys"]
        .map(|it| lose_what_leads_to_the_keys(&[it], PAST_THE_TRIED_KEYS))
        .into_iter()
        .collect()
}

#[test]
fn a_node_whose_older_files_object_gets_its_later_keys_too() -> Checked {
    lose_what_leads_to_the_keys(&["view", "keys"], 1)
}

#[test]
fn a_recovery_opens_a_disk_whose_keys_every_server_has_forgotten() -> Checked {
    let mut stage = cluster(3, 0)?;
    stage.revoke_a_release()?;
    stage.goes_on()?;
    let (old, write) = (stage.mark(), write_under_new_keys(&mut stage, 1)?);
    let machine = stage.world.nodes().end - 1;
    stage.world.machines[machine].disk.remove("keys").unwrap();
    stage.lose_view(2);
    // It notes the older keys meanwhile.
    stage.strike_as(old, "bbb oo.");
    stage.pass(2 * SECOND)?;
    stage.strike_as(old, "eee bbr");
    stage.demand_recovery()?;
    stage.reads_back(write)
}

#[test]
fn a_nodes_mark_leads_to_its_keys_too() {
    lose_what_leads_to_the_keys(&["view", "keys"], PAST_THE_TRIED_KEYS).unwrap();
}

#[test]
fn a_replica_with_a_disk_from_an_abandoned_recovery_votes_again() -> Checked {
    ends_in(PLAIN, 1, 3, |stage| {
        stage.strike_as(0, "bbb ...");
        stage.demand_recovery()?;
        let recovered = stage.mark();
        stage.strike_as(0, "bbb bbb");
        stage.goes_on()?;
        stage.strike_as(recovered, "b.. ...");
        Ok(())
    })
}

/// A limit of the design: see docs/trust-model.md. Its `status` tells of its own history meanwhile.
#[test]
#[should_panic(expected = "it does not vote")]
fn known_issue_a_replica_of_an_abandoned_recovery_stays_out_while_no_block_is_stored() {
    let play = || {
        let mut stage = cluster(3, 0)?;
        stage.strike_as(0, "bbb ...");
        stage.demand_recovery()?;
        let recovered = stage.mark();
        stage.strike_as(0, "bbb ooo");
        stage.pass(3 * SECOND)?;
        stage.strike_as(recovered, "b.. ooo");
        stage.pass(PATIENCE)?;
        let pid = stage.world.machines[0].running[0];
        Checked::Ok(stage.world.processes[pid].registry().unwrap().is_voting())
    };
    assert!(play().unwrap(), "it does not vote");
}

#[test]
fn the_oracle_notices_a_rollback_that_it_is_not_told_of() -> Checked {
    let mut stage = cluster(3, 0)?;
    for (machine, disk) in &stage.snapshots[0].disks {
        restart_from(&mut stage.world, *machine, disk);
    }
    // A write could be caught first, for its version.
    stage.are_writing = false;
    let violation = stage.pass(PATIENCE).unwrap_err();
    assert!(
        violation.what.contains("lacks what is known"),
        "{violation}"
    );
    Ok(())
}

/// The middle of each large value in the nodes' logs.
fn large_values(world: &World) -> Vec<(usize, String, usize)> {
    let mut found = Vec::new();
    for machine in world.nodes() {
        for (name, bytes) in world.machines[machine].disk.after_power_loss().contents() {
            let field = |at: usize| u32::from_le_bytes(bytes[at..][..4].try_into().unwrap());
            let mut at = 0;
            while name.starts_with("log-v1-") && at + 16 < bytes.len() {
                let [frame, values] = [8, 12].map(|it| field(at + it) as usize);
                at += 16 + frame + values;
                found.extend((values >= LARGE).then(|| (machine, name.clone(), at - LARGE / 2)));
            }
        }
    }
    found
}

/// A block is stored and not yet applied, and its value is then damaged on every disk that has it.
#[test]
fn a_recovery_goes_on_from_a_block_that_no_node_has_whole() -> Checked {
    for seed in 0..3 {
        let mut stage = cluster(3, seed)?;
        stage.are_writing = false;
        stage.pass(SECOND)?;
        let put = Kind::Write(stage.world.put("large".into(), LARGE));
        stage.world.begin(PROBE_CLIENT, put, None);
        while large_values(&stage.world).is_empty() {
            stage.world.run_for(SECOND / 5000)?;
        }
        for machine in stage.world.nodes() {
            stage.world.end_all(machine, Ending::PowerLoss);
        }
        for (machine, name, at) in large_values(&stage.world) {
            stage.world.machines[machine].disk.corrupt(&name, at as u64);
        }
        stage.strike_as(0, "eee rrr");
        stage.demand_recovery()?;
    }
    Ok(())
}

/// The only other member is revoked, and has the last copy of a value.
fn damage_the_last_member(stage: &mut Stage) -> Checked {
    stage.found_as(0, "rrr oo..")?;
    stage.are_writing = false;
    let put = Kind::Write(stage.world.put("large".into(), LARGE));
    stage.world.begin(PROBE_CLIENT, put, None);
    stage.pass(SECOND / 10)?;
    stage.revoke_a_node()?;
    let last = stage.world.nodes().start + 2;
    stage.stop(last);
    let mut places = large_values(&stage.world).into_iter();
    let (_, name, at) = places.find(|it| it.0 == last).unwrap();
    stage.world.machines[last].disk.corrupt(&name, at as u64);
    stage.world.forks().node_is_damaged(last, false);
    Ok(())
}

#[test]
fn status_says_how_to_go_on_when_the_last_member_lacks_a_value() -> Checked {
    ends_in(ANY, 1, 4, damage_the_last_member)
}

#[test]
fn a_leavers_values_can_be_given_up_on_probation() -> Checked {
    ends_in(ANY, 1, 4, |stage| {
        damage_the_last_member(stage)?;
        stage.strike_as(0, "rrr oooo");
        Ok(())
    })
}

/// A hasty admin has been about to give that member up.
#[test]
fn an_awaited_member_that_starts_at_the_last_moment_is_not_given_up() -> Checked {
    let mut stage = cluster(3, 0)?;
    stage.strike_as(0, "rrr rro");
    stage.office.incident.is_hasty = true;
    while stage.office.incident.awaited_since.is_none() {
        stage.follow_status(SECOND / 2)?;
    }
    stage.pass(6 * SECOND)?;
    let last = stage.world.nodes().end - 1;
    stage.world.machines[last].open_delay = 2 * SECOND;
    stage.demand_recovery()
}
