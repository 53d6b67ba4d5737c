//! The `Kedge-Time` header, by which a plain client's derives need no confirm of their own, and a request's `Date`.

use hyper::{HeaderMap, header::DATE};
use kedge_core::{clock, error::Error};

use crate::invalid;

pub const HEADER: &str = "kedge-time";

/// The request's `Date`, or else its `Kedge-Time`.
pub fn date_ms(headers: &HeaderMap) -> Result<Option<u64>, Error> {
    let (stamp, mut dates) = (of(headers)?, headers.get_all(DATE).iter());
    let date = dates.next().map(|it| parse_date(it.to_str().ok()?));
    let seconds = match (date, dates.next()) {
        (None, _) => stamp,
        (Some(date @ Some(_)), None) => date,
        // To ignore it would silently cost its sender the veto.
        _ => {
            return Err(invalid(
                "`Date` is one date with its time zone, such as `Fri, 15 Jan 2027 08:00:00 GMT`",
            ));
        }
    };
    Ok(seconds.map(|it| 1000 * u64::from(it)))
}

fn parse_date(text: &str) -> Option<u32> {
    let time = clock::parse_date(text)?;
    let since_1970 = time.duration_since(std::time::UNIX_EPOCH).ok()?;
    since_1970.as_secs().try_into().ok()
}

pub fn of(headers: &HeaderMap) -> Result<Option<u32>, Error> {
    let mut stamps = headers.get_all(HEADER).iter();
    match (stamps.next().map(|it| parse(it.as_bytes())), stamps.next()) {
        (None, _) => Ok(None),
        (Some(Some(stamp)), None) => Ok(Some(stamp)),
        _ => Err(invalid(
            "Kedge-Time is one Unix time in whole seconds, such as 1800000000",
        )),
    }
}

pub(crate) fn parse(value: &[u8]) -> Option<u32> {
    str::from_utf8(value.trim_ascii()).ok()?.parse().ok()
}

/// For two requests that are answered as one.
pub fn of_both(one: Option<u32>, other: Option<u32>) -> Option<u32> {
    // † A lease must cover each of them.
    Some(one?.max(other?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requests_together_are_as_late_as_the_last_and_unstamped_if_one_is() {
        let pairs = [(Some(1), Some(9)), (Some(9), Some(1)), (Some(1), None)];
        assert_eq!(pairs.map(|(a, b)| of_both(a, b)), [Some(9), Some(9), None]);
    }
}
