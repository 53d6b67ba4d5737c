//! Processes that are not what they claim to be, and a registered holder that lies.

use anyhow::{Context, Result, ensure};
use kedge_core::attest::AttestError;
use kedge_core::status::Refusal;
use kedge_lab::cluster::{Cluster, Id, Spec};
use kedge_lab::impostor::{Guise, Impostor, Lie, Part, Seen, weak_tls};
use kedge_lab::wait;
use kedge_server::files::measure;
use rustls::crypto::aws_lc_rs::kx_group::{X25519, X25519MLKEM768};
use rustls::{AlertDescription, Error};

use crate::scene::*;

#[test]
fn an_unattested_process_gets_nothing() -> Result<()> {
    let mut scene = Scene::start(Spec::new(3))?;
    for (guise, why) in [
        (Guise::Unattested, AttestError::Authority),
        (Guise::Borrowed, AttestError::Incarnation),
    ] {
        let seen = turned_away(&mut scene, guise)?;
        assert_eq!(seen.registry_refusal, Some(rejected(why)));
    }
    a_genuine_one_gets_everything(&mut scene)
}

#[test]
fn a_process_with_the_wrong_measurement_gets_nothing() -> Result<()> {
    let mut scene = Scene::start(Spec::new(3))?;
    for (guise, why) in [
        (Guise::WrongMeasurement, "is not the allowed release"),
        (Guise::SelfEndorsed, "the release is not valid here"),
    ] {
        refused_by_the_authority(turned_away(&mut scene, guise)?, why);
    }
    a_genuine_one_gets_everything(&mut scene)
}

#[test]
fn another_clusters_node_gets_nothing() -> Result<()> {
    let mut scene = Scene::start(Spec::new(3))?;
    let other = Cluster::prepare(Spec::new(1))?;
    let seen = turned_away(&mut scene, Guise::Foreign(other.folder().into()))?;
    refused_by_the_authority(seen, "the platform credential is not valid here");
    a_genuine_one_gets_everything(&mut scene)
}

#[test]
fn a_revoked_platform_or_release_gets_nothing_though_it_is_attested() -> Result<()> {
    let mut scene = Scene::start(Spec::new(4))?;
    let banned = Id::Node(3);
    let build = allow_another_build(&scene.cluster)?;
    admin(
        &scene.cluster,
        &["release", "revoke", &build.to_string_lossy()],
    )?;
    scene.cluster.revoke(banned)?;
    let allowed = part(&scene.cluster, Guise::Genuine)?;
    let withdrawn = Part {
        release: measure(&build)?,
        ..allowed.clone()
    };
    let of_platform = gets_nothing(&mut scene, banned, allowed)?;
    let place = scene.cluster.prepare_nodes(1)?[0];
    for seen in [of_platform, gets_nothing(&mut scene, place, withdrawn)?] {
        assert_eq!(seen.authority_refusal, None);
        assert_eq!(seen.registry_refusal, Some(Refusal::Revoked));
    }
    a_genuine_one_gets_everything(&mut scene)
}

#[test]
fn the_registrys_word_alone_gets_a_process_nothing_from_a_key_node() -> Result<()> {
    let mut scene = Scene::start(Spec::new(3))?;
    let (place, listed) = (
        scene.cluster.prepare_nodes(1)?[0],
        part(&scene.cluster, Guise::Listed)?,
    );
    let mut impostor = scene.cluster.impostor(place, listed)?;
    wait::for_ok("the registry lists it", || {
        ensure!(impostor.seen()?.has_view);
        Ok(())
    })?;
    // Blocks go to every process in the view, unasked.
    let height = || anyhow::Ok(scene.cluster.operator.status()?["height"].as_u64());
    let enough = height()?.map(|it| it + 15);
    wait::for_ok("more blocks", || {
        ensure!(height()? > enough);
        Ok(())
    })?;
    let seen = impostor.seen()?;
    assert_eq!((seen.messages_from_nodes, seen.secret), (0, None));
    drop(impostor);
    let place = scene.cluster.prepare_nodes(1)?[0];
    broken_holder(&mut scene, place, false).map(drop)
}

#[test]
fn a_joiner_keeps_no_forged_replayed_misdirected_downgraded_or_wrong_secret() -> Result<()> {
    let (mut scene, mut holder, joiner) = a_joiner_alone_with_a_broken_holder(false)?;
    let rejected = |scene: &Scene| scene.cluster[joiner].metric("kedge_replies_rejected");
    for lie in [
        Lie::Forged,
        Lie::Replayed,
        Lie::ForAnotherJoiner,
        Lie::ForAnotherKey,
        Lie::FromAnotherHolder,
        Lie::FromAnotherCluster,
        Lie::WrongSecret,
        Lie::Downgraded,
    ] {
        holder.tell(Some(lie))?;
        let before = rejected(&scene)?;
        // A joiner that took one would ask no more. An unknown format is dropped before it can be counted.
        wait::for_ok(&format!("{lie:?} is rejected"), || {
            ensure!(holder.tell(Some(lie))?.replies_sent >= 3);
            ensure!(lie == Lie::Downgraded || rejected(&scene)? >= before + 2.0);
            Ok(())
        })?;
        lacks_the_secret(&scene, joiner)?;
    }

    holder.tell(Some(Lie::Truth))?;
    let kept = wait::for_ok("the true reply is kept", || {
        secret_on_disk(&scene.cluster, joiner)?.context("it is not")
    })?;
    assert_eq!(kept.hash(), named_hash(&scene.cluster)?);
    scene.cluster.mend_network()?;
    scene.finish().map(drop)
}

#[test]
fn no_server_offers_or_accepts_a_weaker_key_exchange() -> Result<()> {
    let (mut scene, mut holder, joiner) = a_joiner_alone_with_a_broken_holder(true)?;
    // From now on only the joiner dials the holder.
    let (cluster, place) = (&mut scene.cluster, Id::Node(0));
    cluster.cut(&[place], &without(&cluster.nodes(), &[joiner]))?;
    let before = holder.tell(Some(Lie::Truth))?.handshakes_refused;
    wait::for_ok("the joiner will not come down to it", || {
        let seen = holder.tell(Some(Lie::Truth))?;
        assert_eq!(seen.replies_sent, 0);
        ensure!(seen.handshakes_refused >= before + 5);
        Ok(())
    })?;
    lacks_the_secret(&scene, joiner)?;

    for server in [joiner, Id::Replica(0), Id::Authority(0)] {
        let address = scene.cluster[server].peer_address();
        let dial = |group| scene.cluster.block_on(weak_tls::dial(&address, group));
        assert_eq!(
            dial(X25519)?,
            Error::AlertReceived(AlertDescription::HandshakeFailure)
        );
        assert!(matches!(
            dial(X25519MLKEM768)?,
            Error::InvalidCertificate(_)
        ));
    }
    scene.cluster.mend_network()?;
    scene.finish().map(drop)
}

fn part(cluster: &Cluster, guise: Guise) -> Result<Part> {
    Ok(Part {
        guise,
        release: measure(&cluster.operator.kedge)?,
        weak_tls: false,
    })
}

/// The impostor has a valid credential of its own, that no slot uses.
fn turned_away(scene: &mut Scene, guise: Guise) -> Result<Seen> {
    let place = scene.cluster.prepare_nodes(1)?[0];
    let part = part(&scene.cluster, guise)?;
    gets_nothing(scene, place, part)
}

fn gets_nothing(scene: &mut Scene, place: Id, part: Part) -> Result<Seen> {
    let (nodes, cluster) = (
        without(&scene.cluster.nodes(), &[place]),
        &mut scene.cluster,
    );
    let sealed = |cluster: &Cluster| -> Result<f64> {
        let sealed = nodes
            .iter()
            .map(|&it| cluster[it].metric("kedge_secrets_sealed"));
        sealed.sum()
    };
    let before = sealed(cluster)?;
    let mut impostor = cluster.impostor(place, part)?;
    wait::for_ok("it has been refused, and has asked every node", || {
        let seen = impostor.seen()?;
        ensure!(
            seen.registry_refusal.is_some() && seen.rounds_asked >= 10,
            "{seen:?}"
        );
        Ok(())
    })?;
    // Any answer was waiting for a confirm, and every node has now had one.
    cluster.wait_serving(&nodes)?;
    let seen = impostor.seen()?;
    assert!(!seen.has_disk_keys && !seen.has_view, "{seen:?}");
    assert_eq!((seen.messages_from_nodes, seen.secret), (0, None));
    assert_eq!(sealed(cluster)?, before);
    assert_eq!(cluster.operator.status()?["margin"]["slots"], nodes.len());
    Ok(seen)
}

/// The same process with nothing wrong, which shows that the others asked in the right way.
fn a_genuine_one_gets_everything(scene: &mut Scene) -> Result<()> {
    let place = scene.cluster.prepare_nodes(1)?[0];
    drop(broken_holder(scene, place, false)?);
    scene.finish().map(drop)
}

fn broken_holder(scene: &mut Scene, place: Id, weak_tls: bool) -> Result<Impostor> {
    let part = Part {
        weak_tls,
        ..part(&scene.cluster, Guise::Genuine)?
    };
    let mut holder = scene.cluster.impostor(place, part)?;
    let secret = wait::for_ok("it holds the secret", || {
        let seen = holder.seen()?;
        let secret = seen.secret.filter(|_| seen.has_disk_keys && seen.has_view);
        secret.with_context(|| format!("{seen:?}"))
    })?;
    assert_eq!(secret, named_hash(&scene.cluster)?);
    Ok(holder)
}

/// The holder has the first member's slot, and the joiner's host lets it reach no other node.
fn a_joiner_alone_with_a_broken_holder(weak_tls: bool) -> Result<(Scene, Impostor, Id)> {
    let mut scene = Scene::start(Spec::new(5))?;
    let holder = broken_holder(&mut scene, Id::Node(0), weak_tls)?;
    let honest = scene.cluster.nodes();
    let joiner = scene.cluster.prepare_nodes(1)?[0];
    scene.cluster.cut(&[joiner], &honest)?;
    scene.cluster[joiner].start()?;
    lacks_the_secret(&scene, joiner)?;
    Ok((scene, holder, joiner))
}

fn lacks_the_secret(scene: &Scene, joiner: Id) -> Result<()> {
    scene.expect_refusal(&[joiner], &text(Refusal::AwaitingSecret))?;
    assert!(secret_on_disk(&scene.cluster, joiner)?.is_none());
    Ok(())
}

#[track_caller]
fn refused_by_the_authority(seen: Seen, why: &str) {
    assert_eq!(
        seen.registry_refusal,
        Some(rejected(AttestError::Authority))
    );
    let said = seen.authority_refusal.unwrap_or_default();
    assert!(said.contains(why), "{said}");
}

fn rejected(why: AttestError) -> Refusal {
    Refusal::Rejected(why.to_string())
}
