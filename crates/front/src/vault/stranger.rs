//! What a caller may ask without a token: the node's health, and a login.

use kedge_api::Response;
use kedge_core::{
    bearer::{Bearer, Signers},
    error::{Code, Error},
    ids::AppName,
    status::Refusal,
};
use kedge_service::Lane;
use kedge_vault::{
    Call, Fields,
    answer::{Answer, invalid, unsupported},
    is_login, is_public,
    tokens::{self, Description},
};

use super::visit::{Asked, Visit};

pub fn needs_no_token(asked: &Asked) -> bool {
    is_public(&asked.parts) || is_login(&asked.parts)
}

pub async fn answer(lane: &Lane, signers: &Signers, visit: &mut Visit, asked: &Asked) -> Answer {
    let call = Call::parse(&asked.parts)?;
    if is_public(&asked.parts) {
        return (call.answer_anyone(async { lane.service.plain_refusal().is_none() })).await;
    }
    let how = "log in at auth/ISSUER/login with a `jwt`, where ISSUER is the name that `kedge ca add-issuer` was given";
    let path = call.path.trim_end_matches('/');
    let issuer =
        (path.strip_prefix("auth/")).and_then(|it| it.strip_suffix("/login")?.parse().ok());
    let issuer = issuer.ok_or_else(|| unsupported(&format!("this login; {how}")))?;
    let mut fields = Fields::parse(
        &asked.parts,
        &visit.short_body(tokens::MAX_BODY_BYTES).await?,
    )?;
    let jwt = (fields.text("jwt")?).ok_or_else(|| invalid(format!("`jwt` is missing; {how}")))?;
    let app = fields.text("role")?.map(|it| it.parse::<AppName>());
    let app = (app.transpose()).map_err(|_| invalid("`role` is the name of the client's app"))?;
    fields.refuse_rest(&[])?;

    let login = lane.log_in(visit.from, (issuer, jwt.trim().to_owned().into()), app);
    let token = login.await.map_err(|error| match error.code {
        Code::Forbidden => Error::new(error.code, format!("permission denied: {}", error.message)),
        _ => error,
    })?;
    // The root that signed it may be newer than this node's view.
    let view = lane.service.gate.standing().view.clone();
    let bearer = view.and_then(|view| signers.read(token.expose(), &view).ok());
    let bearer = bearer.ok_or(Error::from(Refusal::NoRegistry))?;
    Ok(describe(&bearer, token.expose(), bearer.issued_s, |it| {
        it.granted()
    }))
}

pub fn describe(
    bearer: &Bearer,
    token: &str,
    now_s: u64,
    form: fn(&Description<'_>) -> Response,
) -> Response {
    form(&Description {
        token,
        accessor: &hex::encode(bearer.id),
        name: &bearer.uri,
        issued_s: bearer.issued_s,
        end_s: Some(bearer.ends_s),
        now_s,
    })
}
