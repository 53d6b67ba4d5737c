//! What answers show of secrets' versions, for a cache that must never fall behind them.

use kedge_core::query::{Found, Query};

use crate::{
    Code, Error,
    driver::{Answer, Observer, Operation},
};

/// The secret whose answer will not name it.
pub(crate) fn subject(operation: &Operation) -> Option<Box<str>> {
    match operation {
        Operation::Get { name, .. } => Some(name.clone()),
        Operation::Query(query) if let Query::History { name, .. } = &**query => {
            Some(name[..].into())
        }
        _ => None,
    }
}

pub(crate) fn report(observer: &Observer, subject: Option<&str>, answer: &Result<Answer, Error>) {
    match (answer, subject) {
        (Err(error), Some(name)) if error.code == Code::NotFound => observer(name, None),
        (Ok(Answer::Secret(secret)), Some(name)) => observer(name, Some(secret.version)),
        (Ok(Answer::Listing(page)), _) => page
            .secrets
            .iter()
            .for_each(|it| observer(&it.name, Some(it.version))),
        (Ok(Answer::Found(found)), _) => match (&**found, subject) {
            (Found::History(history), Some(name)) => {
                observer(name, history.as_ref().map(|it| it.version))
            }
            (Found::Names(page), _) => page
                .secrets
                .iter()
                .for_each(|it| observer(&it.name, Some(it.version))),
            (Found::Secrets(page), _) => {
                page.secrets
                    .iter()
                    .for_each(|it| observer(&it.name, Some(it.version)));
                page.missing.iter().for_each(|name| observer(name, None));
            }
            _ => {}
        },
        _ => {}
    }
}
