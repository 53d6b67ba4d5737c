//! A replica's rulings on [petitions](kedge_core::login): it certifies clients, and checks keepers' files.
//!
//! It keeps no state. A certificate only says who a client is, and nodes judge each request anew.

pub mod anchors;
mod bearers;
mod facts;
mod issuer_keys;
mod keepers;
mod logins;
pub mod tokens;
mod workers;

use std::sync::Arc;

pub use facts::Facts;
use kedge_core::{
    bearer::Signers,
    crypto::{Signed, UnsealKey},
    ended::Ending,
    error::{Code, Error},
    format::Format,
    login::{Envelope, Minute, Petition, PetitionKey, Plea, Publication, Ruling, Verdict, Wish},
    policy::{Caller, bind_uri},
    trust::{RegistryRoot, TrustRoot},
    view::View,
};
use kedge_front::identity::{self, Grounds};
use keepers::Finding;
use logins::Login;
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

pub struct Notary {
    keyring: Arc<Keyring>,
    ca_certificate: Vec<u8>,
    cluster: kedge_core::ids::ClusterId,
    signers: Signers,
    key: UnsealKey,
    public: Signed<PetitionKey>,
    algorithms: WebPkiSupportedAlgorithms,
}

pub enum Outcome {
    Asked,
    Certified,
    Refused,
    Errand(Errand),
}

/// For the registry's leader.
pub enum Errand {
    Publish(Box<Publication>),
    End(Ending),
}

impl Notary {
    pub fn new(root: &RegistryRoot, trust: &TrustRoot) -> Self {
        let (cluster, key) = (trust.cluster(), root.petition_key());
        Self {
            public: (root.signing_key()).sign(&cluster, PetitionKey(key.public())),
            keyring: Keyring::new(root, None),
            ca_certificate: trust.ca_for_clients().into(),
            cluster,
            signers: Signers::of(trust),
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
            Petition::LogIn { issuer, token, app } => {
                let issue = |facts| self.issue_token((issuer, token), app.as_ref(), facts);
                return match facts.at_both_ends(issue) {
                    Ok((token, minute)) => (
                        Ruling::LoggedIn(Ok(token), Some(minute)),
                        Outcome::Certified,
                    ),
                    Err(error) => (
                        Ruling::LoggedIn(Err(error.clone()), minute_of(&error)),
                        Outcome::Refused,
                    ),
                };
            }
            Petition::LogOut(token) => {
                return match self.ending_of(token, facts) {
                    Ok(ending) => (Ruling::LoggingOut, Outcome::Errand(Errand::End(ending))),
                    Err(error) => (Ruling::Unheard(error), Outcome::Asked),
                };
            }
            // The registry answers it without a hearing.
            Petition::IsEndKept(..) => return (Ruling::EndKept(false), Outcome::Asked),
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
        let judged = facts.at_both_ends(|facts| self.judge(plea.clone(), &envelope, facts));
        let (verdict, outcome, minute) = match judged {
            Ok((verdict, outcome, minute)) => (Ok(verdict), outcome, minute),
            Err(error) => {
                let minute = minute_of(&error);
                (Err(error), Outcome::Refused, minute)
            }
        };
        let ruling = envelope.seal_verdict(&verdict, minute, &mut rand::rng());
        (ruling, outcome)
    }

    fn judge(
        &self,
        plea: Plea,
        envelope: &Envelope,
        facts: Facts<'_>,
    ) -> Result<(Verdict, Outcome, Option<Minute>), Error> {
        let is_renewal = matches!(plea, Plea::Signed { .. });
        let (online, Caller { app, instance, .. }) = match plea {
            Plea::LogIn {
                issuer,
                token,
                key,
                secret,
                app,
                role,
            } => {
                let token = zeroize::Zeroizing::new(token);
                log_in(
                    Login::judge(
                        &issuer,
                        &token,
                        (app.as_ref(), role.as_ref()),
                        secret,
                        facts,
                    )?,
                    &key,
                    facts.view,
                )?
            }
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
                    Wish::Publish {
                        ca,
                        file,
                        as_of_ms,
                        copy,
                        is_repeat,
                    } => {
                        let dates = (as_of_ms, copy, is_repeat);
                        let finding = keepers::judge(caller, &ca, &file, dates, facts)?;
                        let (verdict, outcome) = rule_on_keys(finding, copy.is_some(), facts);
                        return Ok((verdict, outcome, None));
                    }
                }
            }
        };
        facts.check_can_date(online.lifetime)?;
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
        let certificate = bytes::Bytes::from(certificate);
        let is_for_node = !is_renewal && facts.view.format >= Format::V7;
        let minute = Minute::Certified {
            app,
            instance,
            is_renewal,
            certificate: is_for_node.then(|| certificate.clone()),
        };
        Ok((
            Verdict::Certificate(certificate),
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

fn log_in(login: Login, key: &[u8], view: &View) -> Result<(Online, Caller), Error> {
    let online = Online {
        app: login.caller.app.clone(),
        uri: bind_uri(login.uri, view.secret.anchored_hash()),
        key: ClientKey::from_der(key).map_err(invalid)?,
        grounds: Grounds::Token(login.caller.ca, login.anchor),
        serial: None,
        certifier: None,
        lifetime: login.lifetime,
        has_leeway: false,
        is_app_named: login.is_app_named,
        aliases: login.caller.chain.aliases.clone(),
    };
    Ok((online, login.caller))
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
        is_app_named: false,
        aliases: Vec::new(),
    })
}

fn rule_on_keys(finding: Finding, can_await: bool, facts: Facts<'_>) -> (Verdict, Outcome) {
    let (verdict, publication) = match finding {
        // † Until they know of it, a rollback could bring back a key that it has withdrawn.
        Finding::Listed(publication) => match facts.awaits_witnesses {
            true if can_await => (Verdict::Awaited, publication),
            true => (Verdict::Taken, publication),
            false if can_await && publication.is_some() => (Verdict::Awaited, publication),
            false => (Verdict::Listed, publication),
        },
        Finding::New(publication) => (Verdict::Taken, Some(publication)),
    };
    let errand = publication.map(Errand::Publish);
    (verdict, errand.map_or(Outcome::Asked, Outcome::Errand))
}

fn minute_of(refusal: &Error) -> Option<Minute> {
    let why = (refusal.code == Code::Forbidden).then(|| refusal.message.chars());
    why.map(|it| Minute::Refused(it.take(MAX_REASON_CHARS).collect()))
}

fn forbid(why: impl Into<String>) -> Error {
    Error::new(Code::Forbidden, why)
}

fn invalid(why: impl ToString) -> Error {
    Error::new(Code::Invalid, why.to_string())
}
