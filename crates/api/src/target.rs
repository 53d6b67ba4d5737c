//! Strict decoding of a request's path and query.

use std::{borrow::Cow, str::FromStr};

use kedge_core::{error::Error, limits};

use super::invalid;

/// Percent-decodes once. A `+` stays a `+`.
pub fn decode_path(text: &str) -> Result<Cow<'_, str>, Error> {
    let is_escape = |rest: &str| {
        let digits = rest.as_bytes().get(..2);
        digits.is_some_and(|digits| digits.iter().all(u8::is_ascii_hexdigit))
    };
    // The decoder would pass a stray '%' through, giving "%zz" and "%25zz" the same meaning.
    if !text.split('%').skip(1).all(is_escape) {
        return Err(invalid(
            "a '%' in the URL is not followed by two hexadecimal digits; write '%' itself as %25",
        ));
    }
    percent_encoding::percent_decode_str(text)
        .decode_utf8()
        .map_err(|_| invalid("the URL is not UTF-8 once decoded; percent-encode UTF-8 bytes"))
}

/// The names and values of a query or a form, in which a `+` is a space.
pub fn decode_pairs(text: &str) -> impl Iterator<Item = Result<(String, String), Error>> {
    let decode = |part: &str| decode_path(&part.replace('+', " ")).map(|it| it.into_owned());
    let pairs = text.split('&').filter(|pair| !pair.is_empty());
    pairs.map(move |pair| {
        let (name, value) = pair.split_once('=').unwrap_or((pair, ""));
        Ok((decode(name)?, decode(value)?))
    })
}

/// The value of each `known` parameter. Unknown and repeated ones are refused, since a misspelt
/// one would otherwise be ignored.
pub fn decode_query<const N: usize>(
    query: Option<&str>,
    known: [&str; N],
) -> Result<[Option<String>; N], Error> {
    let mut values = [const { None }; N];
    for pair in decode_pairs(query.unwrap_or_default()) {
        let (name, value) = pair?;
        let Some(place) = known.iter().position(|known| *known == name) else {
            return Err(invalid(match N {
                0 => "this request takes no query parameters; write a '?' in a name as %3F".into(),
                _ => format!(
                    "unknown query parameter; this request takes only: {}",
                    known.join(", ")
                ),
            }));
        };
        if values[place].replace(value).is_some() {
            return Err(invalid(format!("`{name}` is given twice; give it once")));
        }
    }
    Ok(values)
}

/// Digits only: no sign and no space.
pub(super) fn whole_number<T: FromStr>(text: &str) -> Option<T> {
    let digits = text.bytes().all(|byte| byte.is_ascii_digit());
    digits.then(|| text.parse().ok()).flatten()
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Rejection {
    Error(Error),
    /// The path is known, and takes these methods.
    Method(&'static str),
}

impl From<Error> for Rejection {
    fn from(error: Error) -> Self {
        Self::Error(error)
    }
}

pub(crate) fn secret_name(encoded: &str) -> Result<String, Error> {
    let name = decode_path(encoded)?;
    limits::check_name(&name)?;
    Ok(name.into_owned())
}

#[cfg(test)]
mod tests {
    use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn a_plus_is_a_space_only_in_a_query() {
        assert_eq!(decode_path("a+b%2Bc%2520").unwrap(), "a+b+c%20");
        let [prefix] = decode_query(Some("prefix=a+b%2Bc"), ["prefix"]).unwrap();
        assert_eq!(prefix.unwrap(), "a b+c");
    }

    #[test]
    fn broken_escapes_and_stray_parameters_are_refused() {
        for path in ["%", "a%2", "%zz", "%%32%35", "%ff", "%c3"] {
            assert!(decode_path(path).is_err(), "{path}");
        }
        for query in ["a=1&a=1", "b=1", "=1", "a=%"] {
            assert!(decode_query(Some(query), ["a"]).is_err(), "{query}");
        }
    }

    proptest! {
        #[test]
        fn any_text_survives_encoding(text in ".*") {
            let encoded = utf8_percent_encode(&text, NON_ALPHANUMERIC).to_string();
            prop_assert_eq!(decode_path(&encoded).unwrap(), text.as_str());
            let values = decode_query(Some(&format!("a={encoded}")), ["a"]).unwrap();
            prop_assert_eq!(values, [Some(text)]);
        }
    }
}
