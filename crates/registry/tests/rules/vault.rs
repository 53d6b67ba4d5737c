//! Opening and closing Vault's port, and the list of ended tokens.

use std::{collections::BTreeSet, sync::Arc};

use kedge_core::{
    ended::Ending,
    format::Format,
    ids::AppId,
    login::{Petition, Ruling},
    mounts::Mounts,
    policy::VaultTerms,
    session::{ToNode, ToRegistry},
    view::View,
};
use kedge_registry::admin::{Action, CHANGED_SINCE};

use crate::{
    proposals::{propose, refusal},
    world::World,
};

pub fn open(lifetime_s: u32) -> Action {
    let mounts = Mounts::new(Vec::new()).unwrap();
    Action::OpenVaultPort(VaultTerms { lifetime_s, mounts })
}

#[test]
fn the_port_opens_only_after_the_raise_and_only_for_short_tokens() {
    let mut world = World::at_format(3, Format::OLDEST).with_members(3);
    world.must_refuse(open(900), "needs format 7");
    world.must_refuse(Action::CloseVaultPort, "needs format 7");
    world.must(Action::RaiseFormat(Format::NEWEST));
    world.must_refuse(open(3601), "an hour at most");
    assert_eq!(world.view().token_series(), None);
    world.must(open(900));
    let first = world.view().token_series();
    world.must(open(60));
    assert!(first.is_some() && world.view().token_series() == first);
    assert!(!open(60).needs_one_admin() && Action::CloseVaultPort.needs_one_admin());
}

#[test]
fn many_ended_tokens_make_few_epochs_and_leave_the_view_when_they_expire() {
    let mut world = World::at_format(3, Format::NEWEST).with_members(3);
    world.must(open(60));
    let (before, minute) = (world.view(), world.status().stamp.time_ms / 60_000 + 1);
    let tokens = Vec::from_iter((0..100u64).map(|number| Ending {
        series: before.token_series().unwrap(),
        minute,
        app: AppId::default(),
        id: number.to_be_bytes(),
    }));
    for (number, token) in tokens.iter().enumerate() {
        world.process(number % 3).unwrap().end_token(*token);
        world.run(10);
    }
    world.run(500);
    let view = world.view();
    assert_eq!(view.ended_tokens.count(), 100);
    assert!(view.epoch <= before.epoch + 6 && view.policy_epoch == before.policy_epoch);
    world.run(125_000);
    let ended = &world.view().ended_tokens;
    assert!(ended.count() == 0 && tokens.iter().all(|it| ended.has(it)));
}

/// It has witnesses, and a token that has not ended.
fn witnessed() -> (World, Ending) {
    let mut world = World::at_format(3, Format::NEWEST).with_members(3);
    world.must(open(900));
    world.name_witnesses();
    let token = Ending {
        series: world.view().token_series().unwrap(),
        minute: world.status().stamp.time_ms / 60_000 + 15,
        app: AppId::default(),
        id: [7; 8],
    };
    (world, token)
}

#[test]
fn the_view_shows_a_tokens_end_only_once_the_witnesses_know_of_it() {
    let (mut world, token) = witnessed();
    let off = std::mem::take(&mut world.witnesses);
    world.process(0).unwrap().end_token(token);
    world.run(3000);
    assert!(!world.view().ended_tokens.has(&token));
    world.witnesses = off;
    world.until(1000, |it| it.view().ended_tokens.has(&token));
}

#[test]
fn no_rollback_of_every_disk_brings_back_a_token_that_was_shown_to_have_ended() {
    let mut outcomes = BTreeSet::new();
    for moment in (0..320).step_by(40) {
        let (mut world, token) = witnessed();
        world.process(0).unwrap().end_token(token);
        world.run(moment);
        let disks = Vec::from_iter(world.replicas.iter().map(|it| it.disk.clone()));
        world.until(1000, |it| it.view().ended_tokens.has(&token));
        let branch = world.view().branches.since_epoch();
        world.stop_nodes(0..3);
        (0..3).for_each(|slot| world.kill_replica(slot));
        for (slot, disk) in disks.into_iter().enumerate() {
            world.replicas[slot].disk = disk;
            world.start_replica(slot);
        }
        world.until(10_000, |it| it.view().branches.since_epoch() != branch);
        for _ in 0..300 {
            let status = world.status();
            assert!(status.witnesses.are_awaited || status.view.ended_tokens.has(&token));
            world.run(10);
        }
        outcomes.insert(world.status().witnesses.missing.is_some());
    }
    assert_eq!(outcomes.len(), 2, "some of those disks had its end");
}

#[test]
fn an_end_is_kept_once_most_members_have_marked_its_epoch() {
    let mut world = World::at_format(3, Format::NEWEST).with_members(3);
    world.must(open(60));
    let [ended, lost] = [1, 2].map(|id| Ending {
        series: world.view().token_series().unwrap(),
        minute: world.stamp().time_ms / 60_000 + 2,
        app: AppId::default(),
        id: [id; 8],
    });
    world.process(0).unwrap().end_token(ended);
    world.until(2000, |it| it.view().has_ended(&ended));
    let epoch = world.view().epoch;
    let is_kept = |world: &mut World, token| {
        world.run(2000);
        world.nodes[0].boot.heard.clear();
        let petition = Box::new(Petition::IsEndKept(token, epoch.into()));
        world.send(0, ToRegistry::Petition(1, petition));
        world.run(500);
        let ruling = world.nodes[0].boot.heard.iter().find_map(|it| match it {
            ToNode::Ruling(1, ruling) => Some(matches!(**ruling, Ruling::EndKept(true))),
            _ => None,
        });
        ruling.unwrap()
    };
    world.script(0..3, |it| it.marked_epoch = epoch - 1);
    world.script([0], |it| it.marked_epoch = epoch);
    assert!(!is_kept(&mut world, ended));
    world.script([2], |it| it.marked_epoch = epoch);
    assert!(is_kept(&mut world, ended) && !is_kept(&mut world, lost));
}

#[test]
fn closing_the_port_ends_the_proposals_to_open_it() {
    let mut world = World::serving(3);
    let stale = propose(&mut world, open(900));
    world.must(Action::CloseVaultPort);
    assert_eq!(refusal(&mut world, &stale).unwrap(), CHANGED_SINCE);
}

#[test]
fn neither_a_recovery_nor_a_restore_opens_the_port_again_or_keeps_a_token() {
    let mut world = World::serving(3);
    world.must(open(900));
    let opened = View::clone(&world.view());
    world.must(Action::CloseVaultPort);
    let (mut recovered, mut restored) = (opened.clone(), opened.clone());
    recovered.keep_revocations(&world.view());
    Arc::make_mut(&mut restored.policy).cut_off_as(&world.view().policy, Default::default());
    assert_eq!([recovered, restored].map(|it| it.token_series()), [None; 2]);
    let next_era = View {
        era: opened.era + 1,
        ..opened.clone()
    };
    assert_ne!(next_era.token_series(), opened.token_series());
}

#[test]
fn a_restore_keeps_only_the_mounts_and_the_lifetime_that_the_admins_have_left() {
    let terms = |lifetime_s, mount: &str| VaultTerms {
        lifetime_s,
        mounts: Mounts::new(vec![mount.parse().unwrap()]).unwrap(),
    };
    let mut world = World::serving(3);
    world.must(Action::OpenVaultPort(terms(900, "secret=kv2")));
    let backup = world.view().policy.clone();
    for (lifetime_s, mount, kept, taken) in [
        (3600, "secret=kv2", (900, "secret=kv2 transit=transit"), 0),
        (60, "secret=kv2:public", (60, "transit=transit"), 2),
    ] {
        world.must(Action::OpenVaultPort(terms(lifetime_s, mount)));
        let mut restored = (*backup).clone();
        let said = restored.cut_off_as(&world.view().policy, Default::default());
        let left = restored.vault.unwrap();
        assert_eq!((left.lifetime_s, &left.mounts.to_string()[..]), kept);
        assert_eq!(said.len(), taken, "{said:?}");
    }
}
