"""A certificate that is kept good by logging in. The `kedge` executable does each login, since
Python's own library can neither make a key nor seal a token."""

import hashlib
import json
import logging
import math
import os
import random
import ssl
import subprocess
import tempfile
import threading
import time
import weakref
from collections.abc import Sequence
from datetime import datetime
from http.client import HTTPSConnection
from urllib.parse import urlsplit

from ._errors import Forbidden, Invalid, KedgeError, Unavailable
from ._forks import PerProcess
from ._tls import LOOK, Connection, FilePath, stamps, tls_context

_ERRORS = {
    "forbidden": Forbidden,
    "unavailable": Unavailable,
    "overloaded": Unavailable,
}
_END = "-----END CERTIFICATE-----"
_MOST_KNOWN = 16
_LONGEST_RUN = 30.0
_LONGEST_PAUSE = 60.0
# For requests on connections with the old certificate.
_GRACE = 10.0
# The least between two logins while the cluster does not serve this client.
_URGENT_PAUSE = 8.0

_logins: "weakref.WeakSet[Login]" = weakref.WeakSet()


class _Local:
    """A login's part in one process."""

    def __init__(self) -> None:
        self.connections: weakref.WeakSet[Connection] = weakref.WeakSet()
        self.lock = threading.Lock()
        self.logging_in = threading.Lock()
        # Held for good by whoever starts the thread.
        self.has_thread = threading.Lock()


class Login:
    urls: Sequence[str] = ()
    _renew_at: float
    _choice_pause = math.inf

    def __init__(self, profile: FilePath, executable: FilePath) -> None:
        path = os.path.abspath(profile)
        # A bare name is looked for in the PATH.
        if os.path.dirname(executable):
            executable = os.path.abspath(executable)
        self._command = [executable, "--profile", path, "--json", "login"]
        self._local = PerProcess(_Local)
        self._digest, self._files = b"", [path]
        # A renewal that the profile could not keep, from which the next goes on.
        self._unsaved: dict[str, str] = {}
        # The nodes last dialled, which may outlast the profile's seeds.
        self._known: tuple[str, ...] = ()
        self._failure: KedgeError | None = None
        self._log_in()
        _logins.add(self)
        self._keep_here()

    def dial(self, url: str) -> HTTPSConnection:
        node = urlsplit(url).netloc
        self._known = (node, *(it for it in self._known if it != node))[:_MOST_KNOWN]
        connection, local = Connection(url, self.current), self._local.get()
        with local.lock:
            local.connections.add(connection)
        return connection

    def doubt(self) -> None:
        self._renew_at = min(self._renew_at, self._urgent_at)

    def choose_again(self) -> None:
        self._renew_at = min(self._renew_at, self._choose_at)

    def current(self) -> ssl.SSLContext:
        self._keep_here()
        return self._tls

    def ends_at(self) -> float:
        return self._ends_at

    def await_certificate(self, deadline: float) -> None:
        """If it has ended, as after an outage or when the machine wakes up."""
        if time.time() < self._ends_at:
            return
        self.doubt()
        # On a thread, so that a request can give up while the login goes on.
        login = threading.Thread(target=self._log_in_if_due, daemon=True)
        try:
            login.start()
            login.join(min(deadline - time.monotonic(), _LONGEST_RUN))
        except RuntimeError:
            # Python starts no thread while it exits.
            login.run()
        if login.is_alive():
            raise Unavailable("its certificate has ended, and it is logging in again")
        if failure := self._failure:
            raise type(failure)(str(failure))

    def _keep_here(self) -> None:
        """A forked child has no thread of its parent's."""
        has_thread = self._local.get().has_thread
        if has_thread.acquire(blocking=False):
            try:
                reference = weakref.ref(self)
                threading.Thread(target=_keep, args=[reference], daemon=True).start()
            except RuntimeError:
                has_thread.release()

    def _log_in(self) -> None:
        # Before they are read, so that no change is missed.
        self._stamps = stamps(self._files)
        self._urgent_at = time.time() + _URGENT_PAUSE * random.uniform(0.5, 1)
        self._choose_at = time.time() + self._choice_pause
        try:
            ran = subprocess.run(
                self._command,
                env=os.environ
                | self._unsaved
                | {"KEDGE_KNOWN_NODES": " ".join(self._known)},
                stdin=subprocess.DEVNULL,
                capture_output=True,
                timeout=_LONGEST_RUN,
                check=False,
            )
            answer = json.loads(ran.stderr if ran.returncode else ran.stdout)
        except subprocess.TimeoutExpired:
            raise Unavailable("cannot log in: `kedge login` did not end") from None
        except (OSError, ValueError) as error:
            raise Invalid(f"cannot run `kedge login`: {error}") from None
        if ran.returncode:
            raise _ERRORS.get(answer["code"], Invalid)(
                f"cannot log in: {answer['message']}"
            )
        if why := answer.get("unsaved"):
            certificate = answer["credential"].partition(_END)[0] + _END
            self._unsaved = {"KEDGE_LAST_CERTIFICATE": certificate}
            logging.getLogger("kedge").warning(
                "the renewed certificate lasts only until this process ends: %s", why
            )
        if not answer["nodes"] and not self.urls:
            raise Unavailable("the profile names no key node, and no replica named one")
        # While renewals fail the certificate stays the same, and so should the connections.
        digest = hashlib.sha256((answer["ca"] + answer["credential"]).encode()).digest()
        if digest != self._digest:
            try:
                self._tls, self._digest = _context_of(answer), digest
            except OSError as error:
                raise Unavailable(f"cannot load the certificate: {error}") from None
        self.urls = [f"https://{address}" for address in answer["nodes"]] or self.urls
        self._files = answer["files"]
        self._ends_at = datetime.fromisoformat(answer["expires"]).timestamp()
        self._period: float = answer["renew_in_seconds"]
        self._renew_at = time.time() + self._period
        # Only a login that chose among groups has one.
        self._choice_pause = answer.get("choose_in_seconds") or math.inf
        self._choose_at = time.time() + self._choice_pause
        self._sweep_at = time.time() + min(_GRACE, self._period / 2)

    def _log_in_if_due(self) -> None:
        with self._local.get().logging_in:
            if time.time() < self._renew_at and stamps(self._files) == self._stamps:
                return
            try:
                self._log_in()
                self._failure = None
            except KedgeError as error:
                self._failure = error
                pause = min(_LONGEST_PAUSE, max(self._period / 8, LOOK / 4))
                self._renew_at = time.time() + pause * random.uniform(0.5, 1)

    def _upkeep(self) -> float:
        """Returns how long to sleep."""
        if time.time() >= self._sweep_at:
            self._sweep_at = float("inf")
            local = self._local.get()
            with local.lock:
                connections = list(local.connections)
            for connection in connections:
                connection.end_if_older_than(self._tls)
        self._log_in_if_due()
        return min(self._renew_at - time.time(), self._sweep_at - time.time(), LOOK)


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


def _keep_all_here() -> None:
    """A daemon's parent ends, and the child may make no request for a whole lifetime."""
    for login in list(_logins):
        login._keep_here()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_keep_all_here)


def _memory() -> str | None:
    """OpenSSL takes only a path, and a key should touch no disk."""
    return "/dev/shm" if os.access("/dev/shm", os.W_OK) else None
