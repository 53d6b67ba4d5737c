"""The TLS settings of a direct client, from PEM files as people save them."""

import codecs
import os
import re
import ssl
from collections.abc import Iterator
from contextlib import contextmanager

from ._errors import Invalid

FilePath = str | os.PathLike[str]

_MAX_BYTES = 1 << 20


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
