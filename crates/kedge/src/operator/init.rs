//! `kedge init`: makes a cluster's trust root, and all the keys that it pins.

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use clap::{Args, value_parser};
use kedge_client::Profile;
use kedge_core::{
    attest::{Platform, Release, Role, sealing_key},
    crypto::{SecretKey, SigningKey, Statement},
    format::Format,
    ids::{NodeId, PublicKey},
    trust::{AdminSet, Charter, Endorsed, RegistryRoot, TrustRoot},
};
use kedge_registry::Beginning;
use kedge_server::{
    files::{self, AuthorityKey, ClientCaKey, SealedRoot, Stored},
    replica,
    x509::{self, Ca},
};
use serde_json::json;

use super::{
    Operator, RELEASES, charter,
    key::{self, OwnKey},
    machine::{self, Address, Custodian, Papers},
    profile::{Settings, seal_root},
    proposal::{self, Change},
};
use crate::report::{Report, quoted};

pub const NODE_CA: &str = "ca.pem";
const ADMIN_KEY_FILE: &str = "~/.kedge/admin.key";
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
    /// Where a registry replica will run; repeat for each of 3 or 5. A lone one is only for drills
    #[arg(long = "registry", required = true, value_name = "REGION=HOST:PORT")]
    #[arg(value_parser = parse_placed)]
    pub replicas: Vec<(String, Address)>,
    /// A key node or load balancer that clients try first; repeat for several
    #[arg(long = "seed", required = true, value_name = "HOST:PORT")]
    pub seeds: Vec<Address>,
    /// How many key nodes must be up before the master secret is made
    #[arg(long, default_value_t = 3, value_name = "N", value_parser = value_parser!(u16).range(1..))]
    pub min_nodes: u16,
    /// How many admin profiles to make. Whoever runs this then has all their keys
    #[arg(long, default_value_t = 1, value_name = "N", value_parser = value_parser!(u8).range(1..=32))]
    pub admins: u8,
    /// The key that an admin made with `kedge key new`; repeat for each. No profile then holds a secret
    #[arg(
        long = "admin",
        value_name = "KEY",
        conflicts_with = "admins",
        requires = "replica_keys"
    )]
    #[arg(value_parser = key::parse_public)]
    pub admin_keys: Vec<PublicKey>,
    /// With --admin: for each --registry, the key that `kedge key new` made on that machine
    #[arg(long = "registry-key", value_name = "KEY", requires = "admin_keys")]
    #[arg(value_parser = key::parse_public)]
    pub replica_keys: Vec<PublicKey>,
    /// With --admin: the file with this machine's key. It must be one of the cluster's servers
    #[arg(long, value_name = "FILE", requires = "admin_keys")]
    pub machine_key: Option<PathBuf>,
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
    /// None if the admins made their own keys.
    admins: &'a [OwnKey],
    platforms: Vec<Endorsed<Platform>>,
}

impl Founding<'_> {
    fn endorse<T: Statement>(&self, statement: T) -> Endorsed<T> {
        let cluster = self.operator.trust().cluster();
        let sign = |it: Endorsed<T>, admin: &OwnKey| it.signed_by(&admin.signer(), &cluster);
        (self.admins.iter()).fold(Endorsed::unsigned(statement, Vec::new()), sign)
    }

    pub fn certify(&mut self, platform: Platform) -> Endorsed<Platform> {
        let endorsed = self.endorse(platform);
        self.platforms.push_mut(endorsed).clone()
    }
}

impl Init {
    pub fn run(&self) -> Result<Report> {
        self.found(|_, _| Ok(()))
    }

    /// `add` may write more folders, and change what the registry begins with.
    pub fn found(
        &self,
        add: impl FnOnce(&mut Founding, &mut Beginning) -> Result<()>,
    ) -> Result<Report> {
        self.shape.check()?;
        let folder = machine::create_folder(&self.folder, |folder| self.shape.write(folder, add))?;
        self.shape.report(&folder)
    }
}

impl Shape {
    fn check(&self) -> Result<()> {
        let admins = self.admin_keys.len().max(self.admins.into());
        ensure!(
            usize::from(self.threshold) <= admins,
            "--threshold {} can't be met by --admins {admins}; add admins",
            self.threshold,
        );
        let keys = Vec::from_iter(self.admin_keys.iter().chain(&self.replica_keys));
        ensure!(
            BTreeSet::from_iter(&keys).len() == keys.len() && admins <= 32,
            "each admin and each replica needs a key of its own, and there are at most 32 admins"
        );
        ensure!(
            self.admin_keys.is_empty() || self.replica_keys.len() == self.replicas.len(),
            "give one --registry-key for each --registry, in the same order"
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
        add: impl FnOnce(&mut Founding, &mut Beginning) -> Result<()>,
    ) -> Result<()> {
        let rng = &mut rand::rng();
        let root = RegistryRoot::random(rng);
        let authority = AuthorityKey(SecretKey::random(rng));
        // With their own keys, the admins get nothing from this but public facts.
        let is_dealt = self.admin_keys.is_empty();
        let admins = (0..self.admins)
            .filter(|_| is_dealt)
            .map(|_| OwnKey::generate());
        let admins = Vec::from_iter(admins);
        let client_ca = is_dealt.then(|| ClientCaKey(SecretKey::random(rng)));
        let platform = |(slot, (region, _)): (u8, &(String, _))| {
            let key = self.replica_keys.get(usize::from(slot)).copied();
            machine::new_platform(region, Role::Replica { slot }, key)
        };
        let platforms = Vec::from_iter((0..).zip(&self.replicas).map(platform));
        let pinned = platforms.iter().map(|it| NodeId::of_platform(&it.1.key));
        let dealt = admins.iter().map(|admin| admin.signer().public());
        let client_ca_seed = (client_ca.clone()).map_or_else(|| root.client_ca_seed(), |it| it.0);
        let trust = TrustRoot {
            admins: AdminSet {
                generation: 0,
                keys: dealt.chain(self.admin_keys.clone()).collect(),
                threshold: self.threshold,
                founding: 0,
                disowns: false,
                awaits_order: false,
            },
            authority: SigningKey::from_seed(&authority.0).public(),
            registry: root.signing_key().public(),
            node_ca: Ca::for_nodes(&root).certificate()?,
            replicas: pinned.collect(),
            client_ca: Ca::for_clients(&client_ca_seed).certificate()?,
            min_nodes: self.min_nodes,
            charter: Charter::of(Format::NEWEST),
        };

        let node_ca = x509::certificate_pem(&trust.node_ca);
        files::write_private(&folder.join(NODE_CA), node_ca.as_bytes())?;
        for index in 0..admins.len().max(1) {
            (self.operator(&trust, admins.get(index))).save(&folder.join(admin_file(index)))?;
        }
        let operator = Operator::load(&folder.join(admin_file(0)))?;
        let mut founding = Founding {
            folder,
            operator: &operator,
            root: &root,
            admins: &admins,
            platforms: Vec::new(),
        };
        let measurement = files::measure_self()?;
        let release = founding.endorse(Release::of(measurement));
        fs::create_dir(operator.releases())?;
        if let Some(client_ca) = client_ca {
            client_ca.write(&folder.join(CLIENT_CA_KEY))?;
            release.write(&files::release_path(&operator.releases(), &measurement))?;
        }
        let mut beginning = Beginning::of(&trust);
        add(&mut founding, &mut beginning)?;

        for (index, address) in self.authorities.iter().enumerate() {
            let folder = folder.join(authority_folder(index));
            machine::write_authority(&folder, &operator, &authority, address)?;
        }
        for (slot, (seed, platform)) in platforms.into_iter().enumerate() {
            let (sealed, log_key) = match &seed {
                Some(seed) => (seal_root(&root, seed)?, sealing_key(seed, &trust.cluster())),
                None => (
                    SealedRoot(root.seal_to(&platform.key.seal_key()?, rng)?),
                    root.first_log_key(),
                ),
            };
            let papers = Papers::endorsed(Custodian::of(seed.as_ref()), founding.certify(platform));
            let folder = folder.join(replica_folder(slot));
            machine::write_replica(&folder, &operator, &papers, &self.replicas[slot].1)?;
            sealed.write(&folder.join(machine::SEALED_ROOT))?;
            // An empty disk could be a wiped one, so a new registry starts from a sealed first log.
            let log = kedge_registry::first_log_from(&beginning, &trust, &root, &log_key, rng);
            files::write_private(&replica::log_path(&folder.join(machine::DATA)), &log)?;
        }
        if !is_dealt {
            let platforms = founding.platforms;
            let key = self
                .machine_key
                .as_ref()
                .context("--admin needs --machine-key")?;
            let key = OwnKey::load(key)?.signer();
            let maker = key.sign(&trust.cluster(), charter::MadeOn(key.public()));
            let first = charter::First {
                release,
                platforms,
                maker,
            };
            first.check(&trust)?;
            let first = Change::First(first);
            proposal::write_unsigned(trust.cluster(), first, &folder.join(charter::FILE))?;
        }
        Ok(())
    }

    fn operator(&self, trust: &TrustRoot, key: Option<&OwnKey>) -> Operator {
        let seeds = self.seeds.iter().map(Address::to_string).collect();
        Operator {
            profile: Profile::new(seeds, trust.clone()),
            settings: Settings {
                authorities: self.authorities.iter().map(Address::to_string).collect(),
                registry: self.replicas.iter().map(|it| it.1.to_string()).collect(),
                releases: RELEASES.into(),
                client_ca: key.map(|_| CLIENT_CA_KEY.into()),
                key: key.map(OwnKey::to_text),
                key_file: key.is_none().then(|| ADMIN_KEY_FILE.into()),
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
        let proposal = (!self.admin_keys.is_empty()).then(|| folder.join(charter::FILE));
        let first = match &proposal {
            Some(file) => format!(
                "Pass that folder from admin to admin, until {} have run:\n  \
                 kedge --profile {1} proposal show {2}\n  kedge --profile {1} proposal sign {2}",
                self.threshold,
                quoted(&admins[0]),
                quoted(file)
            ),
            None if self.threshold > 1 => {
                "Whoever has had that folder can open the cluster alone, whatever \
                the threshold; to prevent that, see --admin in docs/operate/install.md, or later docs/operate/custody.md."
                    .into()
            }
            None => "Keep that folder private, and back it up.".into(),
        };
        let alone = match self.replicas.len() {
            1 => {
                "\nWith one replica, the cluster stops with that machine, and believes its disk even if that was rolled back. Give three --registry for real data."
            }
            _ => "",
        };
        let text = format!(
            "Made cluster {cluster:.16} in {}. {first}{alone}\n\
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
            "proposal": proposal,
        });
        Ok(Report::new(text, json))
    }
}

pub fn parse_placed(text: &str) -> Result<(String, Address)> {
    let (region, address) = text.split_once('=').context("expected REGION=HOST:PORT")?;
    Ok((machine::parse_region(region)?, address.parse()?))
}
