"""Agents that log in with a token or renew, and outlive several certificates while servers fail."""

import base64
import json
import subprocess
import time
from asyncio import sleep
from functools import partial
from pathlib import Path
from time import monotonic

from .cluster import attempt, run_command
from .datagrams import APP, NAMES, RATE_EACH, ask
from .faults import Hosts, fault
from .record import Login
from .rights import withdraw
from .wire import Route

ISSUER, LIFETIME = "https://issuer.example", 10
FORBIDDEN = 7


def encoded(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


def openssl(*words: str | Path) -> bytes:
    return subprocess.check_output(["openssl", *words])


def new_key(path: Path) -> dict[str, str]:
    openssl("genpkey", "-algorithm", "ed25519", "-out", path)
    public = openssl("pkey", "-in", path, "-pubout", "-outform", "DER")[-32:]
    return {"kty": "OKP", "crv": "Ed25519", "kid": "1", "x": encoded(public)}


def write_token(path: Path, key: Path, subject: str, **wrong: object) -> None:
    claims = {
        "iss": ISSUER,
        "aud": "kedge",
        "sub": subject,
        "exp": int(time.time()) + 3600,
        **wrong,
    }
    parts = {"alg": "EdDSA", "kid": "1"}, claims
    path.write_text(
        text := ".".join(encoded(json.dumps(each).encode()) for each in parts)
    )
    signature = openssl("pkeyutl", "-sign", "-rawin", "-inkey", key, "-in", path)
    path.write_text(f"{text}.{encoded(signature)}")
    path.chmod(0o600)


@fault
async def log_in_and_renew_while_leaders_die(hosts: Hosts) -> None:
    cluster, load = hosts.cluster, hosts.load
    name = f"issuer-{next(load.numbers)}"
    pod, renewer = f"{name}-pod", f"{name}-renewer"
    key, other_key, keys, token = (
        cluster.folder / f"{name}.{end}" for end in ("key", "other", "json", "token")
    )
    keys.write_text(json.dumps({"keys": [new_key(key)]}))
    new_key(other_key)
    rules = "--map", f"oidc://{name}/*,app={APP},write", "--lifetime", f"{LIFETIME}s"
    terms = ("--issuer", f"{ISSUER}/{name}", "--audience", "kedge")
    await cluster.admin("ca", "add-issuer", name, *terms, "--keys", keys, *rules)
    profile = cluster.folder / f"{pod}.toml"
    await cluster.admin("ca", "profile", name, "--token-file", token, "--out", profile)
    await cluster.admin("ca", "renewals", "on")

    async def logs_in(signer: Path = key, who: str = pod, **wrong: object) -> bool:
        write_token(token, signer, who, **{"iss": f"{ISSUER}/{name}", **wrong})
        done = await attempt(cluster.kedge, "--profile", profile, "login")
        if done.returncode in (0, FORBIDDEN):
            instance = "" if done.returncode else f"oidc://{name}/{who}"
            hosts.record.logins.append(Login("login", instance, done.stderr))
        return "CERTIFICATE" in done.stdout

    await sleep(1)
    bad = [
        await logs_in(other_key),
        await logs_in(aud="another"),
        await logs_in(iss=ISSUER),
        await logs_in(exp=int(time.time()) - 3600),
    ]
    hosts.measured("login", "bad tokens that logged in", sum(bad), most=0)
    # No agent shares the first's instance, so no other login can stand in for its record.
    good = [await logs_in(who=f"{name}-once"), await logs_in()]
    hosts.measured("goes on", "good tokens that logged in", sum(good), least=2)
    once = await cluster.issue(APP, f"{name}-once", False, "--renewable")
    await run_command(cluster.kedge, "--profile", once, "renew")
    hosts.record.logins.append(Login("renew", once.stem))
    # Three lifetimes, since its end is final and a busy machine may hold a renewal up.
    renewable = await cluster.issue(
        APP, renewer, True, "--renewable", "--lifetime", f"{3 * LIFETIME}s"
    )
    issued = monotonic()
    routes = [
        await load.new_agent(APP, each, hosts.rng.randrange(3))
        for each in (profile, renewable)
    ]
    uri = routes[0].client = f"oidc://{name}/{pod}"
    load.writers |= {uri, renewer}
    small, start = partial(ask, load), monotonic()
    asking = load.spawn(load.keep_asking(routes, small, 2 * RATE_EACH), load.background)
    for victim in (cluster.leader, cluster.sequencer):
        await sleep(hosts.rng.uniform(2, 4))
        victim.kill()
        await sleep(2)
        victim.start()
    await sleep(LIFETIME / 2)
    await cluster.wait_safe()
    hosts.goes_on("a token's certificates end:", start, [routes[0].via], {"derive": 4})
    asking.cancel()
    asking = load.spawn(load.keep_asking(routes[1:], small, RATE_EACH), load.background)
    which = APP, "--instance", uri

    async def restore() -> None:
        hosts.measured(
            "login", "revoked clients that logged in", await logs_in(), most=0
        )
        await cluster.admin("app", "restore", *which)

    async def read(route: Route) -> None:
        await load.read(route, "get", NAMES[0])

    revoke = partial(cluster.admin, "app", "revoke", *which)
    await withdraw(hosts, f"{pod} is revoked:", routes[:1], read, revoke, restore)
    await sleep(issued + 3 * LIFETIME + 5 - monotonic())
    hosts.goes_on(
        "a renewable certificate ends:", monotonic() - 5, [routes[1].via], {"derive": 4}
    )
    asking.cancel()
    load.forget([pod, renewer])
