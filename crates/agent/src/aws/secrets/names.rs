//! A secret's name in AWS, its name in Kedge, and its ARN.

use serde_json::{Value, json};

use crate::aws::arn::Scope;

const SERVICE: &str = "secretsmanager";
/// AWS ends an ARN with six characters of its own, and programs cut those off to get the name.
const SUFFIX: &str = "-Kedge0";
/// AWS allows these between slashes, as in `/prod/db`, and Kedge does not. So each is stored after a `~`.
const ESCAPED: [&str; 3] = ["", ".", ".."];

#[derive(Debug, Clone, PartialEq)]
pub struct SecretId {
    scope: Scope,
    /// As the cluster has it.
    pub stored: String,
}

impl SecretId {
    /// From a name or an ARN, with or without its suffix.
    pub fn parse(text: &str, usual: &Scope) -> Self {
        let arn = Scope::parse(text, SERVICE);
        match arn.and_then(|(scope, it)| Some((scope, it.strip_prefix("secret:")?))) {
            Some((scope, name)) => Self::new(
                stored_name(name.strip_suffix(SUFFIX).unwrap_or(name)),
                &scope,
            ),
            None => Self::new(stored_name(text), usual),
        }
    }

    pub fn new(stored: String, scope: &Scope) -> Self {
        let scope = scope.clone();
        Self { scope, stored }
    }

    pub fn name(&self) -> String {
        let parts = self.stored.split('/');
        let parts = parts.map(|part| {
            part.strip_prefix('~')
                .filter(|it| ESCAPED.contains(it))
                .unwrap_or(part)
        });
        Vec::from_iter(parts).join("/")
    }

    pub fn arn(&self) -> String {
        self.scope
            .arn(SERVICE, format_args!("secret:{}{SUFFIX}", self.name()))
    }

    /// Adds the two fields that nearly every answer has.
    pub fn describe(&self, mut answer: Value) -> Value {
        (answer["ARN"], answer["Name"]) = (json!(self.arn()), json!(self.name()));
        answer
    }
}

fn stored_name(name: &str) -> String {
    let escape = |part| match ESCAPED.contains(&part) {
        true => format!("~{part}"),
        false => part.into(),
    };
    Vec::from_iter(name.split('/').map(escape)).join("/")
}

/// A start of the stored name of each secret whose name starts so.
pub(super) fn stored_prefix(prefix: &str) -> String {
    let (folder, rest) = match prefix.rsplit_once('/') {
        Some((folder, rest)) => (stored_name(folder) + "/", rest),
        None => (String::new(), prefix),
    };
    folder + if ESCAPED.contains(&rest) { "" } else { rest }
}
