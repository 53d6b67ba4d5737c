//! The admins' orders: how each is typed, and what it does to the model.

use std::fs;

use kedge_core::policy::Right;

use super::{
    Dice,
    people::{CAS, People},
    requests::{PLAIN_PREFIXES, prefix},
    rights::{APPS, Access, Label, Mapping, ROLE, Rights},
};
use crate::common::{Cluster, Ran};

#[derive(Debug)]
pub enum Order {
    /// No grants delete it.
    Role(Label, Vec<(Right, String)>),
    /// The owner, and the reader. No prefixes stop it.
    Share(Label, Label, Vec<String>),
    Versions(Label, usize),
    AddCa(Label, Vec<Mapping>),
    Revoke(Subject),
    Restore(Subject),
}

#[derive(Debug)]
pub enum Subject {
    App(Label),
    Ca(Label),
    Client(usize, Naming),
}

#[derive(Debug, Clone, Copy)]
pub enum Naming {
    Instance,
    Uri,
    Certificate,
    List,
}

impl Order {
    pub fn draw(dice: &mut Dice, rights: &Rights, people: &People) -> Self {
        use Right::*;
        let app = dice.pick(&APPS);
        match dice.below(20) {
            0 => Self::Role(app, Vec::new()),
            1..=3 => {
                let grant = |dice: &mut Dice| {
                    (
                        dice.pick(&[Read, Write, List, Watch, Derive, Encrypt, Decrypt, Manage]),
                        prefix(dice),
                    )
                };
                let mut grants = dice.several(12, grant);
                grants.sort_by_key(|it| it.0);
                Self::Role(app, grants)
            }
            4..=6 => {
                let mut prefixes = dice.several(2, |dice| dice.pick(&PLAIN_PREFIXES).to_owned());
                prefixes.truncate(if dice.one_in(5) { 0 } else { 2 });
                let others = Vec::from_iter(APPS.into_iter().filter(|it| *it != app));
                Self::Share(app, dice.pick(&others), prefixes)
            }
            7 => Self::Versions(app, dice.pick(&[2, 3, 10])),
            8..=11 => {
                let mapping = |dice: &mut Dice| Mapping {
                    service: dice.pick(&["*", "*", "web", "job"]),
                    app: dice.one_in(4).then(|| dice.pick(&APPS)),
                    access: dice.pick(&[Access::Read, Access::Write, Access::Write, Access::Role]),
                };
                let (ca, mut mappings) = (dice.pick(&CAS), dice.several(2, mapping));
                // One that could never match would be refused.
                mappings.dedup_by(|later, first| ["*", later.service].contains(&first.service));
                Self::AddCa(ca, mappings)
            }
            12..=14 => Self::Revoke(Subject::draw(dice, people)),
            _ => {
                let mut subjects = (0..20).map(|_| Subject::draw(dice, people));
                let any = subjects.next().unwrap();
                Self::Restore(
                    subjects
                        .find(|it| it.is_revoked(rights, people))
                        .unwrap_or(any),
                )
            }
        }
    }

    pub fn give(&self, cluster: &Cluster, people: &People) -> Ran {
        let words = |line: String| Vec::from_iter(line.split(' ').map(String::from));
        let mut line = match self {
            Self::Role(app, grants) if grants.is_empty() => {
                words(format!("app role {app} {ROLE} --delete"))
            }
            Self::Role(app, grants) => {
                let grants = grants
                    .iter()
                    .map(|(right, prefix)| format!(" --{right}={prefix}"));
                words(format!(
                    "app role {app} {ROLE}{}",
                    String::from_iter(grants)
                ))
            }
            Self::Share(owner, with, prefixes) if prefixes.is_empty() => {
                words(format!("app share {owner} --with {with} --stop"))
            }
            Self::Share(owner, with, prefixes) => words(format!(
                "app share {owner} --with {with} {}",
                prefixes.join(" ")
            )),
            Self::Versions(app, count) => words(format!("app quota {app} --versions {count}")),
            Self::AddCa(ca, mappings) => words(format!(
                "ca add {ca}.crt{}",
                String::from_iter(mappings.iter().map(option))
            )),
            Self::Revoke(Subject::Ca(ca)) => {
                words(format!("ca revoke {} --only", people.ca_ids[ca]))
            }
            Self::Restore(Subject::Ca(ca)) => words(format!("ca restore {}", people.ca_ids[ca])),
            Self::Revoke(subject) => {
                words(format!("app revoke {}", subject.words(cluster, people)))
            }
            Self::Restore(subject) => {
                words(format!("app restore {}", subject.words(cluster, people)))
            }
        };
        line.push("--json".into());
        cluster.admin(&Vec::from_iter(line.iter().map(String::as_str)))
    }

    pub fn apply(&self, rights: &mut Rights, people: &People) {
        match self {
            Self::Role(app, grants) if grants.is_empty() => drop(rights.roles.remove(app)),
            Self::Role(app, grants) => drop(rights.roles.insert(app, grants.clone())),
            Self::Share(owner, with, prefixes) => {
                if !prefixes.is_empty() || rights.shares.contains_key(&(owner, with)) {
                    (rights.shares).insert((owner, with), prefixes.iter().cloned().collect());
                }
            }
            Self::Versions(app, 10) => drop(rights.versions.remove(app)),
            Self::Versions(app, count) => drop(rights.versions.insert(app, *count)),
            Self::AddCa(ca, mappings) => {
                rights.cas.insert(ca, mappings.clone());
                rights.revoked_cas.remove(ca);
            }
            Self::Revoke(Subject::App(app)) => drop(rights.revoked_apps.insert(app)),
            Self::Restore(Subject::App(app)) => drop(rights.revoked_apps.remove(app)),
            Self::Revoke(Subject::Ca(ca)) => {
                (rights.revoked_cas).extend(rights.cas.contains_key(ca).then_some(*ca));
            }
            Self::Restore(Subject::Ca(ca)) => drop(rights.revoked_cas.remove(ca)),
            Self::Revoke(Subject::Client(who, _)) => {
                rights.revoked_clients.insert(people.all[*who].client());
            }
            Self::Restore(Subject::Client(who, _)) => {
                rights.revoked_clients.remove(&people.all[*who].client());
            }
        }
    }

    /// Besides an order that would change nothing.
    pub fn may_be_refused(&self, rights: &Rights, people: &People) -> bool {
        let is_revoked = |app| rights.revoked_apps.contains(app);
        match self {
            Self::Role(app, _) | Self::Versions(app, _) => is_revoked(app),
            Self::Share(owner, with, _) => is_revoked(owner) || is_revoked(with),
            // A name that no client can have.
            Self::Revoke(Subject::Client(who, _)) => {
                let (person, mut mappings) = (&people.all[*who], rights.cas.values().flatten());
                person.access.is_none() && !mappings.any(|it| it.matches(person))
            }
            _ => false,
        }
    }
}

impl Subject {
    fn draw(dice: &mut Dice, people: &People) -> Self {
        use Naming::*;
        match dice.below(6) {
            0 => Self::App(dice.pick(&APPS)),
            1 | 2 => Self::Ca(dice.pick(&CAS)),
            _ => Self::Client(
                dice.below(people.all.len()),
                dice.pick(&[Instance, Uri, Certificate, List]),
            ),
        }
    }

    fn is_revoked(&self, rights: &Rights, people: &People) -> bool {
        match self {
            Self::App(app) => rights.revoked_apps.contains(app),
            Self::Ca(ca) => rights.revoked_cas.contains(ca),
            Self::Client(who, _) => rights.revoked_clients.contains(&people.all[*who].client()),
        }
    }

    fn words(&self, cluster: &Cluster, people: &People) -> String {
        let (person, naming) = match self {
            Self::App(name) | Self::Ca(name) => return name.to_string(),
            Self::Client(who, naming) => (&people.all[*who], naming),
        };
        let client = match naming {
            Naming::Instance => format!("--instance {}", person.instance),
            Naming::Uri => format!("--instance {}", person.uri),
            Naming::Certificate => format!("--certificate {}.pem", person.label),
            Naming::List => {
                let list = format!("\u{feff}# Stolen\r\n{} \r\n\r\n", person.instance);
                fs::write(cluster.path("list.txt"), list).unwrap();
                "--from-file list.txt".into()
            }
        };
        format!("{} {client}", person.app)
    }
}

fn option(
    Mapping {
        service,
        app,
        access,
    }: &Mapping,
) -> String {
    let pattern = match app {
        Some(app) => format!("spiffe://example.org/*/{service},app={app}"),
        None => format!("spiffe://example.org/{{app}}/{service}"),
    };
    match access {
        Access::Read => format!(" --map {pattern}"),
        Access::Write => format!(" --map {pattern},write"),
        Access::Role => format!(" --map {pattern},role={ROLE}"),
    }
}
