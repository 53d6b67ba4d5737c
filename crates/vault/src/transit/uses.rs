//! Encrypting, decrypting, rewrapping, data keys, HMACs and signatures, singly or as `batch_input`.

use base64::{
    Engine,
    prelude::{BASE64_STANDARD, BASE64_URL_SAFE_NO_PAD},
};
use hyper::StatusCode;
use kedge_api::render;
use kedge_client::{Code, Error, KeyOp, KeyUse, Kind, Used};
use kedge_core::named::{from_vaults, to_vaults, with_context};
use serde_json::{Value, json};

use super::{
    checks,
    methods::{Choice, check_scheme, passed_over},
};
use crate::{
    Source,
    answer::{self, Answer, Failure, invalid, refused, unsupported},
    asn1::{from_asn1, to_asn1},
    fields::Fields,
    source,
};

/// Only a batch's answer has a use for these.
const HARMLESS: [&str; 2] = ["name", "reference"];
/// As in Vault, a batch takes their place.
const REPLACED_BY_BATCH: [&str; 5] = ["ciphertext", "hmac", "input", "plaintext", "signature"];

/// What holds for every item of a request.
#[derive(Clone, Copy)]
struct Options {
    version: u32,
    /// Signatures are as in JWS: ECDSA's are two numbers end to end, and all are in base64url.
    is_jws: bool,
    /// Known only for signatures, and if a padding is named.
    kind: Kind,
    choice: Choice,
    is_prehashed: bool,
    shows_data_key: bool,
}

/// A request's items, and the result of each that is well formed.
struct Tried {
    options: Options,
    asked: Vec<Result<KeyUse, Failure>>,
    results: checks::Results,
}

pub(super) async fn run(
    source: &impl Source,
    op: KeyOp,
    (key, hash): (&str, Option<&str>),
    mut fields: Fields,
    shows_data_key: bool,
) -> Answer {
    let batch = fields.list("batch_input")?;
    let given = batch.as_deref().unwrap_or(std::slice::from_ref(&fields));
    let op = match op {
        KeyOp::Verify if !given.iter().any(has_signature) => KeyOp::CheckHmac,
        op => op,
    };
    let options = Options::parse(op, &mut fields, hash, shows_data_key)?;
    let partial = fields.number("partial_failure_response_code")?;
    let is_batch = batch.is_some();
    if let Some(items) = &batch {
        let inherits = |it: &Fields| matches!(version(&mut it.clone()), Ok(None));
        if matches!(op, KeyOp::Encrypt | KeyOp::Rewrap)
            && options.version != 0
            && items.iter().any(inherits)
        {
            return Err(invalid(
                "Vault passes over `key_version` beside this `batch_input`; put it into each item, or leave it out for the newest version",
            ));
        }
        fields.refuse_rest(&[&HARMLESS[..], &REPLACED_BY_BATCH].concat())?;
    }
    let items = batch.unwrap_or(vec![fields]);
    // Only the key's kind says how a signature is written, and whether a padding fits.
    let needs_kind = matches!(op, KeyOp::Sign | KeyOp::Verify)
        || options.choice.names_scheme
        || items.iter().any(names_scheme);
    let tried = match needs_kind {
        true => try_by_kind(source, (op, key), options, &items).await?,
        false => Tried::of(source, (op, key), options, &items).await?,
    };
    let mut answers = tried.into_answers()?.into_iter();
    if !is_batch {
        return Ok(answer::data(&answers.next().expect("there is one")?));
    }
    let describe = |(answer, mut item): (Result<Value, Failure>, Fields)| {
        let mut answer = answer.unwrap_or_else(|failure| json!({"error": failure.message()}));
        answer["reference"] = item
            .text("reference")
            .ok()
            .flatten()
            .unwrap_or_default()
            .into();
        answer
    };
    let answers = Vec::from_iter(answers.zip(items).map(describe));
    let failed = answers
        .iter()
        .filter(|it| it.get("error").is_some())
        .count();
    let partial = partial.filter(|_| failed < answers.len());
    let partial = partial.and_then(|code| StatusCode::from_u16(code.try_into().ok()?).ok());
    let status = match op {
        KeyOp::Encrypt | KeyOp::Decrypt if failed > 0 => partial.unwrap_or(StatusCode::BAD_REQUEST),
        _ => StatusCode::OK,
    };
    Ok(render::with_status(
        status,
        answer::data(&json!({"batch_results": answers})),
    ))
}

/// It reads the key only if the results do not bear out the kind that is remembered.
async fn try_by_kind(
    source: &impl Source,
    (op, key): (KeyOp, &str),
    options: Options,
    items: &[Fields],
) -> Result<Tried, Failure> {
    let try_as = |kind| Tried::of(source, (op, key), Options { kind, ..options }, items);
    let is_signature = matches!(op, KeyOp::Sign | KeyOp::Verify);
    let check_fit = |kind| match is_signature {
        true => options.choice.check_fit(kind),
        false => Ok(()),
    };
    let mut guessed = None;
    if let Some(known) = (source.known_key(key)).filter(|it| check_fit(it.kind).is_ok()) {
        let tried = try_as(known.kind).await?;
        let is_current = tried.versions().flatten().all(|it| known.has(it));
        let is_whole =
            tried.asked.iter().all(Result::is_ok) && tried.versions().all(|it| it.is_some());
        // A bad item tells nothing of the key, and must not cost a read of all its versions.
        if is_current && (is_whole || source::kind(source, key).await == Ok(known.kind)) {
            return Ok(tried);
        }
        guessed = Some(tried);
    }
    let kind = match source.learn_kind(key).await {
        Err(error) if error.code == Code::NotFound && !is_signature => Kind::default(),
        kind => kind.map_err(refused)?,
    };
    check_fit(kind)?;
    match guessed.filter(|it| it.options.kind == kind) {
        Some(tried) => Ok(tried),
        None => try_as(kind).await,
    }
}

impl Tried {
    async fn of(
        source: &impl Source,
        (op, key): (KeyOp, &str),
        options: Options,
        items: &[Fields],
    ) -> Result<Self, Failure> {
        let read = |mut item: Fields| {
            let mut asked = options.read(op, key, &mut item)?;
            asked.method = options.choice.method(asked.op, options.kind);
            if (check_scheme(&mut item)? || options.choice.names_scheme) && !options.kind.is_rsa() {
                return Err(invalid(
                    "no RSA key has this name, and no other takes a `padding_scheme`",
                ));
            }
            if options.is_prehashed {
                asked.op = (asked.op.of_digest())
                    .ok_or_else(|| unsupported("`prehashed`, but for signatures"))?;
            }
            item.refuse_rest(&HARMLESS).map(|()| asked)
        };
        let asked = Vec::from_iter(items.iter().cloned().map(read));
        let uses = Vec::from_iter(asked.iter().flatten().cloned());
        let mut results = checks::run(source, options.choice, &uses).await?;
        let is_missing =
            |it: &Result<Used, Error>| it.as_ref().is_err_and(|it| it.code == Code::NotFound);
        let fits_a_new_key = uses.iter().any(|it| it.version <= 1) && !options.kind.is_rsa();
        if op == KeyOp::Encrypt && fits_a_new_key && results.iter().any(is_missing) {
            // As in Vault, the first encryption makes the key. Another client may be making it too.
            match source.make_key(key).await {
                Err(error) if error.code != Code::VersionMismatch => return Err(error.into()),
                Err(_) => results = source::use_keys(source, uses).await?,
                Ok(()) => {
                    let used = source::use_keys(source, uses).await.and_then(blame_key);
                    results =
                        used.map_err(|it| it.in_doubt("the key was made, and its use got"))?;
                }
            }
        }
        Ok(Self {
            options,
            asked,
            results,
        })
    }

    /// For each result, the key's version that gave it, if that is known.
    fn versions(&self) -> impl Iterator<Item = Option<u32>> {
        let version = |(asked, result): (&KeyUse, &Result<Used, Error>)| match result {
            Ok(used) => Some(used.version),
            Err(error) => (error.code == Code::VersionMismatch).then_some(asked.version),
        };
        self.asked.iter().flatten().zip(&self.results).map(version)
    }

    fn into_answers(self) -> Result<Vec<Result<Value, Failure>>, Failure> {
        let mut results = blame_key(self.results).map_err(refused)?.into_iter();
        let answer = |asked: Result<KeyUse, Failure>| {
            let op = asked?.op.of_message();
            (self.options).write(op, results.next().expect("each use has a result"))
        };
        Ok(self.asked.into_iter().map(answer).collect())
    }
}

/// What is wrong with the key or the caller is no one item's fault.
fn blame_key(results: checks::Results) -> Result<checks::Results, Error> {
    let mut errors = results.iter().filter_map(|it| it.as_ref().err());
    match errors.find(|it| matches!(it.code, Code::NotFound | Code::Forbidden)) {
        Some(error) if results.iter().all(Result::is_err) => Err(error.clone()),
        _ => Ok(results),
    }
}

impl Options {
    fn parse(
        op: KeyOp,
        fields: &mut Fields,
        hash: Option<&str>,
        shows_data_key: bool,
    ) -> Result<Self, Failure> {
        if fields.flag("convergent_encryption")? == Some(true) {
            return Err(unsupported("convergent_encryption"));
        }
        if fields.text("type")?.is_some_and(|it| it != "aes256-gcm96") {
            return Err(unsupported("any `type` but aes256-gcm96 here"));
        }
        if fields.number("bits")?.is_some_and(|it| it != 256) {
            return Err(unsupported("data keys of other than 256 bits"));
        }
        let is_jws = match fields.text("marshaling_algorithm")?.as_deref() {
            None | Some("asn1") => false,
            Some("jws") => true,
            _ => return Err(invalid("`marshaling_algorithm` is asn1 or jws")),
        };
        Ok(Self {
            version: version(fields)?.unwrap_or(0),
            is_jws,
            kind: Kind::default(),
            choice: Choice::parse(op, hash, fields)?,
            is_prehashed: fields.flag("prehashed")? == Some(true),
            shows_data_key,
        })
    }

    /// The width of a signature's numbers, if they are to be in ASN.1.
    fn asn1_width(self) -> Option<usize> {
        self.kind.curve_bytes().filter(|_| !self.is_jws)
    }

    fn read(self, op: KeyOp, key: &str, item: &mut Fields) -> Result<KeyUse, Failure> {
        let version = version(item)?.unwrap_or(self.version);
        if matches!(op, KeyOp::Hmac | KeyOp::Sign) && version != self.version {
            return Err(passed_over("key_version"));
        }
        if item.text("nonce")?.is_some() {
            return Err(unsupported("`nonce`; each message gets a random one"));
        }
        let mut associated = item.base64("associated_data")?.unwrap_or_default();
        // Vault would derive a key from it. Binding it keeps contexts apart just the same.
        if let Some(context) = item.base64("context")?.filter(|it| !it.is_empty()) {
            associated = with_context(&context, &associated);
        }
        let needed = |field: &str| invalid(format!("`{field}` is missing"));
        let mut bytes = |field| item.base64(field)?.ok_or_else(|| needed(field));
        let asked = match op {
            KeyOp::Encrypt => KeyUse::new(op, key, bytes("plaintext")?, associated),
            KeyOp::DataKey => KeyUse::new(op, key, "", associated),
            KeyOp::Hmac | KeyOp::Sign => KeyUse::new(op, key, bytes("input")?, associated),
            KeyOp::SignDigest | KeyOp::VerifyDigest => unreachable!("no path names these"),
            KeyOp::Decrypt | KeyOp::Rewrap => {
                let text = item
                    .text("ciphertext")?
                    .ok_or_else(|| needed("ciphertext"))?;
                let (named, ciphertext) = unmark(&text, false)?;
                let ciphertext = from_vaults(named, &ciphertext);
                let version = if op == KeyOp::Rewrap { version } else { 0 };
                return Ok(KeyUse::new(op, key, ciphertext, associated).at(version));
            }
            KeyOp::Verify | KeyOp::CheckHmac if !associated.is_empty() => {
                return Err(unsupported(
                    "`context` or `associated_data` for HMACs and signatures",
                ));
            }
            KeyOp::Verify | KeyOp::CheckHmac => {
                let input = bytes("input")?;
                let (op, (version, mut proof)) = match (item.text("signature")?, item.text("hmac")?)
                {
                    (Some(text), None) => (KeyOp::Verify, unmark(&text, self.is_jws)?),
                    (None, Some(text)) => (KeyOp::CheckHmac, unmark(&text, false)?),
                    _ => return Err(invalid("give either `signature` or `hmac`")),
                };
                if op == KeyOp::Verify
                    && let Some(width) = self.asn1_width()
                {
                    proof = from_asn1(&proof, width)
                        .ok_or_else(|| invalid("this signature is not in ASN.1"))?;
                }
                return Ok(KeyUse::new(op, key, input, proof).at(version));
            }
        };
        Ok(asked.at(version))
    }

    fn write(self, op: KeyOp, result: Result<Used, Error>) -> Result<Value, Failure> {
        let Used {
            data,
            plaintext,
            version,
        } = match result {
            Err(error) if op.is_check() && error.code == Code::VersionMismatch => {
                return Ok(json!({"valid": false}));
            }
            result => result.map_err(refused)?,
        };
        let text = match op {
            KeyOp::Sign if self.is_jws => BASE64_URL_SAFE_NO_PAD.encode(&data),
            KeyOp::Sign if self.asn1_width().is_some() => BASE64_STANDARD.encode(to_asn1(&data)),
            KeyOp::Encrypt | KeyOp::Rewrap | KeyOp::DataKey => {
                BASE64_STANDARD.encode(to_vaults(&data))
            }
            _ => BASE64_STANDARD.encode(&data),
        };
        let marked = format!("vault:v{version}:{text}");
        Ok(match op {
            KeyOp::Decrypt => json!({"plaintext": text}),
            KeyOp::DataKey if self.shows_data_key => {
                json!({"ciphertext": marked, "key_version": version, "plaintext": BASE64_STANDARD.encode(plaintext)})
            }
            KeyOp::Encrypt | KeyOp::Rewrap | KeyOp::DataKey => {
                json!({"ciphertext": marked, "key_version": version})
            }
            KeyOp::Hmac => json!({"hmac": marked}),
            KeyOp::Sign | KeyOp::SignDigest => json!({"signature": marked, "key_version": version}),
            KeyOp::Verify | KeyOp::VerifyDigest | KeyOp::CheckHmac => json!({"valid": true}),
        })
    }
}

fn names_scheme(item: &Fields) -> bool {
    matches!(check_scheme(&mut item.clone()), Ok(true))
}

fn has_signature(item: &Fields) -> bool {
    !matches!(item.clone().text("signature"), Ok(None))
}

fn version(fields: &mut Fields) -> Result<Option<u32>, Failure> {
    Ok((fields.number("key_version")?).map(|it| it.try_into().unwrap_or(u32::MAX)))
}

/// The version and the bytes of `vault:vN:BASE64`.
fn unmark(text: &str, is_url_safe: bool) -> Result<(u32, Vec<u8>), Failure> {
    let engine = if is_url_safe {
        &BASE64_URL_SAFE_NO_PAD
    } else {
        &BASE64_STANDARD
    };
    let parts = text
        .trim()
        .strip_prefix("vault:v")
        .and_then(|it| it.split_once(':'));
    let parts =
        parts.and_then(|(version, text)| Some((version.parse().ok()?, engine.decode(text).ok()?)));
    parts
        .ok_or_else(|| invalid("this is not of the form vault:v1:BASE64, or it has been cut short"))
}
