//! The first proposal of a cluster whose admins made their own keys: its release and its first machines.
//!
//! Until the threshold has signed it, no server of that cluster can start.

use std::{fs, path::Path};

use anyhow::{Result, ensure};
use kedge_core::{
    attest::{Platform, PlatformCertificate, Release},
    crypto::{Signed, Statement},
    ids::PublicKey,
    trust::{Endorsed, TrustRoot},
};
use kedge_server::files::{self, Stored};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::{Operator, RELEASES, machine};
use crate::report::Report;

pub const FILE: &str = "first.proposal";

#[derive(Serialize, Deserialize)]
pub struct First {
    pub release: Endorsed<Release>,
    pub platforms: Vec<Endorsed<Platform>>,
    pub maker: Signed<MadeOn>,
}

/// A machine's word that the cluster's root was made on it.
#[derive(Serialize, Deserialize)]
pub struct MadeOn(pub PublicKey);

impl Statement for MadeOn {
    const LABEL: &'static str = "kedge made on";
}

/// What a signature for this cluster accepts, besides the proposal's own statements.
pub fn terms(trust: &TrustRoot) -> String {
    let keys = Vec::from_iter(trust.admins.keys.iter().map(ToString::to_string));
    format!(
        "begin cluster {:.16}, whose admins are any {} of: {}",
        trust.cluster(),
        trust.admins.threshold,
        keys.join(" ")
    )
}

impl First {
    pub fn check(&self, trust: &TrustRoot) -> Result<()> {
        let MadeOn(key) = self.maker.unverified();
        // † On a machine of their own, one admin could keep the root.
        let is_made_on_a_server = self.maker.verify(key, &trust.cluster()).is_ok()
            && self.platforms.iter().any(|it| it.statement.key == *key);
        ensure!(
            is_made_on_a_server,
            "this cluster was not made on one of its own machines; --machine-key must be one of theirs"
        );
        Ok(())
    }

    /// Puts the endorsements beside the profile, and in the servers' folders that are there too.
    pub fn finish(&self, operator: &Operator) -> Result<Report> {
        let mut folders = vec![operator.releases()];
        for entry in fs::read_dir(operator.resolve(Path::new(".")))? {
            let folder = entry?.path();
            if folder.join(machine::CONFIG).exists() {
                folders.push(folder.join(RELEASES));
            }
        }
        for folder in &folders {
            let measurement = &self.release.statement.measurement;
            (self.release).write(&files::release_path(folder, measurement))?;
            for platform in &self.platforms {
                let path = files::certificate_path(folder, &platform.statement.key);
                PlatformCertificate::ByAdmins(platform.clone()).write(&path)?;
            }
        }
        let text = format!(
            "The servers' folders beside the profile can now start. Each other admin, and a server whose \
             folder is elsewhere, needs a copy of {}.",
            folders[0].display()
        );
        Ok(Report::new(
            text,
            json!({"releases": folders[0].to_string_lossy()}),
        ))
    }
}
