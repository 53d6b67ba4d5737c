"""Draws a seed's steps. A model of its own guesses what they do, so that most of them meet something."""

from collections.abc import Callable, Iterable, Iterator
from dataclasses import replace
from random import Random
from typing import TypeVar

from . import orders
from .model import (
    ADMINS,
    APPS,
    BUNDLES,
    DELEGATES,
    ISSUERS,
    PARENTS,
    TOKEN_KEYS,
    Issued,
    Model,
    Texts,
    own_ca,
)
from .orders import Order
from .rights import CHOICE, client_of, is_let_in, segments
from .steps import (
    Issue,
    LogOut,
    Propose,
    Publish,
    Renew,
    Restart,
    Sign,
    Step,
    Usurp,
    Wait,
    Withdraw,
)

STEPS = 30
# The last is also a segment of URIs.
ROLES = ("api", "web")
ACCESS = ("read", "write", *(f"role={it}" for it in ROLES))
CERTIFIERS = (*DELEGATES, ADMINS[2])
KEEPERS = {
    "kedge://demo/keeper/read": ["keeper"],
    "spiffe://x/*/web": [f"{it}-web" for it in PARENTS],
}
BYSTANDERS = (
    "app prune",
    "app quota demo --max-secrets=500",
    "app rates other --derives=90000",
    "app lease-decrypts demo a/",
    "delegate add <job1> --audit",
    "delegate add <job2> --backup",
    "format raise",
    "node minimum 1",
    "secret rotate",
)

T = TypeVar("T")
Steps = Iterator[Step]


def hides(earlier: str, later: str) -> bool:
    (wide, *own), (narrow, *theirs) = earlier.split(","), later.split(",")
    is_same_choice = later.endswith(CHOICE) and own[0] == theirs[0]
    return bool(segments(wide, narrow)) and (
        not earlier.endswith(CHOICE) or is_same_choice
    )


class Drawer:
    def __init__(self, seed: int) -> None:
        self.rng, self.model = Random(seed), Model()
        self.steps: list[Step] = []
        self.waiting: dict[str, Order] = {}

    def pick(self, among: Iterable[T], likely: Callable[[T], object] = bool) -> T:
        among = [*among]
        fitting = [it for it in among if likely(it)]
        return self.rng.choice(fitting if fitting and self.chance(0.85) else among)

    def chance(self, share: float) -> bool:
        return self.rng.random() < share

    def some(self, among: Iterable[str], most: int) -> Texts:
        return tuple(self.rng.sample([*among], self.rng.randint(1, most)))

    def app(self) -> str:
        return self.pick([APPS[0], *APPS], lambda it: self.model.apps.get(it) == "live")

    def mappings(self, name: str) -> Texts:
        patterns = [
            f"spiffe://x/{it}" for it in ("{app}/*", "*/*", "*/web", "{app}/job")
        ]
        if name in ISSUERS:
            front = f"oidc://{name}/" + "*/" * (len(ISSUERS[name]) - 1)
            patterns = [front + it for it in ("*", "*", "web", "job")]
        now = self.model.listings.get(name)
        made = [*now.mappings[:2]] if now and self.chance(0.6) else []
        for pattern in self.some(patterns, 2)[bool(made) :]:
            app = "" if "{app}" in pattern else f",app={self.app()}"
            mapping = f"{pattern}{app},{self.pick(ACCESS[:2] + ACCESS)}"
            if pattern.endswith("*") and self.chance(0.15):
                mapping = f"{pattern[:-1]}{{role}}{app}"
            is_choice = name in ISSUERS and self.chance(0.3)
            made.append(mapping.removesuffix(",read") + CHOICE * is_choice)
        self.rng.shuffle(made)
        # One that could never match would be refused.
        return tuple(
            it
            for at, it in enumerate(made)
            if not any(hides(earlier, it) for earlier in made[:at])
        )

    def keys(self, name: str) -> Texts:
        return (
            (name,)
            if name in PARENTS
            else self.some(TOKEN_KEYS if name in ISSUERS else PARENTS, 2)
        )

    def role(self, app: str, name: str) -> orders.Role:
        verbs = self.some(
            ("read", "write", "list", "watch", "derive"), 3
        ) * self.chance(0.85)
        prefixes = ("", "a/", "a/", "b/", "@demo/", "@other/a/")
        return orders.Role(
            app, name, tuple((it, self.rng.choice(prefixes)) for it in verbs)
        )

    def share(self, app: str) -> orders.Share:
        reader = self.pick([it for it in APPS if it != app], self.model.apps.get)
        return orders.Share(
            app, reader, self.some(("", "a/", "b/"), 2) * self.chance(0.8)
        )

    def listings(self, names: Iterable[str]) -> Steps:
        listed = {
            it: self.model.listings[it] for it in names if it in self.model.listings
        }
        kept = [it for it in listed if it not in PARENTS]
        verb = self.pick(
            ["add"] * 3
            + ["revoke", "revoke", "restore", "map"] * bool(listed)
            + ["publish"] * 2 * bool(kept)
        )
        if verb == "add":
            name = self.pick(names)
            keeper = (
                self.pick([*KEEPERS, next(iter(KEEPERS))])
                if name not in PARENTS and self.chance(0.75)
                else None
            )
            is_separate = name in ISSUERS and self.chance(0.15)
            yield orders.AddCa(
                name,
                self.keys(name),
                self.mappings(name),
                keeper,
                self.chance(0.2),
                is_separate,
            )
        elif verb == "publish":
            name = self.pick(
                kept, lambda it: listed[it].keeper and not listed[it].is_revoked
            )
            keepers = KEEPERS[self.pick(KEEPERS, lambda it: it == listed[name].keeper)]
            yield Publish(self.pick(keepers, self.is_in), name, self.keys(name))
        elif verb == "map":
            name = self.pick(listed, lambda it: not listed[it].is_revoked)
            yield orders.PolicyFile({}, {name: self.mappings(name)})
        else:
            name = self.pick(
                listed, lambda it: listed[it].is_revoked == (verb == "restore")
            )
            yield orders.Ca(verb, name, verb == "revoke" and self.chance(0.5))

    def is_in(self, credential: str) -> bool:
        return is_let_in(self.model, self.model.credentials[credential])

    def cas(self) -> Steps:
        return self.listings([*PARENTS, *BUNDLES, *BUNDLES])

    def issuers(self) -> Steps:
        return self.listings(ISSUERS)

    def clients(self) -> Steps:
        made = self.model.credentials
        earlier = [it for it in self.steps if isinstance(it, orders.Clients)]
        if earlier and self.chance(0.3):
            undone = self.pick(earlier)
            yield replace(
                undone,
                verb="restore",
                credentials=undone.credentials[: self.pick([1, 2])],
                expires=False,
            )
        elif self.model.revoked and self.chance(0.25):
            name = self.pick(made, lambda it: client_of(made[it]) in self.model.revoked)
            yield orders.RestoreByTime(name, client_of(made[name])[0] or self.app())
        elif sum(map(self.is_in, made)) < 3:
            yield self.issue(self.app(), None)
        else:
            names = tuple(
                dict.fromkeys(
                    self.pick(made, self.is_in) for _ in range(self.pick([1, 1, 2]))
                )
            )
            option = self.pick(
                ["instance", "instance", "from-file", "certificate", "serial"]
            )
            order = orders.Clients(
                "revoke",
                option,
                names,
                client_of(made[names[0]])[0] or self.app(),
                self.chance(0.2),
            )
            yield from [Wait(1)] * self.chance(0.1)
            yield order

    def apps(self) -> Steps:
        app = self.pick(
            APPS, lambda it: self.model.apps.get(it) in ("revoked", "doomed")
        )
        verbs = [
            "create",
            "revoke",
            "restore",
            "restore",
            "announce",
            "announce",
            "cancel",
            "confirm",
        ]
        order = self.pick(
            (orders.App(it, app) for it in verbs),
            lambda it: it.outcome(self.model) not in (None, self.model.apps.get(app)),
        )
        yield from [Wait(6)] * (
            order.verb == "confirm" and bool(order.outcome(self.model))
        )
        yield order

    def policy(self) -> Steps:
        app = self.app()
        match self.pick(
            ["role", "role", "share", "share", "file", "file", "issue", "generation"]
        ):
            case "role":
                yield self.role(app, self.pick(ROLES))
            case "share":
                yield self.share(app)
            case "issue":
                yield self.issue(app, None)
            case "generation":
                yield orders.Bystander("secret rotate")
                yield orders.FirstGeneration(
                    "restore" if app in self.model.retired else "retire", app
                )
            case "file":
                apps: dict[str, list[orders.Role | orders.Share]] = {
                    it: [
                        self.share(it),
                        *(self.role(it, name) for name in self.some(ROLES, 2)),
                    ]
                    for it in self.some(APPS, 2)
                }
                listed = [
                    name
                    for name, it in self.model.listings.items()
                    if it.keys and self.chance(0.3)
                ]
                yield orders.PolicyFile(apps, {it: self.mappings(it) for it in listed})

    def issue(self, app: str, certifier: str | None) -> Issue:
        instance = self.pick(["front", "worker", "nightly"])
        return Issue(f"c{len(self.steps)}", app, instance, self.pick(ACCESS), certifier)

    def certifiers(self) -> Steps:
        if not self.model.newest_root:
            self.add(orders.ReplaceRoot())
        pairs = [(key, app) for key in CERTIFIERS for app in APPS[:2]]
        key, app = self.pick(
            pairs, lambda it: it in self.model.certifiers | self.model.dismissed
        )
        if (key, app) in self.model.certifiers and self.chance(0.4):
            yield self.issue(app, key)
        elif self.chance(0.7 if (key, app) in self.model.certifiers else 0.2):
            yield orders.RemoveCertifier(key, self.chance(0.35))
        elif self.chance(0.3):
            yield orders.AddCertifier(key, app, role := self.pick(ROLES))
            yield self.role(app, role)
            within = Issue(f"c{len(self.steps)}", app, "front", f"role={role}", key)
            yield replace(within, is_renewable=self.chance(0.2))
            yield replace(self.issue(app, key), is_renewable=False)
        else:
            yield orders.AddCertifier(key, app := self.app())
            yield self.issue(app, key)

    def renewals(self) -> Steps:
        if not self.model.renews or self.chance(0.3):
            yield orders.Renewals(not self.model.renews)
        issued = [
            name
            for name, it in self.model.credentials.items()
            if isinstance(it, Issued)
        ]
        if sum(map(self.is_in, issued)) < 2:
            yield self.issue(self.app(), None)
        yield Renew(f"c{len(self.steps)}", self.pick(issued, self.is_in))

    def custody(self) -> Steps:
        model = self.model
        match self.pick(
            [
                "admins",
                "root",
                *["retire", "retire", "ca", "ca"] * bool(model.newest_root),
            ]
        ):
            case "admins":
                yield orders.SetAdmins(
                    tuple(sorted(self.rng.sample(ADMINS, self.pick([2, 3, 3, 4]))))
                )
            case "root":
                yield orders.ReplaceRoot()
            case "retire":
                yield orders.RetireRoots()
            case "ca":
                name = own_ca(self.rng.randrange(model.newest_root))
                yield orders.Ca(
                    "restore" if model.listings[name].is_revoked else "revoke", name
                )

    def leftovers(self) -> Steps:
        earlier = [it for it in self.steps if isinstance(it, Order)]
        if self.waiting and self.chance(0.7):
            label = self.pick(self.waiting)
            yield from [Withdraw(label)] * self.chance(0.15)
            yield Sign(label)
        elif earlier and self.chance(0.7):
            again = self.pick(earlier)
            yield (
                replace(again, has_old_file=True)
                if isinstance(again, orders.AddCa)
                else again
            )
        else:
            yield (
                Restart()
                if self.chance(0.3)
                else orders.Bystander(self.pick(BYSTANDERS))
            )

    def ways_to_give(self, order: Order) -> list[Step]:
        left = Propose(f"p{len(self.steps)}", order)
        if self.chance(0.04):
            return [Usurp(order)]
        if order.needs_one_admin() or self.chance(0.65):
            return [order]
        # The second makes one proposal twice, and signs only the later.
        ways: list[list[Step]] = [[left], [left, order], [left, Sign(left.label)]]
        return self.pick(ways)

    def add(self, step: Step) -> None:
        self.steps.append(step)
        model = self.model
        match step:
            case Order() if not step.refusal(model):
                step.as_proposed(model).apply(model)
            case Propose(label, order):
                self.waiting[label] = order.as_proposed(model)
            case Sign(label) if isinstance(
                self.steps[-2], Propose
            ) and not self.waiting[label].refusal(model):
                self.waiting[label].apply(model)
            case Issue(name, app, instance, access, certifier):
                model.credentials[name] = Issued(
                    name, app, instance, access, model.newest_root, certifier
                )
            case Renew(name, credential) if model.renews and self.is_in(credential):
                model.renew(credential, name)
            case Publish(credential, name, keys) if self.is_in(credential):
                orders.give_keys(model.listings[name], keys)


def draw(seed: int) -> list[Step]:
    it = Drawer(seed)
    themes = [
        it.cas,
        it.issuers,
        it.apps,
        it.policy,
        it.certifiers,
        it.renewals,
        it.custody,
    ]
    # A few themes meet each other far more often than all would.
    chosen = [
        *it.rng.choices(themes, [3, 3, 1, 2, 2, 2, 2], k=3),
        it.clients,
        it.leftovers,
    ]
    while len(it.steps) < STEPS:
        for step in it.pick(chosen if it.chance(0.9) else themes)():
            if not isinstance(step, Order):
                it.add(step)
            elif step.fits(it.model):
                for way in it.ways_to_give(step):
                    it.add(way)
    for _ in range(2):
        it.steps.insert(it.rng.randrange(STEPS), LogOut(it.rng.randrange(STEPS)))
    if it.chance(0.3):
        closed, opened = sorted(it.rng.sample(range(STEPS), 2))
        it.steps.insert(opened, orders.VaultPort("open"))
        it.steps.insert(closed, orders.VaultPort("close"))
    return it.steps
