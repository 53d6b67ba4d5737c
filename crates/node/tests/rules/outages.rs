//! A node whose reads fail for a while, or in one place for good.

mod losses;

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use kedge_core::{crypto::SecretKey, session::ToRegistry, status::Refusal};
use kedge_node::Output;

use kedge_store::{Disk, find_sealed, write_sealed};
use kedge_testkit::{BadReads, MemDisk, script::*};
use rand::SeedableRng;

/// With the registry answering, and blocks being stored if `has_majority`.
fn run(script: &mut Script, seconds: u32, has_majority: bool) {
    for _ in 0..seconds {
        script.pass(SECOND);
        if has_majority {
            script.commit();
        }
        script.confirm();
    }
}

fn small_files(script: &Script) -> Vec<String> {
    let names = script.disk.list().unwrap().into_iter();
    names.filter(|it| !it.contains("-v1-")).collect()
}

#[test]
fn an_outage_leaves_the_secret_and_the_view_under_their_names() {
    for reads in [BadReads::Fail, BadReads::GiveZeros] {
        let mut script = Script::serving();
        script.disk.set_bad_reads(Some(reads));
        run(&mut script, 20, true);
        let mut names = small_files(&script);
        names.retain(|it| !it.ends_with(".new") && !it.starts_with("mark-"));
        assert_eq!(names, ["secret", "view"]);
    }
}

#[test]
fn a_file_that_was_not_found_is_looked_for_away_from_the_protocols_thread() {
    let (mut script, reads) = (Script::serving(), Arc::new(AtomicUsize::new(0)));
    script.disk.plant("keys", vec![0; 200]);
    let counted = reads.clone();
    (script.disk).make_cold(move || _ = counted.fetch_add(1, Relaxed));
    script.now += 6 * SECOND;
    let clock = script.clock();
    let outputs = Vec::from_iter(std::iter::from_fn(|| script.node.poll(clock)));
    assert_eq!(
        reads.load(Relaxed),
        0,
        "a mount that hangs would stop derives"
    );
    for output in outputs {
        if let Output::Job(job) = output {
            job.run();
        }
    }
    assert!(reads.load(Relaxed) > 0);
}

#[test]
fn a_secret_that_could_not_be_read_at_the_boot_is_read_again_and_is_no_empty_disk() {
    let mut script = Script::serving();
    script.disk.set_bad_reads(Some(BadReads::Fail));
    script.reboot();
    script.pass(2 * SECOND);

    run(&mut script, 10, true);
    assert!(matches!(script.refusal(), Some(Refusal::Disk(_))));

    script.disk.set_bad_reads(None);
    run(&mut script, 2, false);
    assert!(script.fence().disk.unwrap().tip.is_some());
}

#[test]
fn a_view_that_could_not_be_read_at_the_boot_still_shows_a_rollback() {
    let mut script = Script::serving();
    let early = (script.view.clone(), script.stamp);
    (0..5).for_each(|_| script.replace(OTHER));
    run(&mut script, 2, true);
    (script.view, script.stamp.epoch) = (early.0, early.1.epoch);
    script.disk.set_bad_reads(Some(BadReads::Fail));
    script.reboot();
    run(&mut script, 2, false);
    assert!(script.node.gate().standing().view.is_none());
    script.disk.set_bad_reads(None);
    run(&mut script, 2, false);
    assert_eq!(script.refusal(), Some(Refusal::RegistryRolledBack));
}

#[test]
fn a_node_that_boots_while_reads_give_zeros_finds_its_files_afterwards() {
    let mut script = Script::serving();
    script.disk.set_bad_reads(Some(BadReads::GiveZeros));
    script.reboot();
    run(&mut script, 10, false);
    script.disk.set_bad_reads(None);
    run(&mut script, 6, false);
    assert_eq!(script.fence().disk.unwrap().tip, Some(script.header));
}

#[test]
fn a_secret_that_an_earlier_release_set_aside_is_found_at_the_boot() {
    let mut script = Script::serving();
    script
        .disk
        .rename("secret", "secret.unreadable-0123abcd")
        .unwrap();
    script.reboot();
    run(&mut script, 2, true);
    assert_eq!(script.refusal(), None);
    assert!(small_files(&script).contains(&"secret".into()));
}

#[test]
fn a_small_file_on_a_bad_sector_is_written_anew() {
    let mut script = Script::serving();
    script.disk.wear_out("secret", 20);
    run(&mut script, 15, true);
    script.reboot();
    run(&mut script, 2, true);
    assert_eq!(script.refusal(), None);
}

#[test]
fn a_store_with_a_bad_sector_is_opened_without_it_only_beside_a_majority() {
    let mut script = Script::serving();
    let names = script.disk.list().unwrap();
    let log = names.iter().find(|it| it.starts_with("log-")).unwrap();
    script.disk.wear_out(log, 20);
    script.reboot();
    run(&mut script, 20, false);
    assert!(matches!(script.refusal(), Some(Refusal::Disk(_))));
    run(&mut script, 3, true);
    assert!(!matches!(script.refusal(), Some(Refusal::Disk(_))));
}

/// See `server/tests/sizes.rs`.
#[test]
fn the_largest_view_is_read_back() {
    let (disk, keys) = (MemDisk::new(), [SecretKey::from_bytes([1; 32])]);
    let (view, rng) = (
        vec![7; 80 << 20],
        &mut rand_chacha::ChaCha20Rng::seed_from_u64(0),
    );
    write_sealed(&*disk, "view", &keys[0], &view, rng).unwrap();
    assert!(find_sealed(&*disk, ["view"; 2], &keys).unwrap().opened() == Some(view));
}

/// A majority may need it whole before any block is anchored.
#[test]
fn a_node_whose_log_ended_torn_saves_its_state_anew_without_waiting_for_a_block() {
    let mut script = Script::serving();
    // This one is never anchored. Its sync saves the frame that applied the last.
    script.spread(&child_of(&script.header));
    let names = script.disk.list().unwrap();
    let log = names.iter().rfind(|it| it.starts_with("log-")).unwrap();
    script.disk.edit(log, |bytes| bytes.extend([0; 100]));
    script.reboot();
    run(&mut script, 2, false);
    script.disk.remove(log).unwrap();
    run(&mut script, 4, false);
    let report = script.await_new(|output| match output {
        Output::Registry {
            message: ToRegistry::Confirm(confirm),
            ..
        } => confirm.report.clone(),
        _ => None,
    });
    assert!(report.height.is_some(), "it is not whole");
}
