//! A replica's rulings on [petitions](kedge_core::login): it certifies clients, and checks keepers' files.
//!
//! It keeps no state. A certificate only says who a client is, and nodes judge each request anew.

pub mod anchors;
mod issuer_keys;
pub mod tokens;
mod workers;

use std::{sync::Arc, time::Duration};

use kedge_core::{
    clock::{Span, in_doubt},
    crypto::{Signed, UnsealKey},
    error::{Code, Error},
    ids::Hash,
    login::{Envelope, Minute, Petition, PetitionKey, Plea, Publication, Ruling, Verdict, Wish},
    policy::{CaName, Caller, ClientCa, ClientUri, Named, bind_uri},
    trust::{RegistryRoot, TrustRoot},
    view::View,
};
use kedge_front::identity::{self, Grounds};
use kedge_registry::overlap;
use rustls::{
    SignatureScheme,
    crypto::{WebPkiSupportedAlgorithms, aws_lc_rs},
    pki_types::CertificateDer,
};
pub(crate) use workers::{Counts, Workers};

use crate::{
    keyring::{Keyring, LACKS_ROOT},
    x509::{Certified, ClientKey, Online},
};

const MAX_CHAIN: usize = 8;
const MAX_REASON_CHARS: usize = 400;
/// A keeper's clock that is further ahead would bar its later files.
const MAX_LEAD_MS: u64 = 300_000;

pub struct Notary {
    keyring: Arc<Keyring>,
    ca_certificate: Vec<u8>,
    cluster: kedge_core::ids::ClusterId,
    key: UnsealKey,
    public: Signed<PetitionKey>,
    algorithms: WebPkiSupportedAlgorithms,
}

/// What the registry knew after a petition had arrived.
#[derive(Clone, Copy)]
pub struct Facts<'a> {
    pub view: &'a View,
    pub time_ms: u64,
    /// Unless `time_ms` is current.
    pub now: Option<Span>,
}

pub enum Outcome {
    Asked,
    Certified,
    Refused,
    Publish(Box<Publication>),
}

impl Notary {
    pub fn new(root: &RegistryRoot, trust: &TrustRoot) -> Self {
        let (cluster, key) = (trust.cluster(), root.petition_key());
        Self {
            public: (root.signing_key()).sign(&cluster, PetitionKey(key.public())),
            keyring: Keyring::new(root, None),
            ca_certificate: trust.ca_for_clients().into(),
            cluster,
            key,
            algorithms: aws_lc_rs::default_provider().signature_verification_algorithms,
        }
    }

    /// With which it can open the later roots too.
    pub(crate) fn with(self, keyring: Arc<Keyring>) -> Self {
        Self { keyring, ..self }
    }

    pub fn rule(&self, petition: &Petition, facts: Facts<'_>) -> (Ruling, Outcome) {
        let later = self.keyring.signers(&facts.view.policy.custody.roots);
        let (key, plea) = match petition {
            Petition::Key => return (Ruling::Key(self.public.clone()), Outcome::Asked),
            Petition::KeyOf(signer) => {
                let root = later.iter().find(|it| it.signer.public() == *signer);
                let ruling = match root {
                    Some(root) => Ruling::Key(
                        root.signer
                            .sign(&self.cluster, PetitionKey(root.petition_key.public())),
                    ),
                    None => Ruling::Unheard(Error::new(Code::Unavailable, LACKS_ROOT)),
                };
                return (ruling, Outcome::Asked);
            }
            Petition::Sealed { key, plea } => (key, plea),
        };
        let mut keys = [&self.key]
            .into_iter()
            .chain(later.iter().map(|it| &it.petition_key));
        let Some((envelope, plea)) = keys.find_map(|own| Envelope::open_plea(key, plea, own))
        else {
            let damaged = Error::new(Code::Invalid, "the registry can't open this petition");
            return (Ruling::Unheard(damaged), Outcome::Refused);
        };
        let (verdict, outcome, minute) = match self.judge_in_time(plea, &envelope, facts) {
            Ok((verdict, outcome, minute)) => (Ok(verdict), outcome, minute),
            Err(error) => {
                let why = (error.code == Code::Forbidden).then(|| error.message.chars());
                let minute = why.map(|it| Minute::Refused(it.take(MAX_REASON_CHARS).collect()));
                (Err(error), Outcome::Refused, minute)
            }
        };
        let ruling = envelope.seal_verdict(&verdict, minute, &mut rand::rng());
        (ruling, outcome)
    }

    /// Where the present is a span, a verdict must hold at both of its ends.
    fn judge_in_time(
        &self,
        plea: Plea,
        envelope: &Envelope,
        facts: Facts<'_>,
    ) -> Result<(Verdict, Outcome, Option<Minute>), Error> {
        let Some(span) = facts.now else {
            return self.judge(plea, envelope, facts);
        };
        let at = |time_ms| self.judge(plea.clone(), envelope, Facts { time_ms, ..facts });
        match (at(span.earliest_ms), at(span.latest_ms)) {
            (Ok(_), Err(_)) | (Err(_), Ok(_)) => Err(in_doubt("whether this credential is valid")),
            (verdict, _) => verdict,
        }
    }

    fn judge(
        &self,
        plea: Plea,
        envelope: &Envelope,
        facts: Facts<'_>,
    ) -> Result<(Verdict, Outcome, Option<Minute>), Error> {
        if facts.time_ms == 0 || !facts.view.secret.is_anchored() {
            return Err(Error::new(
                Code::Unavailable,
                "the cluster does not serve yet",
            ));
        }
        let is_renewal = matches!(plea, Plea::Signed { .. });
        let (online, Caller { app, instance, .. }) = match plea {
            Plea::LogIn {
                issuer,
                token,
                key,
                secret,
            } => log_in(
                &issuer,
                &zeroize::Zeroizing::new(token),
                &key,
                secret,
                facts,
            )?,
            Plea::Signed {
                wish,
                chain,
                scheme,
                signature,
            } => {
                let chain = Vec::from_iter(chain.iter().map(|it| CertificateDer::from(&it[..])));
                let signed = wish.to_sign(envelope);
                let caller = self.holder(&chain, scheme.into(), &signed, &signature, facts)?;
                match wish {
                    Wish::Renew => (renewal(&caller, &chain[0], facts.view)?, caller),
                    Wish::Publish { ca, file, as_of_ms } => {
                        let (verdict, outcome) = publish(caller, &ca, &file, as_of_ms, facts)?;
                        return Ok((verdict, outcome, None));
                    }
                }
            }
        };
        let left_ms = online.lifetime.as_millis() as u64 / 2;
        if (facts.now).is_some_and(|it| it.latest_ms - it.earliest_ms > left_ms) {
            return Err(in_doubt("when a new certificate should end"));
        }
        let roots = &facts.view.policy.custody.roots;
        let may_certify = roots.newest() > 0 || !self.ca_certificate.is_empty();
        let root = self.keyring.newest(roots).filter(|_| may_certify);
        let root = root.ok_or_else(|| Error::new(Code::Unavailable, LACKS_ROOT))?;
        let certificate = (root.nodes)
            .issue_online(&online, facts.time_ms)
            .map_err(invalid)?;
        // Its client replaces the one that works with it.
        let (leaf, cas) = (
            certificate[..].into(),
            (&*facts.view.policy, &self.ca_certificate[..]),
        );
        identity::identify(cas, &leaf, &[], facts.time_ms, self.algorithms.all).map_err(|why| {
            forbid(format!(
                "the cluster would refuse the new certificate: {why}"
            ))
        })?;
        let minute = Minute::Certified {
            app,
            instance,
            is_renewal,
        };
        Ok((
            Verdict::Certificate(certificate.into()),
            Outcome::Certified,
            Some(minute),
        ))
    }

    fn holder(
        &self,
        chain: &[CertificateDer<'_>],
        scheme: SignatureScheme,
        signed: &[u8],
        signature: &[u8],
        Facts { view, time_ms, .. }: Facts<'_>,
    ) -> Result<Caller, Error> {
        let (leaf, rest) = (chain.split_first().filter(|_| chain.len() <= MAX_CHAIN))
            .ok_or_else(|| invalid("a chain has 1 to 8 certificates"))?;
        if !identity::has_signed(leaf, scheme, signed, signature, &self.algorithms) {
            return Err(forbid("this is not signed by its certificate's key"));
        }
        let cas = (&*view.policy, &self.ca_certificate[..]);
        let caller = identity::identify(cas, leaf, rest, time_ms, self.algorithms.all);
        let caller =
            caller.map_err(|why| forbid(format!("the cluster refuses this certificate: {why}")))?;
        view.authorize(&caller, time_ms)?;
        Ok(caller)
    }
}

fn log_in(
    name: &CaName,
    token: &str,
    key: &[u8],
    secret: Option<Hash>,
    Facts { view, time_ms, .. }: Facts<'_>,
) -> Result<(Online, Caller), Error> {
    let unknown = || {
        forbid(format!(
            "no token issuer named {name} is trusted; an admin can run `kedge ca list`"
        ))
    };
    let (hash, ca) = view.policy.ca_named(name).ok_or_else(unknown)?;
    let (named, terms) = (ca.named.as_ref().zip(ca.tokens())).ok_or_else(unknown)?;
    let (uri, anchor, claims) = tokens::verify(token, named, terms, time_ms).map_err(forbid)?;
    let parsed = ClientUri::parse(&uri).map_err(forbid)?;
    let unmapped = || {
        forbid(format!(
            "no mapping of issuer {name} matches {uri}; an admin can run `kedge ca add-issuer`"
        ))
    };
    let mut caller = Caller::of(hash, ca, parsed).ok_or_else(unmapped)?;
    (caller.chain.anchor, caller.secret) = (Some(anchor), secret);
    // † Whoever is revoked, or has keys from another master secret, gets no certificate.
    view.authorize(&caller, time_ms)?;
    // Another listing may name its clients by claims that only the token has.
    (view.policy).check_other_names(&hash, |claim| tokens::segment_of(&claims, claim).ok())?;
    let online = Online {
        app: caller.app.clone(),
        uri: bind_uri(uri, view.secret.anchored_hash()),
        key: ClientKey::from_der(key).map_err(invalid)?,
        grounds: Grounds::Token(hash, anchor),
        serial: None,
        certifier: None,
        lifetime: Duration::from_secs(terms.lifetime_seconds.into()),
        has_leeway: false,
    };
    Ok((online, caller))
}

fn renewal(caller: &Caller, certificate: &[u8], view: &View) -> Result<Online, Error> {
    if !view.policy.client_cas[&caller.ca].renews() {
        return Err(forbid(
            "this certificate's CA allows no renewals; an admin can run `kedge ca renewals on`",
        ));
    }
    // † Otherwise any certificate could outlive the end that its admin gave it.
    let old = Certified::from_der(certificate)
        .ok()
        .filter(|it| it.grant.is_renewable);
    let old = old.ok_or_else(|| {
        forbid("only a certificate from `kedge app issue --renewable` can renew itself")
    })?;
    // † Or a certifier could leave with a certificate that never ends.
    if let Some(key) = (old.certifier).filter(|it| !view.policy.custody.stands_by(it, &caller.app))
    {
        return Err(forbid(format!(
            "key {key}, which certified this client, has been dismissed; ask for a new certificate"
        )));
    }
    Ok(Online {
        app: old.grant.app.clone(),
        uri: old.grant.uri(),
        key: old.key,
        grounds: Grounds::Renewal(caller.ca, view.policy.custody.renewal_mark),
        // Or a revocation by serial number would end at the next renewal.
        serial: Some(old.serial),
        certifier: old.certifier,
        lifetime: old.grant.lifetime,
        has_leeway: true,
    })
}

fn publish(
    keeper: Caller,
    name: &CaName,
    file: &str,
    as_of_ms: u64,
    Facts { view, time_ms, .. }: Facts<'_>,
) -> Result<(Verdict, Outcome), Error> {
    let found =
        (view.policy.ca_named(name)).and_then(|(hash, ca)| Some((hash, ca.named.as_ref()?)));
    let (ca, named) = found.filter(|it| it.1.is_kept_by(&keeper)).ok_or_else(|| {
        forbid(format!(
            "no trusted CA named {name} has {} as its --keeper",
            keeper.uri()
        ))
    })?;
    let anchors = match named.tokens {
        Some(_) => anchors::of_issuer(file),
        None => anchors::of_bundle(file),
    };
    let listed = anchors.map_err(|why| invalid(format!("cannot use this file: {why:#}")))?;
    let anchors = listed.anchors;
    if anchors == named.anchors {
        return Ok((Verdict::Listed, Outcome::Asked));
    }
    if as_of_ms <= named.as_of_ms || as_of_ms > time_ms + MAX_LEAD_MS {
        return Err(invalid(
            "a later file has been taken, or this machine's clock is wrong",
        ));
    }
    let mut published = ClientCa::clone(&view.policy.client_cas[&ca]);
    published.named = Some(Box::new(Named {
        anchors: anchors.clone(),
        ..Named::clone(named)
    }));
    overlap::check_revives_none(&view.policy, &published).map_err(invalid)?;
    let publication = Publication {
        keeper,
        ca,
        anchors,
        as_of_ms,
    };
    Ok((Verdict::Taken, Outcome::Publish(publication.into())))
}

fn forbid(why: impl Into<String>) -> Error {
    Error::new(Code::Forbidden, why)
}

fn invalid(why: impl ToString) -> Error {
    Error::new(Code::Invalid, why.to_string())
}
