//! Encrypting, decrypting and making data keys.

use bytes::Bytes;
use kedge_client::KeyOp;
use rand::Rng as _;
use serde_json::json;

use super::{
    blob,
    key::{Key, bad_ciphertext, id_in},
    specs::{ENCRYPTS, SYMMETRIC},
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
        Ok(Self {
            algorithm: ENCRYPTS
                .algorithm(input, algorithm)?
                .unwrap_or(SYMMETRIC.into()),
            associated: blob::bind(&input.pairs(context).or_default()?),
        })
    }

    async fn run(
        &self,
        key: &Key<'_>,
        op: KeyOp,
        data: impl Into<Bytes>,
    ) -> Result<Bytes, Failure> {
        Ok(key
            .run(op, &self.algorithm, data, self.associated.clone())
            .await?
            .data)
    }
}

pub(super) async fn encrypt(call: &Call<'_>, mut input: Input) -> Answer {
    let plaintext = input.bytes("Plaintext", 1..=4096).required()?;
    let cipher = Cipher::parse(&mut input, Cipher::USUAL)?;
    let key = Key::to_use(call, input).await?;
    let sealed = cipher.run(&key, KeyOp::Encrypt, plaintext).await?;
    Ok(json!({
        "CiphertextBlob": base64(blob::wrap(&key.id.name, &sealed)),
        "KeyId": key.id.arn(),
        "EncryptionAlgorithm": cipher.algorithm,
    }))
}

pub(super) async fn decrypt(call: &Call<'_>, mut input: Input) -> Answer {
    let cipher = Cipher::parse(&mut input, Cipher::USUAL)?;
    let (key, sealed) = source(call, input, "KeyId").await?;
    Ok(json!({
        "Plaintext": base64(cipher.run(&key, KeyOp::Decrypt, sealed).await?),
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
    let (from, sealed) = source(call, input, "SourceKeyId").await?;
    let to = Key::find(call, &to).await?;
    let sealed = if from.id.name == to.id.name && old == new {
        new.run(&to, KeyOp::Rewrap, sealed).await?
    } else {
        let plaintext = old.run(&from, KeyOp::Decrypt, sealed).await?;
        new.run(&to, KeyOp::Encrypt, plaintext).await?
    };
    Ok(json!({
        "CiphertextBlob": base64(blob::wrap(&to.id.name, &sealed)),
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
    let associated = blob::bind(&input.pairs("EncryptionContext").or_default()?);
    let key = Key::to_use(call, input).await?;
    let (op, own) = match length {
        DATA_KEY_BYTES => (KeyOp::DataKey, None),
        _ => (KeyOp::Encrypt, Some(random_bytes(length))),
    };
    let used = key
        .run(op, SYMMETRIC, own.clone().unwrap_or_default(), associated)
        .await?;
    Ok(json!({
        "CiphertextBlob": base64(blob::wrap(&key.id.name, &used.data)),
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
) -> Result<(Key<'a>, Vec<u8>), Failure> {
    let blob = input.bytes("CiphertextBlob", 1..=6144).required()?;
    let expected = id_in(&mut input, field).optional()?;
    input.finish()?;
    let why = "this is no CiphertextBlob of Kedge's, or it is damaged; one that AWS made opens only there";
    let (name, sealed) = blob::unwrap(&blob).ok_or_else(|| bad_ciphertext(why))?;
    let key = match expected {
        Some(expected) => Key::find(call, &expected).await?,
        None => Key::named(call, name),
    };
    match key.id.name == name {
        true => Ok((key, sealed.into())),
        false => Err(Failure::new(
            "IncorrectKeyException",
            format!("this blob was made with another key than {field} names"),
        )),
    }
}
