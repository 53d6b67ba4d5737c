//! A client's use of the threads for slow arithmetic.

use kedge_core::{
    error::{Code, Error},
    named::{KeyChange, KeyImport, Material},
    query::{Found, Query},
};

use super::Client;
use crate::call::Call;

impl Client {
    pub(super) async fn compute<T: Send + 'static>(
        &self,
        jobs: Vec<impl FnOnce() -> T + Send + 'static>,
        call: Call,
    ) -> Result<Vec<T>, Error> {
        let (threads, account) = (self.lane.service.slow.clone(), self.app.account.clone());
        self.app
            .batches
            .apart(threads.run(account, jobs, call))
            .await
    }

    pub(super) async fn check_import(&self, import: &KeyImport, call: Call) -> Result<(), Error> {
        if !import.kind().is_generated() {
            return import.check();
        }
        let import = import.clone();
        (self.compute(vec![move || import.check()], call).await?)
            .into_iter()
            .collect()
    }

    /// The version that this change adds, if it is of a kind that would take the sequencer too long.
    pub(super) async fn generate(
        &self,
        name: &str,
        change: KeyChange,
        call: Call,
    ) -> Result<Option<Material>, Error> {
        let kind = match change {
            KeyChange::Create(kind) => kind,
            // It is part of a write, so it costs no read. Any right over a key allows it.
            KeyChange::Rotate => match self
                .query(&Query::KeyState(name.into()), 0, call, None)
                .await
            {
                Ok(Found::Key(info)) => info.state.kind,
                Err(error) if error.code != Code::NotFound => return Err(error),
                // This may be the repeat of a write that was done.
                _ => return Ok(None),
            },
            _ => return Ok(None),
        };
        let job = move || Material::generate(kind);
        let (threads, account) = (self.lane.service.slow.clone(), self.app.account.clone());
        match (kind.is_generated(), kind.is_rsa()) {
            (false, _) => Ok(None),
            (true, false) => Ok(self.compute(vec![job], call).await?.pop().flatten()),
            (true, true) => {
                self.app
                    .batches
                    .apart(threads.generate(account, job, call))
                    .await
            }
        }
    }
}
