//! A backup of this node's state, which leaves the process only sealed to the escrow holders.

use std::thread;

use kedge_backup::{BackupMark, Base, Label, Packed, Packer, Writer};
use kedge_core::{
    ids::Nonce,
    policy::{PolicyChange, Standing, Subject},
    trust::TrustRoot,
};
use kedge_store::Pages;
use rand::CryptoRng;

use crate::Gate;

/// Enough to be worth the threads that read from a cold disk.
const PAGE_BYTES: usize = 2 << 20;
/// They keep the one thread busy that seals. Clients keep at least half of the cores.
const MAX_READERS: usize = 4;

/// The file's bytes, a few MiB at a time. It waits for the disk.
pub struct Backup {
    pages: Pages<Packed>,
    /// `None` once the file has ended, or failed.
    writer: Option<Writer>,
}

impl Gate {
    /// `None` while this node has yet to apply block `height`, or one from its policy's time. It is a full backup if it can't follow `base`.
    pub fn backup(
        &self,
        trust: &TrustRoot,
        height: u64,
        base: Option<Base>,
        rng: &mut impl CryptoRng,
    ) -> Result<Option<Backup>, String> {
        let refused = |refusal| format!("it is not serving, because {refusal}");
        let before = self.standing().clone();
        let right = before.to_read.as_ref().map_err(refused)?;
        let digest_key = &before.to_write.as_ref().map_err(refused)?.digest_key;
        let snapshot = right.reader.snapshot(digest_key.clone());
        let mut snapshot = snapshot.map_err(|error| error.to_string())?;
        // Read after the state, so that the policy is no older than the data.
        let standing = self.standing().clone();
        let secret = standing.to_derive.as_ref().map_err(refused)?;
        let (secret, header) = (secret.deriver.secret(), snapshot.header.clone());
        // † Nor newer: it would name a generation whose seed is not there, or share what had been deleted first.
        let is_due = header.height >= height && header.floor >= standing.policy_since;
        let era = before.view.as_ref().map(|it| it.era);
        let Some(view) = (standing.view.as_ref()).filter(|it| is_due && Some(it.era) == era) else {
            return Ok(None);
        };
        let escrow = view.policy.escrow(trust);
        let escrow = escrow.map_err(|why| format!("the escrow is not valid: {why}"))?;
        // † A recovery can bring back a record that the base no longer had.
        let base = base.filter(|it| it.era == view.era && it.version <= header.version);
        // † After a rollback of every machine, the base's versions have been given to other writes.
        let is_ancestor = |it: &Base| it.mark.is_some_and(|it| view.descends_from(&it));
        let base = base.filter(is_ancestor);
        let lost_app = (snapshot.lost_app).and_then(|id| view.policy.apps.name_of(id).cloned());
        let mut policy = view.policy.clone();
        // † A restored cluster would say that this app has no secrets.
        if let Some(app) = lost_app.clone() {
            let (at, revoked) = (Default::default(), true);
            let revocation = PolicyChange::Standing(Subject::App(app), Standing { at, revoked });
            std::sync::Arc::make_mut(&mut policy).apply(revocation);
        }
        let label = Label {
            lost_app,
            mark: Some(BackupMark::of(&header, view)),
            id: Nonce::random(rng),
            cluster: trust.cluster(),
            secret: secret.hash(),
            era: view.era,
            height: header.height,
            version: header.version,
            time_ms: self.time_ms(),
            base: base.as_ref().map(|it| it.id),
            mean_stretch: kedge_backup::mean_stretch(snapshot.records, base.as_ref()),
            escrow,
            lost_values: snapshot.leave_out_lost(),
        };
        let writer = Writer::new(&label, base.as_ref(), secret, policy, rng);
        let since = base.map(|it| it.version);
        let packer = Packer::new(secret, since);
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let shape = ((cores / 2).clamp(1, MAX_READERS), PAGE_BYTES);
        Ok(Some(Backup {
            writer: Some(writer.map_err(|_| "one of the escrow's keys is not valid")?),
            pages: snapshot.pages(since.unwrap_or(0), shape, move |page| packer.pack(page)),
        }))
    }
}

impl Iterator for Backup {
    type Item = Result<Vec<u8>, String>;

    fn next(&mut self) -> Option<Self::Item> {
        let mut writer = self.writer.take()?;
        loop {
            if let Some(bytes) = writer.take() {
                self.writer = Some(writer);
                return Some(Ok(bytes));
            }
            match self.pages.next_page() {
                Ok(Some(page)) => writer.add(page),
                Ok(None) => return Some(Ok(writer.finish())),
                Err(error) => return Some(Err(error.to_string())),
            }
        }
    }
}
