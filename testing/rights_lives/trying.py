"""Finds what a credential can do, by plain HTTP or by logging in."""

import json
import re
import socket
import ssl
import time
from collections.abc import Iterator
from contextlib import closing, suppress
from pathlib import Path
from urllib.parse import urlsplit

from testing.secret_lives.vault_port import VaultPort, any_certificate
from testing.secret_lives.wire import PATIENCE, InDoubt

from .model import APPS, SECRETS, Credential, Token
from .rights import LOG_IN, REQUESTS, right
from .world import World

Answer = tuple[int, str]


def request(verb: str, name: str, value: str = "") -> str:
    """A write with no value has a condition that fails, so it changes nothing."""
    line, body = {
        "read": (f"GET /v1/secrets/{name}", ""),
        "list": (f"GET /v1/secrets?prefix={name}", ""),
        "derive": ("POST /v1/derive", f'{{"path": "{name}"}}'),
        "write": (f"PUT /v1/secrets/{name}", value),
    }[verb]
    head = [f"{line} HTTP/1.1", "Host: kedge", f"Content-Length: {len(body)}"]
    condition = ['If-Match: "999"'] * (verb == "write" and not value)
    return "\r\n".join([*head, *condition, "", body])


class Connection:
    """It sends its requests all at once. With `http.client`, a sequence takes half as long again."""

    def __init__(self, url: str, context: ssl.SSLContext) -> None:
        node = urlsplit(url)
        plain = socket.create_connection((node.hostname, node.port or 0), PATIENCE)
        plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket = context.wrap_socket(plain, do_handshake_on_connect=False)
        self.reader = self.socket.makefile("rb")

    def answers(self, requests: list[str]) -> Iterator[Answer]:
        """They end early if the node turns the client away."""
        with suppress(OSError):
            self.socket.sendall("".join(requests).encode())
            for _ in requests:
                head = ""
                while (line := self.reader.readline()).strip():
                    head += line.decode().lower()
                if not (length := re.search(r"content-length: (\d+)", head)):
                    break
                yield int(head.split()[1]), self.reader.read(int(length[1])).decode()
            else:
                return
        self.close()

    def ask(self, requests: list[str]) -> list[Answer]:
        deadline = time.monotonic() + PATIENCE
        while time.monotonic() < deadline:
            answers = [*self.answers(requests)]
            statuses = {status for status, _ in answers}
            if not statuses & {429, 503, 504}:
                assert statuses <= {200, 403, 404, 410, 412}, answers
                return answers
            time.sleep(0.05)
        raise InDoubt(answers)

    def rights(self) -> set[str]:
        answers = self.ask([request(*it) for it in REQUESTS])
        # Each secret's value is its app's name, and the last app has no secrets.
        return {
            right(verb, name, text if status == 200 else APPS[-1])
            for (verb, name), (status, text) in zip(REQUESTS, answers)
            if status in (200, 412)
            or (status == 404 and verb == "read" and name in SECRETS)
        }

    def close(self) -> None:
        self.reader.close()
        self.socket.close()


class VaultConnection(Connection):
    def __init__(self, url: str, token: str) -> None:
        super().__init__(url, any_certificate())
        self.token = token

    def rights(self) -> set[str]:
        paths = {"read": "data/{}", "list": "metadata/{}?list=true"}
        asked = [it for it in REQUESTS if it[0] in paths]
        head = f"HTTP/1.1\r\nHost: kedge\r\nX-Vault-Token: {self.token}\r\n\r\n"
        answers = self.ask(
            [
                f"GET /v1/secret/{paths[verb].format(name)} {head}"
                for verb, name in asked
            ]
        )
        found = set()
        for (verb, name), (status, text) in zip(asked, answers):
            if status == 200 and verb == "read":
                found.add(right(verb, name, json.loads(text)["data"]["data"]["value"]))
            elif status == 200 or (status == 404 and not name.startswith("@")):
                found.add(right(verb, name, APPS[-1]))
        return found


class Trier:
    def __init__(self, world: World) -> None:
        self.world = world
        self.contexts: dict[Path, ssl.SSLContext] = {}
        # The first on which each got in, for as long as it lasts.
        self.open: dict[Credential, Connection] = {}

    def connect(self, pem: Path) -> Connection:
        if pem not in self.contexts:
            context = self.contexts[pem] = any_certificate()
            context.load_cert_chain(pem)
        return Connection(self.world.manifest["nodes"][0]["url"], self.contexts[pem])

    def store_secrets(self) -> None:
        for app in APPS[:2]:
            pem = Path(self.world.manifest["apps"][app]["pem"])
            with closing(self.connect(pem)) as connection:
                answers = connection.ask([request("write", it, app) for it in SECRETS])
            if [status for status, _ in answers] != [200] * len(SECRETS):
                raise InDoubt(answers)

    def anew(self, who: Credential) -> set[str]:
        """A login leaves its certificate in the world's `copy`."""
        if isinstance(who, Token) and who.root is None:
            said = self.world.run_as(who, "login", "--out", self.world.copy)
            return set() if said.code else {LOG_IN}
        file = self.world.file(who)
        is_vaults = isinstance(who, Token) and who.app
        connection = (
            VaultConnection(self.world.vault_url, file.read_text())
            if is_vaults
            else self.connect(file)
        )
        rights = connection.rights()
        if not rights or self.open.setdefault(who, connection) is not connection:
            connection.close()
        return rights

    def vaults_token(self, who: Token) -> str:
        """Empty if the login is refused."""
        port = VaultPort(self.world.vault_url)
        port.log_in(who.issuer, self.world.file(who).read_text(), who.named)
        return port.token

    def log_out(self, who: Token) -> None:
        port = VaultPort(self.world.vault_url, self.world.file(who).read_text())
        answer = port.ask("POST", "/v1/auth/token/revoke-self")
        assert answer.status == 204, answer

    def on_open_connection(self, who: Credential) -> set[str]:
        if not (connection := self.open.get(who)):
            return set()
        rights = connection.rights()
        if connection.reader.closed:
            del self.open[who]
        return rights

    def close(self) -> None:
        while self.open:
            self.open.popitem()[1].close()
