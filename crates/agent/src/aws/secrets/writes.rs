//! Making and changing secrets. Each request is one write.

use bytes::Bytes;
use kedge_client::Values;
use kedge_core::limits::MAX_VALUE_BYTES;
use serde_json::json;

use super::{
    names::SecretId,
    secret::{CURRENT, Secret, TAGS, Version},
    store::{self, bad_parameter, live, no_version},
};
use crate::aws::{
    arn::uuid,
    call::Call,
    failure::{Answer, Failure, invalid, unsupported},
    input::Input,
    tags,
};

/// What AWS encrypts a secret with if it is told of no key.
const USUAL_KEY: &str = "alias/aws/secretsmanager";

#[derive(Default)]
struct Change {
    is_creation: bool,
    /// The new version's id.
    token: String,
    /// With whether it is binary.
    value: Option<(Bytes, bool)>,
    stages: Vec<String>,
    description: Option<String>,
    tags: tags::Change,
}

pub(super) async fn create(call: &Call<'_>, mut input: Input) -> Answer {
    let name = input.text("Name", 1..=512).required()?;
    if !name
        .chars()
        .all(|it| it.is_ascii_alphanumeric() || "/_+=.@-".contains(it))
    {
        return Err(invalid("Name must have only letters, digits and /_+=.@-"));
    }
    let change = Change {
        is_creation: true,
        description: description(&mut input)?,
        tags: tags::Change::first(&mut input, &TAGS)?,
        ..Change::of_value(call, &mut input)?
    };
    input.finish()?;
    let id = SecretId::parse(&name, &call.scope);
    let version = change.make(call, &id).await?;
    Ok(id.describe(json!({"VersionId": version.map(|it| it.id)})))
}

pub(super) async fn update(call: &Call<'_>, mut input: Input) -> Answer {
    let change = Change {
        description: description(&mut input)?,
        ..Change::of_value(call, &mut input)?
    };
    let id = store::named(call, input)?;
    let version = change.make(call, &id).await?;
    Ok(id.describe(json!({"VersionId": version.map(|it| it.id)})))
}

pub(super) async fn put(call: &Call<'_>, mut input: Input) -> Answer {
    let mut change = Change::of_value(call, &mut input)?;
    if let Some(stages) = input.texts("VersionStages", 1..=20, 1..=256).optional()? {
        change.stages = stages;
    }
    let id = store::named(call, input)?;
    if change.value.is_none() {
        return Err(Failure::new(
            "InvalidRequestException",
            "give SecretString or SecretBinary",
        ));
    }
    let stages = change
        .make(call, &id)
        .await?
        .map(|it| it.stages)
        .filter(|it| !it.is_empty());
    Ok(id.describe(json!({"VersionId": change.token, "VersionStages": stages})))
}

pub(super) async fn tag(call: &Call<'_>, mut input: Input) -> Answer {
    retag(call, tags::Change::setting(&mut input, &TAGS)?, input).await
}

pub(super) async fn untag(call: &Call<'_>, mut input: Input) -> Answer {
    retag(call, tags::Change::removing(&mut input)?, input).await
}

async fn retag(call: &Call<'_>, tags: tags::Change, input: Input) -> Answer {
    let change = Change {
        tags,
        ..Change::default()
    };
    change.make(call, &store::named(call, input)?).await?;
    Ok(json!({}))
}

pub(super) async fn move_stage(call: &Call<'_>, mut input: Input) -> Answer {
    let stage = input.text("VersionStage", 1..=256).required()?;
    let from = input.text("RemoveFromVersionId", 32..=64).optional()?;
    let to = input.text("MoveToVersionId", 32..=64).optional()?;
    let id = store::named(call, input)?;
    let values = match (&from, &to, stage == CURRENT) {
        (None, None, _) => {
            return Err(bad_parameter(
                "give MoveToVersionId, RemoveFromVersionId or both",
            ));
        }
        (_, None, true) => {
            return Err(bad_parameter("AWSCURRENT can only move to another version"));
        }
        (_, Some(to), true) => {
            let secret = live(store::read(call, &id).await?)?;
            Values::Number(secret.version(to).ok_or_else(no_version)?.number)
        }
        _ => Values::None,
    };
    let decide = |secret| {
        let mut secret = live(secret)?;
        let holder = secret.staged(&stage).map(|it| &it.id);
        if to.is_some() && holder == to.as_ref() {
            return Ok(None);
        } else if holder != from.as_ref() {
            return Err(bad_parameter(
                "RemoveFromVersionId must name the version that has this stage, if any has",
            ));
        }
        restage(&mut secret, &stage, to.as_deref())?;
        Ok(Some(secret.into_action()?))
    };
    match to {
        Some(_) => store::edit(call, &id, values, |it| Ok((decide(it)?, ()))).await?,
        None => store::edit_once(call, &id, |it| it.staged(&stage).is_none(), decide).await?,
    }
    Ok(id.describe(json!({})))
}

/// For `AWSCURRENT`, the secret must have been read with that version's value.
fn restage(secret: &mut Secret, stage: &str, to: Option<&str>) -> Result<(), Failure> {
    let Some(to) = to else {
        secret.note.detach(stage);
        return Ok(());
    };
    let value = secret.value(secret.version(to).ok_or_else(no_version)?);
    match stage {
        // It is missing if other writes have meanwhile copied the version to another revision.
        CURRENT => secret.make_current(to, value.ok_or_else(crate::editing::contended)?),
        _ => secret.note.attach(stage, to),
    }
    Ok(())
}

fn description(input: &mut Input) -> Result<Option<String>, Failure> {
    let key = input.text("KmsKeyId", 0..=2048).or_default()?;
    if !["", USUAL_KEY].contains(&key.as_str()) {
        return Err(unsupported(
            "KmsKeyId; the cluster encrypts every secret with keys of its own",
        ));
    }
    input.text("Description", 0..=2048).optional()
}

fn exists(why: &str) -> Failure {
    Failure::new("ResourceExistsException", why)
}

impl Change {
    fn of_value(call: &Call<'_>, input: &mut Input) -> Result<Self, Failure> {
        let token = input.text("ClientRequestToken", 32..=64).optional()?;
        let text = input.text("SecretString", 1..=MAX_VALUE_BYTES).optional()?;
        let value = match (
            text,
            input
                .bytes("SecretBinary", 1..=MAX_VALUE_BYTES)
                .optional()?,
        ) {
            (Some(_), Some(_)) => {
                return Err(bad_parameter("give SecretString or SecretBinary, not both"));
            }
            (Some(text), None) => Some((text.into(), false)),
            (None, bytes) => bytes.map(|it| (it.into(), true)),
        };
        Ok(Self {
            token: token.unwrap_or_else(|| uuid(call.identity())),
            value,
            stages: vec![CURRENT.into()],
            ..Self::default()
        })
    }

    /// Returns the version that has its value, if it has one.
    async fn make(&self, call: &Call<'_>, id: &SecretId) -> Result<Option<Version>, Failure> {
        let needs = match (&self.value, self.stages.iter().any(|it| it == CURRENT)) {
            (Some(_), false) => (Values::Newest, false),
            (value, _) => (Values::None, value.is_some()),
        };
        let added = store::edit_or_begin(call, id, needs, |secret, start| {
            match self.apply(secret, start)? {
                Some(secret) => {
                    let version = secret.version(&self.token).cloned();
                    Ok((Some(secret.into_action()?), version))
                }
                None => Ok((None, None)),
            }
        });
        let (value, is_binary) = match (&self.value, added.await?) {
            (None, _) => return Ok(None),
            (_, Some(version)) => return Ok(Some(version)),
            (Some(repeated), None) => repeated,
        };
        let (version, first) =
            store::value(call, id, Values::None, |it| it.id == self.token).await?;
        match first == value && version.is_binary == *is_binary {
            true => Ok(Some(version)),
            false => Err(exists(
                "a version with this ClientRequestToken has another value; use a new token",
            )),
        }
    }

    /// `None` if its token has been used, so that nothing is to change.
    fn apply(
        &self,
        found: Option<Secret>,
        start: Option<Secret>,
    ) -> Result<Option<Secret>, Failure> {
        let (is_new, is_first) = (self.is_creation && found.is_none(), start.is_some());
        let found = (!is_new).then(|| live(found)).transpose()?;
        let mut secret = live(start.or(found))?;
        let is_repeat = match self.value {
            Some(_) => secret.has_used(&self.token),
            None => self.is_creation && secret.note.creation.as_ref() == Some(&self.token),
        };
        if is_repeat {
            return Ok(None);
        } else if is_new {
            secret.note.creation = Some(self.token.clone());
        } else if self.is_creation {
            return Err(exists("a secret with this name exists already"));
        }
        if let Some((value, is_binary)) = self.value.clone() {
            let has_current = secret.staged(CURRENT).is_some();
            // It would be the newest, so every other interface would serve it.
            if !is_first && !has_current && !self.stages.iter().any(|it| it == CURRENT) {
                return Err(Failure::new(
                    "InvalidRequestException",
                    "this secret's current version was destroyed; give it an AWSCURRENT first",
                ));
            }
            secret.add(&self.token, value, is_binary, &self.stages);
        }
        if let Some(description) = self.description.clone() {
            secret.note.description = description;
        }
        self.tags.apply(&mut secret.labels.tags, &TAGS)?;
        Ok(Some(secret))
    }
}
