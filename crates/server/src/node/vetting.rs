//! A key node's own check of its peers. The registry's word is needed too, and is not enough.

use std::sync::Arc;

use kedge_core::{
    attest::Evidence,
    format::Format,
    ids::IncarnationId,
    trust::{Succession, TrustRoot},
    view::View,
    wire,
};
use parking_lot::Mutex;

use crate::genesis::Memo;

pub(super) struct Vetting {
    trust: Arc<TrustRoot>,
    known: Mutex<Known>,
}

struct Known {
    /// It never falls, whatever the registry says later.
    format: Format,
    /// The longest seen. They are checked with each peer's evidence.
    successions: Vec<Succession>,
}

/// For a link's certificate. A handshake has no room for many successions, so it only counts them.
pub fn show(mut evidence: Evidence) -> Vec<u8> {
    let counts = evidence
        .successions_mut()
        .map(|it| std::mem::take(it).len());
    wire::encode(&(evidence, counts))
}

impl Vetting {
    pub fn new(trust: Arc<TrustRoot>, own: &mut Evidence, memo: Option<Memo>) -> Arc<Self> {
        let longest = own.successions_mut().into_iter().max_by_key(|it| it.len());
        let known = Mutex::new(Known {
            format: (trust.charter.format).max(memo.map_or(Format::V1, |it| it.format)),
            successions: longest.cloned().unwrap_or_default(),
        });
        Arc::new(Self { trust, known })
    }

    pub fn note(&self, view: &View) {
        let (mut known, successions) = (self.known.lock(), &view.policy.successions);
        known.format = known.format.max(view.format);
        if successions.len() >= known.successions.len() {
            known.successions.clone_from(successions);
        }
    }

    /// `shown` is from the certificate of the link's key, whose id is `peer`.
    pub fn check(&self, peer: &IncarnationId, shown: Option<&[u8]>) -> Result<(), String> {
        let known = self.known.lock();
        let Some(shown) = shown else {
            // † Whoever has the registry's root can put any key in the view. Older releases show nothing.
            let is_excused = known.format < Format::V3;
            return is_excused
                .then_some(())
                .ok_or("it shows no evidence".into());
        };
        let (mut evidence, counts): (Evidence, [usize; 2]) =
            wire::decode(shown).map_err(|why| why.to_string())?;
        for (successions, count) in evidence.successions_mut().into_iter().zip(counts) {
            let followed = known.successions.get(..count);
            *successions = followed
                .ok_or("its admins are newer than this node knows")?
                .to_vec();
        }
        drop(known);
        (evidence.verify_node(&self.trust, peer)).map_err(|why| why.to_string())
    }
}
