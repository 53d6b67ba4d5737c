"""Vault's port on a development cluster's key nodes, with an issuer whose tokens name their app."""

import http.client
import json
import ssl
import subprocess
import time
from pathlib import Path
from urllib.parse import urlsplit

import jwt
from cryptography.hazmat.primitives.asymmetric import ec
from jwt.algorithms import ECAlgorithm

from .wire import PATIENCE, Answer, Caller, InDoubt

ISSUER = "lives"
KEY = ec.generate_private_key(ec.SECP256R1())


def dev_options(kedge: str | Path) -> list[str]:
    """Releases before 0.7.0 have no such port."""
    usage = subprocess.check_output([kedge, "dev", "--help"], text=True)
    return ["--vault-ports"] * ("--vault-ports" in usage)


def trusting_words(folder: Path) -> list[str]:
    listed = ECAlgorithm.to_jwk(KEY.public_key(), as_dict=True)
    (keys := folder / "issuer.json").write_text(json.dumps({"keys": [listed]}))
    terms = [f"--issuer={ISSUER}", f"--audience={ISSUER}", f"--keys={keys}"]
    return ["ca", "add-issuer", ISSUER, *terms, f"--map=oidc://{ISSUER}/{{app}}"]


def proof_for(app: str) -> str:
    claims = {"iss": ISSUER, "aud": ISSUER, "sub": app, "exp": time.time() + 3600}
    return jwt.encode(claims, jwt.PyJWK(ECAlgorithm.to_jwk(KEY, as_dict=True)), "ES256")


def any_certificate() -> ssl.SSLContext:
    """A node's certificate changes with the roots, and is not what is tested."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    return context


class VaultPort:
    def __init__(self, url: str, token: str = "") -> None:
        self.address, self.token = urlsplit(url).netloc, token
        self.context = any_certificate()

    def ask(self, method: str, path: str, body: object = None) -> Answer:
        """A node hangs up while it can't reach the registry, and none of these requests writes."""
        deadline = time.monotonic() + PATIENCE
        while time.monotonic() < deadline:
            to = http.client.HTTPSConnection(
                self.address, timeout=PATIENCE, context=self.context
            )
            try:
                headers = {"X-Vault-Token": self.token}
                return Caller(to).ask(method, path, body, headers)
            except (InDoubt, ssl.SSLError):
                time.sleep(0.1)
            finally:
                to.close()
        raise InDoubt(f"{method} {path} got no answer at Vault's port")

    def log_in(self, issuer: str, proof: str, app: str | None = None) -> bool:
        body = {"jwt": proof} | ({"role": app} if app else {})
        answer = self.ask("POST", f"/v1/auth/{issuer}/login", body)
        assert answer.status in (200, 403), answer
        self.token = answer.json["auth"]["client_token"] if answer.json else ""
        return bool(self.token)
