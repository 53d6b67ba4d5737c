//! The key that a request names: finding it, using it, and saying in AWS's words why that failed.

use bytes::Bytes;
use kedge_client::{
    Action, Code, Condition, KeyChange, KeyInfo, KeyOp, KeyState, KeyUse, Used, Write,
};
use kedge_core::{named::UNFINISHED, revise::Added};

use super::{
    ids::KeyId,
    notes::{self, Alias},
    specs,
};
use crate::aws::{
    call::Call,
    failure::Failure,
    input::{Field, Input},
};

/// So many of the longest messages fit in one batch.
const VERSIONS_AT_ONCE: usize = 64;

pub(super) struct Key<'a> {
    call: &'a Call<'a>,
    /// Never an alias.
    pub id: KeyId,
}

pub(super) fn id_in(input: &mut Input, field: &'static str) -> Field<String> {
    input.text(field, 1..=2048)
}

impl<'a> Key<'a> {
    pub fn named(call: &'a Call<'a>, name: &str) -> Self {
        let id = KeyId::of_key(name, &call.scope);
        Self { call, id }
    }

    /// By any of its ids and aliases.
    pub async fn find(call: &'a Call<'a>, text: &str) -> Result<Self, Failure> {
        let mut id = parse(call, text)?;
        if id.is_alias {
            let fetch =
                async { Alias::of(&notes::read(call, &id.name).await?).map(|it| it.target) };
            let name = call.backend.recent_target(&id.name, fetch).await?;
            id = KeyId::of_key(&name, &id.scope);
        }
        Ok(Self { call, id })
    }

    /// As in AWS, nothing that manages a key takes an alias, which may have come to mean another key.
    pub fn exactly(call: &'a Call<'a>, text: &str) -> Result<Self, Failure> {
        match parse(call, text)? {
            id if id.is_alias => Err(Failure::new(
                "NotFoundException",
                "this operation takes a key's id or ARN, and no alias",
            )),
            id => Ok(Self { call, id }),
        }
    }

    /// [`Self::find`], by the `KeyId` that is all that is left of the input.
    pub async fn to_use(call: &'a Call<'a>, mut input: Input) -> Result<Self, Failure> {
        let text = id_in(&mut input, "KeyId").required()?;
        input.finish()?;
        Self::find(call, &text).await
    }

    /// Likewise for [`Self::exactly`].
    pub fn to_manage(call: &'a Call<'a>, mut input: Input) -> Result<Self, Failure> {
        let text = id_in(&mut input, "KeyId").required()?;
        input.finish()?;
        Self::exactly(call, &text)
    }

    pub async fn info(&self) -> Result<KeyInfo, Failure> {
        Ok(self.call.backend.client.key(&self.id.name).await?)
    }

    pub async fn has_imported(&self, version: u32) -> Result<bool, Failure> {
        let info = self.info().await?;
        check_finished(&info)?;
        Ok(info.version(version).is_some_and(|it| it.is_imported))
    }

    pub async fn change(&self, change: KeyChange) -> Result<Option<Added>, Failure> {
        self.change_by(change, Action::Key(change)).await
    }

    /// An SDK's retry does not make the change again.
    pub async fn change_by(
        &self,
        change: KeyChange,
        action: Action,
    ) -> Result<Option<Added>, Failure> {
        let write = Write {
            idempotency_key: Some(format!(
                "aws-{:x}-{}",
                self.call.identity(),
                <&str>::from(change)
            )),
            ..Write::new(&self.id.name, action, Condition::Always)
        };
        Ok(self.call.backend.write(write).await?.added)
    }

    /// The cluster has one code for several of AWS's exceptions, so after a refusal the key's state tells which.
    pub async fn run(
        &self,
        op: KeyOp,
        algorithm: &str,
        data: impl Into<Bytes>,
        associated: Vec<u8>,
    ) -> Result<Used, Failure> {
        let asked = KeyUse::new(op, &self.id.name, data, associated).by(specs::method(algorithm));
        let error = match self.call.backend.client.use_key(asked).await {
            Err(error) if matches!(error.code, Code::Forbidden | Code::Invalid) => error,
            result => return Ok(result?),
        };
        match self.call.backend.client.key_state(&self.id.name).await {
            Ok(state) => check_fit(state, algorithm)?,
            Err(second) if second.code == Code::Forbidden => {}
            Err(second) => return Err(second.into()),
        }
        Err(match (error.code, op) {
            _ if error.message == UNFINISHED => unfinished(),
            (Code::Invalid, KeyOp::Decrypt | KeyOp::Rewrap) => bad_ciphertext(&error.message),
            _ => error.into(),
        })
    }

    /// Fails unless the key can be used for this algorithm.
    pub async fn fitting(&self, algorithm: &str) -> Result<KeyInfo, Failure> {
        let info = self.info().await?;
        check_fit(info.state, algorithm)?;
        check_finished(&info).map(|()| info)
    }

    /// AWS's signatures, MACs and RSA ciphertexts name no version, since it rotates no such key.
    /// So after the newest, each that is not retired is tried, while the result is the code `misfit`.
    pub async fn try_versions(
        &self,
        info: &KeyInfo,
        misfit: Code,
        ask: impl Fn(u32) -> KeyUse,
    ) -> Result<Option<Used>, Failure> {
        let mut live = info.versions.iter().rev().filter(|it| !it.is_retired);
        let mut count = 1;
        loop {
            let batch = Vec::from_iter(live.by_ref().take(count).map(|it| ask(it.number)));
            if batch.is_empty() {
                return Ok(None);
            }
            for result in self.call.backend.client.use_keys(batch).await? {
                match result {
                    Err(error) if error.code == misfit => {}
                    result => return Ok(Some(result?)),
                }
            }
            count = VERSIONS_AT_ONCE.min(8 * count);
        }
    }
}

fn parse(call: &Call<'_>, text: &str) -> Result<KeyId, Failure> {
    let refusal = || Failure::new("NotFoundException", "this is no id, alias or ARN of a key");
    KeyId::parse(text, &call.scope).ok_or_else(refusal)
}

pub(super) fn bad_ciphertext(why: &str) -> Failure {
    Failure::new("InvalidCiphertextException", why)
}

pub(super) fn check_not_doomed(state: KeyState) -> Result<(), Failure> {
    match state.doomed_from_s {
        Some(_) => Err(Failure::new(
            "KMSInvalidStateException",
            "this key is pending deletion",
        )),
        None => Ok(()),
    }
}

pub(super) fn check_finished(info: &KeyInfo) -> Result<(), Failure> {
    info.check_finished().map_err(|_| unfinished())
}

fn unfinished() -> Failure {
    Failure::new("KMSInvalidStateException", UNFINISHED)
}

pub(super) fn check_enabled(state: KeyState) -> Result<(), Failure> {
    check_not_doomed(state)?;
    match state.is_disabled {
        true => Err(Failure::new("DisabledException", "this key is disabled")),
        false => Ok(()),
    }
}

pub(super) fn check_fit(state: KeyState, algorithm: &str) -> Result<(), Failure> {
    check_enabled(state)?;
    specs::check_algorithm(state.kind, algorithm)
}
