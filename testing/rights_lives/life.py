"""Takes a sequence's steps on a cluster, and judges each."""

import shutil
import time
from collections import Counter
from collections.abc import Hashable, Sequence
from contextlib import closing
from dataclasses import dataclass, field
from pathlib import Path

from testing.secret_lives.cluster import Word
from testing.secret_lives.wire import InDoubt

from .judge import Differs, Judge, Plan
from .model import ADMINS, Credential, Issued, Model, Token
from .orders import (
    AddCa,
    Clients,
    Order,
    PolicyFile,
    VaultPort,
    give_keys,
    revives,
    topics_of_listing,
)
from .rights import is_let_in, segments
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
from .trying import Trier
from .world import AWAITS_SIGNATURES, CA_ID, Said, World, new_world


@dataclass
class Proposal:
    order: Order
    file: Path
    by: str
    made_at: int
    is_withdrawn: bool = False
    # In which it was carried out.
    epoch: int = 0


@dataclass
class Outcome:
    story: list[str] = field(default_factory=list)
    counts: Counter[str] = field(default_factory=Counter)
    # Empty if all was as it should be.
    kind: str = ""
    is_in_doubt: bool = False


class Life:
    def __init__(self, world: World, trier: Trier, outcome: Outcome) -> None:
        self.world, self.trier, self.outcome, self.model = (
            world,
            trier,
            outcome,
            Model(),
        )
        self.judge = Judge(self.model, trier, outcome.counts)
        self.proposals: dict[str, Proposal] = {}
        # Each topic of each change so far.
        self.changes: list[Hashable] = []
        # What the admins were shown of this step.
        self.plans: list[Plan] = []

    def take(self, step: Step) -> None:
        self.outcome.story.append(repr(step))
        self.plans = []
        match step:
            case VaultPort() | LogOut() if not self.world.vault_url:
                pass
            case LogOut(choice):
                self.log_out(choice)
            case Order():
                if proposal := self.propose(step, self.admin()):
                    self.sign(proposal)
            case Propose(label, order):
                if proposal := self.propose(order, self.admin()):
                    self.proposals[label] = proposal
            case Usurp(order):
                for by in [it for it in ADMINS if it not in self.model.admins][:1]:
                    if proposal := self.propose(order, by):
                        self.sign(proposal)
            case Sign(label) if label in self.proposals:
                self.sign(self.proposals[label])
            case Withdraw(label) if label in self.proposals:
                it = self.proposals[label]
                said = self.note(
                    self.world.run(it.by, "proposal", "withdraw", self.copy_of(it))
                )
                it.is_withdrawn |= said.code == 0
            case Issue():
                self.issue(step)
            case Renew():
                self.renew(step)
            case Publish():
                self.publish(step)
            # `kedge dev` goes by the first admin's profile.
            case Restart() if ADMINS[0] in self.model.admins:
                self.trier.close()
                self.world.start()
            case Wait(seconds):
                time.sleep(seconds)
        self.judge.try_all(self.plans)

    def admin(self, but: str = "") -> str:
        """They take turns."""
        admins = [it for it in self.model.admins if it != but]
        return admins[len(self.outcome.story) % len(admins)]

    def note(self, said: Said) -> Said:
        self.outcome.story[-1] += (
            f" -> {said.code}" if said.json else f" -> {said}"[:250]
        )
        return said

    def copy_of(self, proposal: Proposal) -> Path:
        return Path(shutil.copy(proposal.file, self.world.new_path(".proposal")))

    def propose(self, order: Order, by: str) -> Proposal | None:
        if not order.fits(self.model):
            return None
        words = order.words(self.model, self.world)
        if isinstance(order, PolicyFile):
            shown = self.world.run(self.admin(), "policy", "plan", words[-1]).json
            self.plans.append(
                Plan(shown.get("changes", []), shown.get("takes_away", []))
            )
        said, order = (
            self.note(self.world.run(by, *words)),
            order.as_proposed(self.model),
        )
        if said.code == AWAITS_SIGNATURES:
            if isinstance(order, AddCa):
                self.world.ids[order.name] = said.find(CA_ID)
            return Proposal(order, Path(said.json["proposal"]), by, len(self.changes))
        if by not in self.model.admins:
            self.conclude(order, said, f"{by} is no admin")
        elif not order.needs_one_admin():
            self.conclude(order, said, "it needs the threshold")
        else:
            self.conclude(order, said, None)
            if isinstance(order, Clients) and "changed" not in said.json:
                self.check_refusal(order)
        return None

    def check_refusal(self, order: Clients) -> None:
        made = [self.model.credentials[it] for it in order.credentials]
        if self.model.apps.get(order.app) == "live" and all(
            self.judge.seen[it].rights for it in made
        ):
            raise Differs("refused", "one admin can always revoke")

    def sign(self, proposal: Proposal) -> None:
        signer, file = self.admin(but=proposal.by), self.copy_of(proposal)
        shown = self.world.run(signer, "proposal", "show", file).json
        # It lacks that if the registry was slow.
        if "takes_away" in shown:
            self.plans.append(Plan(shown["effects"], shown["takes_away"]))
        changed = {*proposal.order.basis(self.model)} & {
            *self.changes[proposal.made_at :]
        }
        objection = None
        if proposal.is_withdrawn:
            objection = "it was withdrawn"
        elif proposal.by not in self.model.admins:
            objection = f"{proposal.by} is no admin"
        elif changed:
            objection = f"another order has changed {changed}"
        self.outcome.counts["ended proposals that were signed"] += bool(objection)
        said = self.note(self.world.run(signer, "proposal", "sign", file))
        # A repeat of the newest order may get its first answer again.
        if not (said.json.get("changed") and said.json["epoch"] == proposal.epoch):
            self.conclude(proposal.order, said, objection)
        proposal.epoch = proposal.epoch or said.json.get("epoch", 0)

    def conclude(self, order: Order, said: Said, objection: str | None) -> None:
        """The cluster may refuse any order. It is then held to having changed nothing."""
        if "changed" not in said.json:
            self.outcome.counts["orders refused"] += 1
            return
        if said.json["changed"]:
            if objection := objection or order.refusal(self.model):
                raise Differs(
                    "carried out", f"{order} was carried out, although {objection}"
                )
            self.changes += order.topics(self.model)
            self.outcome.counts[f"orders carried out: {order.kind}"] += 1
        if isinstance(order, Clients):
            log = self.world.must(self.admin(), "admin", "log").json["actions"]
            self.model.second = log[-1]["time_ms"] // 1000
        root = self.model.newest_root
        # Also after "Nothing changed", which says that the cluster is as asked.
        order.apply(self.model)
        if self.model.newest_root > root:
            self.world.follow_root(self.admin(), self.model.newest_root)

    def issue(self, step: Issue) -> None:
        out, access = (
            self.world.new_path(".toml"),
            [f"--{step.access}"] * (step.access != "read"),
        )
        words = [
            "app",
            "issue",
            step.app,
            f"--instance={step.instance}",
            *["--renewable"] * step.is_renewable,
            *access,
        ]
        if self.note(
            self.world.run(step.certifier or "admin", *words, f"--out={out}")
        ).code:
            return
        if step.certifier and (step.certifier, step.app) not in self.model.certifiers:
            duty = step.certifier, step.app, step.access
            if step.is_renewable or duty not in self.model.limited:
                raise Differs("issued", f"{step.certifier} has no duty for {step}")
            self.outcome.counts["certificates by a limited duty"] += 1
        who = Issued(
            step.name,
            step.app,
            step.instance,
            step.access,
            self.model.newest_root if step.certifier else 0,
            step.certifier,
            is_renewable=step.is_renewable,
        )
        self.model.credentials[step.name] = who
        self.world.keep(who, out.with_suffix(".pem").read_text())

    def renew(self, step: Renew) -> None:
        model, who = self.model, self.model.credentials.get(step.credential)
        if (
            not isinstance(who, Issued)
            or self.note(self.world.run_as(who, "renew")).code
        ):
            return
        has_certifier = (
            who.certifier in (None, *model.admins)
            or (who.certifier, who.app) in model.certifiers
        )
        may_renew = model.renews and who.is_renewable and has_certifier
        if not (may_renew and is_let_in(model, who)):
            raise Differs("renewed", f"{who} was renewed")
        new = model.renew(step.credential, step.name)
        self.world.keep(new, self.world.copy.read_text())
        self.outcome.counts["renewals"] += 1

    def log_out(self, choice: int) -> None:
        seen = self.judge.seen.items()
        held = [
            who for who, it in seen if isinstance(who, Token) and who.app and it.rights
        ]
        if held:
            self.trier.log_out(who := held[choice % len(held)])
            self.model.logged_out.add(who)
            self.outcome.counts["tokens that revoked themselves"] += 1

    def is_published(self, who: Credential, step: Publish) -> bool:
        world = self.world
        try:
            said = world.run_as(who, "publish", step.listing, world.keys(step.keys))
            return self.note(said).code == 0
        except InDoubt:
            # A keeper that withdraws its own root is cut off before it hears the answer.
            cas = world.must(self.admin(), "ca", "list").json["cas"]
            terms = str([it for it in cas if it["id"] == world.ids[step.listing]])
            keys = {*step.keys, *self.model.listings[step.listing].keys}
            if {it for it in keys if world.ids[f"key {it}"] in terms} != {*step.keys}:
                raise
            return True

    def publish(self, step: Publish) -> None:
        who, listing = (
            self.model.credentials.get(step.credential),
            self.model.listings.get(step.listing),
        )
        if not who or not listing or isinstance(who, Token):
            return
        if not self.is_published(who, step) or {*step.keys} == {*listing.keys}:
            return
        if listing.is_revoked or not (
            segments(listing.keeper or "", who.uri) and is_let_in(self.model, who)
        ):
            raise Differs(
                "published", f"{who} is no keeper of a trusted {step.listing}"
            )
        if objection := revives(self.model, step.listing, step.keys):
            raise Differs("published", f"it was taken, although {objection}")
        self.changes += topics_of_listing(self.model, step.listing, step.keys)
        listing.withdrawn = (listing.withdrawn | {*listing.keys}) - {*step.keys}
        give_keys(listing, step.keys)
        self.outcome.counts["keepers' updates"] += 1


def live(kedge: Word, steps: Sequence[Step]) -> Outcome:
    outcome = Outcome()
    try:
        with new_world(kedge) as world, closing(Trier(world)) as trier:
            trier.store_secrets()
            life = Life(world, trier, outcome)
            life.take(Issue("keeper", "demo", "keeper"))
            for step in steps:
                life.take(step)
    except Differs as error:
        outcome.kind = error.args[0]
        outcome.story.append(": ".join(error.args))
    except InDoubt as error:
        outcome.is_in_doubt = True
        outcome.story.append(f"in doubt: {error}")
    return outcome


def shrink(kedge: Word, steps: Sequence[Step], outcome: Outcome) -> Outcome:
    """Leaves out each step without which the sequence still differs in that way."""
    steps = steps[: len(outcome.story) - 2]
    for at in reversed(range(len(steps) - 1)):
        fewer = [*steps[:at], *steps[at + 1 :]]
        if (shorter := live(kedge, fewer)).kind == outcome.kind:
            steps, outcome = fewer, shorter
    return outcome
