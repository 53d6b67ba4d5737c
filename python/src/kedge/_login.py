"""A certificate that is kept good by logging in. The `kedge` executable does each login, since
Python's own library can neither make a key nor seal a token."""

import hashlib
import json
import os
import random
import socket
import ssl
import subprocess
import tempfile
import threading
import time
import weakref
from contextlib import suppress
from http.client import HTTPSConnection
from typing import Any
from urllib.parse import urlsplit

from ._errors import Forbidden, Invalid, KedgeError, Unavailable
from ._tls import FilePath, tls_context

_ERRORS = {"forbidden": Forbidden, "unavailable": Unavailable}
_LONGEST_RUN = 30.0
_LONGEST_PAUSE = 60.0
# For requests on connections with the old certificate.
_GRACE = 10.0


class Login:
    def __init__(self, profile: FilePath, executable: FilePath) -> None:
        self._command = [
            executable,
            "--profile",
            os.path.abspath(profile),
            "--json",
            "login",
        ]
        self._connections: weakref.WeakSet[_Connection] = weakref.WeakSet()
        self._digest = b""
        self._log_in()
        self._process, self._lock = 0, threading.Lock()

    def dial(self, url: str) -> HTTPSConnection:
        connection = _Connection(url, self)
        with self._lock:
            self._connections.add(connection)
        return connection

    def current(self) -> ssl.SSLContext:
        # A forked child has no thread of its parent's.
        if self._process != os.getpid():
            self._process, self._lock = os.getpid(), threading.Lock()
            threading.Thread(
                target=_keep, args=[weakref.ref(self)], daemon=True
            ).start()
        return self._tls

    def _log_in(self) -> None:
        try:
            ran = subprocess.run(
                self._command,
                stdin=subprocess.DEVNULL,
                capture_output=True,
                timeout=_LONGEST_RUN,
                check=False,
            )
            answer = json.loads(ran.stderr if ran.returncode else ran.stdout)
        except subprocess.TimeoutExpired:
            raise Unavailable("cannot log in: `kedge login` did not end") from None
        except (OSError, ValueError) as error:
            raise Invalid(
                f"cannot run `kedge login`, of release 0.3.0 or later: {error}"
            ) from None
        if ran.returncode:
            raise _ERRORS.get(answer["code"], Invalid)(
                f"cannot log in: {answer['message']}"
            )
        # While renewals fail the certificate stays the same, and so should the connections.
        digest = hashlib.sha256((answer["ca"] + answer["credential"]).encode()).digest()
        if digest != self._digest:
            self._tls, self._digest = _context_of(answer), digest
        self.urls = [f"https://{address}" for address in answer["nodes"]]
        self._period: float = answer["renew_in_seconds"]
        self._renew_at = time.time() + self._period
        self._sweep_at = time.time() + min(_GRACE, self._period / 2)

    def _upkeep(self) -> float:
        """Returns how long to sleep."""
        if time.time() >= self._sweep_at:
            self._sweep_at = float("inf")
            with self._lock:
                connections = list(self._connections)
            for connection in connections:
                connection.end_if_older_than(self._tls)
        if time.time() >= self._renew_at:
            try:
                self._log_in()
            except KedgeError:
                pause = min(_LONGEST_PAUSE, self._period / 8)
                self._renew_at = time.time() + pause * random.uniform(0.5, 1)
        return min(
            self._renew_at - time.time(), self._sweep_at - time.time(), _LONGEST_PAUSE
        )


class _Connection(HTTPSConnection):
    def __init__(self, url: str, login: Login) -> None:
        self._login, self._context = login, login.current()
        super().__init__(urlsplit(url).netloc, context=self._context)

    def putrequest(self, *arguments: Any, **options: Any) -> None:
        if self._context is not self._login.current():
            self._context = self._login.current()
            self.timeout = self.sock.gettimeout() if self.sock else self.timeout
            self.close()
        super().putrequest(*arguments, **options)

    def end_if_older_than(self, tls: ssl.SSLContext) -> None:
        """A watch then goes on, on a new connection."""
        if self._context is not tls and (sock := self.sock):
            with suppress(OSError):
                socket.socket.shutdown(sock, socket.SHUT_RDWR)


def _context_of(answer: dict[str, str]) -> ssl.SSLContext:
    with tempfile.TemporaryDirectory(dir=_memory()) as folder:
        for name in ("ca", "credential"):
            with open(f"{folder}/{name}", "w") as file:
                file.write(answer[name])
        return tls_context(f"{folder}/ca", f"{folder}/credential", None)


def _keep(reference: "weakref.ref[Login]") -> None:
    while login := reference():
        pause = login._upkeep()
        del login
        time.sleep(max(pause, 0))


def _memory() -> str | None:
    """OpenSSL takes only a path, and a key should touch no disk."""
    return "/dev/shm" if os.access("/dev/shm", os.W_OK) else None
