//! A policy file that names only some apps, and so changes only their mappings.

use std::collections::BTreeSet;

use kedge_core::{
    ids::AppName,
    policy::{ClientCa, Fate, Mappings, Policy, UriMapping},
};
use kedge_import::policy::{CaEntry, Mistake, PolicyFile};
use kedge_registry::overlap::{Family, clients_withheld};
use toml::Spanned;

pub struct Team<'a> {
    policy: &'a Policy,
    apps: BTreeSet<&'a AppName>,
    others: BTreeSet<&'a str>,
    /// One of the others, if all are revoked. An export leaves those out too, so the file may mean the whole list.
    doubt: Option<&'a AppName>,
}

impl<'a> Team<'a> {
    /// `None` if the file's apps are all, or none.
    pub fn of(apps: BTreeSet<&'a AppName>, policy: &'a Policy) -> Option<Self> {
        let others = policy.apps.iter().filter(|it| !apps.contains(it.0));
        // † A revoked app can be restored, and its clients with it.
        let others = Vec::from_iter(others.filter(|it| it.1.fate != Fate::Destroyed));
        let first = others.first().filter(|_| !apps.is_empty())?.0;
        Some(Self {
            policy,
            apps,
            doubt: others.iter().all(|it| it.1.revoked).then_some(first),
            others: others.iter().map(|it| it.0.as_str()).collect(),
        })
    }

    /// The CA's whole list, once it has the file's `own` mappings.
    pub fn list(
        &self,
        id: &Spanned<String>,
        own: &Mappings,
        entry: &CaEntry,
        ca: &ClientCa,
    ) -> Result<Mappings, Mistake> {
        let old = ca.uris.mappings();
        let mistake = |index: usize, why| Mistake::new(&entry.mappings[index], why);
        let mut new = own.iter().enumerate().filter(|it| !old.contains(it.1));
        let foreign = new.find(|it| !self.owns(it.1));
        let Some(revoked) = self.doubt else {
            return match foreign {
                Some((index, mapping)) => Err(mistake(index, why_not_its_own(mapping))),
                None => self.among_others(own, ca).map_err(|it| mistake(it.0, it.1)),
            };
        };
        if foreign.is_some() {
            return Ok(own.clone());
        }
        let remedy = format!(
            "The file leaves out the revoked app {revoked}; to replace the whole list, give it in a file that names no app"
        );
        let all = (self.among_others(own, ca))
            .map_err(|(index, why)| mistake(index, format!("{why}. {remedy}")))?;
        if let Some(lacking) = all.without(own).first() {
            let why =
                format!("it is unclear whether {lacking} is to stay; repeat it if so. {remedy}");
            return Err(Mistake::new(id, why));
        }
        match (0..own.len()).find(|&at| is_reordered(own, at, &all)) {
            Some(index) => Err(mistake(index, format!("{STAYS}. {remedy}"))),
            None => Ok(all),
        }
    }

    /// † Its new app's clients would read another team's secrets as their own, and store theirs among them.
    pub fn check_new_apps(&self, file: &PolicyFile) -> Result<(), Mistake> {
        let new = (self.apps.iter()).filter(|it| !self.policy.apps.contains_key(it));
        let withheld = clients_withheld(self.policy, &new.map(|it| it.as_str()).collect());
        let of_others = withheld.iter().find(|it| !self.owns(it.1));
        let place = |app| file.apps.keys().find(|it| it.get_ref() == app);
        match of_others.and_then(|(app, theirs)| Some((place(app)?, theirs))) {
            Some((app, theirs)) if self.doubt.is_none() => {
                let why = format!(
                    "{theirs}, which is not this file's, would keep clients of the new app {app}; \
                     have that removed first, or run `kedge app create {app}` if it is meant"
                );
                Err(Mistake::new(app, why))
            }
            _ => Ok(()),
        }
    }

    fn owns(&self, mapping: &UriMapping) -> bool {
        (mapping.app.as_ref()).is_some_and(|it| self.apps.contains(it))
    }

    /// Fails with a place in `own`.
    fn among_others(&self, own: &Mappings, ca: &ClientCa) -> Result<Mappings, (usize, String)> {
        let takes =
            |theirs| format!("it would take clients from {theirs}, which is not this file's");
        let old = ca.uris.mappings();
        let places = (0..own.len()).filter(|&at| own[at].app.is_none() || self.owns(&own[at]));
        let places = Vec::from_iter(places);
        let mine = Mappings::from_iter(places.iter().map(|at| own[*at].clone()));
        let all = old.with_team((&self.apps, &self.others), &mine);
        let all = all.map_err(|(index, passed)| match self.owns(&mine[index]) {
            true => (places[index], takes(passed)),
            false => (places[index], format!("{STAYS}: put it after {passed}")),
        })?;
        // An intermediate's mappings decide before its root's, but for the clients that it had already.
        let is_new = |it: &(usize, &UriMapping)| ca.uris.grant(&it.1.pattern).is_none();
        let family = Family::of(self.policy, ca);
        let lineage = family.lineage(ca);
        let others = self
            .policy
            .client_cas
            .values()
            .filter(|it| it.der != ca.der);
        for other in others.filter(|it| lineage.under(&family.lineage(it)).is_some()) {
            for (index, mapping) in mine.iter().enumerate().filter(is_new) {
                let mut near = other.uris.mappings().overriding(mapping).map(|it| it.1);
                let is_others =
                    |it: &&UriMapping| !self.owns(it) && mapping.may_take_from(it, &self.others);
                if let Some(theirs) = near.find(is_others) {
                    return Err((places[index], takes(theirs.clone())));
                }
            }
        }
        Ok(all)
    }
}

const STAYS: &str = "a team's file can repeat a mapping that is not its own, but not move it";

/// Whether `all` has one before it that comes later in `own`, and that competes for its clients.
fn is_reordered(own: &Mappings, at: usize, all: &Mappings) -> bool {
    let mut later = own.overriding(&own[at]).filter(|it| it.0 > at);
    later.any(|it| all.position(it.1) < all.position(&own[at]))
}

fn why_not_its_own(mapping: &UriMapping) -> String {
    let why = match &mapping.app {
        Some(app) => format!("it has no [apps.{app}]"),
        None => {
            "one with {app} is every app's; give it in a file that names every app, or none".into()
        }
    };
    format!("a file changes only its own apps' mappings, and {why}")
}

#[cfg(test)]
mod tests {
    use kedge_core::{
        format::Format,
        ids::Hash,
        policy::{PolicyChange, UriScheme},
        trust::TrustRoot,
    };
    use kedge_registry::overlap::other_way_in;
    use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};

    use super::*;
    use crate::operator::naming::parse_mapping;

    fn list(text: &str) -> Mappings {
        let mapping = |it| parse_mapping(&format!("x://{it}")).unwrap();
        text.split_whitespace().map(mapping).collect()
    }

    fn with_apps() -> Policy {
        let mut policy = Policy::first(&TrustRoot::empty(Format::NEWEST));
        for app in ["shop", "bill"] {
            policy.apply(PolicyChange::App(app.parse().unwrap(), Default::default()));
        }
        policy
    }

    fn as_shop(policy: &Policy, der: &[u8], old: &str, own: &str) -> Result<Mappings, String> {
        let (own, ca) = (
            list(own),
            ClientCa::new(der.into(), UriScheme::Mapped(list(old))),
        );
        let texts = Vec::from_iter(own.iter().map(ToString::to_string));
        let file = PolicyFile::parse(&format!("[apps.shop]\n[cas.x]\nmappings = {texts:?}"));
        let file = file.map_err(|it| it.why).unwrap();
        let (id, entry) = file.cas.first_key_value().unwrap();
        match Team::of(file.apps.keys().map(Spanned::get_ref).collect(), policy) {
            Some(team) => team.list(id, &own, entry, &ca).map_err(|it| it.why),
            None => Ok(own),
        }
    }

    #[test]
    fn a_revoked_app_keeps_its_clients_until_it_is_destroyed() {
        let (mut policy, bill) = (with_apps(), "bill".parse::<AppName>().unwrap());
        policy.apply(PolicyChange::RevokeApp(bill.clone()));
        let (old, taking) = ("b/job,app=bill {app}/*", "bill/*,app=shop {app}/*");
        let apply = |own| as_shop(&policy, b"ca", old, own);
        assert!(apply(taking).unwrap_err().contains("would take clients"));
        assert!(apply("s/a,app=shop").unwrap_err().contains("unclear"));
        let moved = apply("{app}/* b/job,app=bill");
        assert!(moved.unwrap_err().contains("not move it"));
        // As an export would be after an edit.
        for own in [
            "b/job,app=bill s/a,app=shop {app}/*",
            "b/job,app=bill {app}/*,write",
        ] {
            assert_eq!(apply(own), Ok(list(own)));
        }
        policy.apply(PolicyChange::Fate(bill, Fate::Destroyed));
        assert_eq!(as_shop(&policy, b"ca", old, taking), Ok(list(taking)));
    }

    type Ca = CertifiedIssuer<'static, KeyPair>;

    fn certify(name: &str, issuer: Option<&Ca>, path_length: u8) -> Ca {
        let (mut params, key) = (CertificateParams::default(), KeyPair::generate().unwrap());
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(path_length));
        params.distinguished_name.push(DnType::CommonName, name);
        match issuer {
            Some(issuer) => Ca::signed_by(params, key, issuer).unwrap(),
            None => Ca::self_signed(params, key).unwrap(),
        }
    }

    fn add(policy: &mut Policy, ca: &Ca, mappings: &str) {
        let ca = ClientCa::new(ca.der().to_vec(), UriScheme::Mapped(list(mappings)));
        policy.apply(PolicyChange::AddClientCa(ca));
    }

    #[test]
    fn an_intermediates_list_takes_no_client_from_its_roots() {
        let root = certify("root", None, 2);
        let middle = certify("middle", Some(&root), 1);
        for (issuer, is_listed) in [(&root, false), (&middle, false), (&middle, true)] {
            let (near, mut policy) = (certify("near", Some(issuer), 0), with_apps());
            add(&mut policy, &root, "b/job,app=bill {app}/*");
            if is_listed {
                add(&mut policy, &middle, "m/m/m,app=bill");
            }
            let apply = |own| as_shop(&policy, near.der(), "s/a,app=shop", own);
            for own in ["b/*,app=shop", "bill/api,app=shop"] {
                assert!(apply(own).unwrap_err().contains("would take clients"));
            }
            assert!(apply("shop/api,app=shop,write").is_ok());
        }
    }

    #[test]
    fn nor_one_that_falls_past_its_mapping_with_app() {
        let (root, mut policy) = (certify("root", None, 2), with_apps());
        let near = certify("near", Some(&root), 0);
        add(&mut policy, &root, "Bill/*,app=bill");
        let apply = |own| as_shop(&policy, near.der(), "{app}/*", own);
        assert!(
            apply("Bill/*,app=shop")
                .unwrap_err()
                .contains("would take clients")
        );
        assert!(apply("shop/api,app=shop,write").is_ok());
    }

    #[test]
    fn a_ca_may_be_under_another_unless_their_certificates_rule_that_out() {
        let (root, stranger) = (certify("root", None, 9), certify("stranger", None, 9));
        let (middle, flat) = (certify("middle", Some(&root), 9), certify("flat", None, 1));
        let [near, sibling] = ["near", "sibling"].map(|it| certify(it, Some(&middle), 9));
        let leaf = certify("leaf", Some(&near), 9);
        // Whether the first one's clients may come in through one of the others.
        for (listed, has_way_in) in [
            (&[&root, &near][..], true),
            (&[&middle, &leaf], true),
            (&[&stranger, &near], true),
            (&[&stranger, &near, &middle], true),
            (&[&stranger, &near, &middle, &root], false),
            (&[&near, &root], false),
            (&[&near, &sibling], false),
            (&[&leaf, &near], false),
            (&[&flat, &near], false),
        ] {
            let mut policy = with_apps();
            listed.iter().for_each(|it| add(&mut policy, it, "{app}/*"));
            let way_in = other_way_in(&policy, &Hash::of_bytes(listed[0].der()));
            assert_eq!(way_in.is_some(), has_way_in, "{way_in:?}");
        }
    }

    #[test]
    fn a_teams_file_makes_no_app_whose_clients_another_team_has() {
        let root = certify("root", None, 2);
        let near = certify("near", Some(&root), 0);
        for (roots, nears, is_refused) in [
            ("web/*,app=bill {app}/*", "n/n,app=bill", true),
            ("{app}/*", "web/api,app=bill", true),
            ("web/*,app=shop {app}/*", "n/n,app=bill", false),
            ("{app}/a web/*,app=bill", "a/web,app=bill", false),
        ] {
            let mut policy = with_apps();
            add(&mut policy, &root, roots);
            add(&mut policy, &near, nears);
            let file = PolicyFile::parse("[apps.shop]\n[apps.web]");
            let file = file.map_err(|it| it.why).unwrap();
            let team = Team::of(file.apps.keys().map(Spanned::get_ref).collect(), &policy);
            assert_eq!(team.unwrap().check_new_apps(&file).is_err(), is_refused);
        }
    }
}
