//! Encrypting, decrypting and making data keys.

use bytes::Bytes;
use kedge_client::{Code, KeyOp, KeyUse, Kind, Used, with_version};
use kedge_core::named::{is_of_copy, to_vaults, version_of};
use rand::Rng as _;
use serde_json::json;

use super::{
    blob,
    key::{Key, bad_ciphertext, id_in},
    specs::{self, ENCRYPTS, SYMMETRIC},
};
use crate::aws::{
    call::Call,
    failure::{Answer, Failure, invalid},
    input::{Input, base64},
};

/// The size of the data keys that the cluster makes. The agent makes the others.
const DATA_KEY_BYTES: usize = 32;

/// How something is encrypted, apart from its key.
#[derive(PartialEq)]
struct Cipher {
    algorithm: String,
    associated: Vec<u8>,
}

impl Cipher {
    const USUAL: [&str; 2] = ["EncryptionAlgorithm", "EncryptionContext"];

    fn parse(input: &mut Input, [algorithm, context]: [&'static str; 2]) -> Result<Self, Failure> {
        let cipher = Self {
            algorithm: ENCRYPTS
                .algorithm(input, algorithm)?
                .unwrap_or(SYMMETRIC.into()),
            associated: blob::bind(&input.pairs(context).or_default()?),
        };
        match cipher.is_rsa() && !cipher.associated.is_empty() {
            true => Err(invalid(format!("an RSA key takes no {context}"))),
            false => Ok(cipher),
        }
    }

    /// Its blobs are what OpenSSL would write, and name neither key nor version.
    fn is_rsa(&self) -> bool {
        self.algorithm != SYMMETRIC
    }

    /// The result's `data` is a whole blob.
    async fn seal(
        &self,
        key: &Key<'_>,
        op: KeyOp,
        data: impl Into<Bytes>,
    ) -> Result<Used, Failure> {
        let mut used = key
            .run(op, &self.algorithm, data, self.associated.clone())
            .await?;
        let bare = to_vaults(&used.data);
        // The cluster encrypts with any RSA key, whatever AWS would call its algorithm and its usage.
        if bare.len() < used.data.len()
            && Kind::ALL
                .iter()
                .any(|it| it.rsa_bytes() == Some(bare.len()))
        {
            key.check_used(&self.algorithm, &used).await?;
        }
        used.data = match self.is_rsa() {
            true => used.data.slice_ref(bare),
            false => blob::wrap(&key.id.name, &used.data).into(),
        };
        Ok(used)
    }

    async fn open(&self, key: &Key<'_>, sealed: Vec<u8>) -> Result<Bytes, Failure> {
        if !self.is_rsa() {
            let opened = key.run(KeyOp::Decrypt, SYMMETRIC, sealed, self.associated.clone());
            return Ok(opened.await?.data);
        }
        let ask = |_, it| {
            let asked = KeyUse::new(KeyOp::Decrypt, &key.id.name, with_version(it, &sealed), "");
            Ok(asked.by(specs::method(&self.algorithm)))
        };
        let opened = key
            .try_versions(&self.algorithm, Code::Invalid, ask)
            .await?;
        let why = "this blob was made with another key or algorithm, or it is damaged";
        Ok(opened.map_err(|_| bad_ciphertext(why))?.data)
    }
}

pub(super) async fn encrypt(call: &Call<'_>, mut input: Input) -> Answer {
    let plaintext = input.bytes("Plaintext", 1..=4096).required()?;
    let cipher = Cipher::parse(&mut input, Cipher::USUAL)?;
    let key = Key::to_use(call, input).await?;
    let sealed = cipher.seal(&key, KeyOp::Encrypt, plaintext).await?;
    Ok(json!({
        "CiphertextBlob": base64(sealed.data),
        "KeyId": key.id.arn(),
        "EncryptionAlgorithm": cipher.algorithm,
    }))
}

pub(super) async fn decrypt(call: &Call<'_>, mut input: Input) -> Answer {
    let cipher = Cipher::parse(&mut input, Cipher::USUAL)?;
    let (key, sealed, doubt) = source(call, input, "KeyId", &cipher).await?;
    Ok(json!({
        "Plaintext": base64(doubt.settle(cipher.open(&key, sealed).await)?),
        "KeyId": key.id.arn(),
        "EncryptionAlgorithm": cipher.algorithm,
    }))
}

pub(super) async fn re_encrypt(call: &Call<'_>, mut input: Input) -> Answer {
    let old = Cipher::parse(
        &mut input,
        ["SourceEncryptionAlgorithm", "SourceEncryptionContext"],
    )?;
    let new = Cipher::parse(
        &mut input,
        [
            "DestinationEncryptionAlgorithm",
            "DestinationEncryptionContext",
        ],
    )?;
    let to = id_in(&mut input, "DestinationKeyId").required()?;
    let (from, sealed, doubt) = source(call, input, "SourceKeyId", &old).await?;
    let to = Key::find(call, &to).await?;
    let sealed = if from.id.name == to.id.name && old == new && !old.is_rsa() {
        doubt.settle(new.seal(&to, KeyOp::Rewrap, sealed).await)?
    } else {
        let plaintext = doubt.settle(old.open(&from, sealed).await)?;
        new.seal(&to, KeyOp::Encrypt, plaintext).await?
    };
    Ok(json!({
        "CiphertextBlob": base64(sealed.data),
        "SourceKeyId": from.id.arn(),
        "KeyId": to.id.arn(),
        "SourceEncryptionAlgorithm": old.algorithm,
        "DestinationEncryptionAlgorithm": new.algorithm,
    }))
}

pub(super) async fn data_key(call: &Call<'_>, mut input: Input, shows_it: bool) -> Answer {
    let spec = input.choice("KeySpec", &["AES_128", "AES_256"])?;
    let length = match (
        spec.as_deref(),
        input.number("NumberOfBytes", 1..=1024).optional()?,
    ) {
        (Some("AES_128"), None) => 16,
        (Some(_), None) => 32,
        (None, Some(length)) => length,
        _ => return Err(invalid("give either KeySpec or NumberOfBytes")),
    };
    let cipher = Cipher {
        algorithm: SYMMETRIC.into(),
        associated: blob::bind(&input.pairs("EncryptionContext").or_default()?),
    };
    let key = Key::to_use(call, input).await?;
    let (op, own) = match length {
        DATA_KEY_BYTES => (KeyOp::DataKey, None),
        _ => (KeyOp::Encrypt, Some(random_bytes(length))),
    };
    let used = cipher
        .seal(&key, op, own.clone().unwrap_or_default())
        .await?;
    Ok(json!({
        "CiphertextBlob": base64(used.data),
        "Plaintext": shows_it.then(|| base64(own.unwrap_or(used.plaintext))),
        "KeyId": key.id.arn(),
    }))
}

pub(super) fn random(mut input: Input) -> Answer {
    let length = input.number("NumberOfBytes", 1..=1024).required()?;
    input.finish()?;
    Ok(json!({"Plaintext": base64(random_bytes(length))}))
}

fn random_bytes(length: usize) -> Bytes {
    let mut bytes = vec![0; length];
    rand::rng().fill_bytes(&mut bytes);
    bytes.into()
}

/// The blob's key and ciphertext, from the rest of the input. `field` may say which key is expected.
async fn source<'a>(
    call: &'a Call<'a>,
    mut input: Input,
    field: &'static str,
    cipher: &Cipher,
) -> Result<(Key<'a>, Vec<u8>, Doubt), Failure> {
    let blob = input.bytes("CiphertextBlob", 1..=6144).required()?;
    let expected = id_in(&mut input, field).optional()?;
    input.finish()?;
    if cipher.is_rsa() {
        let named =
            expected.ok_or_else(|| invalid(format!("an RSA key's blob needs a {field}")))?;
        return Ok((Key::find(call, &named).await?, blob, Doubt(None)));
    }
    let why = "this is no CiphertextBlob of Kedge's, or it is damaged; one that AWS made opens only there";
    let (name, sealed) = blob::unwrap(&blob).ok_or_else(|| bad_ciphertext(why))?;
    let key = match expected {
        Some(expected) => Key::find(call, &expected).await?,
        None => Key::named(call, name),
    };
    let doubt = Doubt((key.id.name != name).then_some(field));
    if doubt.0.is_some()
        && !is_of_copy(sealed, name)
        && !key.has_imported(version_of(sealed)?).await?
    {
        let why = format!("this blob was made with another key than {field} names");
        return Err(Failure::new("IncorrectKeyException", why));
    }
    Ok((key, sealed.into(), doubt))
}

/// The field that gives another name than the blob does. Either key may be a copy of the other, so it is tried.
struct Doubt(Option<&'static str>);

impl Doubt {
    fn settle<T>(self, opened: Result<T, Failure>) -> Result<T, Failure> {
        match (opened, self.0) {
            (
                Err(Failure::Named("InvalidCiphertextException" | "InvalidKeyUsageException", _)),
                Some(field),
            ) => {
                let why = format!(
                    "this blob was made with another key than {field} names, or with another context"
                );
                Err(Failure::new("IncorrectKeyException", why))
            }
            (opened, _) => opened,
        }
    }
}
