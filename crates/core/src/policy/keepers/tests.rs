use std::sync::Arc;

use super::*;
use crate::{
    custody::{CustodyChange, Limits},
    format::Format,
    policy::{ClientUri, CopyDates, Moment, Named, PolicyChange, Standing, Subject, UriMapping},
    trust::TrustRoot,
};

const KEEPER: &str = "x://corp/platform";
const OWN_KEEPER: &str = "kedge://platform/keeper/read";

/// With no `app`, the pattern names it.
fn ca(name: &str, (pattern, app): (&str, &str), keeper: Option<&str>) -> ClientCa {
    let named = Named {
        name: name.parse().unwrap(),
        anchors: Default::default(),
        as_of_ms: 0,
        keeper: keeper.map(Into::into),
        tokens: None,
        twins: Default::default(),
        presumed_twins: Default::default(),
        is_separate: false,
        bond: None,
    };
    let mapping = UriMapping {
        pattern: pattern.into(),
        app: app.parse().ok(),
        may_write: false,
        role: None,
        is_choice: false,
    };
    ClientCa::named(named, vec![mapping])
}

struct Scene {
    policy: Policy,
    /// As from format 8.
    binds: bool,
    /// Who has certified [`OWN_KEEPER`], in order.
    log: Vec<u8>,
}

fn scenes() -> [Scene; 2] {
    let mut policy = Policy::first(&TrustRoot::empty(Format::NEWEST));
    policy.admins.keys = vec![PublicKey([0; 32])];
    [false, true].map(|binds| Scene {
        policy: policy.clone(),
        binds,
        log: Vec::new(),
    })
}

impl Scene {
    fn add(&mut self, mut ca: ClientCa) {
        let record = |key: &u8| (OWN_KEEPER.into(), vec![PublicKey([*key; 32])]);
        let (newest, is_all) = (self.log.iter().rev().map(record).collect(), true);
        let bond = self
            .policy
            .next_bond(&ca, || Ok::<_, ()>(Issued { newest, is_all }));
        ca.named.as_mut().unwrap().bond = bond.unwrap().filter(|_| self.binds);
        self.policy.apply(PolicyChange::AddClientCa(ca));
    }

    fn find(&self, name: &str) -> (Hash, &Arc<ClientCa>) {
        self.policy.ca_named(&name.parse().unwrap()).unwrap()
    }

    fn keeps(&self, (hash, by): (Hash, &Arc<ClientCa>), uri: &str, certifier: Option<u8>) -> bool {
        let mut caller = Caller::of(hash, by, ClientUri::parse(uri).unwrap()).unwrap();
        caller.chain.certifier = certifier.map(|it| PublicKey([it; 32]));
        (self.policy.check_keeper(self.find("prod").1, &caller)).is_ok()
    }

    fn keeps_by_ca(&self, name: &str) -> bool {
        self.keeps(self.find(name), KEEPER, None)
    }

    fn keeps_by_key(&self, key: u8) -> bool {
        let own = self.policy.client_cas.iter().find(|it| it.1.is_own());
        self.keeps(own.map(|it| (*it.0, it.1)).unwrap(), OWN_KEEPER, Some(key))
    }

    fn change(&mut self, change: CustodyChange) {
        self.policy.apply(PolicyChange::Custody(change));
    }

    fn certify(&mut self, key: u8) {
        self.log.push(key);
        for ca in self
            .policy
            .after_certifying(OWN_KEEPER, PublicKey([key; 32]))
        {
            self.policy.apply(PolicyChange::AddClientCa(ca));
        }
    }

    fn dismiss_keeping_clients(&mut self, key: u8) {
        let (key, app) = (PublicKey([key; 32]), "platform".parse().ok());
        self.change(CustodyChange::Grace(key, app, u64::MAX));
        self.change(CustodyChange::Dismiss(key));
    }

    fn grant(&mut self, key: u8, duty: Duty) {
        self.change(CustodyChange::Grant(PublicKey([key; 32]), [duty].into()));
    }
}

#[test]
fn a_sandboxs_ca_never_vouches_for_a_keeper_whichever_came_first() {
    for (mut scene, is_first) in [false, true]
        .into_iter()
        .flat_map(|it| scenes().map(|scene| (scene, it)))
    {
        let prod = ca("prod", ("x://corp/{app}", ""), Some(KEEPER));
        let mut cas = [prod, ca("test", ("x://corp/*", "sandbox"), None)];
        cas.rotate_left(is_first.into());
        cas.into_iter().for_each(|it| scene.add(it));
        scene.add(ca("twin", ("x://corp/*", "platform"), None));
        let keeps = ["prod", "test", "twin"].map(|it| scene.keeps_by_ca(it));
        assert_eq!(keeps, [true, false, false]);

        scene.add(ca("prod", ("x://corp/{app}", ""), Some(OWN_KEEPER)));
        scene.add(ca("test", ("kedge://*/*/*", "platform"), None));
        assert!(scene.keeps_by_key(0) && !scene.keeps(scene.find("test"), OWN_KEEPER, None));
    }
}

#[test]
fn a_keeper_of_a_third_ca_stays_with_that_ca_and_its_app() {
    for mut scene in scenes() {
        scene.add(ca("ops", ("x://corp/*", "platform"), None));
        scene.add(ca("prod", ("y://{app}", ""), Some(KEEPER)));
        assert!(scene.keeps_by_ca("ops"));
        scene.add(ca("test", ("x://corp/*", "sandbox"), None));
        // With no bond, nothing says which of the two was meant.
        let keeps = ["ops", "test"].map(|it| scene.keeps_by_ca(it));
        assert_eq!(keeps, [scene.binds, false]);
        let (ops, at) = (Subject::ClientCa(scene.find("ops").0), Moment::default());
        for revoked in [true, false] {
            let word = PolicyChange::Standing(ops.clone(), Standing { at, revoked });
            scene.policy.apply(word);
            assert!(!scene.keeps_by_ca("test"));
        }
        if scene.binds {
            scene.add(ca("ops", ("x://corp/*", "sandbox"), None));
            assert!(!scene.keeps_by_ca("ops"));
        }
    }
}

#[test]
fn no_other_certifier_of_its_app_can_make_a_keeper() {
    let (admin, job, other, visitor, later) = (0, 1, 2, 3, 4);
    let app = || "platform".parse::<AppName>().unwrap();
    let prod = || ca("prod", ("x://corp/{app}", ""), Some(OWN_KEEPER));
    for mut scene in scenes() {
        scene.grant(job, Duty::Certify(app()));
        scene.grant(other, Duty::Certify(app()));
        let limits = Limits {
            role: None,
            until_s: Some(u32::MAX),
        };
        scene.grant(visitor, Duty::CertifyWithin(app(), limits.into()));
        scene.add(prod());
        scene.grant(later, Duty::Certify(app()));
        let keepers =
            |it: &Scene| [admin, job, other, visitor, later].map(|key| it.keeps_by_key(key));
        assert_eq!(keepers(&scene), [true, true, true, false, !scene.binds]);
        if !scene.binds {
            continue;
        }
        [visitor, later, job, admin, other]
            .into_iter()
            .for_each(|it| scene.certify(it));
        scene.add(prod());
        assert_eq!(keepers(&scene), [true, true, false, false, false]);

        // Their certificates last a while longer.
        [job, visitor]
            .into_iter()
            .for_each(|it| scene.dismiss_keeping_clients(it));
        assert_eq!(keepers(&scene), [true, true, false, false, false]);
        [later, job].into_iter().for_each(|it| scene.certify(it));
        scene.add(prod());
        assert_eq!(keepers(&scene), [true, true, false, false, false]);
        [other, later, visitor]
            .into_iter()
            .for_each(|it| scene.certify(it));
        scene.add(prod());
        assert_eq!(keepers(&scene), [true, false, false, false, true]);
    }
}

#[test]
fn a_restore_makes_no_keeper_of_a_visitor_or_of_a_key_that_it_does_not_know() {
    let (old_admin, job, visitor, unknown) = (0, 1, 2, 3);
    let ([mut old, _], [_, mut new]) = (scenes(), scenes());
    let app = || "platform".parse::<AppName>().unwrap();
    let limits = Limits {
        role: None,
        until_s: Some(u32::MAX),
    };
    old.grant(job, Duty::Certify(app()));
    old.grant(visitor, Duty::CertifyWithin(app(), limits.into()));
    new.policy.admins.keys.clear();
    let custody = new.policy.custody.edit();
    custody.inherit(&old.policy.custody);
    custody.uphold_admins(&old.policy.admins.keys, &[]);
    new.add(ca("prod", ("x://corp/{app}", ""), Some(OWN_KEEPER)));
    let keepers = [old_admin, job, visitor, unknown].map(|it| new.keeps_by_key(it));
    assert_eq!(keepers, [true, true, false, false]);
}

#[test]
fn a_restore_takes_the_date_of_a_withdrawal_with_it() {
    let keys = |keys: &[u8]| {
        keys.iter()
            .map(|it| (crate::policy::ClientId([*it; 8]), vec![]))
            .collect()
    };
    let dated = |ms| CopyDates {
        current_ms: ms,
        changed_ms: ms,
    };
    let [mut own, later] = [(&[1, 2][..], 10), (&[2], 20)].map(|(listed, ms)| {
        let [_, mut scene] = scenes();
        scene.add(ca("prod", ("x://corp/{app}", ""), Some(KEEPER)));
        let mut prod = ClientCa::clone(scene.find("prod").1);
        prod.named
            .as_mut()
            .unwrap()
            .take(&keys(listed), ms, dated(ms), None);
        scene.policy.apply(PolicyChange::AddClientCa(prod));
        scene
    });
    own.policy.cut_off_as(&later.policy, Moment::default());
    let named = own.find("prod").1.named.as_ref().unwrap();
    assert_eq!(
        [10, 20].map(|ms| named.is_older_than(30, dated(ms), None)),
        [false, true]
    );
}

#[test]
fn a_restore_leaves_a_keeper_only_what_both_policies_allow() {
    let bond = |apps: &[&str], keys: &[u8]| Bond {
        cas: keys.iter().map(|it| Some(Hash([*it; 32]))).collect(),
        apps: apps.iter().map(|it| it.parse().ok()).collect(),
        certifiers: keys.iter().map(|it| PublicKey([*it; 32])).collect(),
        ..Bond::default()
    };
    for (own, later) in [
        (&["a", "b"][..], &["b", "c"][..]),
        (&[""], &["b"]),
        (&["b"], &[""]),
    ] {
        let [mut own, later] = [bond(own, &[1, 2]), bond(later, &[2, 3])].map(|bond| {
            let [_, mut scene] = scenes();
            let mut prod = ca("prod", ("x://corp/{app}", ""), Some(KEEPER));
            let named = prod.named.as_mut().unwrap();
            named
                .anchors
                .insert(crate::policy::ClientId([0; 8]), vec![]);
            named.bond = Some(bond);
            scene.policy.apply(PolicyChange::AddClientCa(prod));
            scene
        });
        own.policy.cut_off_as(&later.policy, Moment::default());
        let left = own.policy.bond_of(own.find("prod").1);
        assert_eq!(left, Some(bond(&["b"], &[2])));
    }
}
