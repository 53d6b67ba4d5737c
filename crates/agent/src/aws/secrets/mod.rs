//! AWS Secrets Manager. Its secrets are Kedge's, and `AWSCURRENT` is the value that every interface reads.

mod filters;
mod life;
mod listing;
pub(super) mod names;
mod passwords;
mod reads;
pub(super) mod secret;
mod store;
mod writes;

use super::{
    call::Call,
    failure::{Answer, Failure},
    input::Input,
};

pub(super) async fn answer(call: &Call<'_>, operation: &str, input: Input) -> Answer {
    match operation {
        "GetSecretValue" => reads::get(call, input).await,
        "DescribeSecret" => reads::describe(call, input).await,
        "ListSecretVersionIds" => listing::versions(call, input).await,
        "ListSecrets" => listing::secrets(call, input).await,
        "BatchGetSecretValue" => listing::values(call, input).await,
        "CreateSecret" => writes::create(call, input).await,
        "PutSecretValue" => writes::put(call, input).await,
        "UpdateSecret" => writes::update(call, input).await,
        "UpdateSecretVersionStage" => writes::move_stage(call, input).await,
        "TagResource" => writes::tag(call, input).await,
        "UntagResource" => writes::untag(call, input).await,
        "DeleteSecret" => life::delete(call, input).await,
        "RestoreSecret" => life::restore(call, input).await,
        "GetRandomPassword" => passwords::random(input),
        _ => Err(Failure::Unsupported(format!("the operation {operation:?}"))),
    }
}
