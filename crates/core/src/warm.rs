//! Fetching a batch's memory ahead of the work on it.
//!
//! A request follows a dozen pointers, and each is a wait for memory if another core wrote there or nobody has looked
//! lately. A loop that only loads has many such waits under way at once. See journal/waits-for-memory.md.

use std::hint::black_box;

use crate::policy::Caller;

/// `load` should follow one pointer at most, and not branch on what it finds.
pub fn each<T, Loaded>(items: impl IntoIterator<Item = T>, load: impl Fn(T) -> Loaded) {
    items.into_iter().for_each(|item| _ = black_box(load(item)));
}

/// All that authorizing them reads.
pub fn callers<'a>(callers: impl Iterator<Item = &'a Caller> + Clone) {
    each(callers.clone(), |it| {
        let chain = &it.chain;
        let names = (it.app.as_str().len(), it.instance.len());
        (
            names,
            it.ca,
            it.secret,
            chain.issuers.len(),
            chain.certifier,
        )
    });
    each(callers, |it| {
        [it.app.as_str(), &it.instance].map(|name| name.bytes().next())
    });
}
