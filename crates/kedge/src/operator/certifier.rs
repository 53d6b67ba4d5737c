//! Who signs what `app issue` asks for: a CA key beside the profile, or else the registry, on record.

use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Result, ensure};
use kedge_core::custody::Duty;
use kedge_registry::admin::{Action, Certify};
use kedge_server::{
    files::{ClientCaKey, Stored},
    x509::{Ca, ClientGrant, ClientKey},
};

use super::{Operator, Registry};
use crate::report::timestamp;

/// Returns PEM.
pub fn certify(operator: &Operator, grant: &ClientGrant, key: &ClientKey) -> Result<String> {
    if let Some(path) = operator.present_client_ca_key()? {
        kedge_client::files::check_private(&path)?;
        return Ca::for_clients(&ClientCaKey::read(&path)?.0).issue_client_for_key(grant, key);
    }
    ensure!(
        operator.settings.issuer.is_none(),
        "an issuer's profile can't issue certificates to clients"
    );
    kedge_server::x509::check_instance_name(&grant.instance)?;
    let mut order = Certify {
        app: grant.app.clone(),
        instance: grant.instance.clone(),
        may_write: grant.may_write,
        role: grant.role.clone(),
        from_s: SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs(),
        lifetime_s: grant.lifetime.as_secs(),
        is_renewable: grant.is_renewable,
        certifier: operator.key()?.signer().public(),
        key: key.spki(),
    };
    let registry = Registry::connect(operator)?;
    let members = registry.members()?;
    let end_s = shorten_to_fit(&mut order, &members.duties);
    let fits = members.duties.iter().any(|it| it.covers(&order.duty()));
    let order = Registry::own_order_at(operator, Action::Certify(order), &members)?;
    let pem = registry.certificate(&order).map_err(|error| {
        let duties = Vec::from_iter(members.duties.iter().map(Duty::to_string));
        match fits || duties.is_empty() {
            true => error,
            false => error.context(format!("this key may only {}", duties.join(", or "))),
        }
    })?;
    if let Some(end_s) = end_s {
        eprintln!(
            "kedge: it ends with this key's duty, at {}",
            timestamp(1000 * end_s)
        );
    }
    Ok(pem)
}

/// Returns its new end, if it fits none of the duties as it is, and then fits one.
fn shorten_to_fit(order: &mut Certify, duties: &[Duty]) -> Option<u64> {
    let fits = |order: &Certify| duties.iter().any(|it| it.covers(&order.duty()));
    if fits(order) {
        return None;
    }
    let ends = duties.iter().filter_map(|it| it.limits()?.until_s);
    let lifetimes = ends.map(|end| u64::from(end).saturating_sub(order.from_s));
    let shortened = |lifetime_s| Certify {
        lifetime_s,
        ..order.clone()
    };
    order.lifetime_s = lifetimes
        .filter(|&it| it > 0 && fits(&shortened(it)))
        .max()?;
    Some(order.from_s + order.lifetime_s)
}
