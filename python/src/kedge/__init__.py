"""Keys and secrets from a Kedge cluster, through `kedge agent` or straight from its nodes."""

from ._client import (
    Change,
    Client,
    Delete,
    Derivation,
    Listing,
    Put,
    Secret,
    Secrets,
    Version,
)
from ._errors import (
    Conflict,
    Forbidden,
    Invalid,
    KedgeError,
    NotFound,
    OutcomeUnknown,
    QuotaExceeded,
    TooOld,
    Unavailable,
)
from ._keys import Keys, Use, Used
from ._trace import request_id

__all__ = [
    "Change",
    "Client",
    "Conflict",
    "Delete",
    "Derivation",
    "Forbidden",
    "Invalid",
    "KedgeError",
    "Keys",
    "Listing",
    "NotFound",
    "OutcomeUnknown",
    "Put",
    "QuotaExceeded",
    "Secret",
    "Secrets",
    "TooOld",
    "Unavailable",
    "Use",
    "Used",
    "Version",
    "request_id",
]
