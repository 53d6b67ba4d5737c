//! A request's query. As in Vault, a read passes over the parameters that mean nothing to it.

use hyper::http::request::Parts;
use kedge_api::decode_pairs;

use super::{
    answer::{Failure, invalid},
    fields::{decimal, parse_flag},
};

pub(crate) struct Query {
    pub is_read: bool,
    pub lists: bool,
    pairs: Vec<(String, String)>,
}

impl Query {
    pub fn parse(head: &Parts) -> Result<Self, Failure> {
        let pairs = decode_pairs(head.uri.query().unwrap_or_default());
        let mut query = Self {
            is_read: matches!(head.method.as_str(), "GET" | "HEAD" | "LIST"),
            lists: head.method == "LIST",
            pairs: pairs.collect::<Result<_, _>>()?,
        };
        // Vault would delete the newest version, whichever the query names.
        if !query.is_read && !query.pairs.is_empty() {
            return Err(invalid(
                "a write takes no query; name versions in the body, and `cas` in its `options`",
            ));
        }
        query.lists |= query.take("list")?.as_deref().and_then(parse_flag) == Some(true);
        Ok(query)
    }

    /// `None` unless it is above 0.
    pub fn number(&mut self, name: &str) -> Result<Option<u64>, Failure> {
        match self.take(name)?.as_deref() {
            None | Some("") => Ok(None),
            Some(text) if text.parse::<i64>().is_ok_and(|it| it <= 0) => Ok(None),
            Some(text) => (decimal(text)
                .filter(|it| i64::try_from(*it).is_ok())
                .map(Some))
            .ok_or_else(|| {
                invalid("`version` and `depth` are whole numbers, with no leading zero")
            }),
        }
    }

    /// The parameters that nothing has taken.
    pub fn rest(self) -> Vec<String> {
        self.pairs.into_iter().map(|it| it.0).collect()
    }

    fn take(&mut self, name: &str) -> Result<Option<String>, Failure> {
        let mut found = Vec::from_iter(self.pairs.extract_if(.., |it| it.0 == name));
        match found.len() {
            ..=1 => Ok(found.pop().map(|it| it.1)),
            _ => Err(invalid(format!("`{name}` is given twice; give it once"))),
        }
    }
}

#[test]
fn a_version_that_vault_reads_as_octal_is_refused() {
    let version = |text| {
        let request = hyper::Request::get(format!("/?version={text}"));
        let query = Query::parse(&request.body(()).unwrap().into_parts().0);
        query.ok()?.number("version").ok()
    };
    let read = ["10", "07", "-1", "010", "%2B010"].map(version);
    assert_eq!(
        read,
        [Some(Some(10)), Some(Some(7)), Some(None), None, None]
    );
}
