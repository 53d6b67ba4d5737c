//! Making and checking signatures and MACs, which differ only in their names.

use bytes::Bytes;
use kedge_client::{Code, KeyOp, KeyUse};
use serde_json::json;

use super::{
    key::{Key, check_fit},
    specs::{self, DIGEST, MAKES_MACS, MESSAGE_TYPES, SIGNS, Usage},
};
use crate::aws::{
    call::Call,
    failure::{Answer, Failure, invalid},
    input::{Input, base64},
};

pub(super) struct Proof {
    usage: Usage,
    make: KeyOp,
    check: KeyOp,
    field: &'static str,
    algorithm_field: &'static str,
    verdict_field: &'static str,
    mismatch: &'static str,
}

pub(super) const SIGNATURE: Proof = Proof {
    usage: SIGNS,
    make: KeyOp::Sign,
    check: KeyOp::Verify,
    field: "Signature",
    algorithm_field: "SigningAlgorithm",
    verdict_field: "SignatureValid",
    mismatch: "KMSInvalidSignatureException",
};

pub(super) const MAC: Proof = Proof {
    usage: MAKES_MACS,
    make: KeyOp::Hmac,
    check: KeyOp::CheckHmac,
    field: "Mac",
    algorithm_field: "MacAlgorithm",
    verdict_field: "MacValid",
    mismatch: "KMSInvalidMacException",
};

struct Asked<'a> {
    key: Key<'a>,
    op: KeyOp,
    message: Bytes,
    algorithm: String,
}

impl<'a> Asked<'a> {
    async fn parse(
        call: &'a Call<'a>,
        mut input: Input,
        proof: &Proof,
        mut op: KeyOp,
    ) -> Result<Self, Failure> {
        let message = input.bytes("Message", 1..=4096).required()?.into();
        if let Some(of_digest) = op.of_digest()
            && input.choice("MessageType", &MESSAGE_TYPES)?.as_deref() == Some(DIGEST)
        {
            op = of_digest;
        }
        let algorithm = proof.usage.algorithm(&mut input, proof.algorithm_field)?;
        let algorithm =
            algorithm.ok_or_else(|| invalid(format!("{} is missing", proof.algorithm_field)))?;
        let key = Key::to_use(call, input).await?;
        Ok(Self {
            op,
            key,
            message,
            algorithm,
        })
    }
}

pub(super) async fn make(call: &Call<'_>, input: Input, proof: &Proof) -> Answer {
    let asked = Asked::parse(call, input, proof, proof.make).await?;
    let Asked {
        op,
        key,
        message,
        algorithm,
    } = &asked;
    // Each waits for the registry, so they go together.
    let (state, made) = tokio::join!(
        call.backend.client.key_state(&key.id.name),
        key.run(*op, algorithm, message.clone(), Vec::new())
    );
    let made = check_fit(state?, algorithm).and(made)?;
    Ok(json!({
        "KeyId": key.id.arn(),
        proof.field: base64(specs::to_aws(algorithm, &made.data)),
        proof.algorithm_field: algorithm,
    }))
}

pub(super) async fn check(call: &Call<'_>, mut input: Input, proof: &Proof) -> Answer {
    let given = input.bytes(proof.field, 1..=6144).required()?;
    let asked = Asked::parse(call, input, proof, proof.check).await?;
    let mismatch = || {
        Failure::new(
            proof.mismatch,
            "it does not match this message and this key",
        )
    };
    let ask = |kind, version| {
        let given = specs::from_aws(kind, given.clone()).ok_or_else(mismatch)?;
        let check = KeyUse::new(asked.op, &asked.key.id.name, asked.message.clone(), given);
        Ok(check.by(specs::method(&asked.algorithm)).at(version))
    };
    let found = (asked.key).try_versions(&asked.algorithm, Code::VersionMismatch, ask);
    let unchecked = || {
        let why =
            "it matches no version of this key that is in use, and the retired ones can't be tried";
        Failure::new("KMSInvalidStateException", why)
    };
    match found.await? {
        Err(info) if info.versions.iter().any(|it| it.is_retired) => return Err(unchecked()),
        found => found.map_err(|_| mismatch())?,
    };
    Ok(json!({
        "KeyId": asked.key.id.arn(),
        proof.verdict_field: true,
        proof.algorithm_field: asked.algorithm,
    }))
}
