//! The operations that answer in pages.

use serde_json::json;

use super::{
    filters::Filters,
    names::SecretId,
    reads,
    secret::Secret,
    store::{self, bad_parameter, no_secret},
};
use crate::aws::{
    call::Call,
    failure::{Answer, Failure, Service, unsupported},
    input::Input,
    paging::Paging,
};

pub(super) async fn versions(call: &Call<'_>, mut input: Input) -> Answer {
    let paging = paging(&mut input, 100)?;
    let wants_all = input.flag("IncludeDeprecated").or_default()?;
    let id = store::named(call, input)?;
    let secret = store::read(call, &id).await?.ok_or_else(no_secret)?;
    let wanted = secret
        .versions()
        .filter(|it| wants_all || !it.stages.is_empty());
    // Unlike its number, a version's date and id never change, so no page repeats one.
    let mut wanted = Vec::from_iter(wanted.map(|it| {
        (
            format!("{:010}{}", it.created_s.unwrap_or(0), it.id),
            reads::of_version(it),
        )
    }));
    wanted.sort_by(|a, b| a.0.cmp(&b.0));
    let (versions, next) = paging.cut(wanted.into_iter());
    Ok(id.describe(json!({"Versions": versions, "NextToken": next})))
}

pub(super) async fn secrets(call: &Call<'_>, mut input: Input) -> Answer {
    let (paging, filters) = (paging(&mut input, 100)?, Filters::parse(&mut input)?);
    let wants_deleted = input.flag("IncludePlannedDeletion").or_default()?;
    if let (None, Some(_)) = (
        input.choice("SortBy", &["name"])?,
        input.choice("SortOrder", &["asc"])?,
    ) {
        return Err(unsupported(
            "a SortOrder by date; secrets are listed by name",
        ));
    }
    input.finish()?;
    let (found, next) = find(call, &paging, &filters, wants_deleted).await?;
    let list = found
        .iter()
        .map(|(id, it)| reads::of_secret(id, it, "SecretVersionsToStages"));
    Ok(json!({"SecretList": Vec::from_iter(list), "NextToken": next}))
}

pub(super) async fn values(call: &Call<'_>, mut input: Input) -> Answer {
    let is_paged = input.has("MaxResults") || input.has("NextToken");
    let (paging, filters) = (paging(&mut input, 20)?, Filters::parse(&mut input)?);
    let named = input.texts("SecretIdList", 1..=20, 1..=2048).optional()?;
    input.finish()?;
    let (wanted, next): (Vec<_>, _) = match (named, filters.is_empty()) {
        (Some(names), true) if !is_paged => (
            names
                .into_iter()
                .map(|it| (SecretId::parse(&it, &call.scope), it))
                .collect(),
            None,
        ),
        (None, false) => {
            let (found, next) = find(call, &paging, &filters, false).await?;
            (
                found
                    .iter()
                    .map(|(id, _)| (id.clone(), id.name()))
                    .collect(),
                next,
            )
        }
        _ => {
            return Err(bad_parameter(
                "give either SecretIdList, or Filters with MaxResults and NextToken",
            ));
        }
    };
    let ids = Vec::from_iter(wanted.iter().map(|it| &it.0));
    let answers = reads::current_values(call, &ids).await?;
    let (mut values, mut errors) = (Vec::new(), Vec::new());
    for (answer, (_, asked)) in answers.into_iter().zip(&wanted) {
        match answer {
            Ok(value) => values.push(value),
            Err(failure) => {
                let (code, message) = failure.name_and_message(Service::SecretsManager);
                errors.push(json!({"SecretId": asked, "ErrorCode": code, "Message": message}));
            }
        }
    }
    Ok(json!({"SecretValues": values, "Errors": errors, "NextToken": next}))
}

async fn find(
    call: &Call<'_>,
    paging: &Paging,
    filters: &Filters,
    wants_deleted: bool,
) -> Result<(Vec<(SecretId, Secret)>, Option<String>), Failure> {
    let page = call
        .backend
        .client
        .names(&filters.prefix(), paging.after.as_deref())
        .await?;
    let read = |stored| async move {
        let id = SecretId::new(stored, &call.scope);
        if !filters.pass(&id.name(), None) {
            return Ok(None);
        }
        let secret = store::read(call, &id).await?;
        let is_wanted = |it: &Secret| {
            (wants_deleted || it.deleted_s().is_none()) && filters.pass(&id.name(), Some(it))
        };
        Ok(secret.filter(is_wanted).map(|it| (id, it)))
    };
    paging.fill(page, read).await
}

fn paging(input: &mut Input, most: usize) -> Result<Paging, Failure> {
    let limit = input
        .number("MaxResults", 1..=most)
        .optional()?
        .unwrap_or(most);
    Paging::new(
        limit,
        input.text("NextToken", 1..=4096).optional()?,
        "InvalidNextTokenException",
    )
}
