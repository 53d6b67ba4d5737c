"""The TLS settings of a direct client, from PEM files as people save and replace them."""

import codecs
import os
import re
import socket
import ssl
import stat
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from http.client import HTTPSConnection
from typing import Any
from urllib.parse import urlsplit

from ._addresses import connect
from ._errors import Invalid
from ._forks import PerProcess

FilePath = str | os.PathLike[str]

_MAX_BYTES = 1 << 20
# How often a client looks whether its files have been replaced.
LOOK = 1.0


class Connection(HTTPSConnection):
    """Each request goes out under the current certificate."""

    def __init__(self, url: str, current: Callable[[], ssl.SSLContext]) -> None:
        self._current, self._context = current, current()
        super().__init__(urlsplit(url).netloc, context=self._context)

    def connect(self) -> None:
        self.sock = connect(self.host, self.port, self.timeout or 0)
        self.sock = self._context.wrap_socket(self.sock, server_hostname=self.host)

    def is_outdated(self) -> bool:
        return self._context is not self._current()

    def putrequest(self, *arguments: Any, **options: Any) -> None:
        if self.is_outdated():
            self._context = self._current()
            self.timeout = self.sock.gettimeout() if self.sock else self.timeout
            self.close()
        super().putrequest(*arguments, **options)

    def end_if_older_than(self, tls: ssl.SSLContext) -> None:
        """A watch then goes on, on a new connection."""
        if self._context is not tls and (sock := self.sock):
            with suppress(OSError):
                socket.socket.shutdown(sock, socket.SHUT_RDWR)


class Files:
    """Follows a certificate's files. While they are refused or unusable, perhaps only half written, the old one stays."""

    def __init__(self, ca: FilePath, cert: FilePath, key: FilePath | None) -> None:
        self._paths = [os.path.abspath(it) for it in (ca, cert, key or cert)]
        self._stamps, self._looked = stamps(self._paths), time.monotonic()
        self._tls = self._accepted = tls_context(ca, cert, key)
        self._tried = self._stamps
        # A signal's handler may make a request too.
        self._looking = PerProcess(threading.RLock)

    def current(self) -> ssl.SSLContext:
        return self._tls

    def doubt(self) -> None:
        """After a refusal, a certificate that no node could judge is tried at the next look."""
        if self._tls is not self._accepted:
            self._looked = time.monotonic() - LOOK

    def look(self, works: Callable[[ssl.SSLContext], bool | None]) -> None:
        """Other threads wait for the outcome, since the old certificate may have ended."""
        with self._looking.get():
            if time.monotonic() < self._looked + LOOK:
                return
            # Before they are read, so that no change is missed.
            now = stamps(self._paths)
            if now != self._stamps and all(now):
                with suppress(Invalid, OSError):
                    verdict = works(tls := tls_context(*self._paths))
                    if verdict:
                        self._tls, self._accepted, self._stamps = tls, tls, now
                    elif verdict is False:
                        self._tls = self._accepted
                    elif now != self._tried:
                        # No node can judge it, and the old one may end before one can.
                        self._tls = tls
                    self._tried = now
            self._looked = time.monotonic()


def stamps(files: Sequence[str]) -> list[tuple[int, int, int] | None]:
    """None for what can't be read again, such as a pipe."""

    def stamp(file: str) -> tuple[int, int, int] | None:
        with suppress(OSError):
            if stat.S_ISREG((found := os.stat(file)).st_mode):
                return found.st_ino, found.st_mtime_ns, found.st_size
        return None

    return [stamp(file) for file in files]


def tls_context(ca: FilePath, cert: FilePath, key: FilePath | None) -> ssl.SSLContext:
    try:
        tls = ssl.create_default_context(cadata=_tidy(_read(ca), ca))
    except ssl.SSLError:
        raise Invalid(f"{ca} has no intact CERTIFICATE block") from None
    try:
        with _for_openssl(cert) as certfile, _for_openssl(key or cert) as keyfile:
            # An empty password, so that OpenSSL never asks at a terminal.
            tls.load_cert_chain(certfile, keyfile, password=b"")
    except ssl.SSLError:
        raise Invalid(
            f"{cert} needs a CERTIFICATE block with no stray spaces, and {key or cert} its unencrypted PRIVATE KEY"
        ) from None
    return tls


@contextmanager
def _for_openssl(path: FilePath) -> Iterator[FilePath]:
    """OpenSSL takes only a path, so a tidied key goes to a file in memory, never to a disk."""
    tidy = _tidy(_read(path), path).encode()
    if not hasattr(os, "memfd_create"):
        yield path
        return
    with open(os.memfd_create("kedge"), "wb", buffering=0) as file:
        file.write(tidy)
        yield f"/proc/self/fd/{file.fileno()}"


def _read(path: FilePath) -> bytes:
    with open(path, "rb") as file:
        content = file.read(_MAX_BYTES + 1)
    if len(content) > _MAX_BYTES:
        raise Invalid(f"{path} is over 1 MiB; check that it is the right file")
    return content


def _tidy(content: bytes, path: FilePath) -> str:
    wide = content.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
    text = content.decode("utf-16" if wide else "utf-8", "replace")
    blocks = re.findall(r"-----BEGIN .*?-----END [A-Z0-9 ]+-----", text, re.DOTALL)
    lines = (line.strip() for block in blocks for line in block.splitlines())
    if not (tidy := "\n".join(filter(None, lines))) or not tidy.isascii():
        raise Invalid(f"{path} has no intact PEM block; copy it again")
    return tidy
