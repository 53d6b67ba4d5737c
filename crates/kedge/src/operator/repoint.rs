//! `kedge repoint`: moves clients' profiles to a cluster that was restored from a backup, or to its newest root.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use kedge_client::Profile;
use kedge_core::beacon::SEED_PREFIX;
use kedge_server::files;
use serde_json::json;

use super::{Operator, Registry, issue, root};
use crate::report::{Report, count};

#[derive(Args)]
pub struct Repoint {
    /// Each gets this cluster's trust root, CAs and replicas, and keeps its credential. Its other seeds stay unless the cluster is new to it
    #[arg(required = true, value_name = "PROFILE")]
    profiles: Vec<PathBuf>,
    // Lets a drill rehearse this step. Off, since a drill's writes are thrown away. Use it only on copies of
    // profiles. See journal/bugs/old-cluster-after-a-restore.md.
    /// Move them to a cluster that was restored as a drill. Give only copies of profiles. Each gets its own copy of its certificate
    #[arg(long)]
    to_drill: bool,
}

impl Repoint {
    pub fn run(self, operator: &Operator) -> Result<Report> {
        let mut profiles = Vec::new();
        for path in &self.profiles {
            let profile = Profile::load(path)?;
            ensure!(
                profile.admin.is_none(),
                "{} is not a client's profile, and its key counts only in its own cluster",
                path.display()
            );
            profiles.push((path.canonicalize()?, profile));
        }
        let roots = Registry::roots(operator)?;
        let is_new_to = |(_, it): &(_, Profile)| it.trust_root != operator.profile.trust_root;
        let is_drill =
            profiles.iter().any(is_new_to) && Registry::connect(operator)?.members()?.is_drill;
        if !self.to_drill {
            // † What a client writes to a drill is lost with it.
            ensure!(
                !is_drill,
                "no profile was moved, since this cluster is a drill. To replace the old cluster, restore again with --old-is-dead. To rehearse on copies of profiles, add --to-drill"
            );
        }
        let (new, cas) = (
            issue::blank_profile(operator)?,
            issue::later_cas(operator, &roots),
        );
        root::note_moved(operator, &roots)?;
        for (path, mut profile) in profiles {
            if profile.trust_root != new.trust_root {
                if is_drill {
                    copy_credential(&mut profile, &path)?;
                }
                (profile.seeds, profile.trust_root) = (new.seeds.clone(), new.trust_root.clone());
            }
            // So that a profile outlives its nodes, also one from before profiles named replicas.
            let is_missing =
                |it: &&String| it.starts_with(SEED_PREFIX) && !profile.seeds.contains(it);
            let missing = Vec::from_iter(new.seeds.iter().filter(is_missing).cloned());
            profile.seeds.extend(missing);
            profile.node_cas.clone_from(&cas);
            files::rewrite_private(&path, profile.to_toml().as_bytes())?;
        }
        let (moved, cluster) = (self.profiles.len(), operator.trust().cluster());
        let text = format!(
            "Moved {} to root {} of cluster {cluster:.16}. Restart the clients.",
            count(moved, "profile"),
            roots.newest()
        );
        Ok(Report::new(
            text,
            json!({"moved": moved, "cluster": cluster, "root": roots.newest()}),
        ))
    }
}

/// A profile's copy names the real certificate's file, which the drill's renewals would replace.
fn copy_credential(profile: &mut Profile, path: &Path) -> Result<()> {
    if profile.credential.is_some() {
        let own = path.with_added_extension("drill.pem");
        files::write_private(&own, profile.credential_pem()?.1.as_bytes())?;
        profile.key = None;
        profile.credential = Some(
            own.to_str()
                .context("a profile's path must be UTF-8")?
                .into(),
        );
    }
    Ok(())
}
