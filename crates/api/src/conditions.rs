//! `If-Match` and `If-None-Match`, as RFC 9110 defines them. A version's entity tag is its
//! decimal digits in quotes. Any other well-formed tag is allowed, and matches nothing.

use hyper::{
    HeaderMap,
    header::{HeaderName, IF_MATCH, IF_NONE_MATCH},
};
use kedge_core::{
    error::Error,
    limits,
    write::{Condition, Outcome},
};

use super::{invalid, target::whole_number};

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Preconditions {
    if_match: Option<Tags>,
    if_none_match: Option<Tags>,
}

/// What a read answers, once its preconditions allow it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    Send,
    NotModified,
}

#[derive(Debug, Clone, PartialEq, Eq)]
enum Tags {
    Any,
    Versions(Vec<u64>),
}

impl Preconditions {
    pub fn parse(headers: &HeaderMap) -> Result<Self, Error> {
        Ok(Self {
            if_match: Tags::parse(headers, IF_MATCH)?,
            if_none_match: Tags::parse(headers, IF_NONE_MATCH)?,
        })
    }

    pub fn for_read(&self, version: u64) -> Result<Verdict, Error> {
        let matches = |tags: &Option<Tags>| tags.as_ref().map(|tags| tags.matches(version));
        if matches(&self.if_match) == Some(false) {
            let current = Some(version);
            Outcome::VersionMismatch { current }.into_result()?;
        }
        Ok(match matches(&self.if_none_match) {
            Some(true) => Verdict::NotModified,
            _ => Verdict::Send,
        })
    }

    pub fn for_write(&self) -> Result<Condition, Error> {
        Ok(match (&self.if_match, &self.if_none_match) {
            (None, None) => Condition::Always,
            (Some(Tags::Any), None) => Condition::Present,
            (None, Some(Tags::Any)) => Condition::Absent,
            (Some(Tags::Versions(versions)), None) => match versions[..] {
                [version] => Condition::Version(version),
                _ => Condition::OneOf(padded(versions)?),
            },
            (None, Some(Tags::Versions(versions))) => Condition::NoneOf(padded(versions)?),
            (Some(_), Some(_)) => {
                return Err(invalid("a write takes If-Match or If-None-Match, not both"));
            }
        })
    }
}

fn padded<const N: usize>(versions: &[u64]) -> Result<[u64; N], Error> {
    let mut padded = [0; N];
    let places = padded.get_mut(..versions.len());
    places
        .ok_or_else(|| invalid(format!("a write's condition lists at most {N} versions")))?
        .copy_from_slice(versions);
    Ok(padded)
}

impl Tags {
    fn parse(headers: &HeaderMap, name: HeaderName) -> Result<Option<Self>, Error> {
        let lines = headers.get_all(&name).iter();
        let lines: Vec<_> = lines.map(|line| line.as_bytes()).collect();
        if lines.is_empty() {
            return Ok(None);
        }
        // If-Match compares strongly, so there a weak tag matches nothing.
        let tags = Self::parse_list(&lines.join(&b','), name == IF_NONE_MATCH);
        let malformed = || format!("{name} takes * or versions in double quotes, such as \"7\"");
        tags.map(Some).ok_or_else(|| invalid(malformed()))
    }

    fn parse_list(list: &[u8], weak_matches: bool) -> Option<Self> {
        let mut rest = list.trim_ascii();
        if rest == b"*" {
            return Some(Self::Any);
        }
        let (mut versions, mut any_tag) = (Vec::new(), false);
        while !rest.is_empty() {
            if let Some(after) = rest.strip_prefix(b",") {
                rest = after.trim_ascii_start();
                continue;
            }
            let weak = rest.strip_prefix(b"W/");
            let quoted = weak.unwrap_or(rest).strip_prefix(b"\"")?;
            let (tag, after) = quoted.split_at(quoted.iter().position(|&byte| byte == b'"')?);
            rest = after[1..].trim_ascii_start();
            if tag.iter().any(u8::is_ascii_whitespace) || rest.first().is_some_and(|&b| b != b',') {
                return None;
            }
            any_tag = true;
            if (weak.is_none() || weak_matches) && !tag.starts_with(b"0") {
                versions.extend(str::from_utf8(tag).ok().and_then(whole_number::<u64>));
            }
        }
        any_tag.then_some(Self::Versions(versions))
    }

    fn matches(&self, version: u64) -> bool {
        match self {
            Self::Any => true,
            Self::Versions(versions) => versions.contains(&version),
        }
    }
}

pub(crate) fn idempotency_key(headers: &HeaderMap) -> Result<Option<String>, Error> {
    let key = single_header(headers, "Idempotency-Key")?;
    key.as_deref()
        .map_or(Ok(()), limits::check_idempotency_key)?;
    Ok(key)
}

pub(crate) fn single_header(headers: &HeaderMap, name: &str) -> Result<Option<String>, Error> {
    let mut values = headers.get_all(name).iter();
    let text = values.next().map(|value| str::from_utf8(value.as_bytes()));
    match (text.transpose(), values.next()) {
        (Ok(text), None) => Ok(text.map(String::from)),
        _ => Err(invalid(format!("give {name} once, in UTF-8"))),
    }
}

#[cfg(test)]
mod tests {
    use kedge_core::error::Code;

    use super::*;

    fn parse(headers: &[(HeaderName, &str)]) -> Result<Preconditions, Error> {
        let pairs = headers.iter();
        let pairs = pairs.map(|(name, value)| (name.clone(), value.parse().unwrap()));
        Preconditions::parse(&pairs.collect())
    }

    #[test]
    fn a_write_applies_at_exactly_the_versions_that_its_header_names() {
        // Whether it applies to a missing secret, to version 7 and to version 8.
        let cases = [
            (IF_MATCH, "*", [false, true, true]),
            (IF_MATCH, r#""7""#, [false, true, false]),
            (IF_MATCH, r#""7" ,, "8""#, [false, true, true]),
            (IF_MATCH, r#"W/"7", "07", "a,8", "0""#, [false; 3]),
            (IF_NONE_MATCH, "*", [true, false, false]),
            (IF_NONE_MATCH, r#"W/"7""#, [true, false, true]),
        ];
        for (name, value, expected) in cases {
            let condition = parse(&[(name, value)]).unwrap().for_write().unwrap();
            let applies = [None, Some(7), Some(8)].map(|current| condition.holds(current));
            assert_eq!(applies, expected, "{value}");
        }
    }

    #[test]
    fn a_malformed_header_is_refused_rather_than_ignored() {
        for value in ["", ",", "7", "\"7", r#""7" "8""#, r#"*, "7""#, r#""7 ""#] {
            assert!(parse(&[(IF_MATCH, value)]).is_err(), "{value}");
        }
    }

    #[test]
    fn a_read_checks_if_match_first_and_joins_repeated_headers() {
        let headers = [
            (IF_MATCH, r#""7""#),
            (IF_MATCH, r#""8""#),
            (IF_NONE_MATCH, r#""8", "9""#),
        ];
        let conditions = parse(&headers).unwrap();
        assert_eq!(conditions.for_read(7), Ok(Verdict::Send));
        assert_eq!(conditions.for_read(8), Ok(Verdict::NotModified));
        let refused = conditions.for_read(9).unwrap_err();
        assert_eq!(refused.code, Code::VersionMismatch);
    }
}
