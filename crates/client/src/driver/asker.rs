//! What a handle adds to each of its requests.

use std::sync::{Arc, OnceLock};

use tokio::time::Instant;

use crate::{Code, Error, Reason, RequestId};

#[derive(Clone, Default)]
pub(crate) struct Asker {
    /// The Unix time that its author told, if that was another program.
    pub date_ms: Option<u64>,
    pub request_id: Option<RequestId>,
    /// Whether its author still waits, if that is another program.
    pub is_awaited: Option<Arc<dyn Fn() -> bool + Send + Sync>>,
    /// A hash of what that program asked for.
    pub call: Option<[u8; 16]>,
    /// For one write that may be sent under several ids. It is set once that has been overtaken.
    pub series: Option<Arc<OnceLock<u64>>>,
    /// For requests that share one time-out.
    pub began: Option<Instant>,
    /// For requests that must all be one app's. The first answer sets it.
    pub app: Option<Arc<OnceLock<Arc<str>>>>,
}

impl Asker {
    pub fn app(&self) -> Option<&str> {
        self.app.as_ref()?.get().map(|it| &**it)
    }

    /// Unless it has one already.
    pub fn settle_on(&self, app: Option<&Arc<str>>) {
        if let (Some(only), Some(app)) = (&self.app, app) {
            only.get_or_init(|| app.clone());
        }
    }

    pub fn may_be(&self, app: Option<&str>) -> bool {
        self.app().zip(app).is_none_or(|(meant, app)| meant == app)
    }
}

pub(super) fn another_app() -> Error {
    let why = "this client has become another app meanwhile; start again";
    let error = kedge_core::error::Error::new(Code::Forbidden, why);
    error.because(Reason::Reconnect).into()
}
