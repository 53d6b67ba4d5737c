//! Getting attested and registered, which yields the keys to this node's disk.

use std::{sync::Arc, time::Duration};

use kedge_core::{
    attest::Attestation,
    audit::AuditKey,
    crypto::SecretKey,
    guard::Guard,
    session::{Admission, NO_SLOT, Registration, ToRegistry},
    status::Refusal,
    view::View,
};

use super::{disk_keys::DiskKeys, key_note::KeyNote};
use crate::{Output, Setup, context::Context, replicas::Replicas};

/// Short, since a joiner learns that the window has opened only by asking.
const RETRY: Duration = Duration::from_millis(400);
/// After this long without an answer, another replica is tried.
const PATIENCE: Duration = Duration::from_secs(1);
/// The certificate lasts two days, so clocks have room.
const RENEWAL: Duration = Duration::from_secs(3600);

pub(crate) struct Enrolment {
    /// `None` while this process has a slot.
    refusal: Option<Refusal>,
    attestation: Option<Attestation>,
    /// The replica in use, and since when it has owed an answer.
    replica: Option<(u8, Option<Duration>)>,
    next_try: Duration,
    admitted_at: Duration,
    /// The cluster time that it knew then, or else the first that it heard.
    admitted_ms: u64,
    pub certificate_ends_ms: Option<u64>,
    /// After a long outage, its first certificate is dated by the time at which the cluster stopped.
    is_expired: bool,
    /// The newest root that has certified it.
    certified_by: u32,
    has_later_audit_keys: bool,
    disk_keys: DiskKeys,
    pub key_note: KeyNote,
    /// Whether to ask for them, although the view calls for no more.
    is_wanted: bool,
}

impl Enrolment {
    pub fn new(setup: &Setup) -> Self {
        Self {
            refusal: Some(Refusal::Registering),
            attestation: None,
            replica: None,
            next_try: Duration::ZERO,
            admitted_at: Duration::ZERO,
            admitted_ms: 0,
            certificate_ends_ms: None,
            is_expired: false,
            certified_by: 0,
            has_later_audit_keys: false,
            disk_keys: DiskKeys::default(),
            key_note: KeyNote::new(setup),
            is_wanted: false,
        }
    }

    pub fn refusal(&self) -> Option<&Refusal> {
        (self.refusal.as_ref()).or(self.is_expired.then_some(&Refusal::Registering))
    }

    /// Whether this process has no slot again, unless the registry that said so is on old disks.
    pub fn is_over(&self) -> bool {
        self.refusal().is_some_and(Refusal::is_final)
    }

    /// Whether it was removed or replaced. It then takes no slot again, whatever a registry has forgotten.
    pub fn has_left(&self) -> bool {
        matches!(self.refusal, Some(Refusal::Removed | Refusal::Replaced))
    }

    pub fn disk_keys(&self) -> &[SecretKey] {
        self.disk_keys.all()
    }

    pub fn guards(&self) -> &[Guard] {
        self.disk_keys.guards()
    }

    pub fn drop_stray_guards(&mut self) {
        self.disk_keys.drop_stray_guards();
    }

    pub fn has_keys(&self, view: &View) -> bool {
        self.disk_keys.has_those_of(view)
    }

    /// Whether the disk may have files under keys that this process has not been given.
    pub fn lacks_noted_keys(&self) -> bool {
        self.key_note.is_ahead_of(&self.disk_keys)
    }

    pub fn present_key(&self) -> Option<&SecretKey> {
        self.disk_keys.present()
    }

    /// Returns whether that changes the present key.
    pub fn write_as_in(&mut self, view: &View, setup: &Setup) -> bool {
        self.disk_keys.write_as_in(view, &setup.sealing_key)
    }

    pub fn key_generation(&self) -> Option<u32> {
        self.disk_keys.newest_generation()
    }

    pub fn ask_again(&mut self) {
        self.is_wanted = true;
    }

    pub fn on_attested(&mut self, attestation: Attestation) {
        self.attestation = Some(attestation);
        self.next_try = Duration::ZERO;
    }

    pub fn on_admitted(&mut self, admission: Admission, setup: &Setup, cx: &mut Context) {
        (self.refusal, self.admitted_at, self.is_wanted) = (None, cx.now, false);
        (self.admitted_ms, self.certificate_ends_ms) = (cx.gate.time_ms(), None);
        (self.disk_keys).add(&setup.sealing_key, &admission.node_keys, &admission.guards);
        self.has_later_audit_keys = !admission.audit_keys.is_empty();
        let deposits = cx.gate.audit_deposits.load_full();
        if let Some(new) = admission.deposit.filter(|it| !deposits.contains(it)) {
            (cx.gate.audit_deposits).store(Arc::new([&deposits[..], &[*new]].concat()));
        }
        let first = AuditKey::all(&admission.node_keys);
        let audit_keys = first.chain(admission.audit_keys).collect();
        cx.gate.audit_keys.store(Arc::new(audit_keys));
        cx.proofs.on_given(admission.proof);
        self.certified_by = admission.later.last().map_or(0, |it| it.0);
        let certificates = [(0, admission.certificate)]
            .into_iter()
            .chain(admission.later);
        (cx.outputs).extend(certificates.map(|(root, der)| Output::Certificate(root, der)));
    }

    pub fn on_denied(&mut self, refusal: Refusal) {
        if !self.has_left() {
            self.refusal = Some(refusal);
        }
        if self.is_over() {
            self.disk_keys = DiskKeys::default();
        }
    }

    /// † Only the word of the replica in use shows that it lives. A fenced node hears from others too.
    pub fn answered(&mut self, slot: u8) {
        if let Some((_, owed)) = self.replica.as_mut().filter(|it| it.0 == slot) {
            *owed = None;
        }
    }

    pub fn advance(&mut self, setup: &Setup, replicas: &mut Replicas, cx: &mut Context) {
        let has_keys = self.has_keys(&cx.view) && !self.is_wanted;
        if self.admitted_ms == 0 {
            self.admitted_ms = cx.gate.time_ms();
        }
        // Its certificate was dated by a time that the admins may since have corrected.
        let moved = Duration::from_millis(cx.gate.time_ms().abs_diff(self.admitted_ms));
        let age = moved.max(cx.now.saturating_sub(self.admitted_at));
        self.is_expired = (self.certificate_ends_ms).is_some_and(|it| it <= cx.gate.time_ms());
        let is_stale = age >= RENEWAL || self.is_expired;
        let newest = cx.view.policy.custody.roots.newest();
        // An admission from before the raise to format 6 has only the first root's.
        let has_audit_keys = self.has_later_audit_keys || newest == 0;
        let is_certified =
            self.certified_by >= newest && has_audit_keys && !cx.proofs.lacks_one_for(&cx.view);
        if self.refusal.is_none() && has_keys && is_certified && !is_stale {
            self.replica = None;
            return;
        }
        if let Some((slot, Some(since))) = self.replica
            && cx.now >= since + PATIENCE
        {
            replicas.failed(slot, cx.now);
            self.replica = None;
        }
        let (slot, owed) = self.replica.unwrap_or((replicas.best(cx.now), None));
        let Some(nonce) = replicas.nonce(slot) else {
            return;
        };
        let nonce = if self.has_left() { NO_SLOT } else { nonce };
        if !cx.every(&mut self.next_try, RETRY) {
            return;
        }
        self.replica = Some((slot, owed));
        // A process that has its slot needs no fresh attestation, and so no authority.
        let fits = |attestation: &&Attestation| {
            self.refusal.is_none() || attestation.verdict.unverified().0.nonce == nonce
        };
        let Some(attestation) = self.attestation.as_ref().filter(fits) else {
            return cx.outputs.push_back(Output::Attest(nonce));
        };
        let registration = Registration {
            attestation: attestation.clone(),
            tls_key: setup.tls_key.clone(),
            peer_address: setup.peer_address.clone(),
            client_address: setup.client_address.clone(),
            names: setup.names.clone(),
        };
        self.replica = Some((slot, owed.or(Some(cx.now))));
        cx.tell_registry(slot, ToRegistry::Register(Box::new(registration)));
    }
}
