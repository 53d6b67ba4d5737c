"""Making something with a key, and opening or checking it, through each interface."""

import json
import re
import socket
from base64 import b64decode, b64encode
from collections.abc import Callable
from dataclasses import replace
from random import Random
from typing import Any

import kedge
from h2.connection import H2Connection
from h2.events import DataReceived, StreamEnded

from testing.secret_lives.cluster import agent_running
from testing.secret_lives.wire import PATIENCE, Answer, InDoubt

from .model import Key, Made
from .world import Differs, World

# Whether it opened or was valid, or else the refusal.
Verdict = bool | str
Options = dict[str, object]

SHA_2 = ["224", "256", "384", "512"]
CHECKS = {"encrypt": "decrypt", "hmac": "check_hmac", "sign": "verify"}
KUBERNETES: Options = {"associated_data": b64encode(b"kubernetes kms v2").decode()}


def b64(data: bytes) -> str:
    return b64encode(data).decode()


def done(answer: Answer) -> Any:
    if answer.status not in (200, 204):
        raise Differs(f"refused: {answer.status} {answer.text}")
    return answer.json


def some(rng: Random, **choices: list[Any]) -> Options:
    return {name: rng.choice(of) for name, of in choices.items() if rng.random() < 0.5}


def make_native(world: World, rng: Random, made: Made) -> None:
    is_rsa = made.kind.startswith(("rsa", "oaep"))
    if made.use == "hmac" or is_rsa or made.kind.startswith("p"):
        made.options |= some(rng, hash=[f"sha{it}" for it in SHA_2[1:]])
    if made.use == "sign" and is_rsa:
        made.options |= some(rng, padding=["pkcs1", "pss", "pss_max"])
    if made.use == "encrypt":
        made.options |= some(rng, associated_data=[b64(b"row 7"), *KUBERNETES.values()])
    asked = {"op": made.use, "key": made.name, "data": b64(made.message)}
    if made.use == "encrypt" and rng.random() < 0.2:
        asked = {"op": "data_key", "key": made.name}
    answer = done(world.ask("POST", "/v1/use", asked | made.options))
    made.text, made.number = answer["data"], answer["version"]
    made.message = b64decode(answer.get("plaintext", "")) or made.message


def native_check(made: Made, name: str) -> Options:
    asked = made.options | {"op": CHECKS[made.use], "key": name, "data": made.text}
    proof = {"data": b64(made.message), "signature": made.text, "version": made.number}
    return asked if made.use == "encrypt" else asked | proof


def native_verdict(made: Made, answer: Any) -> bool:
    return bool(
        answer["data"] == b64(made.message)
        if made.use == "encrypt"
        else answer["valid"]
    )


def by_agent(world: World, made: Made, name: str) -> Verdict:
    answer = world.ask("POST", "/v1/use", native_check(made, name))
    return native_verdict(made, answer.json) if answer.json else answer.text


def by_node(world: World, made: Made, name: str) -> Verdict:
    try:
        answer = world.direct._json("POST", "/v1/use", native_check(made, name))
    except kedge.Unavailable as error:
        raise InDoubt(error) from error
    except kedge.KedgeError as error:
        return str(error)
    return native_verdict(made, answer)


def by_command(world: World, made: Made, name: str) -> Verdict:
    words = ["keys", CHECKS[made.use].replace("_", "-"), name]
    for option, value in made.options.items():
        text = b64decode(str(value)).decode() if option == "associated_data" else value
        words.append(f"--{option.replace('_', '-')}={text}")
    if made.use == "encrypt":
        ran = world.command(*words, feed=made.text.encode())
        return ran.stderr.decode() if ran.returncode else ran.stdout == made.message
    ran = world.command(*words, f"{made.number}:{made.text}", feed=made.message)
    return ran.returncode == 0 if ran.returncode in (0, 4) else ran.stderr.decode()


def by_kubernetes(world: World, made: Made, name: str) -> Verdict:
    """Its agent is started for this one call."""
    key_id = f"kedge:{made.number}:0:{name}".encode()
    fields = [(0x0A, b64decode(made.text)), (0x1A, key_id)]
    body = b"".join(bytes([tag, len(it)]) + it for tag, it in fields)
    http, path, answer = H2Connection(), world.new_path(), b""
    http.initiate_connection()
    head = {":method": "POST", ":scheme": "http", ":authority": "localhost"}
    http.send_headers(1, [*head.items(), (":path", "/v2.KeyManagementService/Decrypt")])
    http.send_data(1, b"\0" + len(body).to_bytes(4) + body, end_stream=True)
    options = [f"--kubernetes-socket={path}", f"--kubernetes-key={name}"]
    with (
        agent_running(world.cluster, world.profile, *options),
        socket.socket(socket.AF_UNIX) as agent,
    ):
        agent.settimeout(PATIENCE)
        agent.connect(str(path))
        agent.sendall(http.data_to_send())
        while received := agent.recv(1 << 16):
            for event in http.receive_data(received):
                answer += event.data if isinstance(event, DataReceived) else b""
                if (b"grpc-status", b"14") in getattr(event, "headers", []):
                    raise InDoubt("the cluster is unavailable")
                if isinstance(event, StreamEnded):
                    return answer[7:] == made.message if answer else "refused"
    raise InDoubt("the agent hung up")


def transit_options(rng: Random, key: Key, made: Made) -> Options:
    hashes = [f"sha2-{it}" for it in SHA_2]
    if made.use == "hmac":
        return some(rng, algorithm=hashes)
    if made.use == "encrypt" and key.kind == "aes256":
        options = some(rng, associated_data=[b64(b"row 7")], context=[b64(b"tenant")])
        return (
            options | {"context": b64(rng.randbytes(3))}
            if key.context == "needed"
            else options
        )
    if made.use == "encrypt" or key.kind == "ed25519":
        return {}
    if key.kind.startswith("p"):
        return some(rng, hash_algorithm=hashes, marshaling_algorithm=["asn1", "jws"])
    return some(rng, hash_algorithm=hashes, signature_algorithm=["pss", "pkcs1v15"])


def make_transit(ask: Callable[[str, object], Answer], made: Made) -> None:
    message = {"plaintext" if made.use == "encrypt" else "input": b64(made.message)}
    answer = done(ask(f"{made.use}/{made.name}", made.options | message))["data"]
    take_transits(made, answer)


def take_transits(made: Made, answer: Any) -> None:
    made.text = answer.get("ciphertext") or answer.get("hmac") or answer["signature"]
    made.number = int(made.text.split(":")[1][1:])


def by_transit(world: World, made: Made, name: str) -> Verdict:
    return check_transits(world.transit, made, name)


def by_vaults_port(world: World, made: Made, name: str) -> Verdict:
    return check_transits(world.transit_at_a_node, made, name)


def check_transits(
    transit: Callable[[str, object], Answer], made: Made, name: str
) -> Verdict:
    if made.use == "encrypt":
        answer = transit(f"decrypt/{name}", made.options | {"ciphertext": made.text})
        return (
            bool(answer.json["data"]["plaintext"] == b64(made.message))
            if answer.json
            else answer.text
        )
    field = "hmac" if made.use == "hmac" else "signature"
    proof = {"input": b64(made.message), field: made.text}
    answer = transit(f"verify/{name}", made.options | proof)
    return bool(answer.json["data"]["valid"]) if answer.json else answer.text


def as_native(made: Made, key: Key, is_vaults: bool) -> list[Made]:
    """What transit made, where the manual says how Kedge's own interface takes it."""
    if made.use == "sign":
        return []
    data, options = b64decode(made.text.split(":")[2]), dict[str, object]()
    if made.use == "hmac":
        options["hash"] = re.sub(
            "2-", "", str(made.options.get("algorithm", "sha2-256"))
        )
    elif made.use == "encrypt" and is_vaults and key.context != "needed":
        data = b"\2" + made.number.to_bytes(4) + data
        options = {it: value for it, value in made.options.items() if it != "context"}
    else:
        return []
    return [replace(made, family="native", text=b64(data), options=options)]


def kms_options(rng: Random, made: Made) -> Options | None:
    """`None` if AWS has no such use of this kind."""
    bits = rng.choice(SHA_2[1:])
    match (
        made.use,
        made.kind.removesuffix("2048").removesuffix("3072").removesuffix("4096"),
    ):
        case "encrypt", "aes256":
            return some(rng, EncryptionContext=[{"tenant": "7"}])
        case "encrypt", "oaep":
            return {"EncryptionAlgorithm": f"RSAES_OAEP_SHA_{rng.choice([1, 256])}"}
        case "hmac", "hmac":
            return {"MacAlgorithm": "HMAC_SHA_256"}
        case "sign", "ed25519":
            return {"SigningAlgorithm": "ED25519_SHA_512"}
        case "sign", "p256" | "p384":
            return {"SigningAlgorithm": f"ECDSA_SHA_{made.kind[1:]}"}
        case "sign", "rsa":
            padding = rng.choice(["PSS", "PKCS1_V1_5"])
            return {"SigningAlgorithm": f"RSASSA_{padding}_SHA_{bits}"}
    return None


# The call that makes it, the one that checks it, and the fields of the message and the result.
KMS = {
    "encrypt": ("Encrypt", "Decrypt", "Plaintext", "CiphertextBlob"),
    "hmac": ("GenerateMac", "VerifyMac", "Message", "Mac"),
    "sign": ("Sign", "Verify", "Message", "Signature"),
}


def make_kms(world: World, made: Made) -> None:
    call, _, message, result = KMS[made.use]
    asked = made.options | {"KeyId": made.name, message: b64(made.message)}
    made.text = done(world.kms(call, **asked))[result]


def by_kms(world: World, made: Made, name: str) -> Verdict:
    _, call, message, result = KMS[made.use]
    asked = made.options | {"KeyId": name, result: made.text}
    if made.use != "encrypt":
        asked[message] = b64(made.message)
    answer = world.kms(call, **asked)
    if answer.json:
        return bool(
            answer.json.get("Plaintext", b64(made.message)) == b64(made.message)
        )
    mismatches = ("KMSInvalidSignatureException", "KMSInvalidMacException")
    return json.loads(answer.text)["__type"] not in mismatches and answer.text


Check = Callable[[World, Made, str], Verdict]


def checks_of(made: Made) -> dict[Check, int]:
    """With how often to choose each. Those that start a process are rare."""
    if made.family == "transit":
        return {by_transit: 1, by_vaults_port: 1}
    if made.family == "kms":
        return {by_kms: 1}
    is_a_data_key = made.options == KUBERNETES and made.kind == "aes256"
    return {by_agent: 8, by_node: 8, by_command: 1, by_kubernetes: 3 * is_a_data_key}
