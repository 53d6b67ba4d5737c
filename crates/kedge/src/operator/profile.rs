//! An admin's or an issuer's profile: a client profile with an `[admin]` table.

use std::{
    fs::File,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, anyhow, ensure};
use kedge_client::{Profile, files::take_turn};
use kedge_core::{
    attest::{Issuer, keeper_key},
    crypto::SecretKey,
    error::{Code, Error},
    trust::{AdminSet, Endorsed, RegistryRoot, Succession, TrustRoot},
    view::View,
};
use kedge_registry::admin::{Logbook, Receipts, Status};
use kedge_server::{
    files::{self, IssuerCredential, SealedRoot, Stored},
    genesis::Memory,
};
use serde::{Deserialize, Serialize};

use super::key::OwnKey;

pub const RELEASES: &str = "releases";

pub(super) const ISSUER_PROFILE: &str = "issuer.toml";

pub struct Operator {
    pub profile: Profile,
    pub settings: Settings,
}

/// Paths start from the profile's folder. Keys are PEM text.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    pub authorities: Vec<String>,
    /// By slot.
    pub registry: Vec<String>,
    /// The endorsed releases that new machines get.
    pub releases: PathBuf,
    pub client_ca: Option<PathBuf>,
    pub key: Option<String>,
    /// In place of `key`, or of the key in `issuer`. It may start with `~/`.
    pub key_file: Option<PathBuf>,
    pub issuer: Option<String>,
    pub successions: Option<String>,
}

/// Before format 3 a profile kept the registry's root with its key.
#[derive(Serialize, Deserialize)]
struct AdminKey {
    seed: SecretKey,
    root: SealedRoot,
}

impl Stored for AdminKey {
    const KIND: &'static str = "admin key";
}

/// How the present admins follow from the trust root, kept so that signing needs no registry.
#[derive(Serialize, Deserialize)]
struct Successions(Vec<Succession>);

/// Half of the largest profile that can be read. Only the logbook has a longer line.
const MAX_LINE_BYTES: usize = 512 << 10;

/// It follows the successions' block, which is all that release 0.6.0 reads.
const RECEIPTS_BLOCK: &str = "-----BEGIN KEDGE RECEIPTS";

impl Stored for Successions {
    const KIND: &'static str = "admin successions";
}

impl Settings {
    /// Without any key.
    pub fn public(&self) -> Self {
        Self {
            authorities: self.authorities.clone(),
            registry: self.registry.clone(),
            releases: RELEASES.into(),
            client_ca: None,
            key: None,
            key_file: None,
            issuer: None,
            successions: None,
        }
    }
}

/// Seals the registry's root to the admin or platform whose secret is `seed`.
pub fn seal_root(root: &RegistryRoot, seed: &SecretKey) -> Result<SealedRoot> {
    let keeper = keeper_key(seed).public();
    Ok(SealedRoot(root.seal_to(&keeper, &mut rand::rng())?))
}

impl Operator {
    pub fn load(path: &Path) -> Result<Self> {
        Self::new(Profile::load(path)?)
    }

    pub fn new(profile: Profile) -> Result<Self> {
        let table = profile.admin.clone().ok_or_else(not_an_admin)?;
        let settings = table.try_into().map_err(|error: toml::de::Error| {
            // The rest of the message may quote a key.
            let cause = error.message().split('"').next().unwrap_or_default();
            anyhow!("the profile's [admin] table is not valid: {}", cause.trim())
        })?;
        Ok(Self { profile, settings })
    }

    pub fn trust(&self) -> &TrustRoot {
        &self.profile.trust_root
    }

    pub fn key(&self) -> Result<OwnKey> {
        let key = match (self.key_with_root()?, &self.settings.key) {
            (Some(both), _) => Ok(OwnKey(both.seed)),
            (None, Some(text)) => OwnKey::from_text(text),
            (None, None) if self.settings.issuer.is_some() => return Err(not_an_admin().into()),
            (None, None) => return self.own_key(),
        };
        key.context("cannot use the profile's admin key")
    }

    fn key_with_root(&self) -> Result<Option<AdminKey>> {
        let text = (self.settings.key.as_deref()).filter(|it| it.contains("ADMIN KEY"));
        (text.map(AdminKey::from_text).transpose()).context("cannot use the profile's admin key")
    }

    fn own_key(&self) -> Result<OwnKey> {
        let path = self.settings.key_file.as_ref().ok_or_else(not_an_admin)?;
        let path = match path.strip_prefix("~") {
            Ok(rest) => std::env::home_dir().context("HOME is not set")?.join(rest),
            Err(_) => self.resolve(path),
        };
        OwnKey::load(&path).context("the profile's `key_file` must name your key")
    }

    pub fn issuer(&self) -> Result<Option<IssuerCredential>> {
        let read = |text: &str| match self.settings.key_file {
            None => IssuerCredential::from_text(text),
            Some(_) => {
                let (key, issuer) = (self.own_key()?, Endorsed::<Issuer>::from_text(text)?);
                ensure!(
                    key.signer().public() == issuer.statement.key,
                    "its `key_file` has another key"
                );
                Ok(IssuerCredential {
                    seed: key.0,
                    issuer,
                })
            }
        };
        let issuer = self.settings.issuer.as_deref().map(read).transpose();
        issuer.context("cannot use the profile's issuer credential")
    }

    /// The file that certifies clients on no record. Once the root is replaced, the registry can take its place.
    pub fn client_ca_key(&self) -> Result<Option<PathBuf>> {
        let memory = self.memory()?;
        let roots = memory
            .registry()
            .map(|it| &it.roots)
            .filter(|it| it.newest() > 0);
        let path = self.settings.client_ca.as_ref().map(|it| self.resolve(it));
        Ok(path.filter(|path| roots.is_none_or(|it| it.retired_below == 0 && path.exists())))
    }

    /// Whoever made a machine's key could run that machine, and so would need no other admin again.
    pub fn check_may_make_keys(&self, successions: &[Succession]) -> Result<()> {
        ensure!(
            self.client_ca_key()?.is_some() || self.admins(successions).threshold == 1,
            "in this cluster each machine makes its own key: run `kedge key new` there, and add --key"
        );
        Ok(())
    }

    /// The likeliest line of admins that ends with this profile's key, or else the likeliest of all.
    pub fn successions(&self) -> Result<Vec<Succession>> {
        Ok(self.likeliest_line(&self.logbook()?))
    }

    fn likeliest_line(&self, logbook: &Logbook) -> Vec<Succession> {
        let key = self.key().ok().map(|it| it.signer().public());
        let has_key =
            |line: &&[Succession]| key.is_some_and(|it| self.admins(line).keys.contains(&it));
        let line = logbook.lines().find(has_key).or(logbook.lines().next());
        line.unwrap_or_default().to_vec()
    }

    /// What the profiles in this folder have seen of recoveries, admins and members.
    pub fn logbook(&self) -> Result<Logbook> {
        let path = self.logbook_path();
        let stored = path.exists().then(|| Logbook::read(&path)).transpose();
        let stored = stored.context("copy that file from another admin's folder, or delete it")?;
        let mut logbook = stored.unwrap_or_default();
        let (line, receipts) = self.own_line()?;
        logbook.include(&line);
        // † A copy of the profile may be all that a forgotten admin has.
        logbook.receipts.include(&receipts);
        Ok(logbook)
    }

    /// Profiles of several clusters may share a folder.
    fn logbook_path(&self) -> PathBuf {
        self.resolve(format!("logbook-{:.8}.pem", self.trust().cluster()).as_ref())
    }

    /// Adds to the logbook, and returns it even if it can't be saved.
    pub fn note(&mut self, add: impl FnOnce(&mut Logbook)) -> Result<Logbook> {
        Ok(self.note_and_tell(add)?.0)
    }

    /// As [`Self::note`], and says whether the folder has it.
    pub fn note_and_tell(&mut self, add: impl FnOnce(&mut Logbook)) -> Result<(Logbook, bool)> {
        // Or commands that run side by side would overwrite each other's notes.
        let folder = File::open(files::folder_of(self.path()));
        folder.iter().for_each(|it| _ = take_turn(|| it.try_lock()));
        let before = self.logbook()?;
        let mut logbook = before.clone();
        add(&mut logbook);
        let mut is_saved = true;
        if logbook != before
            && let Err(error) = logbook.write(&self.logbook_path())
        {
            tracing::warn!("cannot note the cluster's recoveries, admins and members: {error:#}");
            is_saved = false;
        }
        // The profile itself has one line, so that a copy of it works without its folder.
        let (line, receipts) = (self.likeliest_line(&logbook), &logbook.receipts);
        if (line.clone(), receipts.clone()) != self.own_line()? {
            let text = Successions(line).to_text() + &receipts.to_text();
            if text.len() <= MAX_LINE_BYTES {
                self.rewrite("successions", &text, "note the new admins in");
                self.settings.successions = Some(text);
            }
        }
        Ok((logbook, is_saved))
    }

    fn own_line(&self) -> Result<(Vec<Succession>, Receipts)> {
        let Some(text) = &self.settings.successions else {
            return Ok(Default::default());
        };
        let unusable = "cannot use the profile's successions";
        let mut known = Successions::from_text(text).context(unusable)?.0;
        self.trust().trim(&mut known);
        let receipts = (text.find(RECEIPTS_BLOCK)).map(|at| Receipts::from_text(&text[at..]));
        Ok((
            known,
            receipts.transpose().context(unusable)?.unwrap_or_default(),
        ))
    }

    /// The admins to whom `successions` lead.
    pub fn admins<'a>(&'a self, successions: &'a [Succession]) -> &'a AdminSet {
        let newest = successions.last().map(|succession| &succession.admins);
        newest.unwrap_or(&self.trust().admins)
    }

    /// What the profile's folder remembers of the master secret.
    pub fn memory(&self) -> Result<Memory> {
        Memory::of(files::folder_of(self.path()), self.trust())
    }

    /// Notes what the registry says of the admins, the members and the master secret.
    pub fn learn(&mut self, status: &Status) -> Result<()> {
        let view = &status.view;
        self.memory()?.note(view);
        // Until the migration, the earlier release must still read the profile.
        if view.format.has_custody() && self.key_with_root()?.is_some() {
            let text = self.key()?.to_text();
            self.rewrite("key", &text, "take the registry's root out of");
            self.settings.key = Some(text);
        }
        self.note(|it| it.note(status)).map(drop)
    }

    /// Orders must not make a restored registry, or a second master secret, fit for clients.
    pub fn check_genesis(&self, view: &View) -> Result<()> {
        let known = self.memory()?.memo().map(|it| it.secret);
        match known.filter(|it| view.secret.anchored_hash() != Some(*it)) {
            Some(known) => Err(anyhow!(
                "the registry does not have this cluster's master secret, {known:.16}: it was restored \
                 from an old copy; start the key nodes that have their disks, and run `kedge recover`"
            )),
            None => Ok(()),
        }
    }

    fn rewrite(&self, setting: &str, text: &str, purpose: &str) {
        let note = || -> Result<()> {
            let path = self.path().canonicalize()?;
            let profile = kedge_client::files::read_text(&path)?;
            let mut profile: toml_edit::DocumentMut = profile.parse()?;
            profile["admin"][setting] = toml_edit::value(text);
            files::write_private(&path, profile.to_string().as_bytes())
        };
        // A profile that is mounted read-only must still be able to revoke.
        if let Err(error) = note() {
            eprintln!("kedge: cannot {purpose} the profile: {error:#}");
        }
    }

    pub fn releases(&self) -> PathBuf {
        self.resolve(&self.settings.releases)
    }

    pub fn resolve(&self, path: &Path) -> PathBuf {
        files::folder_of(self.path()).join(path)
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        let profile = Profile {
            admin: Some(toml::Table::try_from(&self.settings)?),
            ..self.profile.clone()
        };
        files::write_private(path, profile.to_toml().as_bytes())
    }

    fn path(&self) -> &Path {
        self.profile.path.as_deref().unwrap_or(Path::new(""))
    }
}

fn not_an_admin() -> Error {
    let why =
        "this profile is not an admin's; use the admin.toml that `kedge init` or `kedge dev` made";
    Error::new(Code::Forbidden, why)
}
