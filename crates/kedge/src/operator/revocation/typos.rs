//! Whether a name that was just revoked is that of any client.

use std::collections::BTreeSet;

use kedge_core::{
    ids::AppName,
    policy::{ClientId, UriScheme},
    view::View,
};
use kedge_registry::admin::{ActionRecord, Certify};
use serde_json::json;

use crate::{
    exit,
    operator::{Operator, Registry, admins::actions_from, naming},
    report::Report,
};

/// A longer list is a program's.
const MAX_TYPED: usize = 64;

/// It comes after the revocation, which must never wait for it, or be refused on a guess.
pub fn check(
    operator: &Operator,
    view: &View,
    app: &AppName,
    given: &[String],
    is_issued_elsewhere: bool,
    report: &mut Report,
) {
    let mut known = naming::all_issued(operator, app);
    let is_unheard_of = |name: &&String| {
        !name.contains("://") && !ClientId::is_serial_name(name) && !known.contains(*name)
    };
    let mut names = Vec::from_iter(given.iter().filter(is_unheard_of));
    let log = (!names.is_empty())
        .then(|| every_certificate(operator, view))
        .flatten();
    let passed = log.iter().flatten().filter(|it| it.refusal.is_none());
    known.extend(passed.filter_map(|it| Some(Certify::instance_in(&it.description, app)?.into())));
    names.retain(|name| !known.contains(*name));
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
    } else if let Some((name, meant)) = slip_among(&names, given, &known) {
        report.exit = exit::NOT_FOUND;
        report.json["perhaps_meant"] = json!(meant);
        report.text = format!(
            "This profile's folder has issued no instance {name:?} of app {app}, but has issued {meant:?}, which this does not cut off.\n\
             {name:?} is revoked all the same, so if that name is right, nothing more is needed."
        );
    } else {
        // † A script that has mistyped a thief's name must not go on as if the thief were out.
        if !is_issued_elsewhere {
            report.exit = exit::NOT_FOUND;
        }
        report.json["unknown_here"] = json!(names);
        report.text += &format!(
            "\nThis profile's folder has issued no instance {name:?}. If that name is mistyped, its client is still served: --certificate reads the right one. It is revoked all the same. If it is right, --issued-elsewhere makes this exit with 0."
        );
    }
}

/// An unknown name, and a known one that is not given and is one keystroke from it.
fn slip_among<'a>(
    unknown: &[&'a String],
    given: &[String],
    known: &'a BTreeSet<String>,
) -> Option<(&'a String, &'a String)> {
    unknown.iter().take(MAX_TYPED).find_map(|&name| {
        let meant = known
            .iter()
            .find(|it| is_slip(name, it) && !given.contains(it))?;
        Some((name, meant))
    })
}

/// Names that differ only in their numbers are a series, of which another folder may have issued the rest.
fn is_slip(typed: &str, known: &str) -> bool {
    let [typed, known] = [typed, known].map(str::to_ascii_lowercase);
    let stem = |name: &str| name.replace(|it: char| it.is_ascii_digit(), "");
    typed == known
        || (known.len() > 2
            && strsim::osa_distance(&typed, &known) == 1
            && stem(&typed) != stem(&known))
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

#[test]
fn a_slip_is_one_keystroke_and_no_other_number() {
    let typed = [
        "apl-1", "pai-1", "api1", "API-1", "api-2", "api-10", "web-1",
    ];
    assert_eq!(
        typed.map(|it| is_slip(it, "api-1")),
        [true, true, true, true, false, false, false]
    );
}
