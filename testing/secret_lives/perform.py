"""Carries out steps on the real system."""

import base64
import json
import time

from .cluster import App, Word, wait_until
from .model import Result
from .steps import Step
from .tool_rules import CONFLICT, source_limit, source_texts
from .view import View
from .wire import FOLDER, Answer, Caller

NO_VERSION = "0" * 32


def kedge_request(caller: Caller, step: Step) -> Answer:
    path = f"/v1/secrets/{FOLDER}{step.name}"
    if "batch" in step.words:
        entry: dict[str, object] = {"name": FOLDER + step.name, "delete": True}
        if step.op == "put":
            del entry["delete"]
            entry["value"] = base64.b64encode(step.text.encode()).decode()
        entry |= {"ttl": step.numbers[0]} if step.numbers else {}
        return caller.ask("POST", "/v1/write", {"writes": [entry]})
    if step.op == "delete":
        return caller.ask("DELETE", path)
    if step.op == "expire":
        return caller.ask("PUT", f"{path}?ttl=1", step.text)
    path += "".join(f"?ttl={it}" for it in step.numbers)
    headers = {"If-None-Match": "*"} if "absent" in step.words else {}
    if "twice" in step.words:
        headers["Idempotency-Key"] = step.token
    return caller.ask("PUT", path, step.text, headers)


def vault_request(caller: Caller, step: Step, newest: int) -> Answer:
    def ask(method: str, route: str, **body: object) -> Answer:
        return caller.ask(
            method, f"/v1/secret/{route}/{FOLDER}{step.name}", body or None
        )

    match step.op.removeprefix("kv_"):
        case "put":
            options = {"cas": newest} if "cas" in step.words else {}
            return ask("POST", "data", data={"k": step.text}, options=options)
        case "value":
            return ask("POST", "data", data={"value": step.text})
        case "patch":
            path = f"/v1/secret/data/{FOLDER}{step.name}"
            headers = {"Content-Type": "application/merge-patch+json"}
            return caller.ask("PATCH", path, {"data": {"k": step.text}}, headers)
        case "erase":
            return ask("DELETE", "metadata")
        case "tag":
            return ask("POST", "metadata", custom_metadata={"kv": str(step.serial)})
        case "limit":
            return ask("POST", "metadata", max_versions=step.numbers[0])
        case "delete" if not step.numbers:
            return ask("DELETE", "data")
        case route:
            return ask("POST", route, versions=step.named(newest))


def aws_request(caller: Caller, step: Step, ids: dict[str, str]) -> Answer:
    path, serial = FOLDER + step.name, str(step.serial)
    value: dict[str, object] = {"ClientRequestToken": step.token}
    if "binary" in step.words:
        value["SecretBinary"] = base64.b64encode(step.text.encode()).decode()
    elif "empty" not in step.words:
        value["SecretString"] = step.text

    def ask(operation: str, **fields: object) -> Answer:
        given = {key: it for key, it in fields.items() if it}
        return caller.aws(operation, SecretId=path, **given)

    match step.op.removeprefix("aws_"), step.stages:
        case "create", _:
            return caller.aws("CreateSecret", Name=path, Description=serial, **value)
        case "put", _ if "update" in step.words:
            return ask("UpdateSecret", **value)
        case "put", stages:
            return ask("PutSecretValue", VersionStages=stages, **value)
        case "move", [stage, to]:
            return ask(
                "UpdateSecretVersionStage",
                VersionStage=stage,
                RemoveFromVersionId=ids.get(stage),
                MoveToVersionId=ids.get(to, NO_VERSION),
            )
        case "unstage", [stage]:
            return ask(
                "UpdateSecretVersionStage",
                VersionStage=stage,
                RemoveFromVersionId=ids.get(stage, NO_VERSION),
            )
        case "describe", _:
            return ask("UpdateSecret", Description=serial)
        case "tag", _:
            return ask("TagResource", Tags=[{"Key": "aws", "Value": serial}])
        case "delete", _:
            return ask("DeleteSecret")
        case "erase", _:
            return ask("DeleteSecret", ForceDeleteWithoutRecovery=True)
        case "restore", _:
            return ask("RestoreSecret")
    raise ValueError(f"no such step: {step}")


def request(caller: Caller, step: Step, last: View) -> Result:
    sent, newest = int(time.time()), max(last.versions, default=0)
    if step.op.startswith("aws_"):
        answer = aws_request(caller, step, last.ids)
    elif step.op.startswith("kv_"):
        answer = vault_request(caller, step, newest)
    else:
        answer = kedge_request(caller, step)
    assert answer.status < 500, answer
    code = answer.status if answer.status >= 300 else 0
    return Result(code, answer.text, sent, int(time.time()), newest)


class Tools:
    def __init__(self, app: App) -> None:
        self.app, self.cluster = app, app.cluster
        self.marked: int | None = None
        self.backup = app.folder / "backup"
        # What a reader found just after the last step's command was killed.
        self.meanwhile: dict[str, str] | None = None

    def can(self, step: Step) -> bool:
        needs = {"rollback": self.marked, "restore": self.backup.exists()}
        if step.op == "import_history":
            return self.cluster.vault("LIST", f"{self.app.name}/metadata").status == 200
        return bool(needs.get(step.op, True))

    def run(self, step: Step) -> Result:
        app = self.app
        self.meanwhile = None
        flags = [f"--{it}" for it in step.words if it in ("prune", "overwrite")]
        match step.op:
            case "rollback":
                return self.command(
                    step,
                    app.profile,
                    "rollback",
                    FOLDER,
                    f"--to={self.marked}",
                    "--yes",
                )
            case "restore":
                flags += [f"--app={app.name}", f"--prefix={FOLDER}"]
                return self.command(
                    step, self.cluster.admin, "restore", self.backup, *flags
                )
            case "import":
                file = app.folder / "import.json"
                file.write_text(json.dumps({FOLDER + step.name: step.text}))
                return self.command(step, app.profile, "import", file, *flags)
            case "import_history":
                flags += [f"--vault={app.name}", f"--prefix={FOLDER}"]
                return self.command(
                    step, app.profile, "import", "--history", "--overwrite", *flags
                )
            case "mark":
                # A write is dated between its sending and its answer, in whole seconds.
                margin = sum(step.numbers)
                marked = self.marked = int(time.time()) + margin
                wait_until(lambda: time.time() > marked + 1 + margin)
            case "pause":
                time.sleep(2)
            case "backup":
                self.backup.unlink(missing_ok=True)
                self.cluster.order("backup", "--out", self.backup)
            case "quota":
                self.cluster.order(
                    "app", "quota", app.name, f"--max-bytes={step.numbers[0]}"
                )
            case _:
                self.change_source(step)
        return Result()

    def command(self, step: Step, *words: Word) -> Result:
        if "killed" not in step.words:
            return Result(*self.cluster.run(*words))
        with self.cluster.start(*words) as process:
            time.sleep(step.numbers[0] / 1000)
            process.kill()
        page = self.app.plain.ask("POST", "/v1/read", {"prefixes": [FOLDER]})
        self.meanwhile = {
            it["name"].removeprefix(FOLDER): base64.b64decode(it["value"]).decode()
            for it in page.json["secrets"]
        }
        # The killed command's last write may land during the next, as another writer's would.
        result = Result(*self.cluster.run(*words))
        return Result(*self.cluster.run(*words)) if result.code == CONFLICT else result

    def change_source(self, step: Step) -> None:
        mount = self.app.name
        if not self.cluster.vault_serves(mount):
            self.cluster.vault("POST", f"sys/mounts/{mount}", {"type": "kv-v2"})
            wait_until(lambda: self.cluster.vault_serves(mount))

        def post(route: str, **body: object) -> None:
            answer = self.cluster.vault("POST", f"{mount}/{route}/{step.name}", body)
            assert answer.status < 300, answer

        if step.op == "source_put":
            post("metadata", custom_metadata={"source": str(step.serial)})
            if source_limit(step):
                post("metadata", max_versions=source_limit(step))
            for text in source_texts(step):
                post("data", data={"k": text})
        elif found := self.cluster.vault("GET", f"{mount}/metadata/{step.name}").json:
            post("delete", versions=step.named(found["data"]["current_version"]))
