//! AWS's errors. An SDK picks its exception by the name, and retries by the name and the status.

use hyper::StatusCode;
use kedge_core::error::{Code, Error};
use serde_json::{Value, json};

pub(super) type Answer = Result<Value, Failure>;

const VALIDATION: &str = "ValidationException";

#[derive(Clone, Copy)]
pub(super) enum Service {
    Kms,
    SecretsManager,
}

#[derive(Debug, Clone)]
pub enum Failure {
    /// An exception's name, and why.
    Named(&'static str, String),
    /// What the agent does not do.
    Unsupported(String),
    Kedge(Error),
}

impl Service {
    pub fn named(target: &str) -> Option<Self> {
        match target {
            "TrentService" => Some(Self::Kms),
            "secretsmanager" => Some(Self::SecretsManager),
            _ => None,
        }
    }
}

/// For input that breaks the API model's rules.
pub(super) fn invalid(why: impl Into<String>) -> Failure {
    Failure::new(VALIDATION, why)
}

/// For a field, or one of its values. Few operations' models have an error of their own for that.
pub(super) fn unsupported(what: &str) -> Failure {
    invalid(refusal(what))
}

fn refusal(what: &str) -> String {
    format!("the Kedge agent does not support {what}")
}

impl Failure {
    pub(super) fn new(name: &'static str, why: impl Into<String>) -> Self {
        Self::Named(name, why.into())
    }

    pub(super) fn name_and_message(self, service: Service) -> (&'static str, String) {
        let either = |kms, secrets| match service {
            Service::Kms => kms,
            Service::SecretsManager => secrets,
        };
        let error = match self {
            Self::Named(name, why) => return (name, why),
            Self::Unsupported(what) => {
                let name = either("UnsupportedOperationException", "InvalidRequestException");
                return (name, refusal(&what));
            }
            Self::Kedge(error) => error,
        };
        let name = match error.code {
            Code::Invalid | Code::TooLarge | Code::IdempotencyKeyReused => {
                either(VALIDATION, "InvalidParameterException")
            }
            Code::Forbidden => "AccessDeniedException",
            Code::NotFound => either("NotFoundException", "ResourceNotFoundException"),
            Code::VersionMismatch => either("KMSInvalidStateException", "InvalidRequestException"),
            Code::Overloaded => "ThrottlingException",
            Code::QuotaExceeded => "LimitExceededException",
            Code::Unavailable | Code::OutcomeUnknown | Code::TooOld => {
                either("KMSInternalException", "InternalServiceError")
            }
        };
        (name, error.message)
    }

    pub(super) fn describe(self, service: Service) -> (StatusCode, Value) {
        let status = match &self {
            Self::Kedge(it) if it.code == Code::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
            Self::Kedge(it) if it.code == Code::OutcomeUnknown => StatusCode::GATEWAY_TIMEOUT,
            _ => StatusCode::BAD_REQUEST,
        };
        let (name, message) = self.name_and_message(service);
        // Each service's model spells it its own way.
        let field = match service {
            Service::Kms => "message",
            Service::SecretsManager => "Message",
        };
        (status, json!({"__type": name, field: message}))
    }
}

impl<E: Into<Error>> From<E> for Failure {
    fn from(error: E) -> Self {
        Self::Kedge(error.into())
    }
}
