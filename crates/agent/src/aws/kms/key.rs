//! The key that a request names: finding it, using it, and saying in AWS's words why that failed.

use bytes::Bytes;
use kedge_client::{
    Action, Code, Condition, KeyChange, KeyInfo, KeyOp, KeyState, KeyUse, Kind, Used, Write,
};
use kedge_core::{named::UNFINISHED, revise::Added};
use kedge_vault::KnownKey;

use super::{ids::KeyId, notes, specs};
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
            let name = notes::recent_target(call, &id.name).await?;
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
        Ok(self.call.backend.key(&self.id.name).await?)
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
    async fn fitting(&self, algorithm: &str) -> Result<KeyInfo, Failure> {
        let info = self.info().await?;
        check_fit(info.state, algorithm)?;
        check_finished(&info).map(|()| info)
    }

    /// As it was last described, if it could be used for this algorithm.
    fn known_to_fit(&self, algorithm: &str) -> Option<KnownKey> {
        let known = self.call.backend.known_key(&self.id.name);
        known.filter(|it| specs::check_algorithm(it.kind, algorithm).is_ok())
    }

    /// Fails unless the key that has just been used is one for this algorithm.
    pub async fn check_used(&self, algorithm: &str, used: &Used) -> Result<(), Failure> {
        match self.known_to_fit(algorithm) {
            Some(known) if known.has(used.version) => Ok(()),
            _ => self.fitting(algorithm).await.map(drop),
        }
    }

    /// AWS's signatures, MACs and RSA ciphertexts name no version, since it rotates no such key.
    /// So after the newest, each that is not retired is tried, while the result is the code `misfit`.
    /// If none fits, it gives the key's description. That is read only if the newest that is known does not.
    pub async fn try_versions(
        &self,
        algorithm: &str,
        misfit: Code,
        ask: impl Fn(Kind, u32) -> Result<KeyUse, Failure>,
    ) -> Result<Result<Used, KeyInfo>, Failure> {
        let (client, mut tried) = (&self.call.backend.client, None);
        if let Some(known) = self.known_to_fit(algorithm)
            && let Ok(asked) = ask(known.kind, known.newest)
        {
            match client.use_keys(vec![asked]).await?.swap_remove(0) {
                Ok(used) => return Ok(Ok(used)),
                Err(error) => tried = (error.code == misfit).then_some(known.newest),
            }
        }
        let info = self.fitting(algorithm).await?;
        let untried = info
            .versions
            .iter()
            .rev()
            .filter(|it| Some(it.number) != tried);
        let mut live = untried.filter(|it| !it.is_retired);
        let mut count = 1;
        loop {
            let batch = live
                .by_ref()
                .take(count)
                .map(|it| ask(info.state.kind, it.number));
            let batch = batch.collect::<Result<Vec<_>, _>>()?;
            if batch.is_empty() {
                return Ok(Err(info));
            }
            for result in client.use_keys(batch).await? {
                match result {
                    Err(error) if error.code == misfit => {}
                    result => return Ok(Ok(result?)),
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
