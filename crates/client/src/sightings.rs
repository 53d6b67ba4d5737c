//! What answers show of secrets' versions, for a cache that must never fall behind them.

use kedge_core::{
    frames::Listed,
    query::{Found, Query, Selection},
};

use crate::{
    Code, Error,
    driver::{Answer, Observer, Operation, Sighting},
};

/// The secrets that it asks about.
pub(crate) fn subject(operation: &Operation) -> Selection {
    let under = |prefix: &str, after: Option<&str>| Selection {
        after: after.map(String::from),
        ..Selection::prefix(prefix)
    };
    match operation {
        Operation::Get { name, .. } => Selection::names([&**name]),
        Operation::List { prefix, after, .. } => under(prefix, after.as_deref()),
        Operation::Query(query) => match &**query {
            Query::History { name, .. } => Selection::names([name]),
            Query::Names { prefix, after } => under(prefix, after.as_deref()),
            Query::Secrets(selection) => selection.clone(),
            _ => Selection::default(),
        },
        _ => Selection::default(),
    }
}

pub(crate) fn report(observer: &Observer, asked: &Selection, answer: &Result<Answer, Error>) {
    let one = |version: Option<u64>| {
        for name in &asked.names {
            observer(version.map_or(Sighting::Gone(name), |it| Sighting::Reached(name, it)));
        }
    };
    let page = |shown: Vec<(&str, u64)>, next: &Option<String>| {
        shown
            .iter()
            .for_each(|it| observer(Sighting::Reached(it.0, it.1)));
        let is_left_out = |name: &str| {
            asked.prefixes.iter().any(|it| name.starts_with(it))
                && asked.after.as_deref() < Some(name)
                && next.as_deref().is_none_or(|last| name <= last)
                && shown.binary_search_by_key(&name, |it| it.0).is_err()
        };
        if !asked.prefixes.is_empty() {
            observer(Sighting::AllGone(&is_left_out));
        }
    };
    let listing =
        |all: &[Listed], next| page(all.iter().map(|it| (&*it.name, it.version)).collect(), next);
    match answer {
        Err(error) if error.code == Code::NotFound => one(None),
        Ok(Answer::Secret(secret)) => one(Some(secret.version)),
        Ok(Answer::Listing(it)) => listing(&it.secrets, &it.next),
        Ok(Answer::Found(found)) => match &**found {
            Found::History(history) => one(history.as_ref().map(|it| it.version)),
            Found::Names(it) => listing(&it.secrets, &it.next),
            Found::Secrets(read) => {
                page(
                    read.secrets
                        .iter()
                        .map(|it| (&*it.name, it.version))
                        .collect(),
                    &read.next,
                );
                read.missing
                    .iter()
                    .for_each(|it| observer(Sighting::Gone(it)));
            }
            _ => {}
        },
        _ => {}
    }
}
