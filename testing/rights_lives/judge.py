"""After each step, compares what every credential can do with the model, and each change with the plan."""

import re
import time
from collections import Counter
from dataclasses import dataclass, replace

from .model import Credential, Model, Token
from .rights import (
    LOG_IN,
    Verdict,
    grounds_of_apps,
    has_several_apps,
    logged_in,
    verdicts,
)
from .trying import Connection, Trier

# The manual's time for a change of rights to take effect.
GRACE = 10
# A busy node may turn a good client away for longer than that.
LEAST_TRIES = 20


class Differs(Exception):
    """From what the manual says. Its arguments are the kind, and the details."""


@dataclass
class Plan:
    effects: list[str]
    takes_away: list[str]


def bars_of_any(fitting: list[Verdict]) -> list[str]:
    """Where it is not known which of several revocations keeps a client out, a plan may name any."""
    bars = [bar for it in fitting for bar in it.bars]
    return ["|".join(bars)] if bars and len(fitting) > 1 else bars


class Judge:
    def __init__(self, model: Model, trier: Trier, counts: Counter[str]) -> None:
        self.model, self.trier, self.world, self.counts = (
            model,
            trier,
            trier.world,
            counts,
        )
        self.seen: dict[Credential, Verdict] = {}
        # Whether each list gave several apps, and the grounds of its elements.
        self.lists: dict[Token, tuple[bool, list[str]]] = {}
        self.first_apps: dict[Connection, str | None] = {}

    def try_all(self, plans: list[Plan]) -> None:
        for name, who in [*self.model.credentials.items()]:
            before, now = self.seen.get(who), self.settled(who)
            self.seen[who] = now
            self.counts[
                "tries of revoked credentials" if now.bars else "other tries"
            ] += 1
            before, after = self.with_its_list(who, before or now, now)
            for plan in plans:
                self.check_plan(plan, who, before, after)
            if isinstance(who, Token) and LOG_IN in now.rights:
                made = logged_in(self.model, who)
                if made not in self.world.files:
                    self.model.credentials[f"{name}-{made.root}-{made.sub}"] = made
                    self.counts["logins that named their app"] += bool(who.named)
                    self.counts["logins with a list"] += bool(who.others)
                    self.world.keep(made, self.world.copy.read_text())
                    self.seen[made] = self.settled(made)
            if isinstance(who, Token) and who.root is None:
                self.try_vaults_login(name, who, now)

    def with_its_list(
        self, who: Credential, before: Verdict, now: Verdict
    ) -> tuple[Verdict, Verdict]:
        """A login that names no app also rests on its list giving no second one."""
        if not isinstance(who, Token) or who.root is not None:
            return before, now
        has, grounds = (
            has_several_apps(self.model, who),
            grounds_of_apps(self.model, who),
        )
        had, earlier = self.lists.get(who, (has, grounds))
        self.lists[who] = has, grounds
        changed = [*{*grounds} ^ {*earlier}]

        def widened(it: Verdict) -> Verdict:
            rights = {right: own + changed for right, own in it.rights.items()}
            return replace(it, rights=rights)

        return (widened(before), widened(now)) if had != has else (before, now)

    def try_vaults_login(self, name: str, who: Token, now: Verdict) -> None:
        """It must pass just when Kedge's own does. Its token becomes a credential too."""
        model = self.model
        if not (self.world.vault_url and model.is_port_open):
            return
        token = self.trier.vaults_token(who)
        if bool(token) != (LOG_IN in now.rights):
            raise Differs("login", f"{who} gets {token!r}, in spite of {now}")
        who = logged_in(model, who)
        logouts = sum(
            it.uri == who.uri and it.key == who.key for it in model.logged_out
        )
        ends = model.closings, logouts
        made = replace(who, app=now.app, ends=ends)
        if token and made not in self.world.files:
            model.credentials[f"{name}-{made.root}-{made.sub}-{made.app}-{ends}"] = made
            self.world.keep(made, token)
            self.seen[made] = self.settled(made)
            self.counts["tokens for Vault's port"] += 1

    def settled(self, who: Credential) -> Verdict:
        allowed = still_allowed = verdicts(self.model, who)
        if isinstance(who, Token) and not who.named and who in self.trier.open:
            # An open connection keeps its app for as long as a login could name that.
            first = self.first_apps[self.trier.open[who]]
            still_allowed = allowed + verdicts(self.model, replace(who, named=first))
        for _ in range(LEAST_TRIES + 1):
            kept, rights = self.trier.on_open_connection(who), self.trier.anew(who)
            fitting = [it for it in allowed if it.rights.keys() == rights]
            if fitting and any(kept <= it.rights.keys() for it in still_allowed):
                grounds = {
                    right: [ground for it in fitting for ground in it.rights[right]]
                    for right in rights
                }
                if who in self.trier.open:
                    self.first_apps.setdefault(self.trier.open[who], fitting[0].app)
                listings = frozenset().union(*(it.listings for it in allowed))
                return Verdict(
                    grounds, bars_of_any(fitting), listings=listings, app=fitting[0].app
                )
            time.sleep(GRACE / LEAST_TRIES)
        rights, where = (kept, "an open") if fitting else (rights, "a new")
        if all(it.bars for it in allowed):
            raise Differs(
                "revoked",
                f"{who} can {sorted(rights)} on {where} connection, in spite of {allowed[0].bars}",
            )
        raise Differs(
            "rights",
            f"{who} can {sorted(rights)} on {where} connection, not {[sorted(it.rights) for it in allowed]}",
        )

    def check_plan(
        self, plan: Plan, who: Credential, before: Verdict, now: Verdict
    ) -> None:
        self.counts["rights lost by a plan"] += len(
            before.rights.keys() - now.rights.keys()
        )
        self.counts["rights gained by a plan"] += len(
            now.rights.keys() - before.rights.keys()
        )
        lost, gained = (
            self.unplanned_losses(plan, before, now),
            self.unplanned_gains(plan, before, now),
        )
        if lost or gained:
            raise Differs(
                "unplanned",
                f"{who} has lost {lost} and gained {gained}, after {before.bars} and {plan}",
            )

    def unplanned_losses(self, plan: Plan, before: Verdict, now: Verdict) -> list[str]:
        # An order whose whole point is a loss says so in its effect.
        lines = plan.takes_away + [
            it for it in plan.effects if it.startswith(("retire", "cut off"))
        ]
        lost = before.rights.keys() - now.rights.keys()
        return [it for it in lost if not self.names(lines, before.rights[it])]

    def unplanned_gains(self, plan: Plan, before: Verdict, now: Verdict) -> list[str]:
        lines, gained = (
            plan.effects + plan.takes_away,
            now.rights.keys() - before.rights.keys(),
        )
        # A restoration by time names its clients by that alone.
        named = {
            it for it in before.bars if self.names(lines, [*it.split("|"), "Unix time"])
        }
        # A mapping may move a client out of an app that stays revoked.
        if any(not it.startswith("app ") for it in {*before.bars} - named):
            return [*gained]
        return [it for it in gained if not (named or self.names(lines, now.rights[it]))]

    def names(self, lines: list[str], grounds: list[str]) -> bool:
        # No mapping passes for a longer one.
        patterns = [re.escape(self.world.spell(it)) + r"(?!,\S)" for it in grounds]
        return any(re.search(it, line) for it in patterns for line in lines)
