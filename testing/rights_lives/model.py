"""The credentials of a sequence, and the policy that its orders should have made."""

from collections.abc import Iterator
from dataclasses import dataclass, field, replace

# The cluster begins with the first two, which have the secrets.
APPS = ("demo", "other", "late")
SECRETS = ("a/x", "b/x")
ADMINS = ("admin1", "admin2", "admin3", "admin4")
DELEGATES = ("job1", "job2")
# Each CA's key, with the one that has certified it.
PARENTS = {"root1": None, "mid1": "root1", "mid2": "root1", "root2": None}
BUNDLES = ("spire", "mesh")
TOKEN_KEYS = ("key1", "key2", "key3")
# Names of one token issuer, with their claims.
ISSUERS = {"ci": ("sub",), "renamed": ("sub",), "wide": ("repo", "sub")}

Grants = tuple[tuple[str, str], ...]
Texts = tuple[str, ...]


def chain(key: str | None) -> Iterator[str]:
    while key:
        yield key
        key = PARENTS.get(key)


def own_ca(root: int) -> str:
    return f"own{root}"


@dataclass(frozen=True)
class Issued:
    """By `app issue`. Its access is `read`, `write` or `role=NAME`."""

    serial: str
    app: str
    instance: str
    access: str
    root: int = 0
    certifier: str | None = None
    # The newest root when it was renewed, and how often renewals had been ended.
    renewed: tuple[int, int] | None = None
    is_renewable: bool = True

    @property
    def uri(self) -> str:
        return f"kedge://{self.app}/{self.instance}/{self.access}"


@dataclass(frozen=True)
class Foreign:
    serial: str
    key: str
    uri: str


@dataclass(frozen=True)
class Token:
    """Shown to one name of its issuer. With a root, it is the certificate that this login gave, or with an app too, its token for Vault's port."""

    issuer: str
    key: str
    sub: str
    root: int | None = None
    app: str | None = None
    # How often that port had been closed, and how often this client had logged out.
    ends: tuple[int, int] = (0, 0)
    # The app that its login names.
    named: str | None = None
    # With these, its `sub` is a list.
    others: Texts = ()
    # A list's certificate has its names under these listings too, which there were at its login.
    twins: frozenset[str] = field(default=frozenset(), compare=False)

    @property
    def claims(self) -> dict[str, str]:
        return {"repo": "shop", "sub": self.sub}

    def as_each(self) -> list["Token"]:
        """With each element of its list as the one that its certificate has."""
        subs = sorted([self.sub, *self.others])
        return [
            replace(self, sub=sub, others=tuple(it for it in subs if it != sub))
            for sub in subs
        ]

    @property
    def uri(self) -> str:
        return self.uri_at(self.issuer)

    def uri_at(self, issuer: str) -> str:
        return "/".join(
            [f"oidc://{issuer}", *(self.claims[it] for it in ISSUERS[issuer])]
        )


Credential = Issued | Foreign | Token


def first_credentials() -> dict[str, Credential]:
    made: dict[str, Credential] = {"keeper": Issued("keeper", "demo", "keeper", "read")}
    for key in PARENTS:
        for app, client in [("demo", "web"), ("other", "job")]:
            name = f"{key}-{client}"
            made[name] = Foreign(name, key, f"spiffe://x/{app}/{client}")
    return made | {"mid1-new": Foreign("mid1-new", "mid1", "spiffe://x/late/new")}


def tokens_of(issuer: str) -> dict[str, Credential]:
    signed = [("key1", "web"), ("key1", "job"), ("key2", "web"), ("key3", "job")]
    return {
        **{f"{issuer}-{key}-{sub}": Token(issuer, key, sub) for key, sub in signed},
        f"{issuer}-named": Token(issuer, "key2", "job", named="other"),
        f"{issuer}-list": Token(issuer, "key1", "job", others=("web",)),
    }


@dataclass
class Listing:
    """A CA, a bundle or a name of the token issuer."""

    keys: Texts = ()
    mappings: Texts = ()
    keeper: str | None = None
    is_revoked: bool = False
    is_separate: bool = False
    has_had: set[str] = field(default_factory=set)
    # By its keeper, since the admins last gave it keys.
    withdrawn: set[str] = field(default_factory=set)


# An instance has its app. A URI or a serial number is revoked in every app, and has none.
Client = tuple[str | None, str]


@dataclass
class Model:
    credentials: dict[str, Credential] = field(default_factory=first_credentials)
    # Each is `live`, `revoked`, `doomed` or `destroyed`.
    apps: dict[str, str] = field(
        default_factory=lambda: dict.fromkeys(APPS[:2], "live")
    )
    roles: dict[tuple[str, str], Grants] = field(default_factory=dict)
    # By owner and reader.
    shares: dict[tuple[str, str], Texts] = field(default_factory=dict)
    listings: dict[str, Listing] = field(default_factory=lambda: {own_ca(0): Listing()})
    # With the seconds at which the admin log has its revocations.
    revoked: dict[Client, list[int]] = field(default_factory=dict)
    second: int = 0
    admins: Texts = ADMINS[:3]
    # Each of these two has keys with apps.
    certifiers: set[tuple[str, str]] = field(default_factory=set)
    dismissed: set[tuple[str, str]] = field(default_factory=set)
    # The duties that have a role too.
    limited: set[tuple[str, str, str]] = field(default_factory=set)
    renews: bool = False
    ends_of_renewals: int = 0
    newest_root: int = 0
    oldest_root: int = 0
    # The apps whose first generation of keys is retired.
    retired: set[str] = field(default_factory=set)
    is_port_open: bool = True
    closings: int = 0
    logged_out: set[Token] = field(default_factory=set)

    def holders(self, key: str, *, revoked: bool) -> list[str]:
        return [
            name
            for name, it in self.listings.items()
            if key in it.keys and it.is_revoked == revoked
        ]

    def restore(self, client: Client) -> None:
        self.revoked.pop(client, None)

    def replace_root(self) -> None:
        self.newest_root += 1
        self.listings[own_ca(self.newest_root)] = Listing()

    def renew(self, credential: str, name: str) -> Issued:
        who = self.credentials[credential]
        assert isinstance(who, Issued)
        self.credentials[name] = new = replace(
            who, renewed=(self.newest_root, self.ends_of_renewals)
        )
        return new
