"""What each request does to a secret, by api.md, agent.md, aws.md and history.md."""

import json

from .model import Branch, End, Impossible, Record, Secret, Unchanged, Value
from .steps import CURRENT, PREVIOUS, Step


def as_json(text: str) -> str:
    return f'{{"k":"{text}"}}'


def may_cut(secret: Secret, branch: Branch) -> None:
    usual = 2 if branch.settings.tight else branch.settings.versions
    kept = secret.now.limit or usual
    secret.cut_to = min(kept, secret.cut_to or kept)


def write(secret: Secret, branch: Branch, value: Value, end: End | None = None) -> None:
    # A put "takes the name" from DeleteSecret, with or without the labels.
    if secret.now.held and branch.either():
        secret.now.forget_labels()
    now = secret.now
    before = now.stages.get(PREVIOUS) if now.top and now.top.destroyed else None
    first = now.top and (now.unborn or not now.exists)
    now.put(value, end)
    # The deleted secret's last version need not be the previous one of a new secret.
    if first and branch.either():
        del now.stages[PREVIOUS]
    # A destroyed version may take no stage.
    if before and branch.either():
        now.stages[PREVIOUS] = before
    may_cut(secret, branch)


def lifetime(now: Record, branch: Branch) -> None:
    """DeleteSecret refuses one."""
    told = "marked for deletion" in branch.result.said
    at_stake = any(
        it.held
        and not it.destroyed
        and (not it.deleted or (it is now.top and not now.unborn))
        for it in now.versions.values()
    )
    if at_stake and not branch.result.code:
        raise Impossible("lifetime after DeleteSecret: passed, but must be refused")
    if told and not now.held:
        raise Impossible(f"lifetime without DeleteSecret: {branch.result.said}")
    if told:
        raise Unchanged


def put(step: Step, secret: Secret, branch: Branch) -> None:
    now, result = secret.now, branch.result
    if step.numbers:
        lifetime(now, branch)
    branch.refused(
        must="absent" in step.words and now.current,
        may=branch.full and now.limit,
    )
    ends = [(result.sent + it, result.answered + it + 7) for it in step.numbers]
    write(secret, branch, Value(step.text, step.serial), ends[0] if ends else None)


def remove(secret: Secret, branch: Branch) -> None:
    now = secret.now
    worthless = all(it.destroyed for it in now.versions.values())
    if not branch.settings.keep or (worthless and branch.either()):
        secret.erase()
    else:
        now.hide_all()
        now.release(restored=False)
        now.exists = False


def delete(step: Step, secret: Secret, branch: Branch) -> None:
    branch.refused(may=not secret.now.exists)
    remove(secret, branch)


def expire(step: Step, secret: Secret, branch: Branch) -> None:
    """A put with a short lifetime, and its end."""
    now = secret.now
    lifetime(now, branch)
    branch.refused(may=branch.full and now.limit)
    write(secret, branch, Value(step.text, step.serial))
    old = {n: it for n, it in now.versions.items() if n <= now.inherited}
    oldest = now.newest - (secret.cut_to or 0)
    owed = any(n > oldest and it.deleted and not it.destroyed for n, it in old.items())
    if not old or (not owed and branch.either()):
        secret.erase()
        return
    for number, value in now.versions.items():
        if number not in old:
            now.versions[number] = Value("", value.serial, destroyed=True)
    if branch.either():
        secret.cut_to = now.inherited - oldest
        now.versions, now.newest = old, now.inherited
    secret.now = Record(versions=now.versions, newest=now.newest, made_here=True)
    secret.now.serials = now.serials
    # The labels are lost, but the kept versions still follow each other.
    if previous := now.versions.get(now.newest - 1):
        secret.now.previous = secret.now.stages[PREVIOUS] = previous
    secret.now.hide_all()
    secret.erased_since_mark = True


def kv_put(step: Step, secret: Secret, branch: Branch) -> None:
    now, cas = secret.now, "cas" in step.words
    stale = branch.result.newest != now.newest
    # To Vault's readers a kept secret is gone, so its number may count for nothing.
    unsure = cas and (branch.result.raced or not now.exists or now.unborn)
    branch.refused(
        must=cas and stale and now.exists and not now.unborn, may=branch.full or unsure
    )
    write(secret, branch, Value(as_json(step.text), step.serial))


def kv_patch(step: Step, secret: Secret, branch: Branch) -> None:
    current = secret.now.current
    branch.refused(must=not current or current.plain, may=branch.full)
    assert current
    fields = json.loads(current.text) | {"k": step.text}
    text = json.dumps(fields, separators=(",", ":"), sort_keys=True)
    write(secret, branch, Value(text, step.serial))


def kv_value(step: Step, secret: Secret, branch: Branch) -> None:
    """A write of just the field `value` leaves a plain secret plain."""
    branch.refused(may=branch.full)
    now = secret.now
    plain = now.top and now.top.plain
    unclear = now.top and (now.top.destroyed or now.unborn or not now.exists)
    # The agent may have seen the history from before its rival.
    if unclear or branch.result.raced:
        plain = branch.either()
    text = step.text if plain else f'{{"value":"{step.text}"}}'
    write(secret, branch, Value(text, step.serial))


def named(step: Step, now: Record, branch: Branch) -> list[Value]:
    numbers = step.named(branch.result.newest) or [now.newest]
    serials = {it.serial for n, it in now.versions.items() if n in numbers}
    # A version that has left may still stand for its copies.
    left = {now.serials[it] for it in numbers if it in now.serials} - serials
    if left and branch.either():
        serials |= left
    values = [it for it in now.versions.values() if it.serial in serials]
    only_a_copy = now.newest not in numbers and any(it is now.top for it in values)
    branch.refused(
        must=only_a_copy
        and now.current
        and step.op != "kv_undelete"
        and not branch.result.raced,
        may=only_a_copy,
    )
    return values


def kv_delete(step: Step, secret: Secret, branch: Branch) -> None:
    for it in named(step, secret.now, branch):
        it.deleted = True


def kv_destroy(step: Step, secret: Secret, branch: Branch) -> None:
    for it in named(step, secret.now, branch):
        it.destroyed = True


def kv_undelete(step: Step, secret: Secret, branch: Branch) -> None:
    now = secret.now
    values = named(step, now, branch)
    top = next((it for it in values if it is now.top), None)
    if top and (not top.destroyed or (now.held and branch.either())):
        now.bring_back()
    if (
        (not now.exists or now.unborn)
        and any(not it.destroyed for it in values)
        and branch.either()
    ):
        now.bring_back()
    if not now.exists or now.unborn or (now.held and branch.either()):
        return
    for it in values:
        if not it.destroyed:
            it.deleted = it.held = False


def kv_tag(step: Step, secret: Secret, branch: Branch) -> None:
    branch.refused(may=branch.full)
    secret.now.make()
    secret.now.tags = {"kv": str(step.serial)}


def kv_limit(step: Step, secret: Secret, branch: Branch) -> None:
    branch.refused(may=branch.full)
    secret.now.make()
    secret.now.limit = step.numbers[0]


def aws_value(step: Step) -> Value:
    return Value(step.text, step.serial, "binary" in step.words, step.token)


def aws_edit(
    now: Record, branch: Branch, must: object = False, may: object = False
) -> None:
    branch.refused(
        must=must or not now.exists or now.deleted_to_aws, may=may or branch.full
    )


def aws_create(step: Step, secret: Secret, branch: Branch) -> None:
    now = secret.now
    branch.refused(must=now.exists, may=branch.full)
    now.make()
    now.description = str(step.serial)
    if "empty" not in step.words:
        write(secret, branch, aws_value(step))


def aws_put(step: Step, secret: Secret, branch: Branch) -> None:
    now, value = secret.now, aws_value(step)
    top = now.top
    aside = bool(step.stages) and CURRENT not in step.stages
    own = not now.unborn
    aws_edit(
        now,
        branch,
        must=aside and own and top and top.destroyed,
        may=aside and top and not now.current,
    )
    # As in AWS, a secret's first value is current whatever its stages.
    if aside and top and (own or branch.either()):
        now.append(value)
        if now.previous and now.readable(now.previous):
            now.append(now.previous)
        elif branch.either():
            now.append(stand_in(now, top, branch))
        now.append(top)
        may_cut(secret, branch)
    else:
        write(secret, branch, value)
    now.stages |= {it: value for it in step.stages if it != CURRENT}


def stand_in(now: Record, top: Value, branch: Branch) -> Value:
    """The manual does not say what is copied if no previous value can be read."""
    if now.previous and now.has(now.previous) and branch.either():
        return now.previous
    return top if branch.either() else Value("", 0, destroyed=True)


def aws_move(step: Step, secret: Secret, branch: Branch) -> None:
    """Moves the first stage to the version that has the second."""
    now = secret.now
    stage, to = step.stages
    target, holder = now.staged(to), now.staged(stage)
    hidden = not now.readable(target) or (holder and not now.readable(holder))
    opens = stage == CURRENT and target is not holder and not now.readable(target)
    aws_edit(now, branch, must=not now.has(target) or opens, may=hidden)
    assert target
    if stage != CURRENT:
        now.stages[stage] = target
    elif target is not holder:
        write(secret, branch, target)


def aws_unstage(step: Step, secret: Secret, branch: Branch) -> None:
    now, (stage,) = secret.now, step.stages
    holder = now.staged(stage)
    aws_edit(
        now, branch, must=stage == CURRENT or not holder, may=not now.readable(holder)
    )
    del now.stages[stage]


def aws_describe(step: Step, secret: Secret, branch: Branch) -> None:
    aws_edit(secret.now, branch)
    secret.now.description = str(step.serial)


def aws_tag(step: Step, secret: Secret, branch: Branch) -> None:
    aws_edit(secret.now, branch)
    secret.now.tags["aws"] = str(step.serial)


def aws_delete(step: Step, secret: Secret, branch: Branch) -> None:
    branch.refused(must=not secret.now.exists, may=secret.now.deleted_to_aws)
    secret.now.hold()


def aws_restore(step: Step, secret: Secret, branch: Branch) -> None:
    branch.refused(must=not secret.now.exists)
    now = secret.now
    if now.top and now.deleted_to_aws and not now.unborn:
        now.top.deleted = False
    now.release(restored=True)


RULES = {
    it.__name__: it
    for it in (
        *(put, delete, expire),
        *(kv_put, kv_patch, kv_value),
        *(kv_delete, kv_destroy, kv_undelete, kv_tag, kv_limit),
        *(aws_create, aws_put, aws_move, aws_unstage, aws_describe, aws_tag),
        *(aws_delete, aws_restore),
    )
} | {"kv_erase": delete, "aws_erase": delete}
