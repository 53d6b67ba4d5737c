"""Calls the Python package, as crates/client/examples/puppet.rs does the library.

Its arguments are a constructor's name and its keywords in JSON. PYTHONPATH chooses the release.
"""

import base64
import json
import sys
from collections.abc import Iterator
from importlib import import_module
from typing import Any

kedge = import_module("kedge")


def answers(client: Any, verb: str, subject: Any, after: int = 0) -> Iterator[object]:
    if verb == "get":
        yield _secret(subject, client.get(subject))
    elif verb == "read":
        found = client.read(prefix=subject).secrets
        yield {"secrets": [_secret(*each) for each in found.items()]}
    elif verb == "write":
        versions = client.write(map(_part, subject["writes"]))
        yield {"version": max(filter(None, versions.values()))}
    else:
        yield from map(vars, client.watch(subject, after))


def _secret(name: str, secret: Any) -> object:
    value = base64.b64encode(secret.value).decode()
    return {"name": name, "version": secret.version, "value": value}


def _part(entry: dict[str, str]) -> object:
    if "value" in entry:
        return kedge.Put(entry["name"], base64.b64decode(entry["value"]))
    return kedge.Delete(entry["name"])


def main() -> None:
    codes = {
        kedge.Invalid: "invalid",
        kedge.NotFound: "not_found",
        kedge.TooOld: "too_old",
        kedge.Unavailable: "unavailable",
        kedge.OutcomeUnknown: "outcome_unknown",
    }
    client = getattr(kedge.Client, sys.argv[1])(**json.loads(sys.argv[2]))
    for line in sys.stdin:
        try:
            for answer in answers(client, *json.loads(line)):
                print(json.dumps(answer), flush=True)
        except Exception as error:  # noqa: BLE001 - The judge says which may come.
            code = codes.get(type(error), type(error).__name__)
            print(json.dumps({"code": code, "message": str(error)}), flush=True)


if __name__ == "__main__":
    main()
