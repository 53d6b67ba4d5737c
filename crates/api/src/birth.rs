//! The headers by which a plain client's write is [born](kedge_core::write::WriteId::birth) before it is sent, as a library's is.

use hyper::HeaderMap;
use kedge_core::{error::Error, write::Birth};

use crate::invalid;

const HEIGHT: &str = "kedge-height";
const SERIES: &str = "kedge-series";

pub fn of(headers: &HeaderMap) -> Result<Option<Birth>, Error> {
    let number = |name| {
        let parse = |text: &hyper::header::HeaderValue| text.to_str().ok()?.parse().ok();
        let mut all = headers.get_all(name).iter().map(parse);
        match (all.next(), all.next()) {
            (None, _) => Ok(None),
            (Some(number @ Some(_)), None) => Ok(number),
            _ => Err(invalid(
                "send `Kedge-Height` and `Kedge-Series` once, as an answer gave them",
            )),
        }
    };
    let (height, series) = (number(HEIGHT)?, number(SERIES)?);
    Ok(height.map(|height| Birth { height, series }))
}

/// For the next write, or for the next attempt of one that was overtaken.
pub fn tell(headers: &mut HeaderMap, Birth { height, series }: Birth) {
    headers.insert(HEIGHT, height.into());
    headers.extend(series.map(|it| (hyper::header::HeaderName::from_static(SERIES), it.into())));
}

#[test]
fn a_birth_comes_back_as_it_was_told_and_no_other_text_passes() {
    let (mut headers, birth) = (
        HeaderMap::new(),
        Birth {
            height: 7,
            series: Some(u64::MAX),
        },
    );
    assert_eq!(of(&headers).unwrap(), None);
    tell(&mut headers, birth);
    assert_eq!(of(&headers).unwrap(), Some(birth));
    headers.append(HEIGHT, 7.into());
    assert!(of(&headers).is_err());
    headers.insert(HEIGHT, "-1".parse().unwrap());
    assert!(of(&headers).is_err());
}
