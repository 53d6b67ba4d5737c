//! What every operation needs to know of its request, besides the input.

use hyper::http::request::Parts;

use super::{arn::Scope, signature::Signature};
use crate::{backend::Backend, repeats::invocation};

pub(super) struct Call<'a> {
    pub backend: &'a Backend,
    pub scope: Scope,
    head: &'a Parts,
    body: &'a [u8],
}

impl<'a> Call<'a> {
    pub fn new(
        backend: &'a Backend,
        head: &'a Parts,
        body: &'a [u8],
        signature: Option<Signature<'_>>,
    ) -> Self {
        let mut scope = Scope::default();
        if let Some(Signature {
            region, access_key, ..
        }) = signature
        {
            scope.region = region.into();
            if access_key.len() == 12 && access_key.bytes().all(|it| it.is_ascii_digit()) {
                scope.account = access_key.into();
            }
        }
        Self {
            backend,
            scope,
            head,
            body,
        }
    }

    /// The same for each retry of one call, if the SDK marks those. Otherwise it is random.
    pub fn identity(&self) -> u128 {
        let Some(id) = invocation(self.head) else {
            return rand::random();
        };
        let hash = blake3::keyed_hash(blake3::hash(id).as_bytes(), self.body);
        u128::from_be_bytes(*hash.as_bytes().first_chunk().expect("it has 32 bytes"))
    }

    /// Whether the SDK marks its retries, and does not call this its first attempt.
    pub fn may_be_a_retry(&self) -> bool {
        let attempt = self.head.headers.get("amz-sdk-request");
        let mut fields = attempt
            .and_then(|it| it.to_str().ok())
            .unwrap_or_default()
            .split(';');
        invocation(self.head).is_some() && !fields.any(|it| it.trim() == "attempt=1")
    }
}
