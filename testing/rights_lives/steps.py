"""The steps of a sequence. An order by itself is one too, which is proposed and signed at once."""

from dataclasses import dataclass

from .model import Texts
from .orders import Order


@dataclass
class Propose:
    """Its proposal is left over, under a label."""

    label: str
    order: Order


@dataclass
class Sign:
    """A copy of the proposal as it was made, so that it can be signed again later."""

    label: str


@dataclass
class Withdraw:
    label: str


@dataclass
class Usurp:
    """Someone who is not an admin, or no longer, gives an order. One admin signs it."""

    order: Order


@dataclass
class Issue:
    """With no certifier, `client-ca.key` signs."""

    name: str
    app: str
    instance: str
    access: str = "read"
    certifier: str | None = None
    is_renewable: bool = True


@dataclass
class Renew:
    name: str
    credential: str


@dataclass
class Publish:
    credential: str
    listing: str
    keys: Texts


@dataclass
class LogOut:
    """One of the tokens that Vault's port takes revokes itself."""

    choice: int


@dataclass
class Restart:
    pass


@dataclass
class Wait:
    seconds: int


Step = (
    Order
    | Propose
    | Sign
    | Withdraw
    | Usurp
    | Issue
    | Renew
    | Publish
    | LogOut
    | Restart
    | Wait
)
