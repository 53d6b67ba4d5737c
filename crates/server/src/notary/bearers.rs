//! A replica's rulings for callers on Vault's port: it signs their [tokens](kedge_core::bearer), and takes their ends.

use kedge_core::{
    bearer::{Bearer, CLOSED, TokenText},
    ended::{Ending, MAX_A_MINUTE, MAX_AN_APP_A_MINUTE},
    error::{Code, Error},
    format::Format,
    ids::AppName,
    login::Minute,
    policy::CaName,
};

use super::{Facts, Notary, logins::Login};
use crate::keyring::LACKS_ROOT;

impl Notary {
    pub(super) fn issue_token(
        &self,
        (issuer, token): (&CaName, &TokenText),
        app: Option<&AppName>,
        facts: Facts<'_>,
    ) -> Result<(TokenText, Minute), Error> {
        let view = facts.view;
        let (terms, series) = (view.vault_terms().zip(view.token_series()))
            .ok_or_else(|| Error::new(Code::Forbidden, CLOSED))?;
        let login = Login::judge(issuer, token.expose(), (app, None), None, facts)?;
        let lifetime_s = login.lifetime.as_secs().min(terms.lifetime_s.into());
        facts.check_can_date(std::time::Duration::from_secs(lifetime_s))?;

        let roots = &view.policy.custody.roots;
        let root = view.signing_root().filter(|it| *it >= roots.retired_below);
        let key = root.and_then(|it| self.signers.key_of(it, view));
        let held = self.keyring.signers(roots);
        let mut signers = (held.iter().map(|it| &it.signer)).chain([&self.keyring.first().signer]);
        let (root, signer) = (root.zip(signers.find(|it| Some(it.public()) == key)))
            .ok_or_else(|| Error::new(Code::Unavailable, LACKS_ROOT))?;
        let bearer = Bearer {
            id: rand::random(),
            series,
            root,
            ca: login.caller.ca,
            anchor: login.anchor,
            uri: login.uri,
            app: login.caller.app.clone(),
            secret: view.secret.anchored_hash(),
            issued_s: facts.time_ms / 1000,
            ends_s: facts.time_ms / 1000 + lifetime_s,
            aliases: match view.format >= Format::V8 {
                true => login.caller.chain.aliases,
                false => Vec::new(),
            },
        };
        let minute = Minute::Certified {
            app: login.caller.app,
            instance: login.caller.instance,
            is_renewal: false,
            certificate: None,
        };
        Ok((TokenText::of(&signer.sign(&self.cluster, bearer)), minute))
    }

    /// Only the token itself shows that its holder has asked.
    pub(super) fn ending_of(&self, token: &TokenText, facts: Facts<'_>) -> Result<Ending, Error> {
        let ended = &facts.view.ended_tokens;
        let ending = self.signers.read(token.expose(), facts.view)?.ending();
        if !ended.has(&ending) && !facts.view.has_room_to_end(&ending) {
            let why = format!(
                "this token still works: of one minute's tokens, an app can end {MAX_AN_APP_A_MINUTE} early, and only its share \
                 once all apps have ended {MAX_A_MINUTE}. Keep a token for longer, or have an admin revoke its client"
            );
            return Err(Error::new(Code::Overloaded, why));
        }
        Ok(ending)
    }
}
