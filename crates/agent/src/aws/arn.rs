//! Amazon Resource Names. Only the resource means anything here, since the agent serves one app.

use std::fmt::Display;

/// The parts of an ARN that are only given back, since clients compare them with their own.
#[derive(Debug, Clone, PartialEq)]
pub struct Scope {
    pub partition: String,
    pub region: String,
    pub account: String,
}

impl Default for Scope {
    fn default() -> Self {
        Self {
            partition: "aws".into(),
            region: "us-east-1".into(),
            account: "000000000000".into(),
        }
    }
}

impl Scope {
    /// The scope and the resource of an ARN of this service.
    pub fn parse<'a>(arn: &'a str, service: &str) -> Option<(Self, &'a str)> {
        let parts = Vec::from_iter(arn.splitn(6, ':'));
        let ["arn", partition, named, region, account, resource] = parts[..] else {
            return None;
        };
        let [partition, region, account] = [partition, region, account].map(String::from);
        (named == service).then_some((
            Self {
                partition,
                region,
                account,
            },
            resource,
        ))
    }

    pub fn arn(&self, service: &str, resource: impl Display) -> String {
        let Self {
            partition,
            region,
            account,
        } = self;
        format!("arn:{partition}:{service}:{region}:{account}:{resource}")
    }
}

/// In the form of a UUID, as AWS's ids are.
pub(super) fn uuid(number: u128) -> String {
    let hex = format!("{number:032x}");
    [0..8, 8..12, 12..16, 16..20, 20..32]
        .map(|it| &hex[it])
        .join("-")
}
