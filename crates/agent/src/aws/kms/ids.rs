//! The four ways to name a key: its id, an alias, or the ARN of either.

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};

use crate::aws::arn::Scope;

pub(super) const ALIAS: &str = "alias/";

/// Clients split an ARN at `/`, `:` and `+`, all of which a key's name may have.
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.');

#[derive(Debug, Clone, PartialEq)]
pub struct KeyId {
    pub scope: Scope,
    /// As the cluster has it. An alias's starts with `alias/`.
    pub name: String,
    pub is_alias: bool,
}

impl KeyId {
    /// `None` if nothing can have this id. It has the `usual` scope unless it is an ARN.
    pub fn parse(text: &str, usual: &Scope) -> Option<Self> {
        let (scope, id, is_alias) = match text.starts_with("arn:") {
            false => (usual.clone(), text, text.starts_with(ALIAS)),
            true => match Scope::parse(text, "kms")? {
                (scope, alias) if alias.starts_with(ALIAS) => (scope, alias, true),
                (scope, resource) => (scope, resource.strip_prefix("key/")?, false),
            },
        };
        let name: String = match is_alias {
            true => id.into(),
            false => percent_decode_str(id).decode_utf8().ok()?.into(),
        };
        kedge_core::limits::check_name(&name).ok()?;
        Some(Self {
            scope,
            name,
            is_alias,
        })
    }

    pub fn of_key(name: &str, scope: &Scope) -> Self {
        Self {
            scope: scope.clone(),
            name: name.into(),
            is_alias: false,
        }
    }

    pub fn id(&self) -> String {
        utf8_percent_encode(&self.name, ESCAPED).to_string()
    }

    pub fn arn(&self) -> String {
        match self.is_alias {
            true => self.scope.arn("kms", &self.name),
            false => self.scope.arn("kms", format_args!("key/{}", self.id())),
        }
    }
}
