"""What the manual lets a credential do, and why."""

from collections.abc import Iterator
from dataclasses import dataclass, field, replace

from .model import (
    APPS,
    ISSUERS,
    SECRETS,
    Client,
    Credential,
    Foreign,
    Issued,
    Listing,
    Model,
    Texts,
    Token,
    chain,
    own_ca,
)

LOG_IN = "log in"
CHOICE = ",choice"
ROOTS = "the registry's roots"
REQUESTS = [
    *(("read", it) for it in SECRETS),
    *(("read", f"@{it}/{SECRETS[0]}") for it in APPS[:2]),
    ("list", "a/"),
    ("derive", SECRETS[0]),
    ("write", SECRETS[0]),
]


@dataclass
class Verdict:
    """Its grounds and bars are in the words by which a plan names them. `<NAME>` stands for an id."""

    # Each with all that it rests on.
    rights: dict[str, list[str]] = field(default_factory=dict)
    # The revocations that keep it out.
    bars: list[str] = field(default_factory=list)
    # A client whose role grants nothing can still renew, or be a keeper.
    is_let_in: bool = False
    # The CAs whose mappings may have decided.
    listings: frozenset[str] = frozenset()
    app: str | None = None
    # Those of the deciding mapping.
    place: int = 0
    access: str = ""


def verdicts(model: Model, who: Credential) -> list[Verdict]:
    """There are several where the manual leaves the choice open."""
    match who:
        case Issued():
            return [*of_issued(model, who)]
        case Foreign():
            return [*of_foreign(model, who)]
        case Token(app=str()):
            named = of_token(model, replace(who, named=who.app))
            return [at_the_port(model, who, it) for it in named]
        case Token(root=None):
            if has_several_apps(model, who):
                return [Verdict()]
            return [*of_token(model, chosen(model, who))]
        case Token():
            return [*of_token(model, who)]


def mapped(model: Model, who: Token) -> Verdict | None:
    return by_mapping(model, who.issuer, who.key, who.uri, [], named=who.named)


def gives_any(model: Model, it: Verdict) -> bool:
    role = it.access.partition("role=")[2]
    is_live = model.apps.get(it.app or "") == "live"
    return is_live and (not role or (it.app, role) in model.roles)


def has_several_apps(model: Model, who: Token) -> bool:
    each = [it for one in who.as_each() if (it := mapped(model, one))]
    live = [it for it in each if model.apps.get(it.app or "") == "live"]
    return (
        len({it.app for it in [it for it in live if gives_any(model, it)] or live}) > 1
    )


def grounds_of_apps(model: Model, who: Token) -> list[str]:
    """By which each element of its list gives an app."""
    grounds = []
    for it in filter(None, (mapped(model, one) for one in who.as_each())):
        if model.apps.get(it.app or "") == "live":
            verbs = "create app", "create apps", "restore app"
            grounds += [model.listings[who.issuer].mappings[it.place]]
            grounds += [f"{verb} {it.app}" for verb in verbs]
        if (role := it.access.partition("role=")[2]) and gives_any(model, it):
            grounds += [f"let role {role} of app {it.app}", f"role {role}'s right"]
            mapping = model.listings[who.issuer].mappings[it.place]
            grounds += [f"matches both {mapping} and"]
    return grounds


def chosen(model: Model, who: Token) -> Token:
    """With the element of its list that a login gives it."""

    def rank(one: Token) -> tuple[int, ...]:
        if not (it := mapped(model, one)):
            return (2,)
        is_live = model.apps.get(it.app or "") == "live"
        narrower = it.access != "write", it.access.startswith("role=")
        return not is_live, not gives_any(model, it), *narrower, it.place

    return min(who.as_each(), key=rank)


def logged_in(model: Model, who: Token) -> Token:
    """The certificate that it would get now."""
    own = model.listings[who.issuer]
    others = [it for it in ISSUERS if it in model.listings and it != who.issuer]
    twins = frozenset(it for it in others if are_twins(own, model.listings[it]))
    return replace(chosen(model, who), root=model.newest_root, twins=twins)


def are_twins(own: Listing, other: Listing) -> bool:
    """The manual does not say from which names, or for how many more orders, `--separate` sets one apart."""
    is_apart = own.is_separate or other.is_separate
    return not is_apart or other.is_revoked or bool(own.has_had & other.has_had)


def is_let_in(model: Model, who: Credential) -> bool:
    return any(it.is_let_in for it in verdicts(model, who))


def client_of(who: Credential) -> Client:
    return (who.app, who.instance) if isinstance(who, Issued) else (None, who.uri)


def serial_of(who: Issued | Foreign) -> Client:
    return None, f"<serial {who.serial}>"


def bars_of(model: Model, *names: Client) -> list[str]:
    return [it[1] for it in names if it in model.revoked]


def of_issued(model: Model, who: Issued) -> Iterator[Verdict]:
    bars = bars_of(model, client_of(who), serial_of(who))
    grounds = [ROOTS]
    if who.certifier:
        grounds.append("the departing admins have certified")
    if model.listings[own_ca(who.root)].is_revoked:
        bars.append(f"<{own_ca(who.root)}>")
    if (who.certifier, who.app) in model.dismissed:
        bars.append(f"<{who.certifier}>")
    if who.renewed:
        root, ends = who.renewed
        grounds.append("every renewed certificate")
        if ends < model.ends_of_renewals:
            bars.append("the end of renewals")
        if root < model.oldest_root:
            bars.append("its root's retirement")
        elif who.root < model.oldest_root:
            # The manual does not say which root renews.
            yield Verdict()
    yield within(model, who.app, who.access, grounds, bars)


def of_foreign(model: Model, who: Foreign) -> Iterator[Verdict]:
    bars = bars_of(model, client_of(who), serial_of(who))
    for key in chain(who.key):
        trusted = model.holders(key, revoked=False)
        mapped = (by_mapping(model, it, key, who.uri, bars) for it in trusted)
        if deciding := [it for it in mapped if it]:
            yield from deciding
            return
        if revoked := model.holders(key, revoked=True):
            if not trusted:
                names = "|".join([f"<key {key}>", *(f"<{it}>" for it in revoked)])
                yield Verdict(bars=[*bars, names])
                return
            yield Verdict(bars=bars)
    yield Verdict(bars=bars)


def of_token(model: Model, who: Token) -> Iterator[Verdict]:
    names = who.as_each()
    own, bars = model.listings[who.issuer], bars_of(model, *map(client_of, names))
    for name, claims in ISSUERS.items():
        other = model.listings.get(name)
        shared = bars_of(model, *((None, it.uri_at(name)) for it in names))
        if not other or other is own or not shared:
            continue
        is_by_own_claims = {*claims} <= {*ISSUERS[who.issuer]} and bars_of(
            model, (None, who.uri_at(name))
        )
        if who.others and name in who.twins:
            bars += shared
        elif who.root is not None and not is_by_own_claims:
            # That listing came after its login, or may have been set apart then.
            yield from [Verdict(bars=shared)] * bool(who.others)
        elif are_twins(own, other):
            bars += shared
        else:
            yield Verdict(bars=shared)
    if own.is_revoked:
        bars.append(f"<{who.issuer}>")
    if who.root is not None and who.root < model.oldest_root:
        bars.append("its root's retirement")
    verdict = by_mapping(
        model, who.issuer, who.key, who.uri, bars, who.root is None, who.named
    )
    for grounds in verdict.rights.values() if verdict and who.root is not None else []:
        grounds.append(ROOTS)
    yield verdict if verdict and who.key in own.keys else Verdict(bars=bars)


def at_the_port(model: Model, who: Token, certificates: Verdict) -> Verdict:
    """It has the rights of its login's certificate that Vault's port serves, while its app is the same."""
    if who.ends[0] < model.closings or who in model.logged_out:
        return Verdict(bars=["its end"])
    rights = {
        right: grounds
        for right, grounds in certificates.rights.items()
        if certificates.app == who.app and right.startswith(("read", "list"))
    }
    return replace(certificates, rights=rights)


def segments(pattern: str, uri: str) -> dict[str, str] | None:
    """Those of the URI by those of the pattern, if it matches."""
    wanted, given = pattern.split("/"), uri.split("/")
    fits = all(it in ("*", "{app}", "{role}", part) for it, part in zip(wanted, given))
    return dict(zip(wanted, given)) if fits and len(wanted) == len(given) else None


def with_team(old: Texts, apps: set[str], own: Texts) -> Texts:
    """A CA's mappings after a file that has only these apps."""

    def pattern(mapping: str) -> str:
        return mapping.split(",")[0]

    def app(mapping: str) -> str | None:
        return (
            None if "{app}" in mapping else mapping.split(",")[1].removeprefix("app=")
        )

    def overlap(one: str, other: str) -> bool:
        pairs = zip(pattern(one).split("/"), pattern(other).split("/"))
        return all(a == b or {a, b} & {"*", "{app}", "{role}"} for a, b in pairs)

    def stays(mapping: str) -> bool:
        return app(mapping) not in apps

    def place_of(new: str) -> int:
        narrowed = [
            it
            for it in old
            if app(it) in apps
            and segments(pattern(it), pattern(new))
            and (new.endswith(CHOICE) or not it.endswith(CHOICE))
        ]
        same = [new] * (new in old) + [
            it for it in narrowed if pattern(it) == pattern(new)
        ]
        wide = [it for it in old if not app(it) and overlap(it, new) and it not in own]
        # In these URIs, an app's name is open wherever a mapping to one app has it, or is that app's.
        wide = [
            it
            for it in wide
            if new.endswith(CHOICE) or pattern(new).split("/")[3] in apps
        ]
        return min(map(old.index, same[:1] or narrowed + wide), default=len(old))

    placed, latest = list[tuple[int, str]](), len(old)
    for new in reversed([it for it in own if app(it) in (None, *apps)]):
        latest = min(latest, place_of(new))
        if not stays(new):
            placed.insert(0, (latest, new))
    placed += [it for it in enumerate(old) if stays(it[1])]
    return tuple(it[1] for it in sorted(placed, key=lambda it: it[0]))


def by_mapping(
    model: Model,
    listing: str,
    key: str,
    uri: str,
    bars: list[str],
    logs_in: bool = False,
    named: str | None = None,
) -> Verdict | None:
    offers = []
    for place, mapping in enumerate(model.listings[listing].mappings):
        pattern, *terms = mapping.removesuffix(CHOICE).split(",")
        if parts := segments(pattern, uri):
            app = parts.get("{app}") or terms.pop(0).removeprefix("app=")
            terms += [f"role={it}" for it in [parts.get("{role}")] if it]
            offers.append((app, place, mapping, terms[0] if terms else "read"))
            if not mapping.endswith(CHOICE):
                named = named or app
                break
    if not (own := [it for it in offers if it[0] == named]):
        return None
    app, place, _, access = own[0]
    grounds = [*(it[2] for it in own), f"<key {key}>", f"restore client CA <{listing}>"]
    verdict = within(model, app, LOG_IN if logs_in else access, grounds, bars)
    return replace(
        verdict, listings=frozenset([listing]), app=app, place=place, access=access
    )


def within(
    model: Model, app: str, access: str, grounds: list[str], bars: list[str]
) -> Verdict:
    if model.apps.get(app, "live") != "live":
        bars = [*bars, f"app {app}"]
    if bars or app not in model.apps:
        return Verdict(bars=bars)
    grounds = [*grounds, f"create app {app}", f"create apps {app}"]
    if access == LOG_IN:
        return Verdict({LOG_IN: grounds})
    verdict = Verdict(is_let_in=True)
    for verb, name in REQUESTS:
        owner, more = app, by_access(model, app, access, verb, name)
        if more is None or (verb == "derive" and app in model.retired):
            continue
        if verb == "derive":
            more.append("generation 0")
        if name.startswith("@"):
            owner, name = name[1:].split("/", 1)
            if model.apps[owner] != "live" or not name.startswith(
                model.shares.get((owner, app), ())
            ):
                continue
            more += [
                f"app {app}'s right to read",
                f"let app {app} read",
                f"restore app {owner}",
            ]
        verdict.rights[right(verb, name, owner)] = grounds + more
    return verdict


def by_access(
    model: Model, app: str, access: str, verb: str, name: str
) -> list[str] | None:
    """The grounds that its role adds, or None if it may not."""
    if not access.startswith("role="):
        return [] if verb != "write" or access == "write" else None
    role = access.removeprefix("role=")
    enough = ("read", "write", "list", "watch") if verb == "read" else (verb,)
    grants = [
        f'role {role}\'s right to {granted} "{prefix}"'
        for granted, prefix in model.roles.get((app, role), ())
        if granted in enough and name.startswith(prefix)
    ]
    return [*grants, f"let role {role} of app {app}"] if grants else None


def right(verb: str, name: str, owner: str) -> str:
    """Only a read shows which app a client is."""
    return (
        f"read {owner}'s {name.removeprefix(f'@{owner}/')}"
        if verb == "read"
        else f"{verb} {name}"
    )
