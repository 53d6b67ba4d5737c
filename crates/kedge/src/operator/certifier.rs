//! Who signs what `app issue` asks for: a CA key beside the profile, or else the registry, on record.

use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Result, ensure};
use kedge_registry::admin::{Action, Certify};
use kedge_server::{
    files::{ClientCaKey, Stored},
    x509::{Ca, ClientGrant, ClientKey},
};

use super::{Operator, Registry};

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
    let action = Action::Certify(Certify {
        app: grant.app.clone(),
        instance: grant.instance.clone(),
        may_write: grant.may_write,
        role: grant.role.clone(),
        from_s: SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs(),
        lifetime_s: grant.lifetime.as_secs(),
        is_renewable: grant.is_renewable,
        certifier: operator.key()?.signer().public(),
        key: key.spki(),
    });
    let registry = Registry::connect(operator)?;
    registry.certificate(&registry.own_order(operator, action)?)
}
