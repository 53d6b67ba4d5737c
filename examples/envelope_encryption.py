"""Encrypts a tenant's data so that no key has to be stored anywhere.

Each message gets a random data key. The tenant's key, which Kedge derives on demand, wraps it, and
the wrapped key travels with the message. With `kedge agent` running:

    pip install ./python cryptography
    echo 'card 4242' | python examples/envelope_encryption.py seal tenant-7 > sealed
    python examples/envelope_encryption.py open tenant-7 < sealed
"""

import argparse
import os
import sys

import kedge
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.keywrap import (
    InvalidUnwrap,
    aes_key_unwrap,
    aes_key_wrap,
)

FORMAT = b"\x01"
KEY_PATH = "envelopes/v1"
WRAPPED_KEY_BYTES = 40
NONCE_BYTES = 12
HEADER_BYTES = len(FORMAT) + WRAPPED_KEY_BYTES + NONCE_BYTES


def seal(client: kedge.Client, tenant: str, message: bytes) -> bytes:
    data_key, nonce = AESGCM.generate_key(256), os.urandom(NONCE_BYTES)
    header = FORMAT + aes_key_wrap(client.derive(KEY_PATH, tenant), data_key) + nonce
    return header + AESGCM(data_key).encrypt(nonce, message, header)


def unseal(client: kedge.Client, tenant: str, envelope: bytes) -> bytes:
    header, body = envelope[:HEADER_BYTES], envelope[HEADER_BYTES:]
    wrapped_key, nonce = header[len(FORMAT) : -NONCE_BYTES], header[-NONCE_BYTES:]
    data_key = aes_key_unwrap(client.derive(KEY_PATH, tenant), wrapped_key)
    return AESGCM(data_key).decrypt(nonce, body, header)


def main() -> None:
    parser = argparse.ArgumentParser(description="Seals or opens standard input.")
    parser.add_argument("action", choices=["seal", "open"])
    parser.add_argument("tenant")
    arguments = parser.parse_args()
    action = seal if arguments.action == "seal" else unseal
    try:
        with kedge.Client.agent() as client:
            sys.stdout.buffer.write(
                action(client, arguments.tenant, sys.stdin.buffer.read())
            )
    except (InvalidUnwrap, InvalidTag):
        sys.exit("the envelope is damaged, or belongs to another tenant or app")
    except kedge.KedgeError as error:
        sys.exit(str(error))


if __name__ == "__main__":
    main()
