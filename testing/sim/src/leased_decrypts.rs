//! What keys that decrypt under a lease give, at honest nodes and at those whose host stops the clock.

use std::time::Duration;

use kedge_core::{
    named::{KeyChange, KeyOp, KeyUse, KeyUses, Kind, Used},
    query::{Found, Query},
};
use kedge_registry::admin::Action;

use crate::{
    clients::PROBE_CLIENT,
    cuts::settled,
    violation::Checked,
    world::{Pid, World, network::Cut},
};

const SECOND: Duration = Duration::from_secs(1);

/// Five nodes with the key `key`, and one client that names whatever lease it likes.
struct Scene {
    world: World,
    /// It is not the sequencer.
    node: Pid,
    decrypt: KeyUse,
    /// Its epoch and height.
    lease: (u64, u64),
}

impl Scene {
    fn start(seed: u64, prefixes: &[&str]) -> Checked<Self> {
        let mut world = settled(5, seed)?;
        let sequencer = world.sequencer();
        let mut others = world.running_nodes().filter(|it| Some(*it) != sequencer);
        let node = others.nth(seed as usize % 4).expect("there are five");
        drop(others);
        world.change_key(node, KeyChange::Create(Kind::Aes256))?;
        let (decrypt, lease) = (KeyUse::new(KeyOp::Decrypt, "key", "", ""), (0, 0));
        let mut scene = Self {
            world,
            node,
            decrypt,
            lease,
        };
        scene.lease_decrypts(prefixes)?;
        let sealed = scene.at_once(node, vec![KeyUse::new(KeyOp::Encrypt, "key", "4242", "")])?;
        scene.decrypt.data = sealed[0].data.clone();
        Ok(scene)
    }

    fn order(&self, prefixes: &[&str]) -> Action {
        let app = self.world.clients.all[PROBE_CLIENT].caller.app.clone();
        Action::LeaseDecrypts(app, prefixes.iter().map(|it| it.to_string()).collect())
    }

    fn lease_decrypts(&mut self, prefixes: &[&str]) -> Checked {
        self.world.order(self.order(prefixes));
        self.renew_after(2 * SECOND)
    }

    fn renew_after(&mut self, wait: Duration) -> Checked {
        self.world.run_for(wait)?;
        let sequencer = self.world.sequencer().expect("the cluster serves");
        let gate = self.world.processes[sequencer].gate().expect("it runs");
        let height = (gate.counters.applied_height).load(std::sync::atomic::Ordering::Relaxed);
        self.lease = (gate.standing().epoch(), height);
        self.world.run_for(SECOND)
    }

    /// The uses that succeed without a wait.
    fn at_once(&mut self, pid: Pid, uses: Vec<KeyUse>) -> Checked<Vec<Used>> {
        let (epoch, seen) = (self.lease.0, (self.lease.1, 0));
        let told = (self.world).send_query(pid, Query::Use(KeyUses { uses, seen }), epoch)?;
        Ok(match told.try_recv() {
            Ok(Ok(Found::Used(results))) => results.into_iter().flatten().collect(),
            _ => Vec::new(),
        })
    }

    /// How many decryptions batches of these sizes get, each on a new connection.
    fn decrypts(&mut self, pid: Pid, batches: &[usize]) -> Checked<usize> {
        let mut opened = Vec::new();
        for &size in batches {
            opened.extend(self.at_once(pid, vec![self.decrypt.clone(); size])?);
        }
        assert!(opened.iter().all(|it| it.data == "4242"));
        Ok(opened.len())
    }

    /// From now on nothing passes between the node's machine and any other.
    fn isolate(&mut self) {
        let own = vec![self.world.processes[self.node].machine];
        let all = Vec::from_iter(0..self.world.machines.len());
        for (from, to) in [(own.clone(), all.clone()), (all, own)] {
            let (until, holds) = (Duration::MAX, false);
            self.world.network.cuts.push(Cut {
                from,
                to,
                until,
                holds,
            });
        }
    }

    fn freeze(&mut self) {
        let machine = self.world.processes[self.node].machine;
        self.world.machines[machine]
            .clock
            .set_rate(self.world.now, 0);
    }

    fn revoke(&mut self) -> Checked {
        self.world.revoke_client(PROBE_CLIENT);
        self.world.run_for(3 * SECOND)?;
        assert!(self.world.admin.pending().is_none());
        Ok(())
    }
}

#[test]
fn only_decryptions_with_the_keys_that_the_threshold_names_skip_the_confirm() -> Checked {
    let mut scene = Scene::start(0, &["other", "key/"])?;
    let node = scene.node;
    scene.world.order_alone(scene.order(&[""]));
    scene.renew_after(2 * SECOND)?;
    assert_eq!(scene.decrypts(node, &[1])?, 0);

    scene.lease_decrypts(&["k"])?;
    assert_eq!(scene.decrypts(node, &[1])?, 1);
    for op in [KeyOp::Hmac, KeyOp::Rewrap] {
        let other = KeyUse {
            op,
            ..scene.decrypt.clone()
        };
        assert!(scene.at_once(node, vec![other.clone()])?.is_empty());
        assert!((scene.at_once(node, vec![scene.decrypt.clone(), other])?).is_empty());
    }

    scene.lease_decrypts(&[])?;
    assert_eq!(scene.decrypts(node, &[1])?, 0);
    Ok(())
}

#[test]
fn a_hundred_decryptions_a_second_never_wait_in_any_region() -> Checked {
    let mut scene = Scene::start(0, &[""])?;
    let nodes = Vec::from_iter(scene.world.running_nodes());
    for _ in 0..300 {
        for &node in &nodes {
            assert_eq!(scene.decrypts(node, &[1])?, 1);
        }
        scene.world.run_for(SECOND / 100)?;
    }
    Ok(())
}

#[test]
fn lost_rounds_return_no_decrypts_and_all_sixteen_are_back_after_the_cut() -> Checked {
    for seed in 0..4 {
        let mut scene = Scene::start(seed, &[""])?;
        let node = scene.node;
        scene.isolate();
        assert_eq!(scene.decrypts(node, &[1; 40])?, 16);
        scene.world.run_for(3 * SECOND)?;
        assert_eq!(scene.decrypts(node, &[1])?, 0);
        scene.world.network.cuts.clear();
        scene.world.run_for(SECOND)?;
        assert_eq!(scene.decrypts(node, &[1; 40])?, 16);
    }
    Ok(())
}

#[test]
fn a_revoked_client_gets_sixteen_from_a_frozen_process_and_none_from_another() -> Checked {
    for (seed, batches) in (0..).zip([
        &[1; 20][..],
        &[17, 16, 1],
        &[5, 5, 5, 5, 1, 1],
        &[1000, 64, 8, 8],
    ]) {
        let mut scene = Scene::start(seed, &[""])?;
        scene.freeze();
        scene.isolate();
        scene.revoke()?;
        for pid in Vec::from_iter(scene.world.running_nodes()) {
            let mut stolen = 0;
            for _ in 0..3 {
                stolen += scene.decrypts(pid, batches)?;
                scene.world.run_for(4 * SECOND)?;
            }
            assert_eq!(stolen, if pid == scene.node { 16 } else { 0 });
        }
    }
    Ok(())
}

#[test]
fn confirms_that_were_held_back_give_a_revoked_client_no_more() -> Checked {
    for seed in 0..4 {
        let mut scene = Scene::start(seed, &[""])?;
        let (node, world) = (scene.node, &mut scene.world);
        world.network.cuts.push(Cut {
            from: world.replicas().collect(),
            to: vec![world.processes[node].machine],
            until: world.now + 6 * SECOND,
            holds: true,
        });
        assert_eq!(scene.decrypts(node, &[5])?, 5);
        scene.world.run_for(SECOND / 100)?;
        scene.freeze();
        scene.world.run_for(SECOND)?;
        scene.isolate();
        scene.revoke()?;
        let before = scene.decrypts(node, &[1; 20])?;
        scene.world.run_for(10 * SECOND)?;
        assert_eq!((before, scene.decrypts(node, &[1; 20])?), (11, 5));
    }
    Ok(())
}

#[test]
fn a_frozen_node_decrypts_under_no_lease_from_after_a_disabling_or_the_switchs_end() -> Checked {
    for disables in [true, false] {
        let mut scene = Scene::start(0, &[""])?;
        let (node, old) = (scene.node, scene.lease);
        scene.freeze();
        scene.isolate();
        if disables {
            let sequencer = scene.world.sequencer().expect("the cluster serves");
            scene.world.change_key(sequencer, KeyChange::Disable)?;
            scene.renew_after(SECOND)?;
            // The height alone must do.
            scene.lease.0 = old.0;
        } else {
            scene.lease_decrypts(&[])?;
            scene.lease.1 = old.1;
        }
        assert_eq!(scene.decrypts(node, &[1])?, 0);
        scene.lease = old;
        assert_eq!(scene.decrypts(node, &[1])?, 1);
    }
    Ok(())
}
