//! Clients for tests: each call blocks until it has an answer or an error.

use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use kedge_client::{Client, Condition, Error, Listed, Secret, Which, Written};
use tokio::runtime::Handle;

use super::{Cluster, Id, PROBE_APP};
use crate::{
    caller::{Caller, Plain, Protocol},
    instance::Instance,
};

/// An app's instance. To revoke just this one, its name is `i0`.
#[derive(Clone)]
pub struct App {
    pub name: String,
    pub instance: Instance,
}

#[derive(Clone)]
pub struct Blocking {
    pub caller: Caller,
    runtime: Handle,
}

impl Cluster {
    /// Creates the app if it is new, and an instance of it in the first region.
    pub fn app(&self, name: &str) -> Result<App> {
        self.operator.create_apps(&[name.into()])?;
        Ok(App {
            name: name.into(),
            instance: self.instance(name, 0, 0)?,
        })
    }

    /// A client that uses the library, with its leases, retries and fail-over.
    pub fn library(&self, app: &App) -> Result<Blocking> {
        let _runtime = self.runtime.enter();
        let client = Client::new(self.access.library(&app.instance)?);
        Ok(self.blocking(Caller::Library(client)))
    }

    /// A plain HTTP client that asks this node and no other, once for each call.
    pub fn plain(&self, app: &App, node: Id) -> Result<Blocking> {
        Ok(self.blocking(self.pinned(&app.instance, node)?.into()))
    }

    /// Like [`Self::plain`], but it sends `Kedge-Time`.
    pub fn stamping(&self, app: &App, node: Id) -> Result<Blocking> {
        let mut plain = self.pinned(&app.instance, node)?;
        plain.stamps = true;
        Ok(self.blocking(plain.into()))
    }

    /// Runs a future, for what [`Blocking`] lacks.
    pub fn block_on<T>(&self, future: impl Future<Output = T>) -> T {
        self.runtime.block_on(future)
    }

    /// The app's instance `iNUMBER`, in the region at this position.
    pub fn instance(&self, app: &str, number: u32, region: usize) -> Result<Instance> {
        self.access
            .instance(app, number, (region, &self.spec.regions[region]))
    }

    /// The lab's own client of one node, beside that node.
    pub(super) fn probe(&self, node: Id) -> Result<Plain> {
        self.pinned(&self.instance(PROBE_APP, 0, self[node].region)?, node)
    }

    pub(crate) fn pinned(&self, instance: &Instance, node: Id) -> Result<Plain> {
        self.access.plain(
            instance,
            Arc::new([self.key_node(node)?.clone()]),
            Protocol::Http1,
        )
    }

    /// For a client that a test has set up itself.
    pub fn blocking(&self, caller: Caller) -> Blocking {
        Blocking {
            caller,
            runtime: self.runtime.handle().clone(),
        }
    }
}

impl Blocking {
    pub fn derive(&self, path: &str, context: &str) -> Result<Vec<u8>, Error> {
        Ok(self
            .runtime
            .block_on(self.caller.derive(path, context))?
            .bytes)
    }

    pub fn get(&self, name: &str) -> Result<Secret, Error> {
        self.runtime.block_on(self.caller.get(name, Which::Current))
    }

    pub fn put(&self, name: &str, value: impl Into<Bytes>) -> Result<Written, Error> {
        self.put_if(name, value, Condition::Always)
    }

    pub fn put_if(
        &self,
        name: &str,
        value: impl Into<Bytes>,
        condition: Condition,
    ) -> Result<Written, Error> {
        self.runtime
            .block_on(self.caller.put(name, value.into(), condition))
    }

    pub fn delete(&self, name: &str) -> Result<Written, Error> {
        self.runtime
            .block_on(self.caller.delete(name, Condition::Always))
    }

    /// Every page.
    pub fn list(&self, prefix: &str) -> Result<Vec<Listed>, Error> {
        self.runtime.block_on(self.caller.list_all(prefix))
    }
}
