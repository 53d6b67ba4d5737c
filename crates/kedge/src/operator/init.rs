//! `kedge init`: makes a cluster's trust root, and all the keys that it pins.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use clap::{Args, value_parser};
use kedge_client::Profile;
use kedge_core::{
    attest::{Enclave, PlatformCertificate, PlatformCredential, Release, Role, StandIn},
    crypto::{SecretKey, SigningKey, Statement},
    format::Format,
    ids::NodeId,
    trust::{AdminSet, Charter, Endorsed, RegistryRoot, TrustRoot},
};
use kedge_registry::Beginning;
use kedge_server::{
    files::{self, AuthorityKey, ClientCaKey, Stored},
    replica,
    x509::{self, Ca},
};
use serde_json::json;

use super::{
    Operator,
    key::OwnKey,
    machine::{self, Address},
    profile::{AdminKey, Settings},
};
use crate::report::{Report, quoted};

pub const NODE_CA: &str = "ca.pem";
const CLIENT_CA_KEY: &str = "client-ca.key";

#[derive(Args)]
pub struct Init {
    /// The new folder to make
    pub folder: PathBuf,
    #[command(flatten)]
    pub shape: Shape,
}

#[derive(Args)]
pub struct Shape {
    /// Where a copy of the authority will run; repeat for each
    #[arg(long = "authority", required = true, value_name = "HOST:PORT")]
    pub authorities: Vec<Address>,
    /// Where a registry replica will run; repeat for each of 3 or 5
    #[arg(long = "registry", required = true, value_name = "REGION=HOST:PORT")]
    #[arg(value_parser = parse_placed)]
    pub replicas: Vec<(String, Address)>,
    /// A key node or load balancer that clients try first; repeat for several
    #[arg(long = "seed", required = true, value_name = "HOST:PORT")]
    pub seeds: Vec<Address>,
    /// How many key nodes must be up before the master secret is made
    #[arg(long, default_value_t = 3, value_name = "N", value_parser = value_parser!(u16).range(1..))]
    pub min_nodes: u16,
    /// How many admin profiles to make
    #[arg(long, default_value_t = 1, value_name = "N", value_parser = value_parser!(u8).range(1..=32))]
    pub admins: u8,
    /// How many admins must sign a change. A revocation always needs just one
    #[arg(long, default_value_t = 1, value_name = "M", value_parser = value_parser!(u8).range(1..))]
    pub threshold: u8,
}

/// The first is `admin.toml`, then come `admin-2.toml` and so on.
pub fn admin_file(index: usize) -> String {
    match index {
        0 => "admin.toml".into(),
        _ => format!("admin-{}.toml", index + 1),
    }
}

pub fn authority_folder(index: usize) -> String {
    format!("authority-{index}")
}

pub fn replica_folder(slot: usize) -> String {
    format!("registry-{slot}")
}

/// A cluster whose folder is being written.
pub struct Founding<'a> {
    pub folder: &'a Path,
    pub operator: &'a Operator,
    pub root: &'a RegistryRoot,
    admins: &'a [OwnKey],
}

impl Founding<'_> {
    pub fn endorse<T: Statement>(&self, statement: T) -> Endorsed<T> {
        let cluster = self.operator.trust().cluster();
        let sign = |it: Endorsed<T>, admin: &OwnKey| it.signed_by(&admin.signer(), &cluster);
        (self.admins.iter()).fold(Endorsed::unsigned(statement, Vec::new()), sign)
    }

    pub fn launch(&self, credential: PlatformCredential) -> Result<StandIn> {
        let measurement = files::measure_self()?;
        let (release, trust) = (self.endorse(Release { measurement }), self.operator.trust());
        Ok(StandIn::launch(credential, measurement, release, trust)?)
    }
}

impl Init {
    pub fn run(&self) -> Result<Report> {
        self.found(|_, _| Ok(()))
    }

    /// `add` may write more folders, and change what the registry begins with.
    pub fn found(
        &self,
        add: impl FnOnce(&Founding, &mut Beginning) -> Result<()>,
    ) -> Result<Report> {
        self.shape.check()?;
        let folder = machine::create_folder(&self.folder, |folder| self.shape.write(folder, add))?;
        self.shape.report(&folder)
    }
}

impl Shape {
    fn check(&self) -> Result<()> {
        ensure!(
            self.threshold <= self.admins,
            "--threshold {} can't be met by --admins {}; add admins",
            self.threshold,
            self.admins
        );
        ensure!(
            [1, 3, 5].contains(&self.replicas.len()),
            "the registry needs 1, 3 or 5 replicas, not {}; give that many --registry",
            self.replicas.len()
        );
        let mut seen = BTreeSet::new();
        for address in self
            .authorities
            .iter()
            .chain(self.replicas.iter().map(|it| &it.1))
        {
            ensure!(
                seen.insert(address.to_string()) && seen.insert(address.metrics().to_string()),
                "two servers would share a port at {address}; each also takes the next port, for metrics"
            );
        }
        Ok(())
    }

    fn write(
        &self,
        folder: &Path,
        add: impl FnOnce(&Founding, &mut Beginning) -> Result<()>,
    ) -> Result<()> {
        let rng = &mut rand::rng();
        let root = RegistryRoot::random(rng);
        let authority = AuthorityKey(SecretKey::random(rng));
        let client_ca = ClientCaKey(SecretKey::random(rng));
        let admins = Vec::from_iter((0..self.admins).map(|_| OwnKey::generate()));
        let platforms: Vec<_> = (0..)
            .zip(&self.replicas)
            .map(|(slot, (region, _))| machine::new_platform(region, Role::Replica { slot }))
            .collect();
        let pinned = platforms.iter().map(|it| NodeId::of_platform(&it.1.key));
        let trust = TrustRoot {
            admins: AdminSet {
                generation: 0,
                keys: admins.iter().map(|admin| admin.signer().public()).collect(),
                threshold: self.threshold,
            },
            authority: SigningKey::from_seed(&authority.0).public(),
            registry: root.signing_key().public(),
            node_ca: Ca::for_nodes(&root).certificate()?,
            replicas: pinned.collect(),
            client_ca: Ca::for_clients(&client_ca.0).certificate()?,
            min_nodes: self.min_nodes,
            charter: Charter::of(Format::NEWEST),
        };

        client_ca.write(&folder.join(CLIENT_CA_KEY))?;
        let node_ca = x509::certificate_pem(&trust.node_ca);
        files::write_private(&folder.join(NODE_CA), node_ca.as_bytes())?;
        for (index, admin) in admins.iter().enumerate() {
            self.operator(&trust, &AdminKey::new(admin, &root)?)
                .save(&folder.join(admin_file(index)))?;
        }
        let operator = Operator::load(&folder.join(admin_file(0)))?;
        let measurement = files::measure_self()?;
        let founding = Founding {
            folder,
            operator: &operator,
            root: &root,
            admins: &admins,
        };
        let release = founding.endorse(Release { measurement });
        release.write(&files::release_path(&operator.releases(), &measurement))?;

        let mut beginning = Beginning::of(&trust);
        add(&founding, &mut beginning)?;

        for (index, address) in self.authorities.iter().enumerate() {
            let folder = folder.join(authority_folder(index));
            machine::write_authority(&folder, &operator, &authority, address)?;
        }
        for (slot, (seed, platform)) in platforms.into_iter().enumerate() {
            let folder = folder.join(replica_folder(slot));
            let certificate = PlatformCertificate::ByAdmins(founding.endorse(platform));
            let credential = PlatformCredential { seed, certificate };
            machine::write_replica(
                &folder,
                &operator,
                &credential,
                &root,
                &self.replicas[slot].1,
            )?;
            // An empty disk could be a wiped one, so a new registry starts from a sealed first log.
            let key = founding.launch(credential)?.sealing_key();
            let log = kedge_registry::first_log_from(&beginning, &trust, &root, &key, rng);
            files::write_private(&replica::log_path(&folder.join(machine::DATA)), &log)?;
        }
        Ok(())
    }

    fn operator(&self, trust: &TrustRoot, key: &AdminKey) -> Operator {
        let seeds = self.seeds.iter().map(Address::to_string).collect();
        Operator {
            profile: Profile::new(seeds, trust.clone()),
            settings: Settings {
                authorities: self.authorities.iter().map(Address::to_string).collect(),
                registry: self.replicas.iter().map(|it| it.1.to_string()).collect(),
                releases: machine::RELEASES.into(),
                client_ca: Some(CLIENT_CA_KEY.into()),
                key: Some(key.to_text()),
                issuer: None,
                successions: None,
            },
        }
    }

    fn report(&self, folder: &Path) -> Result<Report> {
        let each = |count: usize, name: fn(usize) -> String| -> Vec<_> {
            (0..count).map(|index| folder.join(name(index))).collect()
        };
        let admins = each(self.admins.into(), admin_file);
        let authorities = each(self.authorities.len(), authority_folder);
        let replicas = each(self.replicas.len(), replica_folder);
        let cluster = Operator::load(&admins[0])?.trust().cluster();
        let text = format!(
            "Made cluster {cluster:.16} in {}. Keep that folder private, and back it up.\n\
             Move each authority-N and registry-N folder to its machine, and start it there:\n  \
             kedge serve authority authority-N/server.toml\n  \
             kedge serve registry registry-N/server.toml\n\
             Then make a folder for each key node:\n  \
             kedge --profile {} platform issue --region REGION --address HOST:PORT --out FOLDER",
            folder.display(),
            quoted(&admins[0]),
        );
        let json = json!({
            "cluster": cluster,
            "admins": serde_json::to_value(admins)?,
            "authorities": authorities,
            "registry": replicas,
            "ca": folder.join(NODE_CA),
        });
        Ok(Report::new(text, json))
    }
}

pub fn parse_placed(text: &str) -> Result<(String, Address)> {
    let (region, address) = text.split_once('=').context("expected REGION=HOST:PORT")?;
    Ok((machine::parse_region(region)?, address.parse()?))
}
