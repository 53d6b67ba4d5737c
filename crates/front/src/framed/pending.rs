//! The requests of one connection or datagram that wait. Most datagrams have none, and allocate nothing for them.

use std::{
    pin::Pin,
    task::{Context, Poll},
};

use futures_util::{Stream, StreamExt as _, future::BoxFuture, stream::FuturesUnordered};

pub struct Pending<'a, T>(Option<FuturesUnordered<BoxFuture<'a, T>>>);

impl<'a, T> Pending<'a, T> {
    pub const NONE: Self = Self(None);

    pub fn is_empty(&self) -> bool {
        self.0.as_ref().is_none_or(FuturesUnordered::is_empty)
    }

    pub fn push(&mut self, request: BoxFuture<'a, T>) {
        self.0.get_or_insert_default().push(request);
    }
}

impl<T> Stream for Pending<'_, T> {
    type Item = T;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<T>> {
        (self.0.as_mut()).map_or(Poll::Ready(None), |all| all.poll_next_unpin(cx))
    }
}
