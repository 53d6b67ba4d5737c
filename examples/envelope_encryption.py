"""Encrypts a tenant's data, of any size, so that destroying the tenant's key erases it for good.

Each message gets a random data key. The tenant's named key, which never leaves Kedge, wraps it, and
the wrapped key travels with the message. With `kedge agent` running:

    pip install ./python cryptography
    echo 'card 4242' | python examples/envelope_encryption.py seal tenant-7 > sealed
    python examples/envelope_encryption.py open tenant-7 < sealed
"""

import argparse
import contextlib
import sys

import kedge
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

WRAPPED_KEY_BYTES = 77
# Each data key seals only one message.
NONCE = bytes(12)


def seal(client: kedge.Client, tenant: str, message: bytes) -> bytes:
    name = f"envelopes/{tenant}"
    try:
        key = client.keys.data_key(name)
    except kedge.NotFound:
        with contextlib.suppress(kedge.Conflict):
            client.keys.create(name)
        key = client.keys.data_key(name)
    return key.data + AESGCM(key.plaintext).encrypt(NONCE, message, None)


def unseal(client: kedge.Client, tenant: str, envelope: bytes) -> bytes:
    wrapped, body = envelope[:WRAPPED_KEY_BYTES], envelope[WRAPPED_KEY_BYTES:]
    key = client.keys.decrypt(f"envelopes/{tenant}", wrapped)
    return AESGCM(key).decrypt(NONCE, body, None)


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
    except (kedge.Invalid, kedge.NotFound, InvalidTag) as error:
        sys.exit(
            f"the envelope is damaged, or belongs to another tenant or app: {error}"
        )
    except kedge.KedgeError as error:
        sys.exit(str(error))


if __name__ == "__main__":
    main()
