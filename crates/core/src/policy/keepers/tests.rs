use std::sync::Arc;

use super::*;
use crate::{
    custody::{CustodyChange, Limits},
    format::Format,
    policy::{ClientUri, Moment, PolicyChange, Standing, Subject, UriMapping},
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
}

fn scenes() -> [Scene; 2] {
    [false, true].map(|binds| Scene {
        policy: Policy::first(&TrustRoot::empty(Format::NEWEST)),
        binds,
    })
}

impl Scene {
    fn add(&mut self, mut ca: ClientCa) {
        let bond = self.policy.next_bond(&ca).filter(|_| self.binds);
        ca.named.as_mut().unwrap().bond = bond;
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
        let mut heard = ClientCa::clone(scene.find("prod").1);
        let bond = heard.named.as_mut().unwrap().bond.as_mut().unwrap();
        bond.settle_on(&[PublicKey([job; 32])]);
        bond.settle_on(&[PublicKey([admin; 32])]);
        scene.policy.apply(PolicyChange::AddClientCa(heard));
        scene.add(prod());
        assert_eq!(keepers(&scene), [true, true, false, false, false]);

        // Their certificates last a while longer.
        for key in [job, visitor].map(|it| PublicKey([it; 32])) {
            scene.change(CustodyChange::Grace(key, Some(app()), u64::MAX));
            scene.change(CustodyChange::Dismiss(key));
        }
        assert_eq!(keepers(&scene), [true, true, false, false, false]);
        scene.add(prod());
        assert_eq!(keepers(&scene), [true, false, true, false, true]);
    }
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
