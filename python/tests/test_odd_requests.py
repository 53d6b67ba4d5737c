"""Fuzzes whole requests at a running agent and on a key node's Vault port. What one request stores, later ones read.

No request may end a server, go unanswered, or take much time or memory. `KEDGE_FUZZ_SECONDS=600` runs each test that long.
"""

import http.client
import itertools
import json
import os
import random
import re
import socket
import subprocess
import time
from collections import Counter, defaultdict
from pathlib import Path
from urllib.parse import quote, urlsplit

import botocore.session
import pytest
from conftest import KEDGE, PATIENCE, ROOT, running
from test_vault_port import dev, kedge

from testing.secret_lives import vault_port

REQUESTS = 600
SECONDS = float(os.environ.get("KEDGE_FUZZ_SECONDS", "0"))
pytestmark = pytest.mark.timeout(SECONDS + 600)
# For one request.
MOST_CPU_S, MOST_GROWTH_MIB = 1, 64
# For all. In a long run, the allocator of each of a node's threads comes to keep a few.
MOST_TOTAL_MIB = 256 if SECONDS else 128

NUMBERS = [0, 1, 2, -1, 7, 3600, 2**31, 2**32 - 1, 2**32, 2**63 - 1, 2**63, 2**64 - 1, 2**64, 10**40, 0.5, 1e308]  # fmt: skip
TIMES = ["1h", "0s", "-1s", "1ns", f"{2**64 - 1}s 1000000000ns", f"{2**63}h", "9999999y", "9999-12-31T23:59:60+23:59", "Thu, 31 Dec 9999 23:59:59 GMT"]  # fmt: skip
TEXTS = ["", " ", "/", "a/", "a//b", "..", "\0", "\ud800", "\U0010ffff", "é" * 256, "é" * 257, "a" * 512, "010", "aGk=", "====", "vault:v1:", "vault:v0:aGk=", f"vault:v{2**32}:aGk=", "alias/", "arn:::::", "true"]  # fmt: skip
WORDS = ["sha2-512", "sha1", "none", "jws", "asn1", "pss", "pkcs1v15", "oaep", "auto", "hash", "hex", "ed25519", "ecdsa-p256", "hmac"]  # fmt: skip
OPTIONS = [
    "algorithm", "associated_data", "auto_rotate_period", "bits", "bytes", "cas_required", "context", "custom_metadata",
    "deletion_allowed", "format", "hash_algorithm", "key_version", "lease", "marshaling_algorithm", "max_versions",
    "min_decryption_version", "options", "padding_scheme", "partial_failure_response_code", "prehashed", "reference",
    "salt_length", "signature_algorithm", "ttl", "type", "versions",
]  # fmt: skip
HEADERS = ["Date", "Kedge-Time", "If-Match", "If-None-Match", "Idempotency-Key", "X-Request-Id", "X-Vault-Wrap-TTL", "X-Vault-Index", "Content-Type"]  # fmt: skip
KEYS = {"aes": "aes256-gcm96", "ec": "ecdsa-p256", "ed": "ed25519", "rsa": "rsa-2048"}
PLAIN, INPUT = {"plaintext": "aGk="}, {"input": "aGk="}
# NAME and KEY are filled in, and so is `...`, from an earlier answer's field of that name.
WRITES = [
    ("POST", "secret/data/NAME", {"data": {"a": "b"}, "options": {}}),
    ("PATCH", "secret/data/NAME", {"data": {"a": {"b": None}}}),
    ("POST", "secret/metadata/NAME", {"custom_metadata": {"a": "b"}}),
    ("POST", "secret/delete/NAME", {"versions": [1]}),
    ("POST", "secret/undelete/NAME", {"versions": "1,2"}),
    ("POST", "secret/destroy/NAME", {"versions": 2}),
    ("POST", "old/NAME", {"ttl": "1h", "lease": "1h"}),
    ("POST", "transit/keys/NAME", {"auto_rotate_period": "1h"}),
    ("POST", "transit/keys/NAME/config", {"min_decryption_version": 1}),
    ("POST", "transit/restore/NAME", {"backup": "e30="}),
    ("POST", "auth/token/create", {"ttl": "1h"}),
    ("PUT", "secrets/kv1/NAME?ttl=3600", {"ttl": "1h", "a": {"b": 1}}),
    ("POST", "write", {"writes": [{"name": "b", "value": "aGk=", "ttl": 3600}]}),
]
READS = [
    ("GET", "secret/data/NAME?version=1", None),
    ("GET", "secret/data/NAME", None),
    ("GET", "secret/subkeys/NAME?depth=9", None),
    ("GET", "secret/metadata/NAME", None),
    ("LIST", "secret/metadata/", None),
    ("GET", "old/NAME", None),
    ("GET", "transit/keys/KEY", None),
    ("GET", "transit/export/public-key/KEY/1", None),
    ("POST", "transit/encrypt/KEY", PLAIN),
    ("POST", "transit/encrypt/KEY", {"batch_input": [PLAIN, PLAIN]}),
    ("POST", "transit/decrypt/KEY", {"ciphertext": ...}),
    ("POST", "transit/rewrap/KEY", {"batch_input": [{"ciphertext": ...}]}),
    ("POST", "transit/datakey/plaintext/KEY", {}),
    ("POST", "transit/sign/KEY", INPUT),
    ("POST", "transit/hmac/KEY", INPUT),
    ("POST", "transit/verify/KEY", INPUT | {"signature": ...}),
    ("POST", "transit/verify/KEY", {"batch_input": [INPUT | {"hmac": ...}]}),
    ("POST", "transit/random/8", {}),
    ("POST", "transit/hash", INPUT),
    ("POST", "sys/capabilities-self", {"paths": ["secret/a"]}),
    ("GET", "sys/health?standbycode=200", None),
    ("GET", "sys/internal/ui/mounts/secret/NAME", None),
    ("GET", "auth/token/lookup-self", None),
    ("POST", "auth/lives/login", {"jwt": "a.b.c", "role": "demo"}),
]
NATIVE = [
    ("POST", "derive/batch", {"requests": [{"path": "a", "length": 16}]}),
    ("POST", "read", {"names": ["a"], "prefixes": ["b"]}),
    ("POST", "use", {"op": "encrypt", "key": "aes", "data": "aGk="}),
    ("GET", "history/NAME", None),
    ("GET", "secrets?prefix=a&limit=9", None),
]


class Server:
    def __init__(self, pid, connect, headers):
        self.proc, self.connect, self.headers = Path(f"/proc/{pid}"), connect, headers
        self.statuses, self.began_mib = Counter(), self.peak_mib()

    def peak_mib(self):
        status = (self.proc / "status").read_text()
        return int(re.search(r"VmHWM:\s+(\d+)", status)[1]) >> 10

    def is_running(self):
        return self.proc.exists() and "VmHWM" in (self.proc / "status").read_text()

    def cpu_s(self):
        ticks = (self.proc / "stat").read_text().rpartition(")")[2].split()[11:13]
        return sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")

    def ask(self, method, path, body, headers):
        what = f"{method} {path} {headers} {(body or '')[:300]}"
        deadline = time.monotonic() + PATIENCE
        while True:
            # The peak starts again from what it has now.
            (self.proc / "clear_refs").write_text("5")
            before_s, before_mib, link = self.cpu_s(), self.peak_mib(), self.connect()
            try:
                link.request(method, path, body, self.headers | headers)
                answer = link.getresponse()
                text = answer.read()
                break
            except (OSError, http.client.HTTPException):
                # A node hangs up while it is out of touch with the registry.
                assert self.is_running(), what
                assert time.monotonic() < deadline, what
                time.sleep(0.1)
            finally:
                link.close()
        assert self.cpu_s() - before_s < MOST_CPU_S, what
        assert self.peak_mib() - before_mib < MOST_GROWTH_MIB, what
        assert self.peak_mib() - self.began_mib < MOST_TOTAL_MIB, what
        self.statuses[answer.status] += 1
        return text


class Fuzzer(random.Random):
    def __init__(self):
        super().__init__(time.time_ns() if SECONDS else 0)
        self.seen = defaultdict(lambda: ["aGk="])

    def turns(self):
        end = time.monotonic() + SECONDS
        has_time = lambda turn: turn < REQUESTS or time.monotonic() < end
        return itertools.takewhile(has_time, itertools.count())

    def learn(self, answer):
        for field, value in re.findall(rb'"(\w+)":"([^"\\]{1,999})"', answer[:9999]):
            kept = self.seen[field.decode()]
            kept[:] = [*kept[-4:], value.decode()]

    def odd(self):
        if self.random() < 0.04:
            return self.large()
        nested = [None, True, [], {}, [[]], [None], {"": {}}]
        return self.choice(self.choice([NUMBERS, list(map(str, NUMBERS)), TIMES, TEXTS, WORDS, nested]))  # fmt: skip

    def large(self):
        """Within the least limit on a body, so that it is read."""
        item = self.choice([0, {}, PLAIN, json.loads('{"":' * 99 + "0" + "}" * 99)])
        count = self.choice([1000, 1001, 60_000 // len(json.dumps(item)), 60_000])
        count = min(count, 200_000 // (len(json.dumps(item)) + 2))
        fields = {str(it): item for it in range(count // 4)}
        return self.choice([[item] * count, fields, "A" * count, "1," * count + "1"])

    def changed(self, value, field="", options=OPTIONS):
        if self.random() < 0.06:
            return self.odd()
        if value is ...:
            return self.choice(self.seen[field])
        if isinstance(value, list):
            return [self.changed(it, field, options) for it in value]
        if not isinstance(value, dict):
            return value
        more = self.sample(options, min(len(options), self.choice([0, 0, 0, 1, 2])))
        kept = {name: self.changed(it, name, options) for name, it in value.items()}
        return kept | {name: self.odd() for name in more}

    def word(self):
        return quote(str(self.odd())[:600], errors="surrogatepass")

    def headers(self):
        chosen = self.sample(HEADERS, self.random() < 0.1)
        return {it: ascii(self.odd())[:300].strip("'") for it in chosen}

    def ask_vault(self, server, requests):
        method, path, body = self.choice(requests)
        path = path.replace("NAME", self.choice(["a", "b", "c/d"]))
        path = path.replace("KEY", self.choice(list(KEYS)))
        if self.random() < 0.15:
            path = re.sub(r"[^/=]*$", lambda _: self.word(), path, count=1)
        body = None if body is None else json.dumps(self.changed(body))
        self.learn(server.ask(method, f"/v1/{path}", body, self.headers()))

    def filled(self, shape, field=""):
        """By AWS's model, and with fields that earlier answers had."""
        if shape.type_name == "structure":
            is_wanted = lambda it: it in shape.required_members or self.random() < 0.15
            members = shape.members.items()
            return {it: self.filled(of, it) for it, of in members if is_wanted(it)}
        if shape.type_name == "list":
            return [self.filled(shape.member, field)]
        if shape.type_name == "map":
            return {"a": "b"}
        if shape.type_name in ("string", "blob"):
            # An RSA key can take seconds to make.
            words = [it for it in getattr(shape, "enum", []) if "RSA_" not in it]
            names = {"SecretId": "Name", "SecretIdList": "Name", "TargetKeyId": "KeyId"}
            usual = ["a", "b", "alias/a"] if field.endswith("Name") else []
            return self.choice(words or usual or self.seen[names.get(field, field)])
        return self.choice([True] if shape.type_name == "boolean" else [7, 32, 90])


class SocketConnection(http.client.HTTPConnection):
    def connect(self):
        self.sock = socket.socket(socket.AF_UNIX)
        self.sock.settimeout(PATIENCE)
        self.sock.connect(self.host)


@pytest.fixture(scope="module")
def servers(tmp_path_factory):
    folder = tmp_path_factory.mktemp("odd")
    mounts = [
        f"--mount={it}" for it in ("secret=kv2:kv2/", "old=kv1:kv1/", "transit=transit")
    ]
    with dev(folder / "dev", 3) as cluster:
        kedge(cluster["admin"], *vault_port.trusting_words(folder))
        kedge(cluster["admin"], "vault", "open", "--lifetime=1h", *mounts)
        node, path = cluster["nodes"][0], str(folder / "socket")
        port = vault_port.VaultPort(node["vault_url"])
        deadline = time.monotonic() + PATIENCE
        while not port.log_in(vault_port.ISSUER, vault_port.proof_for("demo")):
            assert time.monotonic() < deadline
        profile = cluster["apps"]["demo"]["profile"]
        command = [KEDGE, "--json", "--profile", profile, "agent", "--socket", path]
        with running(*command, *mounts, stdout=subprocess.PIPE) as process:
            process.stdout.readline()
            agent = Server(process.pid, lambda: SocketConnection(path), {})
            for name, kind in KEYS.items():
                link = agent.connect()
                link.request(
                    "POST", f"/v1/transit/keys/{name}", json.dumps({"type": kind})
                )
                link.getresponse().read()
            address = urlsplit(node["vault_url"]).netloc
            connect = lambda: http.client.HTTPSConnection(
                address, timeout=PATIENCE, context=port.context
            )
            yield agent, Server(node["pid"], connect, {"X-Vault-Token": port.token})


def assert_reached(server):
    """Or the requests would test only the first check."""
    statuses = server.statuses
    assert min(statuses[200], statuses[400]) > statuses.total() / 10, statuses


def with_each_part(value, odd):
    """Once for each field or item, at any depth, which is replaced."""
    if isinstance(value, (dict, list)):
        for place in value if isinstance(value, dict) else range(len(value)):
            for part in [odd, *with_each_part(value[place], odd)]:
                changed = value.copy()
                changed[place] = part
                yield changed


def test_every_field_that_is_stored_may_have_any_number_or_time(servers):
    agent, port = servers
    for number, (method, path, body) in enumerate(WRITES):
        path = "/v1/" + path.replace("NAME", f"each-{number}")
        for odd in NUMBERS[6:] + TIMES:
            for changed in with_each_part(body, odd):
                agent.ask(method, path, json.dumps(changed), {})
                port.ask("GET", path, None, {})


def test_every_field_of_a_use_may_fill_the_largest_body(servers):
    nest = json.loads('{"":' * 99 + "0" + "}" * 99)
    for odd in [nest] * 4000, [{}] * 500_000, [{}] * 30_000:
        for method, path, body in READS:
            path = "/v1/" + path.replace("KEY", "aes")
            for field in body if "transit" in path and body else []:
                text = json.dumps(body | {field: odd}, default=str, separators=",:")
                for server in servers:
                    server.ask(method, path, text, {})


def test_vaults_requests_and_what_they_store(servers):
    (agent, port), fuzzer = servers, Fuzzer()
    agent.statuses, port.statuses = Counter(), Counter()
    for _ in fuzzer.turns():
        fuzzer.ask_vault(agent, WRITES + READS + NATIVE)
        fuzzer.ask_vault(port, READS)
    assert_reached(agent)
    assert_reached(port)


def test_awss_requests_and_what_they_store(servers):
    (agent, port), fuzzer = servers, Fuzzer()
    agent.statuses, port.statuses = Counter(), Counter()
    source = ROOT / "crates/agent/src/aws"
    served = "".join((source / it / "mod.rs").read_text() for it in ("kms", "secrets"))
    models = map(
        botocore.session.Session().get_service_model, ["kms", "secretsmanager"]
    )
    operations = [
        (f"{model.metadata['targetPrefix']}.{name}", model.operation_model(name))
        for model in models
        for name in model.operation_names
        if f'"{name}" =>' in served
    ]
    for turn in fuzzer.turns():
        target, operation = fuzzer.choice(operations)
        shape = operation.input_shape
        body = fuzzer.changed(fuzzer.filled(shape), options=list(shape.members))
        headers = fuzzer.headers() | {"X-Amz-Target": target}
        fuzzer.learn(agent.ask("POST", "/", json.dumps(body), headers))
        if turn % 4 == 0:
            fuzzer.ask_vault(port, READS)
    assert_reached(agent)
