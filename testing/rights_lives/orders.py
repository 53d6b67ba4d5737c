"""The admins' orders: each one's command, when the manual refuses it, and what it does to the model."""

import json
import time
from collections.abc import Hashable, Sequence
from dataclasses import dataclass, replace

from testing.secret_lives.cluster import Word

from .model import (
    BUNDLES,
    ISSUERS,
    Client,
    Grants,
    Listing,
    Model,
    Texts,
    Token,
    chain,
    own_ca,
    tokens_of,
)
from .rights import client_of, serial_of, with_team
from .signers import AUDIENCE, ISSUER_URL
from .world import World

Words = Sequence[Word]
Topics = Sequence[Hashable]


class Order:
    @property
    def kind(self) -> str:
        return f"{type(self).__name__} {vars(self).get('verb', '')}".strip()

    def words(self, model: Model, world: World) -> Words:
        raise NotImplementedError

    def apply(self, model: Model) -> None:
        """Most orders change the model."""

    def fits(self, model: Model) -> bool:
        """False if it names a credential or a CA that was never made."""
        return True

    def as_proposed(self, model: Model) -> "Order":
        """With what the command fills in from the present policy."""
        return self

    def needs_one_admin(self) -> bool:
        return False

    def refusal(self, model: Model) -> str | None:
        return None

    def topics(self, model: Model) -> Topics:
        """What it changes."""
        return ()

    def basis(self, model: Model) -> Topics:
        """Its proposal expires when another order changes one of these."""
        return self.topics(model)


@dataclass
class Bystander(Order):
    """It changes no client's rights."""

    line: str

    def words(self, model: Model, world: World) -> Words:
        return self.line.split()


@dataclass
class App(Order):
    verb: str
    app: str

    def words(self, model: Model, world: World) -> Words:
        option = {
            "announce": "--wait=5s",
            "cancel": "--cancel",
            "confirm": "--confirm",
        }.get(self.verb)
        return (
            ["app", "destroy", self.app, option]
            if option
            else ["app", self.verb, self.app]
        )

    def needs_one_admin(self) -> bool:
        return self.verb in ("revoke", "cancel")

    def outcome(self, model: Model) -> str | None:
        match self.verb, model.apps.get(self.app):
            case ("create", None | "live") | ("restore", "live" | "revoked" | "doomed"):
                return "live"
            case ("revoke", "live" | "revoked") | ("cancel", "revoked" | "doomed"):
                return "revoked"
            case ("announce", "revoked" | "doomed") | ("revoke", "doomed"):
                return "doomed"
            case ("confirm", "doomed") | ("revoke", "destroyed"):
                return "destroyed"
        return None

    def refusal(self, model: Model) -> str | None:
        return None if self.outcome(model) else f"the app is {model.apps.get(self.app)}"

    def apply(self, model: Model) -> None:
        if outcome := self.outcome(model):
            model.apps[self.app] = outcome

    def topics(self, model: Model) -> Topics:
        return [("app", self.app)]


@dataclass
class Role(Order):
    app: str
    role: str
    grants: Grants

    def words(self, model: Model, world: World) -> Words:
        options = [f"--{verb}={prefix}" for verb, prefix in self.grants]
        return ["app", "role", self.app, self.role, *(options or ["--delete"])]

    def apply(self, model: Model) -> None:
        model.roles[self.app, self.role] = self.grants

    def topics(self, model: Model) -> Topics:
        differs = {*model.roles.get((self.app, self.role), ())} != {*self.grants}
        return [("role", self.app, self.role)] * differs


@dataclass
class Share(Order):
    app: str
    reader: str
    prefixes: Texts

    def words(self, model: Model, world: World) -> Words:
        return [
            "app",
            "share",
            self.app,
            *(self.prefixes or ["--stop"]),
            "--with",
            self.reader,
        ]

    def apply(self, model: Model) -> None:
        model.shares[self.app, self.reader] = self.prefixes

    def topics(self, model: Model) -> Topics:
        differs = {*model.shares.get((self.app, self.reader), ())} != {*self.prefixes}
        return [("share", self.app, self.reader)] * differs


@dataclass
class PolicyFile(Order):
    apps: dict[str, list[Role | Share]]
    mappings: dict[str, Texts]

    def fits(self, model: Model) -> bool:
        return self.mappings.keys() <= model.listings.keys()

    def words(self, model: Model, world: World) -> Words:
        lines = [
            f"[cas.<{name}>]\nmappings = {json.dumps(it)}"
            for name, it in self.mappings.items()
        ]
        for app, settings in self.apps.items():
            lines.append(f"[apps.{app}]")
            for it in settings:
                if isinstance(it, Role):
                    lines += [
                        f'roles.{it.role}.{verb} = ["{prefix}"]'
                        for verb, prefix in it.grants
                    ]
                elif it.prefixes:
                    lines.append(f"shares.{it.reader} = {json.dumps(it.prefixes)}")
        return ["policy", "apply", "--yes", world.save(world.spell("\n".join(lines)))]

    def settings(self, model: Model) -> list[Role | Share]:
        """With those that it ends by leaving them out."""
        roles = {it: Role(*it, ()) for it in model.roles if it[0] in self.apps}
        shares = {it: Share(*it, ()) for it in model.shares if it[0] in self.apps}
        for settings in self.apps.values():
            roles |= {(it.app, it.role): it for it in settings if isinstance(it, Role)}
            shares |= {
                (it.app, it.reader): it for it in settings if isinstance(it, Share)
            }
        return [*roles.values(), *shares.values()]

    def lists(self, model: Model) -> dict[str, Texts]:
        """Each CA's whole list afterwards."""
        live = {app for app, state in model.apps.items() if state == "live"}
        if not self.apps or live <= self.apps.keys():
            return self.mappings
        return {
            name: with_team(model.listings[name].mappings, {*self.apps}, own)
            for name, own in self.mappings.items()
        }

    def apply(self, model: Model) -> None:
        lists = self.lists(model)
        model.apps = dict.fromkeys(self.apps, "live") | model.apps
        for setting in self.settings(model):
            setting.apply(model)
        for name, mappings in lists.items():
            model.listings[name].mappings = mappings

    def topics(self, model: Model) -> Topics:
        return [
            *(("app", it) for it in self.apps if it not in model.apps),
            *(topic for it in self.settings(model) for topic in it.topics(model)),
            *(
                ("mappings", name)
                for name, it in self.lists(model).items()
                if model.listings[name].mappings != it
            ),
        ]

    def as_proposed(self, model: Model) -> Order:
        return PolicyChanges(
            {it: [] for it in self.apps if it not in model.apps},
            {
                name: it
                for name, it in self.lists(model).items()
                if model.listings[name].mappings != it
            },
            [it for it in self.settings(model) if it.topics(model)],
        )


@dataclass
class PolicyChanges(PolicyFile):
    """A file's proposal has only what differed when it was made."""

    differing: list[Role | Share]

    def settings(self, model: Model) -> list[Role | Share]:
        return self.differing

    def lists(self, model: Model) -> dict[str, Texts]:
        return self.mappings


@dataclass
class Clients(Order):
    """Revokes or restores the clients that have these credentials."""

    verb: str
    option: str
    credentials: Texts
    app: str = "demo"
    expires: bool = False

    def fits(self, model: Model) -> bool:
        if not {*self.credentials} <= model.credentials.keys():
            return False
        made = [model.credentials[it] for it in self.credentials]
        if self.option in ("serial", "certificate") and any(
            isinstance(it, Token) for it in made
        ):
            return False
        return all(it[0] in (None, self.app) for it in self.topics(model))

    def topics(self, model: Model) -> list[Client]:
        made = [model.credentials[it] for it in self.credentials]
        return [
            serial_of(it)
            if self.option == "serial" and not isinstance(it, Token)
            else client_of(it)
            for it in made
        ]

    def words(self, model: Model, world: World) -> Words:
        names: Words = [it[1] for it in self.topics(model)]
        if self.option == "certificate":
            names = [world.file(model.credentials[it]) for it in self.credentials]
        elif self.option == "serial":
            names = [world.spell(str(it)).zfill(40) for it in names]
        elif self.option == "from-file":
            names = [world.save("".join(f"{it}\n" for it in names))]
        options = [f"--{self.option}={it}" for it in names] + [
            "--expires-within=90d"
        ] * self.expires
        return ["app", self.verb, self.app, *options]

    def needs_one_admin(self) -> bool:
        return self.verb == "revoke"

    def apply(self, model: Model) -> None:
        for client in self.topics(model):
            if self.verb == "revoke":
                model.revoked.setdefault(client, []).append(model.second)
            else:
                model.restore(client)


@dataclass
class RestoreByTime(Order):
    """Undoes the last revocation of this credential's client, by its second in the log."""

    credential: str
    app: str = "demo"
    second: int | None = None

    def fits(self, model: Model) -> bool:
        who = model.credentials.get(self.credential)
        return who is not None and client_of(who) in model.revoked

    def as_proposed(self, model: Model) -> "RestoreByTime":
        return replace(
            self,
            second=model.revoked[client_of(model.credentials[self.credential])][-1],
        )

    def words(self, model: Model, world: World) -> Words:
        moment = time.strftime(
            "%Y-%m-%dT%H:%M:%SZ", time.gmtime(self.as_proposed(model).second)
        )
        return ["app", "restore", self.app, "--between", moment, moment]

    def topics(self, model: Model) -> list[Client]:
        return [
            it
            for it, seconds in model.revoked.items()
            if it[0] in (None, self.app) and {*seconds} == {self.second}
        ]

    def apply(self, model: Model) -> None:
        for client in self.topics(model):
            model.restore(client)


def revives(model: Model, name: str, keys: Texts) -> str | None:
    """Says so if this listing would gain a revoked CA's key, or a root that one has issued."""
    own = model.listings.get(name, Listing())
    had = () if own.is_revoked else own.keys
    for other, it in model.listings.items():
        if other == name or not it.is_revoked:
            continue
        theirs = [key for key in {*keys, *had} if {*chain(key)} & {*it.keys}]
        is_successor = any(key in had for key in theirs)
        if (
            theirs
            and not is_successor
            and not (own.is_revoked and len(theirs) == len(keys))
        ):
            return f"{other} is revoked"
    return None


def give_keys(listing: Listing, keys: Texts) -> None:
    listing.keys = keys
    listing.has_had |= {*keys}


def topics_of_listing(model: Model, name: str, keys: Texts = ()) -> Topics:
    keys += model.listings.get(name, Listing()).keys
    return [("ca", name), *(("key", it) for it in keys if it != name)]


@dataclass
class AddCa(Order):
    """A lone CA has its key's name."""

    name: str
    keys: Texts
    mappings: Texts
    keeper: str | None = None
    has_old_file: bool = False
    is_separate: bool = False

    def words(self, model: Model, world: World) -> Words:
        file = world.keys(self.keys, self.has_old_file)
        options = [f"--map={it}" for it in self.mappings]
        options += [f"--keeper={self.keeper}"] * bool(self.keeper)
        if self.name not in ISSUERS:
            return [
                "ca",
                "add",
                file,
                *options,
                *[f"--name={self.name}"] * (self.name in BUNDLES),
            ]
        options += [f"--claim={it}" for it in ISSUERS[self.name]] + [
            "--separate"
        ] * self.is_separate
        terms = f"--issuer={ISSUER_URL}", f"--audience={AUDIENCE}", f"--keys={file}"
        return ["ca", "add-issuer", self.name, *terms, *options]

    def refusal(self, model: Model) -> str | None:
        is_new_name = (
            self.name in ISSUERS
            and self.name not in model.listings
            and not self.is_separate
        )
        kin = [
            model.listings.get(it, Listing())
            for it in (ISSUERS if is_new_name else [self.name])
        ]
        is_current = any({*it.keys} == {*self.keys} for it in kin)
        if (
            self.has_old_file
            and not is_current
            and any(it.withdrawn & {*self.keys} for it in kin)
        ):
            return "its file is older than the keeper's keys"
        return revives(model, self.name, self.keys)

    def apply(self, model: Model) -> None:
        own = model.listings.setdefault(self.name, Listing())
        if own.is_revoked and self.name in BUNDLES:
            for key in own.keys:
                if key not in self.keys:
                    model.listings.setdefault(
                        key, Listing((key,), own.mappings, is_revoked=True)
                    )
        if {*own.keys} != {*self.keys} or not self.keeper:
            own.withdrawn = set()
        give_keys(own, self.keys)
        own.mappings, own.keeper, own.is_revoked = self.mappings, self.keeper, False
        own.is_separate |= self.is_separate
        if self.name in ISSUERS:
            model.credentials |= tokens_of(self.name)

    def topics(self, model: Model) -> Topics:
        differs = model.listings.get(self.name, Listing()).mappings != self.mappings
        return [
            *topics_of_listing(model, self.name, self.keys),
            *[("mappings", self.name)] * differs,
        ]

    def basis(self, model: Model) -> Topics:
        return [
            ("ca", self.name),
            *(("key", it) for it in self.keys if it != self.name),
        ]


@dataclass
class Ca(Order):
    verb: str
    name: str
    only: bool = False

    def fits(self, model: Model) -> bool:
        return self.name in model.listings

    def words(self, model: Model, world: World) -> Words:
        return ["ca", self.verb, f"<{self.name}>", *["--only"] * self.only]

    def needs_one_admin(self) -> bool:
        return self.verb == "revoke"

    def refusal(self, model: Model) -> str | None:
        own = model.listings[self.name]
        if self.verb == "restore":
            return revives(model, self.name, own.keys)
        for name, it in model.listings.items():
            admits = any({*chain(key)} & {*own.keys} for key in it.keys)
            if admits and not (
                it is own or it.is_revoked or own.is_revoked or self.only
            ):
                return f"clients would come in by {name}"
        return None

    def apply(self, model: Model) -> None:
        model.listings[self.name].is_revoked = self.verb == "revoke"

    def topics(self, model: Model) -> Topics:
        return topics_of_listing(model, self.name)

    def basis(self, model: Model) -> Topics:
        return [("ca", self.name)]


@dataclass
class Renewals(Order):
    on: bool

    def words(self, model: Model, world: World) -> Words:
        return ["ca", "renewals", "on" if self.on else "off"]

    def apply(self, model: Model) -> None:
        model.renews = self.on
        model.ends_of_renewals += not self.on

    def topics(self, model: Model) -> Topics:
        return ["renewals"]


@dataclass
class VaultPort(Order):
    verb: str

    def words(self, model: Model, world: World) -> Words:
        return ["vault", self.verb]

    def needs_one_admin(self) -> bool:
        return self.verb == "close"

    def apply(self, model: Model) -> None:
        model.is_port_open = self.verb == "open"
        model.closings += self.verb == "close"

    def topics(self, model: Model) -> Topics:
        return ["vault port"]


@dataclass
class AddCertifier(Order):
    key: str
    app: str
    role: str | None = None

    def words(self, model: Model, world: World) -> Words:
        limits = [f"--role={self.role}", "--until=1h"] * bool(self.role)
        return ["delegate", "add", f"<{self.key}>", f"--certify={self.app}", *limits]

    def apply(self, model: Model) -> None:
        if self.role:
            model.limited.add((self.key, self.app, f"role={self.role}"))
            return
        model.certifiers.add((self.key, self.app))
        model.dismissed.discard((self.key, self.app))

    def basis(self, model: Model) -> Topics:
        return [("removal", self.key)]


@dataclass
class RemoveCertifier(Order):
    key: str
    keeps_clients: bool = False

    def words(self, model: Model, world: World) -> Words:
        return [
            "delegate",
            "remove",
            f"<{self.key}>",
            *["--keep-clients"] * self.keeps_clients,
        ]

    def needs_one_admin(self) -> bool:
        return True

    def apply(self, model: Model) -> None:
        its = {(self.key, it) for it in model.apps}
        model.certifiers -= its
        model.limited = {it for it in model.limited if it[0] != self.key}
        if not self.keeps_clients:
            model.dismissed |= its

    def topics(self, model: Model) -> Topics:
        return [("removal", self.key)]


@dataclass
class SetAdmins(Order):
    admins: Texts

    def words(self, model: Model, world: World) -> Words:
        return ["admin", "set", *(f"<{it}>" for it in self.admins), "--threshold=2"]

    def apply(self, model: Model) -> None:
        if left := {*model.admins} - {*self.admins}:
            model.replace_root()
        model.certifiers = {it for it in model.certifiers if it[0] not in left}
        model.limited = {it for it in model.limited if it[0] not in left}
        model.dismissed |= {(key, app) for key in left for app in model.apps}
        model.admins = self.admins

    def topics(self, model: Model) -> Topics:
        return ["admins"]


@dataclass
class ReplaceRoot(Order):
    def words(self, model: Model, world: World) -> Words:
        return ["root", "replace"]

    def apply(self, model: Model) -> None:
        model.replace_root()


@dataclass
class RetireRoots(Order):
    before: int = 0

    def words(self, model: Model, world: World) -> Words:
        return ["root", "retire"]

    def as_proposed(self, model: Model) -> Order:
        return RetireRoots(model.newest_root)

    def apply(self, model: Model) -> None:
        model.oldest_root = max(model.oldest_root, self.before)
        for root in range(self.before):
            model.listings[own_ca(root)].is_revoked = True


@dataclass
class FirstGeneration(Order):
    verb: str
    app: str

    def words(self, model: Model, world: World) -> Words:
        return ["secret", self.verb, "0", f"--app={self.app}"]

    def apply(self, model: Model) -> None:
        (model.retired.add if self.verb == "retire" else model.retired.discard)(
            self.app
        )

    def topics(self, model: Model) -> Topics:
        return [("generation", self.app)]
