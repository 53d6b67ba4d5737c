//! What a node seals a backup to, and what it takes for an increment's base.

use kedge_backup::{Base, File, Label};
use kedge_core::{
    crypto::SigningKey,
    custody::{CustodyChange, Escrow},
    policy::{PolicyChange, Quota},
    trust::{AdminSet, Endorsed, Succession, TrustRoot},
};

use kedge_testkit::script::{OTHER, Script, child_of, key, root};

fn admin(byte: u8) -> SigningKey {
    SigningKey::from_seed(&key(byte))
}

fn trust() -> TrustRoot {
    let mut trust = root();
    (trust.admins.keys, trust.admins.threshold) = ([7, 8].map(|it| admin(it).public()).into(), 2);
    trust
}

fn label(script: &mut Script, base: Option<Base>) -> Result<Label, String> {
    script.confirm();
    script.commit_in_term();
    script.confirm();
    let backup = script
        .node
        .gate()
        .backup(&trust(), 0, base, &mut rand::rng())?;
    let bytes = Result::<Vec<_>, _>::from_iter(backup.unwrap())?.concat();
    Ok(File::open(&bytes[..]).unwrap().label)
}

#[test]
fn the_registry_cannot_name_who_opens_a_backup() {
    let (mut script, thief) = (Script::serving(), vec![admin(7).public()]);
    assert_eq!(
        label(&mut script, None).unwrap().escrow.holders,
        trust().admins.keys
    );

    let admins = AdminSet {
        generation: 1,
        keys: thief.clone(),
        founding: 0,
        disowns: false,
        awaits_order: false,
        threshold: 1,
    };
    let signed =
        Endorsed::unsigned(admins.clone(), Vec::new()).signed_by(&admin(7), &trust().cluster());
    let signatures = signed.signatures;
    script.change_policy(PolicyChange::Admins(Succession { admins, signatures }));
    assert!(label(&mut script, None).unwrap_err().contains("2 must"));

    let escrow = Escrow {
        proposed: None,
        last_recovery: None,
        number: 1,
        holders: thief.clone(),
        threshold: 1,
    };
    let mut escrow = Endorsed::unsigned(escrow, Vec::new());
    for (signer, expected) in [(7, None), (8, Some(thief))] {
        escrow = escrow.signed_by(&admin(signer), &trust().cluster());
        script.change_policy(PolicyChange::Custody(CustodyChange::Escrow(escrow.clone())));
        assert_eq!(
            label(&mut script, None).ok().map(|it| it.escrow.holders),
            expected
        );
    }
}

#[test]
fn no_increment_follows_a_backup_from_another_era() {
    let mut script = Script::serving();
    let base = label(&mut script, None).unwrap().as_base(Vec::new());
    assert_eq!(
        label(&mut script, Some(base.clone())).unwrap().base,
        Some(base.id)
    );
    assert_eq!(
        label(&mut script, Some(Base { era: 1, ..base }))
            .unwrap()
            .base,
        None
    );
}

#[test]
fn no_increment_follows_a_backup_of_another_history() {
    // The base is as it was, from a later block, or from a branch that leapt further.
    for (blocks, epochs) in [(0, 0), (1, 0), (0, 1 << 30)] {
        let mut script = Script::serving();
        script.commit();
        script.confirm();
        let mut base = label(&mut script, None).unwrap().as_base(Vec::new());
        let mark = base.mark.as_mut().unwrap();
        (mark.head.height, mark.epoch) = (mark.head.height + blocks, mark.epoch + epochs);
        let goes_back = blocks + epochs > 0;
        script.start_cold(1 << 24);
        script.confirm();
        (0..3).for_each(|_| script.commit_in_term());
        script.confirm();
        assert_eq!(
            label(&mut script, Some(base)).unwrap().base.is_none(),
            goes_back
        );
    }
}

/// A new generation's seed is such a record, and its anchor such a change.
#[test]
fn a_backup_waits_for_the_records_that_are_older_than_its_policy() {
    let mut script = Script::serving();
    label(&mut script, None).unwrap();
    let begins = |script: &Script| {
        let gate = script.node.gate();
        let backup = gate.backup(&trust(), 0, None, &mut rand::rng());
        backup.unwrap().is_some()
    };
    // The coming and going of nodes holds up none.
    script.replace(OTHER);
    script.confirm();
    assert!(begins(&script));

    let missed = child_of(&script.header);
    script.anchor(&missed);
    script.change_policy(PolicyChange::App("new".parse().unwrap(), Quota::default()));
    script.confirm();
    assert!(!begins(&script));
    script.spread(&missed);
    script.commit_in_term();
    script.confirm();
    assert!(begins(&script));
}
