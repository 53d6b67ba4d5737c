//! A development cluster's witnesses.

use std::{fs, thread, time::Instant};

use anyhow::{Result, ensure};
use kedge_core::witnesses::Witness;
use kedge_registry::admin::Status;
use kedge_server::witness::ID_FILE;

use super::{
    plan::PAUSE,
    setup::{Layout, Server},
};
use crate::operator::{Operator, machine, witness::Command};

/// `None` for another kind of server, and until its first start.
pub fn running_at(server: &Server) -> Option<Witness> {
    let id = fs::read_to_string(server.folder.join(machine::DATA).join(ID_FILE)).ok()?;
    Some(Witness {
        id: id.parse().ok()?,
        address: server.address.to_string(),
    })
}

/// After the first time, who they are is up to the admins.
pub fn name_once(
    layout: &Layout,
    operator: &mut Operator,
    status: &Status,
    deadline: Instant,
) -> Result<()> {
    let servers = Vec::from_iter(layout.servers.iter().filter(|it| it.role == "witness"));
    if servers.is_empty() || status.view.policy.custody.witnesses.edition.count > 0 {
        return Ok(());
    }
    loop {
        if let Some(witnesses) = servers.iter().map(|it| running_at(it)).collect() {
            return Command::Set { witnesses }.run(operator).map(drop);
        }
        let logs = layout.logs.display();
        ensure!(
            Instant::now() < deadline,
            "the witnesses did not start; their logs are in {logs}"
        );
        thread::sleep(PAUSE);
    }
}
