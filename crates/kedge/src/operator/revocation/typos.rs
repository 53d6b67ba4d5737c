//! Whether a name that was just revoked is that of any client.

use kedge_core::{ids::AppName, policy::UriScheme, view::View};
use kedge_registry::admin::{ActionRecord, Certify};
use serde_json::json;

use crate::{
    exit,
    operator::{Operator, Registry, admins::actions_from, naming},
    report::Report,
};

/// It comes after the revocation, which must never wait for it, or be refused on a guess.
pub fn check(
    operator: &Operator,
    view: &View,
    app: &AppName,
    given: &[String],
    report: &mut Report,
) {
    let is_unheard_of = |name: &&String| {
        !name.contains("://") && naming::last_issued(operator, app, name).is_none()
    };
    let mut names = Vec::from_iter(given.iter().filter(is_unheard_of));
    let log = (!names.is_empty())
        .then(|| every_certificate(operator, view))
        .flatten();
    names.retain(|name| {
        let words = Certify::words_for(app, name);
        !log.iter()
            .flatten()
            .any(|it| it.refusal.is_none() && it.description.contains(&words))
    });
    let Some(name) = names.first() else {
        return;
    };
    report.json["never_issued"] = json!(log.is_some().then_some(&names));
    if log.is_some() {
        report.exit = exit::NOT_FOUND;
        report.text = format!(
            "No client was ever certified as instance {name:?} of app {app}, so that cuts off nobody now. The name is revoked all the same.\n\
             `kedge admin log --all` has the right one, and --certificate reads it."
        );
    } else {
        report.text += &format!(
            "\nThis profile's folder has issued no instance {name:?}. If that name is mistyped, its client is still served: --certificate reads the right one."
        );
    }
}

/// The admin log, if it has every certificate of `app issue` that counts. A key file, a restore or a recovery leaves some out.
fn every_certificate(operator: &Operator, view: &View) -> Option<Vec<ActionRecord>> {
    let (policy, trust) = (&view.policy, operator.trust());
    // Only `init --admin` leaves the first CA to the registry, and it writes no profile that has a key.
    let has_no_key_file = operator.settings.client_ca.is_none() && operator.settings.key.is_none();
    let is_the_registrys = |der: &Vec<u8>| {
        (*der == trust.client_ca && has_no_key_file)
            || (policy.custody.roots.later.iter()).any(|it| it.client_ca == *der)
    };
    let mut own = policy
        .client_cas
        .values()
        .filter(|it| it.uris == UriScheme::Native);
    if view.era > 0 || !own.all(|it| is_the_registrys(&it.der)) {
        return None;
    }
    actions_from(&Registry::connect(operator).ok()?, 1).ok()
}
