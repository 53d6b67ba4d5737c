"""All that one agent's interfaces show of a secret."""

import base64
import json
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any

from .steps import STAGES
from .vault_port import VaultPort
from .wire import FOLDER, Answer, Caller


@dataclass
class View:
    # Each way to read a value, and the text that it gave.
    reads: dict[str, str | None] = field(default_factory=dict)
    facts: dict[str, object] = field(default_factory=dict)
    # Kedge's version of each of Vault's numbers.
    versions: dict[int, int] = field(default_factory=dict)
    etag: int | None = None
    end: int | None = None
    # AWS's id of the version with each stage.
    ids: dict[str, str] = field(default_factory=dict)


def from_kedge(answer: Answer) -> str | None:
    assert answer.status in (200, 404), answer
    return answer.text if answer.status == 200 else None


def from_vault(answer: Answer) -> str | None:
    if from_kedge(answer) is None:
        return None
    data = answer.json["data"]["data"]
    return (
        str(data["value"])
        if list(data) == ["value"]
        else json.dumps(data, separators=(",", ":"))
    )


def from_aws(found: dict[str, Any]) -> str | None:
    if "SecretBinary" in found:
        return "binary " + base64.b64decode(found["SecretBinary"]).decode()
    return found.get("SecretString")


def read_values(
    caller: Caller, name: str, versions: dict[int, int], tokens: set[str]
) -> dict[str, str | None]:
    path = FOLDER + name
    own, data = f"/v1/secrets/{path}", f"/v1/secret/data/{path}"
    reads = {
        "get": from_kedge(caller.get(own)),
        "previous": from_kedge(caller.get(f"{own}?version=previous")),
        "kv get": from_vault(caller.get(data)),
    }
    for number, version in versions.items():
        reads[f"version {number}"] = from_kedge(caller.get(f"{own}?version={version}"))
        reads[f"kv version {number}"] = from_vault(
            caller.get(f"{data}?version={number}")
        )
    asked = [("VersionStage", it) for it in STAGES] + [
        ("VersionId", it) for it in tokens
    ]
    for key, which in asked:
        reads[which] = from_aws(
            caller.aws("GetSecretValue", SecretId=path, **{key: which}).json
        )
    return reads


def look(caller: Caller, name: str, tokens: set[str]) -> View:
    path = FOLDER + name
    history = caller.get(f"/v1/history/{path}").json
    rows = history.get("versions", [])
    versions = {it["number"]: it["version"] for it in rows}
    reads = read_values(caller, name, versions, tokens)
    page = caller.ask("POST", "/v1/read", {"names": [path]}).json["secrets"]
    reads["read"] = base64.b64decode(page[0]["value"]).decode() if page else None
    batch = caller.aws("BatchGetSecretValue", SecretIdList=[path]).json["SecretValues"]
    reads["aws batch"] = from_aws(batch[0]) if batch else None

    metadata = caller.get(f"/v1/secret/metadata/{path}").json.get("data", {})
    keys = caller.get(f"/v1/secret/metadata/{FOLDER}?list=true").json.get("data", {})
    described = caller.aws("DescribeSecret", SecretId=path).json
    listed = caller.aws("ListSecrets", Filters=[{"Key": "name", "Values": [path]}])
    etag = caller.get(f"/v1/secrets/{path}").etag.strip('"')
    facts = {
        "states": {it["number"]: it["state"] for it in rows},
        "list": [
            it["version"]
            for it in caller.get(f"/v1/secrets?prefix={path}").json["secrets"]
        ],
        "kv exists": bool(metadata),
        "kv list": name in keys.get("keys", []),
        "kv states": {
            int(n): "destroyed"
            if it["destroyed"]
            else "deleted"
            if it["deletion_time"]
            else "kept"
            for n, it in metadata.get("versions", {}).items()
        },
        "kv tags": metadata.get("custom_metadata") or {},
        "kv limit": metadata.get("max_versions", 0),
        "aws exists": bool(described),
        "aws list": bool(listed.json["SecretList"]),
        "aws deleted": "DeletedDate" in described,
        "aws tags": {it["Key"]: it["Value"] for it in described.get("Tags", [])},
        "aws description": described.get("Description"),
    }
    staged = described.get("VersionIdsToStages", {})
    ids = {stage: it for it in staged for stage in staged[it]}
    return View(
        reads, facts, versions, int(etag) if etag else None, history.get("expires"), ids
    )


def at_a_node(port: VaultPort, caller: Caller, name: str, view: View) -> Iterator[str]:
    """Where a key node's answers to Vault's reads are not the agent's."""
    path = FOLDER + name
    for asked in [
        *(f"data/{path}?version={it}" for it in [0, *view.versions][-3:]),
        *(f"{it}/{path}" for it in ("data", "metadata", "subkeys")),
        f"metadata/{FOLDER}?list=true",
    ]:
        own, agents = (it.ask("GET", f"/v1/secret/{asked}") for it in (port, caller))
        if (own.status, own.text) != (agents.status, agents.text):
            yield f"a node's {asked}: {own}, not {agents}"
