//! The audit records of forbidden requests. Each names what was asked for.

use std::sync::atomic::Ordering::Relaxed;

use kedge_audit::Event;
use kedge_core::{
    audit::Verb,
    derive::DeriveRequest,
    error::{Code, Error},
    limits::MAX_PATH_BYTES,
    policy::Right,
    query::Query,
};

use super::{Client, Request};
use crate::{account::Rate, trace};

// So that a new kind of request does not compile until it has a record.
#[deny(
    clippy::wildcard_enum_match_arm,
    clippy::match_wildcard_for_single_variants
)]
impl Client {
    pub(super) fn record_denial(&self, request: &Request<'_>, error: &Error) {
        // † Every denial passes here, whichever check made it.
        if error.code != Code::Forbidden {
            return;
        }
        self.was_denied.store(true, Relaxed);
        match request {
            Request::Ping | Request::Status => self.denied("status", "", error),
            Request::Lease(_) => self.denied("lease", "", error),
            Request::Derive(asked @ [_]) | Request::DeriveEach(asked) => {
                for (place, it) in asked.iter().enumerate() {
                    trace::single_out(place, || self.denied("derive", it.path, error));
                }
            }
            Request::Derive(batch) => self.denied("batch", self.first_denied(batch), error),
            Request::Get { name, .. } => self.denied_get(name),
            Request::List { prefix, .. } => self.denied("list", prefix, error),
            Request::Query(query) => self.denied_query(query, error),
            Request::UnreadUses { .. } => self.denied("use", "", error),
            // A batch has no names until its body is read.
            Request::Write(Some(unsent)) if Verb::each(&unsent.write).next().is_none() => {
                self.denied("write", "", error)
            }
            Request::Write(Some(unsent)) => {
                for (verb, name) in Verb::each(&unsent.write) {
                    self.record(Event::of_write(verb, name, Err(error.code)));
                }
            }
            // `Rounds` records every write that was sent on, since its client may leave before the outcome.
            Request::Write(None) => {}
            Request::Watch { prefix, .. } => self.denied("watch", prefix, error),
            Request::Changes(watch) => self.denied("watch", watch.prefix(), error),
        }
    }

    fn denied_query(&self, query: &Query, error: &Error) {
        match query {
            Query::History { name, .. } => self.denied_get(name),
            Query::Names { prefix, .. } | Query::Binned { prefix, .. } => {
                self.denied("list", prefix, error)
            }
            Query::Settings => self.denied("settings", "", error),
            Query::Secrets(asked) | Query::Batched(asked, _) | Query::Changed(asked, _) => {
                match asked.names.len() + asked.prefixes.len() {
                    0 => self.denied("read", "", error),
                    // A record costs a read, as it does when the request is allowed.
                    records => self.payer().account.owe(Rate::Reads, records - 1),
                }
                let is_denied = |it| self.gate().allow(&self.caller, Right::Read, it).is_err();
                // One name fails the whole read, but the others are not forbidden for that.
                let is_told = asked.names.iter().any(|it| is_denied(it));
                let names = asked.names.iter().filter(|it| !is_told || is_denied(it));
                names.for_each(|name| self.denied_get(name));
                asked
                    .prefixes
                    .iter()
                    .for_each(|it| self.denied("read", it, error));
            }
            Query::Key(name) | Query::KeyState(name) | Query::KeyLabels(name) => {
                self.denied("key_describe", name, error)
            }
            Query::Keys { prefix, .. }
            | Query::Aliases { prefix, .. }
            | Query::DoomedKeys { prefix, .. } => self.denied("key_list", prefix, error),
            Query::Use(asked) if asked.uses.is_empty() => self.denied("use", "", error),
            Query::Use(asked) => {
                self.record_uses(&asked.uses, 0, std::iter::repeat(Err(error.code)))
            }
            Query::Timeline(period) => self.denied("watch", &period.prefix, error),
        }
    }

    fn first_denied<'a>(&self, batch: &[DeriveRequest<'a>]) -> &'a str {
        let is_denied = |path: &&str| {
            self.gate()
                .allow(&self.caller, Right::Derive, path)
                .is_err()
        };
        batch
            .iter()
            .map(|it| it.path)
            .find(is_denied)
            .unwrap_or_default()
    }

    fn denied_get(&self, name: &str) {
        let version = Err(Code::Forbidden);
        self.record(Event::Get { name, version });
    }

    pub(super) fn denied(&self, request: &str, name: &str, Error { message: why, .. }: &Error) {
        // A path may be refused before its length is checked, and must not fill the trail.
        let name = &name[..name.floor_char_boundary(MAX_PATH_BYTES)];
        self.record(Event::Denied { request, why, name });
    }
}
