//! The first steps of a replica or a key node: measure, launch the enclave, make this boot's keys, and be attested.

use std::{path::Path, sync::Arc, time::Duration};

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use kedge_core::{
    attest::{AttestError, Attestation, BootKeys, Enclave, Evidence, Platform, StandIn},
    crypto::{SecretKey, UnsealKey},
    ids::{IncarnationId, Nonce},
    trust::{Endorsed, TrustRoot},
    wire,
};
use kedge_net::{Badge, BootKey, Connection, Endpoint, LinkError, Role};

use crate::{
    ask::ask_each,
    authority::{MESSAGE_BYTES, Ruling},
    files::{self, Stored},
    genesis::Memory,
    vetting::{self, Vetting},
};

const FIRST_RETRY: Duration = Duration::from_millis(25);
const MAX_RETRY: Duration = Duration::from_millis(400);

pub(crate) struct Boot {
    pub root: Arc<TrustRoot>,
    pub platform: Platform,
    pub has_issuer: bool,
    pub enclave: StandIn,
    pub tls_key: BootKey,
    pub unseal_key: UnsealKey,
}

impl Boot {
    pub(crate) fn new(trust_root: &Path, credential: &Path, releases: &Path) -> Result<Self> {
        let root = TrustRoot::read(trust_root)?;
        let credential = files::read_credential(credential, releases)?;
        let measurement = files::measure_self()?;
        let release = Endorsed::read(&files::release_path(releases, &measurement))
            .context(AttestError::Measurement(measurement))?;
        Ok(Self {
            platform: credential.certificate.unverified().clone(),
            has_issuer: credential.certificate.issuer().is_some(),
            enclave: StandIn::launch(credential, measurement, release, &root)?,
            root: Arc::new(root),
            tls_key: BootKey::generate(),
            unseal_key: UnsealKey::from_seed(&fresh_seed()),
        })
    }

    pub(crate) fn endpoint(&self, badge: Badge) -> Endpoint {
        Endpoint::new(
            &self.tls_key,
            badge,
            self.root.cluster(),
            self.root.registry,
        )
    }

    pub(crate) fn vetting(&self, memory: &Memory) -> Vetting {
        let mut own = self.evidence(Nonce::default());
        let longest = own.successions_mut().into_iter().max_by_key(|it| it.len());
        Vetting::new(
            self.root.clone(),
            longest.cloned().unwrap_or_default(),
            memory,
        )
    }

    /// For links with other servers, each of which shows its evidence.
    pub(crate) fn vetted_endpoint(&self, badge: Badge, vetting: &Arc<Vetting>) -> Endpoint {
        let (root, shown) = (&self.root, vetting::show(self.evidence(Nonce::default())));
        vetting.guard(Endpoint::showing(
            &self.tls_key,
            badge,
            Some(shown),
            root.cluster(),
            root.registry,
        ))
    }

    /// Asks all the authorities at once, since a far one takes three long round trips, until one attests this boot.
    pub(crate) async fn attest(
        &self,
        endpoint: &Endpoint,
        authorities: &[String],
        nonce: impl Fn() -> Nonce,
    ) -> Attestation {
        let (mut pause, mut logged) = (FIRST_RETRY, String::new());
        loop {
            let question = self.question(endpoint, nonce());
            let ask = |address: String| (address.clone(), question.clone().ask(address));
            let why = match ask_each(authorities.iter().cloned().map(ask), Duration::ZERO, |_| {
                true
            })
            .await
            {
                Ok(attestation) => return attestation,
                Err(failures) => failures.to_string(),
            };
            // The first tries pass in silence, because a cluster's processes start in any order.
            if pause == MAX_RETRY && why != logged {
                tracing::warn!("no authority has attested this process, which keeps asking: {why}");
                logged = why;
            }
            tokio::time::sleep(pause).await;
            pause = MAX_RETRY.min(2 * pause);
        }
    }

    pub(crate) fn evidence(&self, nonce: Nonce) -> Evidence {
        let boot = BootKeys {
            incarnation: self.tls_key.id(),
            seal_key: self.unseal_key.public(),
        };
        self.enclave.evidence(boot, nonce)
    }

    pub(crate) fn question(&self, endpoint: &Endpoint, nonce: Nonce) -> Question {
        Question {
            endpoint: endpoint.clone(),
            root: self.root.clone(),
            incarnation: self.tls_key.id(),
            nonce,
            evidence: wire::encode(&self.evidence(nonce)).into(),
        }
    }
}

pub(crate) fn fresh_seed() -> SecretKey {
    SecretKey::random(&mut rand::rng())
}

/// A request to be attested.
#[derive(Clone)]
pub(crate) struct Question {
    endpoint: Endpoint,
    root: Arc<TrustRoot>,
    incarnation: IncarnationId,
    nonce: Nonce,
    evidence: Bytes,
}

impl Question {
    /// Anyone can pose as an authority, so only the signature counts.
    pub(crate) async fn ask(self, address: String) -> Result<Attestation> {
        let mut connection = Connection::open(&self.endpoint, &address).await?;
        let peer = connection.peer();
        ensure!(peer.role == Role::Authority, LinkError::Unexpected(peer));
        connection.send(self.evidence).await?;
        let ruling: Ruling = wire::decode(&connection.receive(MESSAGE_BYTES).await?)?;
        let attestation = ruling.map_err(|why| anyhow!("it refused: {why:?}"))?;
        let attested = attestation.verify(&self.root, &self.incarnation)?;
        ensure!(
            attested.claims.nonce == self.nonce,
            "it answered another question"
        );
        Ok(attestation)
    }
}

#[cfg(test)]
mod tests {
    use kedge_core::{attest, ids::Hash, trust::Succession};
    use kedge_net::{Charge, Inbox, Network, Peer};
    use kedge_testkit::keys::{Keys, key, seed};
    use tokio::{net::TcpListener, runtime::Handle, sync::mpsc};

    use super::*;

    struct Askers(mpsc::Sender<Peer>);

    impl Inbox for Askers {
        const STRANGER_MESSAGE_BYTES: usize = MESSAGE_BYTES;

        async fn deliver(&self, from: Peer, _: &Bytes, _: Charge) {
            self.0.send(from).await.unwrap();
        }
    }

    fn boot(keys: &Keys) -> Boot {
        let credential = keys.credential(seed("node", 0), "a", attest::Role::Node);
        Boot {
            has_issuer: false,
            root: Arc::new(keys.trust.clone()),
            platform: credential.certificate.unverified().clone(),
            enclave: keys.enclave(&credential, &keys.release(Hash::default())),
            tls_key: BootKey::generate(),
            unseal_key: UnsealKey::from_seed(&fresh_seed()),
        }
    }

    /// See docs/reference/known-issues.md.
    #[test]
    #[should_panic(expected = "no authority reads it")]
    fn known_issue_new_papers_outgrow_a_message() {
        let mut keys = Keys::new(3, &mut rand::rng());
        let (mut admins, heirs) = (
            keys.trust.admins.clone(),
            Vec::from_iter((0..64).map(|it| key("heir", it))),
        );
        (admins.keys, admins.threshold) = (heirs.iter().map(|it| it.public()).collect(), 1);
        for _ in 0..130 {
            admins.generation = admins.next_generation(keys.trust.charter.format);
            let (admins, signatures) = (admins.clone(), keys.endorse(admins.clone()).signatures);
            keys.successions.push(Succession { admins, signatures });
            keys.admins = heirs[..1].to_vec();
        }
        let evidence = wire::encode(&boot(&keys).evidence(Nonce::default()));
        assert!(evidence.len() <= MESSAGE_BYTES, "no authority reads it");
    }

    #[tokio::test]
    async fn an_attestation_for_another_nonce_is_refused() {
        let keys = Keys::new(3, &mut rand::rng());
        let boot = boot(&keys);
        let (first, second) = (Nonce([1; 16]), Nonce([2; 16]));
        let recorded: Ruling = Ok(keys.attest(&boot.enclave, boot.tls_key.id(), first));

        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let (cluster, registry) = (keys.trust.cluster(), keys.trust.registry);
        let poser = Endpoint::new(&BootKey::generate(), Badge::Authority, cluster, registry);
        let (askers, mut asked) = mpsc::channel(1);
        let network = Network::start(poser, listener, 16, Askers(askers), Handle::current());
        tokio::spawn(async move {
            while let Some(from) = asked.recv().await {
                network.reply(from.id, wire::encode(&recorded).into());
            }
        });

        let endpoint = boot.endpoint(Badge::Node);
        let ask = |nonce| boot.question(&endpoint, nonce).ask(address.clone());
        let refusal = ask(second).await.unwrap_err();
        assert_eq!(refusal.to_string(), "it answered another question");
        ask(first).await.unwrap();
    }
}
