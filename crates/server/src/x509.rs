//! The certificates of the client port: two CAs, and the nodes' and clients' certificates under them.
//!
//! All carry key identifiers and key usages, which strict verifiers such as Python's require.

use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use kedge_core::{
    crypto::SecretKey,
    ids::{AppName, Hash, PublicKey},
    login::{ALIASES_OID, BACKDATE, HAS_LEEWAY, NAMED_APP_OID, RENEWABLE, TITLE_OID, with_leeway},
    policy::{Access, RoleName, bind_uri},
    roots::signer_uri,
    trust::RegistryRoot,
};
use kedge_front::identity::{self, Grounds};
use kedge_registry::admin::Certify;
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose, PublicKeyData, SanType, SubjectPublicKeyInfo,
};
use time::OffsetDateTime;
use zeroize::Zeroizing;

pub use crate::client_key::ClientKey;
pub use crate::request::Certified;

const MAX_INSTANCE_BYTES: usize = 128;

/// A P-256 CA. One seed always gives the same key and name, so any holder can issue under it.
pub struct Ca {
    params: CertificateParams,
    key: KeyPair,
}

/// What a client's certificate says.
#[derive(Debug, Clone)]
pub struct ClientGrant {
    pub app: AppName,
    pub instance: String,
    pub may_write: bool,
    /// In place of `may_write`.
    pub role: Option<RoleName>,
    pub lifetime: Duration,
    /// The hash of the only master secret from which it gets keys.
    pub secret: Option<Hash>,
    /// Whether its holder may have the registry renew it.
    pub is_renewable: bool,
}

/// A client's certificate that the registry issues.
pub struct Online {
    pub app: AppName,
    pub uri: String,
    pub key: ClientKey,
    pub grounds: Grounds,
    pub serial: Option<Vec<u8>>,
    pub certifier: Option<PublicKey>,
    pub lifetime: Duration,
    pub has_leeway: bool,
    /// Its login asked for this app, so it is good for no other.
    pub is_app_named: bool,
    pub aliases: Vec<kedge_core::policy::ClientId>,
}

/// Both in PEM.
pub struct ClientCredential {
    pub certificate: String,
    pub key: Zeroizing<String>,
}

impl Ca {
    pub fn for_nodes(root: &RegistryRoot) -> Self {
        Self::from_seed("node", &root.node_ca_seed())
    }

    pub fn for_clients(seed: &SecretKey) -> Self {
        Self::from_seed("client", seed)
    }

    /// The CA's own certificate in DER. Its signature differs at each call, so keep the first.
    pub fn certificate(&self) -> Result<Vec<u8>> {
        Ok(self.params.self_signed(&self.key)?.der().to_vec())
    }

    /// As [`Self::certificate`], for a root that also signs leases with this key.
    pub fn certificate_naming(&self, signer: &PublicKey) -> Result<Vec<u8>> {
        let mut params = self.params.clone();
        params.subject_alt_names = vec![SanType::URI(signer_uri(signer).try_into()?)];
        Ok(params.self_signed(&self.key)?.der().to_vec())
    }

    /// A key node's certificate in DER.
    pub fn issue_node(
        &self,
        spki: &[u8],
        names: &[String],
        expires_ms: Option<u64>,
    ) -> Result<Vec<u8>> {
        let key = SubjectPublicKeyInfo::from_der(spki).context("the TLS key is not valid")?;
        let mut params = leaf("Kedge key node", ExtendedKeyUsagePurpose::ServerAuth);
        // A zone file's last dot is no part of a certificate's name (RFC 5280, 4.2.1.6).
        let names = Vec::from_iter(names.iter().map(|it| it.trim_end_matches('.').into()));
        params.subject_alt_names = CertificateParams::new(names)?.subject_alt_names;
        let end =
            expires_ms.and_then(|ms| OffsetDateTime::from_unix_timestamp((ms / 1000) as i64).ok());
        params.not_after = end.unwrap_or(params.not_after).min(params.not_after);
        Ok(self.sign(&params, &key)?.der().to_vec())
    }

    /// Makes a client's key, and certifies it.
    pub fn issue_client(&self, grant: &ClientGrant) -> Result<ClientCredential> {
        let (public, key) = ClientKey::generate()?;
        let certificate = self.issue_client_for_key(grant, &public)?;
        Ok(ClientCredential { certificate, key })
    }

    /// Certifies a key that the client keeps. Returns PEM.
    pub fn issue_client_for_key(&self, grant: &ClientGrant, key: &ClientKey) -> Result<String> {
        Ok(self.sign(&grant.params(SystemTime::now())?, &key.0)?.pem())
    }

    /// The certificate that a recorded order asks for, in PEM.
    pub fn obey(&self, order: &Certify, secret: Option<Hash>) -> Result<String> {
        let grant = ClientGrant {
            app: order.app.clone(),
            instance: order.instance.clone(),
            may_write: order.may_write,
            role: order.role.clone(),
            lifetime: Duration::from_secs(order.lifetime_s),
            secret,
            is_renewable: order.is_renewable,
        };
        let key = SubjectPublicKeyInfo::from_der(&order.key).context("the key is not valid")?;
        let from = OffsetDateTime::from_unix_timestamp(order.from_s.try_into()?)?;
        let mut params = grant.params(from.into())?;
        name_certifier(&mut params, Some(order.certifier));
        // Or a repeat of the order would escape a revocation by serial number.
        let serial: [u8; 16] = Hash::of("kedge serial", order).truncated();
        params.serial_number = Some(serial.to_vec().into());
        Ok(self.sign(&params, &key)?.pem())
    }

    /// In DER. It starts at `time_ms`.
    pub fn issue_online(&self, online: &Online, time_ms: u64) -> Result<Vec<u8>> {
        let now = SystemTime::UNIX_EPOCH + Duration::from_millis(time_ms);
        let validity = match online.has_leeway {
            true => with_leeway(online.lifetime),
            false => online.lifetime,
        };
        let mut params = client(&online.app, online.uri.clone(), now, validity)?;
        if online.has_leeway {
            (params.distinguished_name).push(DnType::from_oid(&TITLE_OID), HAS_LEEWAY);
        }
        if online.is_app_named {
            (params.distinguished_name).push(DnType::from_oid(&NAMED_APP_OID), online.app.as_str());
        }
        if !online.aliases.is_empty() {
            let text = identity::aliases_as_text(&online.aliases);
            (params.distinguished_name).push(DnType::from_oid(&ALIASES_OID), text);
        }
        let [organization, unit] = online.grounds.to_subject();
        params
            .distinguished_name
            .push(DnType::OrganizationName, organization);
        params
            .distinguished_name
            .push(DnType::OrganizationalUnitName, unit);
        if let Some(mark) = online.grounds.mark() {
            (params.distinguished_name).push(DnType::StateOrProvinceName, mark);
        }
        name_certifier(&mut params, online.certifier);
        params.serial_number = online.serial.clone().map(Into::into);
        Ok(self.sign(&params, &online.key.0)?.der().to_vec())
    }

    fn from_seed(purpose: &str, seed: &SecretKey) -> Self {
        let key = (0u32..)
            .find_map(|attempt| p256_key(&seed.subkey("kedge ca key", &attempt.to_be_bytes())))
            .expect("all but one in 2^32 scalars are P-256 keys");
        // Names differ between clusters, so that one bundle can hold several clusters' CAs.
        let tag = Hash::of_bytes(key.der_bytes());
        let mut params = named(&format!("Kedge {purpose} CA {tag:.16}"));
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        Self { params, key }
    }

    fn sign(
        &self,
        params: &CertificateParams,
        key: &impl PublicKeyData,
    ) -> Result<rcgen::Certificate> {
        // Two certificates for one key must differ in serial number, which rcgen takes from the key.
        let mut params = params.clone();
        (params.serial_number).get_or_insert_with(|| rand::random::<[u8; 16]>().to_vec().into());
        Ok(params.signed_by(key, &Issuer::from_params(&self.params, &self.key))?)
    }
}

pub fn check_instance_name(instance: &str) -> Result<()> {
    let plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
    ensure!(
        instance.len() <= MAX_INSTANCE_BYTES
            && instance.starts_with(|first: char| first.is_ascii_alphanumeric())
            && instance.bytes().all(plain),
        "an instance's name is 1 to 128 letters, digits, '-', '_' and '.', starting with a letter or digit"
    );
    Ok(())
}

impl ClientGrant {
    pub fn uri(&self) -> String {
        let Self { app, instance, .. } = self;
        let access = Access::of(self.may_write, self.role.as_ref());
        bind_uri(format!("kedge://{app}/{instance}/{access}"), self.secret)
    }

    fn params(&self, now: SystemTime) -> Result<CertificateParams> {
        check_instance_name(&self.instance)?;
        let mut params = client(&self.app, self.uri(), now, self.lifetime)?;
        if self.is_renewable {
            (params.distinguished_name).push(DnType::OrganizationalUnitName, RENEWABLE);
        }
        Ok(params)
    }
}

fn client(
    app: &AppName,
    uri: String,
    now: SystemTime,
    lifetime: Duration,
) -> Result<CertificateParams> {
    let mut params = leaf(app.as_str(), ExtendedKeyUsagePurpose::ClientAuth);
    params.subject_alt_names = vec![SanType::URI(uri.try_into()?)];
    let since_1970 = now.duration_since(SystemTime::UNIX_EPOCH)?;
    let end = i64::try_from(since_1970.saturating_add(lifetime).as_secs()).ok();
    params.not_after = (end.and_then(|it| OffsetDateTime::from_unix_timestamp(it).ok()))
        .context("the certificate's lifetime is too long")?;
    params.not_before = OffsetDateTime::from(now) - BACKDATE;
    Ok(params)
}

/// As the subject's locality, which nothing else uses.
fn name_certifier(params: &mut CertificateParams, certifier: Option<PublicKey>) {
    if let Some(key) = certifier {
        (params.distinguished_name).push(DnType::LocalityName, key.to_string());
    }
}

/// A DER certificate as PEM.
pub fn certificate_pem(der: &[u8]) -> String {
    crate::files::pem_text("CERTIFICATE", der)
}

fn named(common_name: &str) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name = DistinguishedName::new();
    params
        .distinguished_name
        .push(DnType::CommonName, common_name);
    params.not_before = rcgen::date_time_ymd(1975, 1, 1);
    params.not_after = rcgen::date_time_ymd(4096, 1, 1);
    params
}

fn leaf(common_name: &str, purpose: ExtendedKeyUsagePurpose) -> CertificateParams {
    let mut params = named(common_name);
    params.is_ca = IsCa::ExplicitNoCa;
    params.use_authority_key_identifier_extension = true;
    params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    params.extended_key_usages = vec![purpose];
    params
}

/// `None` if the scalar is out of the curve's range.
fn p256_key(scalar: &SecretKey) -> Option<KeyPair> {
    // An RFC 5915 ECPrivateKey without its optional public half, which the library computes.
    const BEFORE: &[u8] = b"\x30\x31\x02\x01\x01\x04\x20";
    const CURVE: &[u8] = b"\xa0\x0a\x06\x08\x2a\x86\x48\xce\x3d\x03\x01\x07";
    let der = Zeroizing::new([BEFORE, scalar.expose(), CURVE].concat());
    let der = rustls::pki_types::PrivateSec1KeyDer::from(&der[..]).into();
    KeyPair::from_der_and_sign_algo(&der, &rcgen::PKCS_ECDSA_P256_SHA256).ok()
}
