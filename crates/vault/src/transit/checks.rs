//! Uses that take a second look, since Vault's clients leave something open.

use kedge_client::{Code, Error, KeyOp, KeyUse, Kind, Padding, Sha, Used};
use kedge_core::named::{rsa_public, split_context, to_vaults};
use num_bigint::BigUint;

use super::methods::Choice;
use crate::{Source, source};

pub(super) type Results = Vec<Result<Used, Error>>;

/// Of any uses of one key.
pub(super) async fn run(
    source: &impl Source,
    choice: Choice,
    uses: &[KeyUse],
) -> Result<Results, Error> {
    let mut results = with_any_padding(source, choice, uses).await?;
    refuse_what_vault_cannot_open(source, uses, &mut results).await?;
    // cosign stores no version, and takes it to be 1. A new key's first may have leapt.
    let assume_one = failed(uses, &results, Code::Invalid, |it| {
        it.op.is_check() && it.version == 1
    });
    let Some(&place) = assume_one.first() else {
        return Ok(results);
    };
    let versions = source::key(source, &uses[place].key).await?.versions;
    let Some(first) = versions.first().filter(|it| it.number > 1) else {
        return Ok(results);
    };
    let again = assume_one
        .iter()
        .map(|it| uses[*it].clone().at(first.number));
    let again = with_any_padding(source, choice, &Vec::from_iter(again)).await?;
    // A mismatch is no verdict, since a version 1 that is lost may have made the proof.
    for (place, result) in assume_one.into_iter().zip(again).filter(|it| it.1.is_ok()) {
        results[place] = result;
    }
    Ok(results)
}

async fn refuse_what_vault_cannot_open(
    source: &impl Source,
    uses: &[KeyUse],
    results: &mut Results,
) -> Result<(), Error> {
    let mut kind = None;
    let bound = uses.iter().zip(results);
    for (asked, result) in
        Vec::from_iter(bound.filter(|it| !split_context(&it.0.extra).1.is_empty()))
    {
        let length = result.as_ref().map_or(0, |it| to_vaults(&it.data).len());
        // The usual ciphertext shows by its length that the key need not be read.
        let may_be_rsa = Kind::ALL.iter().any(|it| it.rsa_bytes() == Some(length));
        if asked.op == KeyOp::Encrypt && may_be_rsa && kind.is_none() {
            kind = Some(source::kind(source, &asked.key).await?);
        }
        let why = match asked.op {
            KeyOp::Encrypt if kind.is_some_and(Kind::is_rsa) => {
                "an RSA key takes no `associated_data`"
            }
            KeyOp::DataKey => {
                "Vault passes over a data key's `associated_data`; leave it out, or give a `context`"
            }
            KeyOp::Rewrap
                if let Err(error) = result
                    && error.code == Code::Invalid =>
            {
                error.message += "; unlike Vault's, this rewrap heeds `associated_data`, so leave that out if the ciphertext has none";
                continue;
            }
            _ => continue,
        };
        *result = Err(Error::new(Code::Invalid, why));
    }
    Ok(())
}

async fn with_any_padding(
    source: &impl Source,
    choice: Choice,
    uses: &[KeyUse],
) -> Result<Results, Error> {
    let mut results = source::use_keys(source, uses.into()).await?;
    if choice.takes_pkcs1 {
        retry(source, uses, &mut results, |_| Padding::Pkcs1).await?;
    }
    if choice.takes_any_salt && !mismatches(uses, &results).is_empty() {
        let info = source::key(source, &uses[0].key).await?;
        let salted = |it: &KeyUse| {
            let public = info.version(it.version)?.public_key.as_ref()?;
            salt_length(public, it.method.hash.unwrap_or_default(), &it.extra).map(Padding::PssSalt)
        };
        // If none is found, the version may just have been retired, which the cluster then says.
        retry(source, uses, &mut results, |it| {
            salted(it).unwrap_or(Padding::Pss)
        })
        .await?;
    }
    Ok(results)
}

/// The places of the wanted uses that got this code.
fn failed(
    uses: &[KeyUse],
    results: &Results,
    code: Code,
    is_wanted: fn(&KeyUse) -> bool,
) -> Vec<usize> {
    let has_code = |place: usize| results[place].as_ref().is_err_and(|it| it.code == code);
    Vec::from_iter((0..uses.len()).filter(|it| has_code(*it) && is_wanted(&uses[*it])))
}

fn mismatches(uses: &[KeyUse], results: &Results) -> Vec<usize> {
    failed(uses, results, Code::VersionMismatch, |it| {
        it.method.padding.is_some()
    })
}

async fn retry(
    source: &impl Source,
    uses: &[KeyUse],
    results: &mut Results,
    padding: impl Fn(&KeyUse) -> Padding,
) -> Result<(), Error> {
    let (places, mut again) = (mismatches(uses, results), Vec::new());
    for place in &places {
        let mut asked = uses[*place].clone();
        asked.method.padding = Some(padding(&asked));
        again.push(asked);
        // Finding a salt's length takes up to a millisecond.
        tokio::task::yield_now().await;
    }
    if !again.is_empty() {
        for (place, result) in places
            .into_iter()
            .zip(source::use_keys(source, again).await?)
        {
            results[place] = result;
        }
    }
    Ok(())
}

/// What a PSS signature claims, by RFC 8017, 9.1.2. aws-lc verifies only with a given length.
fn salt_length(public: &[u8], hash: Sha, signature: &[u8]) -> Option<u16> {
    let [n, e] = rsa_public::numbers(public).filter(|[n, _]| n.len() == signature.len())?;
    let [n, e, number] = [&n[..], &e, signature].map(BigUint::from_bytes_be);
    let mut encoded = number.modpow(&e, &n).to_bytes_le();
    encoded.resize(signature.len(), 0);
    encoded.reverse();
    let (_, encoded) = encoded.split_last()?;
    let (masked, seed) = encoded.split_at(encoded.len().checked_sub(hash.of(&[]).len())?);
    let mask = (0u32..).flat_map(|count| hash.of(&[seed, &count.to_be_bytes()].concat()));
    let mut block = Vec::from_iter(masked.iter().zip(mask).map(|(byte, mask)| byte ^ mask));
    *block.first_mut()? &= 0x7f;
    let end_of_zeros = block.iter().position(|it| *it != 0)?;
    (block.len() - end_of_zeros - 1).try_into().ok()
}
