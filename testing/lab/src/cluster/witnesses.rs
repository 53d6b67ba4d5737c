//! A cluster's witnesses, each on a host of its own.

use std::fs;

use anyhow::Result;
use kedge_core::witnesses::COUNT;
use kedge_server::witness::ID_FILE;

use super::{Cluster, Id, site};
use crate::{layout::Site, wait};

impl Cluster {
    /// Starts them in the regions in turn, and returns once the admins have named them.
    pub fn add_witnesses(&mut self) -> Result<Vec<Id>> {
        let (mut ids, mut names) = (Vec::new(), Vec::new());
        for number in 0..COUNT {
            let id = Id::Witness(number);
            let site = site(&self.spec, self.subnet()?, number, self.servers.len())?;
            self.operator.make_witness(number, &site)?;
            self.host(vec![self.place(id, "witness", &site, None)?])?;
            self[id].start()?;
            names.push(self.witness_name(id, &site)?);
            ids.push(id);
        }
        self.operator.name_witnesses(&names)?;
        Ok(ids)
    }

    /// What admins call a witness that has been started on this machine.
    pub fn witness_name(&self, id: Id, site: &Site) -> Result<String> {
        let read = || Ok(fs::read_to_string(self[id].data().join(ID_FILE))?);
        let name = wait::for_ok(&format!("{id} has written its id"), read)?;
        Ok(format!("{}@{}", name.trim(), site.address))
    }
}
