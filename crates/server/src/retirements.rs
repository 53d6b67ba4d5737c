//! How an authority learns which replicas have lost their slots, so that it attests none of them again.
//!
//! Every server refuses those by its own [`Memory`]. Old copies of the folders undo that, but each boot also needs an
//! authority, whose folder may not have gone back.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use kedge_core::{
    attest::{Evidence, Role},
    guard::ReplicaPapers,
    ids::{IncarnationId, NodeId},
    trust::TrustRoot,
    wire,
};
use kedge_net::{Connection, Endpoint};
use serde::{Deserialize, Serialize};

use crate::{
    genesis::{Memory, RegistryMemo},
    vetting::{Vetting, judge_by},
};

/// An authority that can't write its folder forgets at each restart.
const TELL_EVERY: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(5);
const RECEIPT_BYTES: usize = 64;

/// From a replica to an authority or a witness. An authority of release 0.5.0 or earlier does not answer it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Tidings {
    evidence: Evidence,
    memo: Arc<RegistryMemo>,
}

pub(crate) async fn keep_telling(
    authority: String,
    endpoint: Endpoint,
    evidence: Evidence,
    vetting: Arc<Vetting>,
) {
    loop {
        if let Some(tidings) = Tidings::of(&evidence, &vetting) {
            let tell = async {
                let mut connection = Connection::open(&endpoint, &authority).await?;
                connection.send(wire::encode(&tidings).into()).await?;
                anyhow::Ok(connection.receive(RECEIPT_BYTES).await?)
            };
            // `status` already names an authority that fails.
            let _ = tokio::time::timeout(PATIENCE, tell).await;
        }
        tokio::time::sleep(TELL_EVERY).await;
    }
}

/// The last word of each registry slot.
pub(crate) type Told = BTreeMap<u8, Arc<RegistryMemo>>;

impl Tidings {
    /// `None` while the trust root says it all.
    pub(crate) fn of(evidence: &Evidence, vetting: &Vetting) -> Option<Self> {
        let memo = vetting
            .memo()
            .filter(|it| it.departs_from(vetting.trust()))?;
        let evidence = evidence.clone();
        Some(Self { evidence, memo })
    }

    /// Returns whether they count as their slot's word.
    pub(crate) fn take(
        mut self,
        from: &IncarnationId,
        root: &TrustRoot,
        memory: &mut Memory,
        told: &mut Told,
    ) -> bool {
        let role @ Role::Replica { slot } = self.evidence.certificate.unverified().role else {
            return false;
        };
        let Ok(platform) = self.evidence.verify_peer(root, from, role) else {
            return false;
        };
        let [chain, _] = self.evidence.successions_mut();
        let admins = chain.iter().map(|it| it.admins.hash()).collect();
        let papers = ReplicaPapers { platform, admins };
        // † Or a retired replica, or former admins, could keep the present replicas from booting.
        let is_believed = memory.registry().is_none_or(|known| {
            judge_by(known, slot, &papers).is_ok() && self.memo.has_admins_of(known)
        });
        if is_believed {
            told.insert(slot, self.memo.clone());
            // † One replica's host can alter its file, and must not retire the others.
            let quorum = root.replicas.len() / 2 + 1;
            if let Some(agreed) = self.memo.as_agreed_by(told.values(), quorum) {
                memory.note_memo(&agreed);
            }
        }
        is_believed
    }
}

/// † On old disks it could make a registry with other retired replicas, for key nodes that went back too.
pub(crate) fn refuse_the_retired(evidence: &Evidence, memory: &Memory) -> Result<(), String> {
    let platform = evidence.certificate.unverified();
    let node = NodeId::of_platform(&platform.key);
    let has_left = (memory.registry()).is_some_and(|it| it.roots.former_replicas.contains(&node));
    // That list has revoked key nodes too, which may be restored.
    match has_left && platform.role != Role::Node {
        true => Err("this replica has lost its slot: start its successor, or see \"Replace a replica\" in docs/operate/runbook.md".into()),
        false => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use kedge_core::{
        attest::{BootKeys, Enclave},
        crypto::UnsealKey,
        ids::{Hash, Nonce},
        policy::PolicyChange,
        view::{Change, View},
    };
    use kedge_testkit::keys::{Keys, seed};

    use super::*;

    const LINK: IncarnationId = IncarnationId([1; 32]);

    fn evidence(keys: &Keys, number: usize, role: Role) -> Evidence {
        let credential = keys.credential(seed("replica", number), "a", role);
        let boot = BootKeys {
            incarnation: LINK,
            seal_key: UnsealKey::from_seed(&seed("seal", 0)).public(),
        };
        let enclave = keys.enclave(&credential, &keys.release(Hash::default()));
        enclave.evidence(boot, Nonce::default())
    }

    /// That `teller` now has this slot.
    fn tidings(keys: &Keys, teller: &Evidence, slot: u8) -> Tidings {
        let (mut view, folder) = (View::first(&keys.trust), tempfile::tempdir().unwrap());
        let platform = NodeId::of_platform(&teller.certificate.unverified().key);
        view.advance(&[Change::Policy(PolicyChange::Replica { slot, platform })]);
        view.epoch += u64::from(slot);
        let mut memory = Memory::of(folder.path(), &keys.trust).unwrap();
        memory.note(&view);
        Tidings {
            evidence: teller.clone(),
            memo: memory.registry().unwrap().clone(),
        }
    }

    #[test]
    fn an_authority_remembers_a_retirement_and_takes_that_only_from_a_present_replica() {
        let (keys, folder) = (Keys::new(3, &mut rand::rng()), tempfile::tempdir().unwrap());
        let recall = || Memory::of(folder.path(), &keys.trust).unwrap();
        let [retired, second, successor] = [(0, 0), (1, 1), (7, 0)]
            .map(|(number, slot)| evidence(&keys, number, Role::Replica { slot }));
        let mut told = Told::new();
        let mut tell = |teller: &Evidence, (holder, slot), link| {
            let tidings = Tidings {
                evidence: teller.clone(),
                ..tidings(&keys, holder, slot)
            };
            tidings.take(&link, &keys.trust, &mut recall(), &mut told)
        };
        let (node, truth) = (evidence(&keys, 8, Role::Node), (&successor, 0));
        assert!(!tell(&node, truth, LINK) && !tell(&second, truth, IncarnationId([2; 32])));
        assert!(tell(&successor, truth, LINK));
        assert!(refuse_the_retired(&retired, &recall()).is_ok());

        assert!(tell(&second, truth, LINK));
        assert!(!tell(&retired, (&retired, 1), LINK));
        let is_attested = |it| refuse_the_retired(it, &recall()).is_ok();
        assert_eq!(
            [&retired, &second, &successor].map(is_attested),
            [false, true, true]
        );
    }
}
