"""The CAs and the token issuer that a user would run."""

import json
from datetime import UTC, datetime, timedelta

import jwt
from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import (
    Encoding,
    NoEncryption,
    PrivateFormat,
)
from jwt.algorithms import ECAlgorithm

from .model import PARENTS, TOKEN_KEYS, Foreign, Texts, Token, chain

ISSUER_URL, AUDIENCE = "https://issuer.invalid", "kedge-test"
DAY = timedelta(days=1)


def subject(name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, name)])


class Signers:
    def __init__(self) -> None:
        self.keys = {it: ec.generate_private_key(ec.SECP256R1()) for it in TOKEN_KEYS}
        self.cas = {
            it: self.certify(it, parent or it) for it, parent in PARENTS.items()
        }

    def certify(
        self, name: str, signer: str, uri: str | None = None
    ) -> x509.Certificate:
        self.keys[name], now = (
            ec.generate_private_key(ec.SECP256R1()),
            datetime.now(UTC),
        )
        draft = x509.CertificateBuilder(
            subject(signer),
            subject(name),
            self.keys[name].public_key(),
            x509.random_serial_number(),
            now - DAY,
            now + DAY,
        ).add_extension(x509.BasicConstraints(not uri, None), True)
        if uri:
            names = x509.SubjectAlternativeName([x509.UniformResourceIdentifier(uri)])
            draft = draft.add_extension(names, False)
        return draft.sign(self.keys[signer], hashes.SHA256())

    def credential(self, who: Foreign) -> str:
        leaf = self.certify(who.serial, who.key, who.uri).public_bytes(Encoding.PEM)
        key = self.keys[who.serial].private_bytes(
            Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()
        )
        return leaf.decode() + self.public((*chain(who.key),)[:-1]) + key.decode()

    def token(self, who: Token) -> str:
        claims = {"iss": ISSUER_URL, "aud": AUDIENCE, "exp": datetime.now(UTC) + DAY}
        key = jwt.PyJWK(ECAlgorithm.to_jwk(self.keys[who.key], as_dict=True))
        listed = {"sub": [it.sub for it in who.as_each()]} if who.others else {}
        return jwt.encode(claims | who.claims | listed, key, "ES256", {"kid": who.key})

    def public(self, keys: Texts) -> str:
        """A bundle, or a JSON Web Key Set."""
        if all(it in self.cas for it in keys):
            return "".join(
                self.cas[it].public_bytes(Encoding.PEM).decode() for it in keys
            )
        listed = [
            ECAlgorithm.to_jwk(self.keys[it].public_key(), as_dict=True) | {"kid": it}
            for it in keys
        ]
        return json.dumps({"keys": listed})
