//! AWS KMS. Its keys are Kedge's named keys, and a key's id is its name.

mod aliases;
pub mod blob;
mod ciphers;
pub(super) mod ids;
mod key;
mod life;
mod notes;
mod proofs;
mod specs;
mod views;

use super::{
    call::Call,
    failure::{Answer, Failure},
    input::Input,
};

pub(super) async fn answer(call: &Call<'_>, operation: &str, input: Input) -> Answer {
    match operation {
        "Encrypt" => ciphers::encrypt(call, input).await,
        "Decrypt" => ciphers::decrypt(call, input).await,
        "ReEncrypt" => ciphers::re_encrypt(call, input).await,
        "GenerateDataKey" => ciphers::data_key(call, input, true).await,
        "GenerateDataKeyWithoutPlaintext" => ciphers::data_key(call, input, false).await,
        "GenerateRandom" => ciphers::random(input),
        "Sign" => proofs::make(call, input, &proofs::SIGNATURE).await,
        "Verify" => proofs::check(call, input, &proofs::SIGNATURE).await,
        "GenerateMac" => proofs::make(call, input, &proofs::MAC).await,
        "VerifyMac" => proofs::check(call, input, &proofs::MAC).await,
        "CreateKey" => life::create(call, input).await,
        "EnableKey" => life::enable(call, input).await,
        "DisableKey" => life::disable(call, input).await,
        "RotateKeyOnDemand" => life::rotate(call, input).await,
        "EnableKeyRotation" => life::enable_rotation(call, input).await,
        "DisableKeyRotation" => life::rotate_every(call, input, 0).await,
        "ScheduleKeyDeletion" => life::schedule_deletion(call, input).await,
        "CancelKeyDeletion" => life::cancel_deletion(call, input).await,
        "UpdateKeyDescription" => life::set_description(call, input).await,
        "TagResource" => life::tag(call, input).await,
        "UntagResource" => life::untag(call, input).await,
        "DescribeKey" => views::describe(call, input).await,
        "GetPublicKey" => views::public_key(call, input).await,
        "GetKeyRotationStatus" => views::rotation_status(call, input).await,
        "ListKeys" => views::keys(call, input).await,
        "ListKeyRotations" => views::rotations(call, input).await,
        "ListResourceTags" => views::tags(call, input).await,
        "ListAliases" => views::aliases(call, input).await,
        "CreateAlias" => aliases::create(call, input).await,
        "UpdateAlias" => aliases::update(call, input).await,
        "DeleteAlias" => aliases::delete(call, input).await,
        _ => Err(Failure::Unsupported(format!("the operation {operation:?}"))),
    }
}
