"""What `rollback`, `restore --app` and `import` do to a secret, by history.md, backup.md and agent.md."""

import copy

from .model import Branch, End, Impossible, Record, Secret, Unchanged, Value
from .request_rules import as_json, may_cut, remove, write
from .steps import PREVIOUS, Step

FAILED, LOST, CONFLICT = 1, 3, 4


def left_alone(
    secret: Secret, branch: Branch, code: int, must: object = False, may: object = False
) -> None:
    """Returns only if the command goes on to this secret."""
    if branch.result.code == code and (must or (may and branch.either())):
        secret.explains = True
        raise Unchanged
    if must and branch.full:
        raise Unchanged
    if must:
        raise Impossible(f"exit: {branch.result.code}, but must be {code}")


def whole_write_refused(secret: Secret, branch: Branch) -> None:
    """Only `max_versions` lets kept versions refuse a put, and then no secret changes."""
    if branch.full:
        secret.explains = branch.settings.limited
        raise Unchanged


def alike(one: Value | None, other: Value | None) -> bool:
    return bool(one and other and (one.text, one.binary) == (other.text, other.binary))


def mark(step: Step, secret: Secret, branch: Branch) -> None:
    secret.marked, secret.erased_since_mark = copy.deepcopy(secret.now), False
    secret.in_vault_at_mark, secret.backdated = secret.in_vault.exists, False
    serials = {it.serial for it in secret.now.versions.values()}
    secret.hidden_at_mark = serials - readable_serials(secret.now)


def readable_serials(record: Record) -> set[int]:
    return {it.serial for it in record.versions.values() if record.readable(it)}


def stage_stays(now: Record, then: Record) -> bool:
    """Whether a stage is on a version that was made or deleted since."""
    before = readable_serials(then)
    others = [it for stage, it in now.stages.items() if stage != PREVIOUS]
    return any(it.serial not in before or not now.readable(it) for it in others)


def rollback(step: Step, secret: Secret, branch: Branch) -> None:
    now, then = secret.now, secret.marked
    whole_write_refused(secret, branch)
    secret.explains = branch.result.code == LOST and stage_stays(now, then)
    needed = [it for it in (then.newest, then.newest + 1) if 0 < it <= now.newest]
    gaps = any(it not in now.versions or now.versions[it].destroyed for it in needed)
    unknown = gaps or secret.erased_since_mark
    wanted = then.current
    if not wanted:
        imported = secret.backdated and not secret.erased_since_mark
        left_alone(secret, branch, LOST, must=imported and not gaps, may=unknown)
        hide_again(secret, branch)
        return
    # A new secret on a kept name has replaced the labels, so the kind may be in doubt.
    secret.explains |= branch.result.code == LOST and now.inherited >= then.newest
    renewed = then.end and now.end and now.end > then.end and alike(now.current, wanted)
    end = now.end if renewed else then.end
    right = alike(now.current, wanted) and now.end == end
    kept = any(alike(it, wanted) and not it.destroyed for it in now.versions.values())
    if (
        not (kept or branch.result.code)
        and now.current
        and now.current.text == wanted.text
    ):
        raise Impossible(
            "kind: exited with 0, but the old version and its kind are gone"
        )
    left_alone(secret, branch, LOST, must=not kept, may=unknown)
    if right and (now.newest == then.newest or not branch.either()):
        if readable_serials(now) & secret.hidden_at_mark:
            delete(now, secret.hidden_at_mark)
        return
    # A kept secret comes back with its labels, or as a new one.
    if now.top and alike(now.top, wanted) and not now.top.destroyed and branch.either():
        now.top.deleted, now.end = False, end
        now.bring_back()
    else:
        now.exists = now.exists or branch.either()
        # Labels alone make no new secret, so the kept one can come back under them.
        if now.exists and now.unborn and branch.either():
            now.inherited = 0
        put_back(step, secret, branch, wanted, end)
    delete(now, secret.hidden_at_mark)
    secret.may_open = readable_serials(then)


def delete(now: Record, serials: set[int]) -> None:
    for it in now.versions.values():
        it.deleted |= it.serial in serials


def hide_again(secret: Secret, branch: Branch) -> None:
    """For a secret that no read gave at the mark."""
    now, then, hidden = secret.now, secret.marked, secret.hidden_at_mark
    shown, was_shown = readable_serials(now), readable_serials(then)
    stood = then.held and not then.unborn
    if stood and secret.erased_since_mark:
        stood = any(it.serial in hidden for it in now.versions.values())
    if stood and (shown & hidden or (shown - was_shown and not now.held)):
        now.hold()
        delete(now, {it.serial for it in then.versions.values() if it.deleted})
        for it in now.versions.values():
            it.held = it is now.top or it.serial not in shown & was_shown
    elif now.current:
        delete(now, hidden | {now.current.serial})
    elif shown & hidden:
        delete(now, hidden)


def put_back(
    step: Step, secret: Secret, branch: Branch, old: Value, end: End | None
) -> None:
    write(secret, branch, Value(old.text, step.serial, old.binary), end)


def backup(step: Step, secret: Secret, branch: Branch) -> None:
    secret.backed_up = copy.deepcopy(secret.now)


def restore(step: Step, secret: Secret, branch: Branch) -> None:
    now, then = secret.now, secret.backed_up
    whole_write_refused(secret, branch)
    if not then.current:
        # A secret that no reader finds may count as one that is not there.
        certain = now.current and not then.exists
        if "prune" in step.words and (certain or branch.either()):
            remove(secret, branch)
    elif not alike(now.current, then.current) or now.end != then.end:
        left_alone(secret, branch, LOST, must=now.held and then.end)
        was_gone = not now.exists
        put_back(step, secret, branch, then.current, then.end)
        if was_gone:
            now.tags, now.description = dict(then.tags), then.description


def import_file(step: Step, secret: Secret, branch: Branch) -> None:
    now = secret.now
    whole_write_refused(secret, branch)
    if now.current and now.current.text == step.text and not now.end:
        return
    left_alone(
        secret, branch, CONFLICT, must=now.current and "overwrite" not in step.words
    )
    write(secret, branch, Value(step.text, step.serial))


def source_texts(step: Step) -> list[str]:
    return [f"{at}{step.text}" for at in range(step.numbers[0])]


def source_limit(step: Step) -> int:
    return 30 if step.numbers[0] > 10 else 0


def source_put(step: Step, secret: Secret, branch: Branch) -> None:
    source = secret.in_vault
    source.make()
    source.limit = source_limit(step) or source.limit
    source.tags = {"source": str(step.serial)}
    for text in source_texts(step):
        source.put(Value(as_json(text), -source.newest - 1))
        source.versions.pop(source.newest - (source.limit or 10), None)


def source_delete(step: Step, secret: Secret, branch: Branch) -> None:
    source = secret.in_vault
    for number in set(step.named(source.newest)) & set(source.versions):
        source.versions[number].destroyed = True


def import_history(step: Step, secret: Secret, branch: Branch) -> None:
    now, source = secret.now, secret.in_vault
    if not source.exists:
        return
    hidden_here = any(
        not now.readable(it) and source.readable(source.versions.get(n))
        for n, it in now.versions.items()
    )
    foreign = now.versions and (now.made_here or now.end or not now.exists)
    left_alone(
        secret,
        branch,
        CONFLICT,
        must=foreign,
        may=now.made_here or hidden_here or now.held,
    )
    secret.backdated |= secret.in_vault_at_mark and not (now.exists or now.versions)
    if now.held and source.newest > now.newest:
        now.release(restored=False)
    for number, value in now.versions.items():
        value.deleted |= not source.readable(source.versions.get(number))
    now.exists = True
    for number, value in source.versions.items():
        if number > now.newest:
            now.newest = number - 1
            now.put(copy.copy(value))
    now.tags, now.limit, now.made_here = dict(source.tags), source.limit, False
    may_cut(secret, branch)


RULES = {
    it.__name__: it
    for it in (
        mark,
        rollback,
        backup,
        restore,
        source_put,
        source_delete,
        import_history,
    )
} | {"import": import_file}
