//! Times and lengths of time as text. The libraries' own functions panic or drop a time zone on some input, so
//! `clippy.toml` forbids them everywhere else.
#![allow(clippy::disallowed_methods)]

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use time::{
    OffsetDateTime,
    format_description::well_known::{Rfc2822, Rfc3339},
};

/// A thousand years, which can be added to any clock, doubled, and counted in milliseconds.
const LONGEST: Duration = Duration::from_secs(1000 * 31_557_600);
/// The end of the year 9999, after which RFC 3339 has no times.
const LATEST: Duration = Duration::from_secs(253_402_300_799);

/// A length of time, such as `7d` or `1h 30m`.
pub fn parse_duration(text: &str) -> Result<Duration, String> {
    let (mut rest, mut sum) = (text.trim(), Duration::ZERO);
    loop {
        let unit = rest.find(char::is_alphabetic).unwrap_or(rest.len());
        let next = rest[unit..].find(|it: char| it.is_ascii_digit());
        let (term, later) = rest.split_at(next.map_or(rest.len(), |it| unit + it));
        // † The library gets one number at a time, since its own sum can panic.
        let length = humantime::parse_duration(term).map_err(|why| why.to_string())?;
        (rest, sum) = (later, sum.saturating_add(length));
        if sum > LONGEST {
            return Err("that is too long: a length of time is at most 1000 years".into());
        } else if rest.is_empty() {
            return Ok(sum);
        }
    }
}

/// The same, in whole seconds.
pub fn parse_seconds(text: &str) -> Result<u32, String> {
    let seconds = (parse_duration(text).ok()).filter(|it| it.subsec_nanos() == 0);
    (seconds.and_then(|it| it.as_secs().try_into().ok())).ok_or_else(|| {
        "give a time in whole seconds and under a century, such as 90s, 12h or 7d".into()
    })
}

/// The reverse, in the largest unit that divides it.
pub fn spell_seconds(seconds: u32) -> String {
    let units = [(86_400, 'd'), (3600, 'h'), (60, 'm')].into_iter();
    let mut units = units.filter(|(size, _)| seconds > 0 && seconds.is_multiple_of(*size));
    let (size, unit) = units.next().unwrap_or((1, 's'));
    format!("{}{unit}", seconds / size)
}

/// A time of RFC 3339, with `Z` or an offset, and not before 1970.
pub fn parse_time(text: &str) -> Result<SystemTime, String> {
    let time = OffsetDateTime::parse(text.trim(), &Rfc3339).ok();
    time.and_then(since_1970).ok_or_else(|| {
        "give a time such as 2030-01-31T14:05:00Z or 2030-01-31T23:05:00+09:00".into()
    })
}

/// The same, but a time that names no zone is in UTC.
pub fn parse_time_or_utc(text: &str) -> Result<SystemTime, String> {
    parse_time(text).or_else(|_| parse_time(&format!("{}Z", text.trim())))
}

/// A header's date. RFC 9110 encourages reading the dates of e-mail too. `date -R` and the formatters of Python and Java
/// write them, and Go's calls the zone `UTC`.
pub fn parse_date(text: &str) -> Option<SystemTime> {
    let text = &text.replace(" UTC", " GMT");
    let of_mail = || since_1970(OffsetDateTime::parse(text, &Rfc2822).ok()?);
    let of_http = httpdate::parse_http_date(text).ok();
    of_http.or_else(of_mail).or_else(|| parse_time(text).ok())
}

/// RFC 3339, to the second.
pub fn spell_time(since_1970: Duration) -> String {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + since_1970.min(LATEST)).to_string()
}

fn since_1970(time: OffsetDateTime) -> Option<SystemTime> {
    Some(time.into()).filter(|it| *it >= UNIX_EPOCH)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn no_length_of_time_overflows() {
        for text in [
            "18446744073709551615s 1000000000ns",
            "18446744073709551615s 500ms 500ms",
            "1 844 674 407 370 955 161 5s1000ms",
            "584542046090y 19764015s 1000ms",
            "18446744073709551615.5s 0.5s",
            "1000y 1ns",
        ] {
            assert!(parse_duration(text).unwrap_err().contains("too long"));
        }
        assert_eq!(parse_duration("1000y"), Ok(LONGEST));
        assert_eq!(spell_time(Duration::MAX), "9999-12-31T23:59:59Z");
    }

    proptest! {
        #[test]
        fn a_usual_length_is_read_as_the_library_reads_it(
            text in "( ?[1-9][0-9]?(\\.5)? ?(ns|µs|ms|s|m|h|days|w|M|x|-)){0,4}",
        ) {
            prop_assert_eq!(parse_duration(&text).ok(), humantime::parse_duration(&text).ok());
        }
    }

    #[test]
    fn an_offset_is_applied_or_refused() {
        let spelt = |it: SystemTime| spell_time(it.duration_since(UNIX_EPOCH).unwrap());
        for text in [
            "2030-01-31T14:05:00Z",
            "2030-01-31 14:05:00.832",
            " 2030-01-31T14:05:00\r",
            "2030-01-31T23:05:00.832+09:00",
            "2030-01-31T23:05:00+09:00",
            "2030-01-31T08:35:00.1-05:30",
        ] {
            let time = parse_time_or_utc(text).map(spelt);
            assert_eq!(time.as_deref(), Ok("2030-01-31T14:05:00Z"), "{text}");
        }
        for text in [
            "2030-01-31T23:05:00.832+0900",
            "2030-01-31T23:05:00.832+09",
            "2030-01-31T23:05:00.8+abcde",
            "2030-01-31T23:05:00 JST",
            "1970-01-01T00:00:00+00:01",
        ] {
            assert!(parse_time_or_utc(text).is_err(), "{text}");
        }
        assert!(parse_time("2030-01-31T14:05:00").is_err());
        assert!(parse_time("9999-12-31T23:59:59-23:59").is_ok());
    }
}
