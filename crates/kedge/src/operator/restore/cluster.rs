//! A new cluster, with keys of its own, whose first members' disks hold a backup's secret and data.

mod earlier;

use std::{
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    thread,
};

use anyhow::{Context, Result, ensure};
use kedge_backup::Saved;
use kedge_core::{
    attest::{Role, sealing_key},
    log::{ERA_SHIFT, Header, SECOND_SHIFT, SECONDS_AN_ERA},
    policy::{Moment, Policy, PolicyChange, Standing, Subject},
    view::{SecretState, SignedView, Slot, SlotState, View},
};
use kedge_registry::Beginning;
use kedge_store::{FsDisk, Store};

pub use self::earlier::EarlierClusters;
use super::Purpose;
use crate::{
    operator::{
        backup::open::{Opened, describe, is_secret},
        init::{Founding, Init},
        key::OwnKey,
        machine::{self, Custodian, NodeOptions, Papers},
        proposal::submit::clock_ms,
    },
    report::{Report, count, quoted},
};

/// † The old cluster may have been recovered since the backup. One that accepts a loss leaps up to 128 eras.
const ERA_LEAP: u32 = 512;
/// Those whose versions are below 2^53, and so exact in JSON.
const EXACT_ERAS: u64 = 1 << (53 - ERA_SHIFT);
/// The start of 2026, in Unix time.
const FIRST_SECOND: u64 = 1_767_225_600;
/// Each is one frame, and one sync, of every store.
const BATCH_BYTES: usize = 8 << 20;

/// Its region, its options, and the file with its key if it has made one.
pub type FirstNode = (String, NodeOptions, Option<PathBuf>);

pub fn node_folder(index: usize) -> String {
    format!("node-{index}")
}

pub fn restore(
    init: &Init,
    nodes: Vec<FirstNode>,
    mut opened: Opened<'_>,
    purpose: Purpose,
    earlier: &EarlierClusters,
) -> Result<Report> {
    ensure!(
        purpose != Purpose::Replacement || !opened.contents.policy.custody.is_drill,
        "nothing was restored, since the backup is of a drill, whose writes are thrown away. Use one of the real cluster"
    );
    let label = &opened.contents.label;
    // An earlier restore's cluster may have been recovered since, as the backup's may.
    let (now_ms, noted) = (clock_ms()?, earlier.restored_era()?);
    let from = |era| first_version(earlier.era.max(era), label.time_ms, now_ms);
    let version = from(noted * u32::from(purpose == Purpose::Replacement));
    ensure!(is_exact(version) || !is_exact(from(0)), earlier.used_up());
    let mut secrets = 0;
    let made = init.found(|founding, beginning| {
        secrets = begin(founding, beginning, &nodes, &mut opened, (purpose, version))?;
        Ok(())
    })?;
    let (backup, backup_json) = describe(&opened.contents.label);
    let folder = std::path::absolute(&init.folder)?;
    let folders = Vec::from_iter((0..nodes.len()).map(|it| folder.join(node_folder(it))));
    let next = match purpose {
        Purpose::Replacement => "Then move the clients with `kedge repoint`, and take a backup",
        Purpose::Drill | Purpose::Development => {
            "This is a drill, so check it with a new client from `kedge app issue`"
        }
    };
    let mut text = format!(
        "{backup}\nRestored {} to {}. Start each on its machine:\n  kedge serve node {}\n{}\n\
         {next}: see docs/operate/backup.md.",
        count(secrets, "secret"),
        count(nodes.len(), "node-N folder"),
        quoted(Path::new("node-N").join(machine::CONFIG)),
        made.text
    );
    if purpose == Purpose::Replacement
        && let Err(error) = earlier.note((version >> ERA_SHIFT) as u32, &folder)
    {
        text += &format!("\n{error:#}.");
    }
    if !opened.contents.policy.custody.witnesses.is_empty() {
        text += "\nThe old cluster's witnesses are not this one's. Once it serves, give it its own: see docs/operate/witnesses.md.";
    }
    if !is_exact(version) {
        text += "\nThe backup's versions are near 2^53, so the new ones are above it. Programs must read them as 64-bit integers, and not as JavaScript's numbers.";
    }
    let mut json = made.json;
    json["backup"] = backup_json;
    json["first_version"] = version.into();
    json["secrets"] = secrets.into();
    json["nodes"] = serde_json::to_value(folders)?;
    Ok(Report::new(text, json))
}

/// Writes the nodes' folders, and makes them the first members. Returns how many secrets they hold.
fn begin(
    founding: &mut Founding,
    beginning: &mut Beginning,
    nodes: &[FirstNode],
    opened: &mut Opened<'_>,
    (purpose, version): (Purpose, u64),
) -> Result<usize> {
    let (label, view) = (opened.contents.label.clone(), &mut beginning.view);
    inherit(
        view,
        &opened.contents.policy,
        &founding.operator.trust().node_ca,
        label.time_ms,
    );
    let policy = Arc::make_mut(&mut view.policy);
    policy.custody.edit().is_drill = purpose != Purpose::Replacement;
    policy.custody.edit().origins.extend(label.origin());
    // † A plain HTTP client is moved by hand, where `repoint` can't refuse.
    if purpose == Purpose::Drill {
        let (at, revoked) = (Moment::default(), true);
        for &ca in opened.contents.policy.client_cas.keys() {
            policy.apply(PolicyChange::Standing(
                Subject::ClientCa(ca),
                Standing { at, revoked },
            ));
        }
    }
    view.era = (version >> ERA_SHIFT) as u32;
    view.secret = SecretState::Anchored {
        generation: 0,
        hash: label.secret,
    };
    founding.operator.memory()?.note(view);
    let (mut stores, mut disks) = (Vec::new(), Vec::new());
    for (seat, (region, options, key_file)) in (0..).zip(nodes) {
        let (own, custodian) = match key_file {
            Some(path) => (
                OwnKey::load(path)?,
                Custodian::Machine(Some(std::path::absolute(path)?)),
            ),
            None => {
                let key = OwnKey::generate();
                (key.clone(), Custodian::Folder(key.0))
            }
        };
        let (_, platform) = machine::new_platform(region, Role::Node, Some(own.signer().public()));
        let papers = Papers::endorsed(custodian, founding.certify(platform));
        let folder = founding.folder.join(node_folder(seat.into()));
        machine::write_node(&folder, founding.operator, &papers, options)?;
        let node = papers.node();
        let sealing_key = sealing_key(&own.0, &founding.operator.trust().cluster());
        let key = kedge_node::disk_key(&sealing_key, &founding.root.node_keys(&node, 0)[0]);
        let disk = Arc::new(FsDisk::new(folder.join(machine::DATA))?);
        disks.push((disk.clone(), sealing_key));
        let secret = &opened.contents.secret;
        stores.push(kedge_node::restored_store(
            disk,
            key,
            secret,
            &mut rand::rng(),
        )?);
        let slot = Slot {
            node,
            region: region.clone(),
            issuer: None,
            state: SlotState::Member,
            leaving: false,
            holds_claim: true,
            accepts_loss: false,
            is_silent: false,
            incarnation: None,
        };
        view.slots.insert(seat, Arc::new(slot));
    }
    let (secrets, header) = load(stores, opened, version)?;
    let seal = (founding.root.signing_key())
        .sign(&founding.operator.trust().cluster(), beginning.view.seal());
    let view = Arc::new(beginning.view.clone());
    let signed = SignedView { view, seal };
    for (disk, key) in disks {
        kedge_node::write_first_view(&*disk, &key, &signed, &mut rand::rng())?;
    }
    (beginning.head, beginning.time_ms) = (Some(header), label.time_ms);
    Ok(secrets)
}

fn is_exact(version: u64) -> bool {
    version >> ERA_SHIFT < EXACT_ERAS
}

/// If restores know nothing of each other, only the clock can put a later one's versions above an earlier one's.
fn first_version(era: u32, backup_ms: u64, now_ms: u64) -> u64 {
    let age = now_ms.saturating_sub(backup_ms) / 1000;
    let by_backup = u64::from(era) * SECONDS_AN_ERA + age.min(1024 * SECONDS_AN_ERA);
    // A wild clock must leave eras for later.
    let by_date = ((now_ms / 1000).saturating_sub(FIRST_SECOND)).min(4096 * SECONDS_AN_ERA);
    let seconds = by_backup.max(by_date);
    // Restores of restored clusters would otherwise use up the exact numbers in 16 steps.
    let era = seconds / SECONDS_AN_ERA;
    let era = era + (EXACT_ERAS.saturating_sub(era) / 8).clamp(1, ERA_LEAP.into());
    (era << ERA_SHIFT) + ((seconds % SECONDS_AN_ERA) << SECOND_SHIFT)
}

/// All that the old admins ruled about apps and clients stays. Who runs the cluster is new.
fn inherit(view: &mut View, old: &Policy, registry_ca: &[u8], time_ms: u64) {
    let new = Policy::clone(&view.policy);
    // Renewals are on or off for all of a cluster's own CAs together.
    let (renews, old) = (old.renews(), old.clone());
    // With no `..`, so that a new kind of right is not restored by default. `Policy::cut_off_as` must know it too.
    let mut policy = Policy {
        admins: new.admins,
        successions: new.successions,
        replicas: new.replicas,
        min_nodes: new.min_nodes,
        excuses_absent: new.excuses_absent,
        custody: new.custody,
        corrected_at_height: 0,
        releases: old.releases,
        banned_platforms: old.banned_platforms,
        revoked_issuers: old.revoked_issuers,
        client_cas: old.client_cas,
        apps: old.apps,
        revoked_cas: old.revoked_cas,
        revoked_clients: old.revoked_clients,
        standings: old.standings,
        generations: old.generations,
        time_corrections: old.time_corrections,
        drop_silent_above: old.drop_silent_above,
        vault: old.vault,
    };
    let roots = &old.custody.roots;
    let cas = (policy.client_cas.values_mut()).chain(policy.revoked_cas.values_mut());
    for ca in cas.filter(|it| it.renews()) {
        let renewers = &mut Arc::make_mut(ca).renewers;
        let unlisted =
            (roots.later.iter().map(|it| it.node_ca.clone())).filter(|it| !renewers.contains(it));
        renewers.extend(Vec::from_iter(unlisted));
        // The new cluster's roots start afresh, and would not know them as retired.
        renewers.retain(|it| !roots.has_retired(it));
        renewers.push(registry_ca.into());
    }
    for (hash, mut own) in new.client_cas {
        (Arc::make_mut(&mut own).renewers).extend(renews.then(|| registry_ca.into()));
        policy.client_cas.insert(hash, own);
    }
    policy.generations.edit().branch(&mut rand::rng());
    policy.custody.edit().inherit(&old.custody);
    (policy.custody.edit()).uphold_admins(&old.admins.keys, &policy.admins.keys);
    policy.custody.edit().end_undated_graces(time_ms);
    let unbound = policy.clone();
    for ca in (policy.client_cas.values_mut()).chain(policy.revoked_cas.values_mut()) {
        // A backup from before format 8 has no bonds, and no raise will follow.
        if let Some(bond) = unbound.bond_of(ca) {
            *ca = Arc::new(ca.with_bond(bond));
        }
    }
    policy.await_keepers();
    // Those that were allowed need the new admins' signatures, and a revocation stays.
    (policy.releases).retain(|_, state| *state == kedge_core::policy::ReleaseState::Revoked);
    view.policy = Arc::new(policy);
}

/// This thread opens the files, while one for each store writes.
fn load(stores: Vec<Store>, opened: &mut Opened<'_>, version: u64) -> Result<(usize, Header)> {
    thread::scope(|scope| {
        let start = |mut store: Store| {
            let (batches, queue) = mpsc::sync_channel::<Arc<Vec<Saved>>>(4);
            let fill = move || {
                queue.iter().try_for_each(|batch| store.load(&batch))?;
                store.finish_loading(version)
            };
            (batches, scope.spawn(fill))
        };
        let (queues, writers): (Vec<_>, Vec<_>) = stores.into_iter().map(start).unzip();
        let mut secrets = 0;
        while let Some(batch) = next_batch(opened)? {
            secrets += batch.iter().filter(|saved| is_secret(saved)).count();
            if queues.iter().any(|it| it.send(batch.clone()).is_err()) {
                break;
            }
        }
        drop(queues);
        let mut header = None;
        for writer in writers {
            header = Some(writer.join().expect("loading does not panic")?);
        }
        Ok((secrets, header.context("a restore needs a key node")?))
    })
}

fn next_batch(opened: &mut Opened<'_>) -> Result<Option<Arc<Vec<Saved>>>> {
    let (mut batch, mut bytes) = (Vec::new(), 0);
    while bytes < BATCH_BYTES
        && let Some((record, values)) = opened.next_record()?
    {
        bytes += 256 + record.key.name.len() + values.iter().map(|it| 64 + it.len()).sum::<usize>();
        batch.push((record, values));
    }
    Ok((!batch.is_empty()).then(|| Arc::new(batch)))
}

#[cfg(test)]
mod tests {
    use kedge_core::{
        custody::{CustodyChange, Duty},
        format::Format,
        ids::{AppName, Hash, PublicKey},
        policy::{ClientCa, UriScheme},
        roots::{Root, RootChange},
        trust::TrustRoot,
        wire,
    };

    use super::*;

    #[test]
    fn a_restored_cluster_renews_just_what_the_old_one_did() {
        let trust = TrustRoot::empty(Format::NEWEST);
        let (mut old, mut view) = (Policy::first(&trust), View::first(&trust));
        old.client_cas.clear();
        let mut own = ClientCa::new(b"old".into(), UriScheme::Native);
        own.renewers = vec![b"first".into()];
        old.apply(PolicyChange::AddClientCa(own));
        let later = Root {
            number: 1,
            node_ca: b"later".into(),
            client_ca: Vec::new(),
            copies: Default::default(),
        };
        let (key, [pay, ops]) = (
            PublicKey([1; 32]),
            ["pay", "ops"].map(|it| it.parse::<AppName>().unwrap()),
        );
        for change in [
            CustodyChange::Roots(RootChange::Add(later)),
            CustodyChange::Roots(RootChange::Retire(1)),
            CustodyChange::Dismiss(key),
            CustodyChange::Grant(key, [Duty::Certify(pay.clone())].into()),
        ] {
            old.apply(PolicyChange::Custody(change));
        }

        let admin = PublicKey([2; 32]);
        old.admins.keys.extend([admin]);

        inherit(&mut view, &old, b"new", 0);
        assert!(view.policy.custody.can_dismiss(&admin));
        let renewers = |der| &view.policy.client_cas[&Hash::of_bytes(der)].renewers;
        assert_eq!(*renewers(b"old"), [&b"later"[..], b"new"]);
        assert_eq!(*renewers(&trust.client_ca), [b"new"]);
        let custody = &view.policy.custody;
        assert!(custody.stands_by(&key, &pay) && !custody.stands_by(&key, &ops));
        assert!(custody.delegates.is_empty());
        let has_ended = |app| custody.has_ended(&key, app, kedge_core::custody::GRACE_MS + 1);
        assert!(has_ended(&ops) && !has_ended(&pay));
    }

    #[test]
    fn a_restored_cluster_drops_silent_members_only_down_to_the_old_floor() {
        let trust = TrustRoot::empty(Format::NEWEST);
        let (mut old, mut view) = (Policy::first(&trust), View::first(&trust));
        old.apply(PolicyChange::MinNodes(60));
        old.apply(PolicyChange::DropSilentAbove(Some(60)));
        let backed_up = wire::decode(&wire::encode(&old)).unwrap();
        inherit(&mut view, &backed_up, b"new", 0);
        assert_eq!((view.policy.min_nodes, view.drop_floor()), (1, Some(60)));
    }

    #[test]
    fn a_later_restore_begins_above_an_earlier_one_and_above_the_old_cluster() {
        let monday_ms = 1_800_000_000_000;
        for era in [0, 700] {
            let after = |seconds: u64| first_version(era, monday_ms, monday_ms + 1000 * seconds);
            let starts = [0, 1, 3600, 400_000].map(after);
            assert!(starts.windows(2).all(|it| it[1] >= it[0] + 2_000_000));
            assert!(starts[0] >> ERA_SHIFT >= u64::from(era + ERA_LEAP));
            assert!(starts.iter().all(|it| it & 1 << (ERA_SHIFT - 1) == 0));
        }
        assert!(first_version(0, monday_ms, u64::MAX) < 1 << 53);
    }

    /// A limit: see docs/trust-model.md. If nothing remembers the first one, its recovery leaps further than the clock goes in an hour.
    #[test]
    #[should_panic(expected = "versions fall")]
    fn known_issue_a_second_restore_can_begin_below_where_the_first_has_leapt_to() {
        let monday_ms = 1_800_000_000_000;
        let [first, second] = [0, 3_600_000].map(|it| first_version(0, monday_ms, monday_ms + it));
        let after_a_recovery = ((first >> ERA_SHIFT) + 1) << ERA_SHIFT;
        assert!(second > after_a_recovery, "versions fall");
    }

    #[test]
    fn sixty_restores_of_restores_keep_versions_exact() {
        let (monday_ms, mut era) = (1_800_000_000_000, 0);
        for turn in 0..60 {
            let next = (first_version(era, monday_ms, monday_ms) >> ERA_SHIFT) as u32;
            assert!(next >= era + if turn < 8 { ERA_LEAP } else { 1 });
            era = next;
        }
        assert!(u64::from(era) < EXACT_ERAS);
    }
}
