//! A cluster's witnesses, each on a host of its own.

use std::fs;

use anyhow::Result;
use kedge_core::witnesses::COUNT;
use kedge_server::witness::ID_FILE;

use super::{Cluster, Id, site};
use crate::wait;

impl Cluster {
    /// Starts them in the regions in turn, and returns once the admins have named them.
    pub fn add_witnesses(&mut self) -> Result<Vec<Id>> {
        let (mut ids, mut names) = (Vec::new(), Vec::new());
        for number in 0..COUNT {
            let id = Id::Witness(number);
            let site = site(&self.spec, self.subnet()?, number, self.servers.len())?;
            let place = self.place(id, "witness", &site, None)?;
            let folder = place.folder.to_string_lossy();
            (self.operator).run(&[
                "witness",
                "new",
                "--address",
                &site.address,
                "--out",
                &folder,
            ])?;
            self.host(vec![place])?;
            self[id].start()?;
            let read = || Ok(fs::read_to_string(self[id].data().join(ID_FILE))?);
            let name = wait::for_ok(&format!("{id} has written its id"), read)?;
            names.push(format!("{}@{}", name.trim(), site.address));
            ids.push(id);
        }
        let names = names.iter().map(String::as_str);
        (self.operator).run(&Vec::from_iter(["witness", "set"].into_iter().chain(names)))?;
        Ok(ids)
    }
}
