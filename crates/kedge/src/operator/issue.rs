//! `kedge app issue`: a client's certificate and profile.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use kedge_client::{Profile, files::read_text};
use kedge_core::beacon::SEED_PREFIX;
use kedge_core::{
    genesis::UNBOUND,
    ids::{AppName, Nonce},
    policy::{Access, RoleName},
    roots::Roots,
};
use kedge_server::{
    files,
    genesis::Memo,
    x509::{Certified, ClientGrant, ClientKey},
};
use serde_json::json;

use super::{Operator, Registry, certifier::certify, naming};
use crate::report::{Report, quoted};

/// Without the registry, a profile gets the seeds that the admin has.
const SEED_PATIENCE: Duration = Duration::from_millis(400);
const LIFETIME: Duration = Duration::from_secs(90 * 24 * 60 * 60);

#[derive(Args)]
pub struct Issue {
    #[arg(value_name = "NAME")]
    pub app: AppName,
    /// The name by which this client can be revoked [default: a random one]
    #[arg(long)]
    pub instance: Option<String>,
    /// Let it write secrets too, and not only read and derive
    #[arg(long)]
    pub write: bool,
    /// With --renew, take away the right to write
    #[arg(long, conflicts_with = "write")]
    pub read_only: bool,
    /// Give it only the rights of this role, which `kedge app role` sets
    #[arg(long, conflicts_with_all = ["write", "read_only"])]
    pub role: Option<RoleName>,
    /// Such as 12h or 30d [default: 90d]
    #[arg(long, value_parser = kedge_core::clock::parse_duration)]
    pub lifetime: Option<Duration>,
    /// Certify the key of this signing request, and write only the certificate
    #[arg(long, value_name = "FILE")]
    pub csr: Option<PathBuf>,
    /// The profile to write. The certificate and key go beside it, as .pem [default: NAME-INSTANCE.toml]
    #[arg(long, value_name = "FILE")]
    pub out: Option<PathBuf>,
    /// Replace the certificate that is there, keeping its instance, rights and lifetime unless
    /// you give others. Running clients pick up the new one
    #[arg(long)]
    pub renew: bool,
    // Spares an admin each renewal. Off, since a stolen certificate then lasts until it is revoked. Turn it on for
    // long-lived clients that have no token to log in with. See journal/logging-in.md.
    /// Let its client renew it online, for as long as it is not revoked. See `kedge ca renewals`
    #[arg(long)]
    pub renewable: bool,
}

impl Issue {
    /// One that may write, in place of any that is there.
    pub fn of_writer(app: AppName, instance: String, lifetime: Duration, out: PathBuf) -> Self {
        Self {
            role: None,
            app,
            instance: Some(instance),
            write: true,
            read_only: false,
            lifetime: Some(lifetime),
            csr: None,
            out: Some(out),
            renew: true,
            renewable: false,
        }
    }

    pub fn run(self, operator: &Operator) -> Result<Report> {
        let random = || format!("{:.12}", Nonce::random(&mut rand::rng()));
        let app = &self.app;
        if let (Some(instance), false) = (&self.instance, self.renew) {
            naming::check_instance(instance)?;
        }
        let instance = self.instance.clone().unwrap_or_else(random);
        let out = self
            .out
            .clone()
            .unwrap_or(format!("{app}-{instance}.toml").into());
        let out = std::path::absolute(out)?;
        let pem = out.with_extension("pem");
        let profile = match out == pem {
            true => out.with_extension("toml"),
            false => out,
        };
        for path in [&profile, &pem] {
            ensure!(
                self.renew || !path.exists(),
                "{} exists; choose another --out, or add --renew to replace its certificate",
                path.display()
            );
        }
        let (mut key_is_apart, mut pinned) = (false, None);
        if profile.exists() {
            let found = Profile::load(&profile)?;
            pinned = found.pinned_secret()?;
            ensure!(
                found.trust_root.cluster() == operator.trust().cluster(),
                "{} is for another cluster; use that cluster's admin profile, or choose another --out",
                profile.display()
            );
            ensure!(
                (found.credential).is_some_and(|it| files::folder_of(&profile).join(it) == pem),
                "{} does not use {}, so renewing that would not help; choose another --out",
                profile.display(),
                pem.display()
            );
            key_is_apart = found.key.is_some();
        }
        let old_text = pem.exists().then(|| read_text(&pem)).transpose()?;
        let old = old_text.as_ref().map(|text| Certified::from_pem(text));
        let old = old.transpose().with_context(|| {
            format!(
                "cannot renew {}; move it away to issue a new certificate",
                pem.display()
            )
        })?;
        let mut grant = self.grant(instance, old.as_ref().map(|old| &old.grant))?;
        grant.secret = grant.secret.or(pinned);
        let memo = recall_genesis(operator)?;
        let secret = memo
            .filter(|it| it.format.pins_secret())
            .map(|it| it.secret);
        ensure!(
            (grant.secret.zip(secret)).is_none_or(|(old, new)| old == new),
            "{} is for another master secret than this profile knows, so its client would get other keys; \
             see \"Two master secrets\" in docs/operate/recovery.md",
            pem.display()
        );
        // † The first secret that its client gets keys from may be followed by another.
        let is_unbound = memo.is_none() && operator.trust().charter.format.pins_secret();
        grant.secret = (grant.secret.or(secret)).or(is_unbound.then_some(UNBOUND));
        let instance = &grant.instance;
        let has_key = old_text.is_some_and(|text| text.contains("PRIVATE KEY"));
        let key = match &self.csr {
            Some(request) => Some(ClientKey::from_request(&read_text(request)?)?),
            // A key that never left the client stays there.
            None => old.map(|old| old.key).filter(|_| !has_key),
        };

        let mut json = json!({"app": app, "instance": instance, "pem": pem.to_string_lossy()});
        let access = match &grant.role {
            Some(role) => format!("do what role {role} may"),
            None if grant.may_write => "write".into(),
            None => "only read and derive".into(),
        };
        let mut text = format!("Issued instance {instance} of app {app}, which may {access}.");
        if let Some(key) = key {
            ensure!(
                !has_key,
                "{} holds a key; choose another --out",
                pem.display()
            );
            files::rewrite_private(&pem, certify(operator, &grant, &key)?.as_bytes())?;
            text += &match key_is_apart {
                true => " Try:".into(),
                false => format!(" Append its private key to {}, then try:", pem.display()),
            };
        } else {
            let (key, private) = ClientKey::generate()?;
            let both = [
                certify(operator, &grant, &key)?.as_bytes(),
                private.as_bytes(),
            ]
            .concat();
            files::rewrite_private(&pem, &both)?;
            text += &format!(" Keep {} beside its profile. Try:", pem.display());
        }
        let access = Access::of(grant.may_write, grant.role.as_ref());
        naming::note_issued(operator, app, instance, &access);
        if !profile.exists() {
            write_profile(operator, &profile, &pem)?;
        }
        // A role may lack the right to derive, and needs none for a status.
        let example = if grant.role.is_some() {
            "status"
        } else {
            "derive db/main"
        };
        text += &format!("\n  kedge --profile {} {example}", quoted(&profile));
        let secret = Certified::from_pem(&read_text(&pem)?)?.grant.secret;
        if secret == Some(UNBOUND) {
            text += "\nIt names no master secret, since this profile has seen none. Until you renew it, it gets keys \
                     only through Kedge's own clients, which note the secret beside their profile. \
                     To issue offline, first copy a server's genesis-….pem beside this profile.";
        }
        json["secret_hash"] = json!(secret.filter(|it| *it != UNBOUND));
        json["profile"] = json!(profile.to_string_lossy());
        Ok(Report::new(text, json))
    }

    /// What is not given stays as it was, so that a revocation still finds a renewed client.
    fn grant(&self, instance: String, old: Option<&ClientGrant>) -> Result<ClientGrant> {
        ensure!(
            !self.renew || old.is_some() || self.instance.is_some(),
            "there is no certificate to renew; give its profile as --out, or name its --instance"
        );
        if let Some(old) = old {
            ensure!(
                old.app == self.app,
                "that certificate is for the app {}; name that app, or choose another --out",
                old.app
            );
        }
        let kept_instance = old.filter(|_| self.instance.is_none());
        let lifetime = self.lifetime.or(old.map(|old| old.lifetime));
        ensure!(
            lifetime.is_none_or(|it| it.as_secs() > 0),
            "a certificate's --lifetime is at least 1s"
        );
        let role = self.role.clone().or(old.and_then(|old| old.role.clone()));
        ensure!(
            role.is_none() || !(self.write || self.read_only),
            "that certificate has a role; give another --role, or issue a new one"
        );
        Ok(ClientGrant {
            role,
            app: self.app.clone(),
            instance: kept_instance.map_or(instance, |old| old.instance.clone()),
            may_write: self.write || (!self.read_only && old.is_some_and(|old| old.may_write)),
            lifetime: lifetime.unwrap_or(LIFETIME),
            secret: old.and_then(|old| old.secret).filter(|it| *it != UNBOUND),
            is_renewable: self.renewable || old.is_some_and(|old| old.is_renewable),
        })
    }
}

/// Asks the registry only if the profile's folder can't tell, and does without if that is out of reach.
fn recall_genesis(operator: &Operator) -> Result<Option<Memo>> {
    let mut memory = operator.memory()?;
    if memory.memo().is_none_or(|it| !it.format.pins_secret())
        && let Ok(status) = Registry::connect(operator).and_then(|it| it.any_status())
    {
        memory.note(&status.view);
        // † Folders that go back to before the genesis make another secret, which only a certificate that names the first refuses.
        ensure!(
            memory.memo().is_some(),
            "the registry has no master secret, which a certificate must name: start the key nodes first"
        );
    }
    Ok(memory.memo())
}

/// For a client of this cluster, without a credential.
pub fn blank_profile(operator: &Operator) -> Result<Profile> {
    let mut profile = Profile::new(operator.profile.seeds.clone(), operator.trust().clone());
    let replicas = operator.settings.registry.iter();
    (profile.seeds).extend(replicas.map(|address| format!("{SEED_PREFIX}{address}")));
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    runtime.block_on(profile.refresh_seeds(SEED_PATIENCE));
    // A name may still be resolving.
    runtime.shutdown_background();
    Ok(profile)
}

/// For a profile's `node_cas`.
pub fn later_cas(operator: &Operator, roots: &Roots) -> Vec<Vec<u8>> {
    let cas = roots
        .node_cas(&operator.trust().node_ca)
        .filter(|_| roots.newest() > 0);
    cas.map(|it| it.1.into()).collect()
}

fn write_profile(operator: &Operator, path: &Path, pem: &Path) -> Result<()> {
    let mut profile = blank_profile(operator)?;
    // What `client-ca.key` certifies may be for an older library, which reads no such profile.
    if operator.client_ca_key()?.is_none() {
        profile.node_cas = later_cas(operator, &Registry::roots(operator)?);
    }
    profile.credential = pem.file_name().map(|name| name.to_string_lossy().into());
    files::write_private(path, profile.to_toml().as_bytes())
}
