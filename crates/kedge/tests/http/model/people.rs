//! The clients: each app's three from `app issue`, and some from CAs of the user's own.

use std::{collections::BTreeMap, fs, os::unix::fs::PermissionsExt as _, path::PathBuf};

use kedge_client::Profile;
use kedge_core::ids::Hash;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair, SanType};

use super::rights::{APPS, Access, Label, ROLE};
use crate::{common::Cluster, http::plain::Plain};

/// `team` is an intermediate under `corp`.
pub const CAS: [Label; 3] = ["corp", "team", "lab"];

pub struct Person {
    pub label: String,
    /// The app that its URI names.
    pub app: Label,
    /// Its name, or its URI.
    pub instance: String,
    /// As in its certificate.
    pub uri: String,
    /// `None` if a mapping decides.
    pub access: Option<Access>,
    /// The nearest first.
    pub issuers: Vec<Label>,
    pub profile: PathBuf,
    pub pem: PathBuf,
}

pub struct People {
    pub all: Vec<Person>,
    pub ca_ids: BTreeMap<Label, String>,
}

impl Person {
    /// What a revocation of it names.
    pub fn client(&self) -> (Option<Label>, String) {
        (self.access.map(|_| self.app), self.instance.clone())
    }
}

impl People {
    pub fn enrol(cluster: &Cluster) -> Self {
        cluster
            .admin(&[&["app", "create"], &APPS[..]].concat())
            .ok();
        let mut all = Vec::new();
        for app in APPS {
            // Instances of different apps have the same names.
            for (instance, access, option) in [
                ("r", Access::Read, String::from("--lifetime=1d")),
                ("w", Access::Write, "--write".into()),
                ("x", Access::Role, format!("--role={ROLE}")),
            ] {
                let (label, out) = (
                    format!("{app}-{instance}"),
                    format!("{app}-{instance}.toml"),
                );
                let issue = [
                    "app",
                    "issue",
                    app,
                    "--instance",
                    instance,
                    "--out",
                    &out,
                    &option,
                ];
                cluster.admin(&issue).ok();
                let ending = match access {
                    Access::Role => format!("role={ROLE}"),
                    _ => format!("{access:?}").to_lowercase(),
                };
                all.push(Person {
                    app,
                    instance: instance.into(),
                    uri: format!("kedge://{app}/{instance}/{ending}"),
                    access: Some(access),
                    issuers: Vec::new(),
                    profile: cluster.path(&out),
                    pem: cluster.path(&format!("{label}.pem")),
                    label,
                });
            }
        }
        let (corp, lab) = (authority("corp", None), authority("lab", None));
        let team = authority("team", Some(&corp));
        let status = Plain::new(cluster, "demo", 0)
            .ask("GET", "/v1/status", &[], "")
            .json();
        let bound = format!("?secret={}", status["secret_hash"].as_str().unwrap());
        for (issuer, issuers, app, service, ending) in [
            (&corp, vec!["corp"], "shop", "web", ""),
            (&corp, vec!["corp"], "bank", "job", &bound[..]),
            (&team, vec!["team", "corp"], "bank", "web", ""),
            (&team, vec!["team", "corp"], "shop", "job", &bound),
            // The same URI as the first's.
            (&lab, vec!["lab"], "shop", "web", ""),
        ] {
            let label = format!("{}-{app}-{service}", issuers[0]);
            let instance = format!("spiffe://example.org/{app}/{service}");
            let (uri, key) = (format!("{instance}{ending}"), KeyPair::generate().unwrap());
            let mut params = CertificateParams::default();
            params.subject_alt_names = vec![SanType::URI(uri.clone().try_into().unwrap())];
            let text = params.signed_by(&key, issuer).unwrap().pem()
                + &issuer.pem()
                + &key.serialize_pem();
            let pem = cluster.path(&format!("{label}.pem"));
            fs::write(&pem, text).unwrap();
            fs::set_permissions(&pem, fs::Permissions::from_mode(0o600)).unwrap();
            let mut profile = Profile::load(&all[0].profile).unwrap();
            profile.credential = Some(pem.to_str().unwrap().into());
            fs::write(pem.with_extension("toml"), profile.to_toml()).unwrap();
            all.push(Person {
                label,
                app,
                instance,
                uri,
                access: None,
                issuers,
                profile: pem.with_extension("toml"),
                pem,
            });
        }
        let id = |(name, ca): (Label, &Authority)| {
            fs::write(cluster.path(&format!("{name}.crt")), ca.pem()).unwrap();
            (name, Hash::of_bytes(ca.der()).to_string())
        };
        let ca_ids = CAS.into_iter().zip([&corp, &team, &lab]).map(id).collect();
        Self { all, ca_ids }
    }
}

type Authority = CertifiedIssuer<'static, KeyPair>;

fn authority(name: &str, parent: Option<&Authority>) -> Authority {
    let (mut params, key) = (CertificateParams::default(), KeyPair::generate().unwrap());
    params.distinguished_name.push(DnType::CommonName, name);
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    match parent {
        Some(parent) => CertifiedIssuer::signed_by(params, key, parent).unwrap(),
        None => CertifiedIssuer::self_signed(params, key).unwrap(),
    }
}
