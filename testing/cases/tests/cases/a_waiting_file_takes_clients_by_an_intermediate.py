"""A team's waiting proposal for an intermediate CA takes the clients of an app that is created before the last signature.

mappings.md: "A waiting proposal is refused once ... an app is created whose clients it would take". Only the same CA's list is looked at.
CONTROL=1: billing exists when the file is applied.
"""

import json
from datetime import UTC, datetime, timedelta

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import (
    Encoding,
    NoEncryption,
    PrivateFormat,
)
from rigs.custody import Platform, maps, said
from rigs.sources import read
from rigs.verdict import CONTROL, judge, need

NS = "spiffe://example.org/ns"


def certify(name, parent=None, uri=None):
    key, now = ec.generate_private_key(ec.SECP256R1()), datetime.now(UTC)
    subject = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, name)])
    issuer, signer = (parent[0].subject, parent[1]) if parent else (subject, key)
    draft = x509.CertificateBuilder(
        issuer, subject, key.public_key(), x509.random_serial_number()
    )
    draft = draft.not_valid_before(now - timedelta(1)).not_valid_after(
        now + timedelta(1)
    )
    draft = draft.add_extension(x509.BasicConstraints(not uri, None), True)
    if uri:
        draft = draft.add_extension(
            x509.SubjectAlternativeName([x509.UniformResourceIdentifier(uri)]), False
        )
    return draft.sign(signer, hashes.SHA256()), key


def text(*pairs):
    return "".join(it.public_bytes(Encoding.PEM).decode() for it, _ in pairs)


def while_the_proposal_waits():
    with Platform() as platform:
        platform.new_app("shop", "platform", *["billing"] * CONTROL)
        root = certify("root")
        near = certify("near", root)
        platform.must(
            "ca",
            "add",
            platform.file("root.pem", text(root)),
            "--name",
            "root",
            *maps(NS + "/{app}/sa/*"),
        )
        platform.must(
            "ca",
            "add",
            platform.file("near.pem", text(near)),
            "--name",
            "near",
            *maps(NS + "/shop/sa/*,app=shop"),
        )
        client, pair = (
            platform.issue("shop", "any"),
            certify("api", near, NS + "/billing/sa/api"),
        )
        client.pem.write_text(
            text(pair, near)
            + pair[1]
            .private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
            .decode()
        )
        file = platform.file(
            "shop.toml",
            f"[apps.shop]\n[cas.near]\nmappings = ['{NS}/shop/sa/*,app=shop', '{NS}/billing/sa/*,app=shop']\n",
        )
        applied = platform.ann("--json", "policy", "apply", "--yes", file)
        if not CONTROL:
            need(applied.returncode == 8, said(applied))
            platform.new_app("billing")
        need(read(client).stdout == "billing", "billing's client was not served")
        if applied.returncode == 8:
            applied = platform.bob(
                "proposal", "sign", json.loads(applied.stdout)["proposal"]
            )
        got = read(client)
        yield (
            got.stdout == "billing",
            "billing's client reads billing's db/password",
            f"the file: {said(applied, 900)}; the client: {said(got)}",
        )


judge(while_the_proposal_waits)
