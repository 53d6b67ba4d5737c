//! A replica's ruling on a keeper's file. The log judges it again, since hosts can hold it back.

use kedge_core::{
    error::{Code, Error},
    format::Format,
    login::Publication,
    policy::{CaName, Caller, ClientCa, CopyDates, Named},
};
use kedge_registry::overlap;

use super::{Facts, anchors};

/// A keeper's clock that is further ahead would bar its later files.
const MAX_LEAD_MS: u64 = 300_000;

pub(super) enum Finding {
    /// With a publication if the log has yet to learn who certified the keeper, or that it has said so.
    Listed(Option<Box<Publication>>),
    New(Box<Publication>),
}

/// The dates are as in [`Wish::Publish`](kedge_core::login::Wish::Publish).
pub(super) fn judge(
    mut keeper: Caller,
    name: &CaName,
    file: &str,
    (as_of_ms, copy, is_repeat): (u64, Option<CopyDates>, bool),
    facts: Facts<'_>,
) -> Result<Finding, Error> {
    let Facts { view, time_ms, .. } = facts;
    let forbid = |why: String| Error::new(Code::Forbidden, why);
    let invalid = |why: &str| Error::new(Code::Invalid, why);
    let found = view.policy.ca_named(name);
    let (ca, listed, named) = (found.and_then(|it| Some((it.0, it.1, it.1.named.as_ref()?))))
        .ok_or_else(|| forbid(format!("no trusted CA named {name} has a --keeper")))?;
    (view.policy.check_keeper(listed, &keeper))
        .map_err(|why| forbid(format!("CA {name} takes no keys from this client: {why}")))?;
    let anchors = match named.tokens {
        Some(_) => anchors::of_issuer(file),
        None => anchors::of_bundle(file),
    };
    let anchors = anchors.map_err(|why| invalid(&format!("cannot use this file: {why:#}")))?;
    let (anchors, binds) = (anchors.anchors, view.format >= Format::V8);
    keeper.chain.forward(view.format);
    let is_ahead = as_of_ms > time_ms + MAX_LEAD_MS;
    let untold = CopyDates {
        current_ms: as_of_ms,
        changed_ms: 0,
    };
    let dates = copy.unwrap_or(untold).as_of(as_of_ms);
    let copy = if binds { dates } else { CopyDates::default() };
    let heard = named.still(facts.keepers_heard.get(&ca));
    let publication = Publication {
        keeper,
        ca,
        anchors: anchors.clone(),
        as_of_ms,
        copy,
    };
    if anchors == named.anchors {
        let is_noted = heard.is_some_and(|it| is_repeat || it.as_of_ms >= as_of_ms);
        let is_news = binds && !is_ahead && (named.awaits_keeper() || !is_noted);
        return Ok(Finding::Listed(is_news.then(|| publication.into())));
    }
    if is_ahead {
        return Err(invalid(
            "this machine's clock is wrong, or the cluster's time",
        ));
    }
    if !named.is_older_than(as_of_ms, copy, heard) {
        return Err(invalid(
            "later keys have been listed: this copy is old, or a clock is wrong. If it is right, `touch` it at its source",
        ));
    }
    let mut published = ClientCa::clone(listed);
    published.named = Some(Box::new(Named {
        anchors,
        ..Named::clone(named)
    }));
    overlap::check_revives_none(&view.policy, &published).map_err(|it| invalid(&it))?;
    overlap::check_gains_none(&view.policy, &published).map_err(|it| invalid(&it))?;
    Ok(Finding::New(publication.into()))
}
