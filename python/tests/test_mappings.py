"""Letting one more service or person in: mappings, and what a login can choose."""

import json
import subprocess
import time
from contextlib import suppress
from functools import partial
from http.server import HTTPServer, SimpleHTTPRequestHandler
from pathlib import Path
from threading import Thread

import jwt
import kedge
import pytest
import requests
from conftest import KEDGE, PATIENCE, running, wait_until
from cryptography.hazmat.primitives.asymmetric import ec
from jwt.algorithms import ECAlgorithm

pytest_plugins = ["api_server"]


class Issuer:
    """Its tokens have the claims `team` and `sub`."""

    def __init__(self, cluster, name, folder):
        self.admin, self.name, self.folder = cluster["admin"], name, folder
        self.rotate()

    def rotate(self):
        key = ec.generate_private_key(ec.SECP256R1())
        self.key = jwt.PyJWK(ECAlgorithm.to_jwk(key, as_dict=True))
        public = ECAlgorithm.to_jwk(key.public_key(), as_dict=True)
        (self.folder / "keys.json").write_text(json.dumps({"keys": [public]}))

    def run(self, *words, profile=None):
        line = [Path(KEDGE).resolve(), "--profile", profile or self.admin, *words]
        options = {"cwd": self.folder, "timeout": PATIENCE, "input": "x"}
        ran = subprocess.run(
            line, capture_output=True, text=True, check=False, **options
        )
        return ran.returncode, ran.stdout + ran.stderr

    def must(self, *words, profile=None):
        code, said = self.run(*words, profile=profile)
        assert code == 0, said
        return said

    def trust(self, *mappings, more=()):
        terms = [f"--issuer={self.name}", "--audience=kedge", "--keys=keys.json"]
        maps = [f"--map=oidc://{self.name}/{it}" for it in mappings]
        claims = ["--claim=team", "--claim=sub"]
        return self.run("ca", "add-issuer", self.name, *terms, *claims, *maps, *more)

    def token(self, team, sub):
        claims = {"iss": self.name, "aud": "kedge", "exp": time.time() + 600}
        return jwt.encode(claims | {"team": team, "sub": sub}, self.key, "ES256")

    def profile(self, team, sub, *options):
        (self.folder / "token").write_text(self.token(team, sub))
        (path := self.folder / "client.toml").unlink(missing_ok=True)
        self.must(
            "ca", "profile", self.name, "--token-file=token", f"--out={path}", *options
        )
        return path

    def may(self, team, sub, *words):
        """A read that is allowed finds nothing."""
        return self.run(*words, profile=self.profile(team, sub))[0] in (0, 3)

    def mappings(self):
        listed = (
            self.must("policy", "export").split(f"[cas.{self.name}]")[1].split("]")[0]
        )
        return [it.split(f"{self.name}/")[1] for it in listed.split('"')[1::2]]


@pytest.fixture
def issuer(cluster, folder, tmp_path):
    return Issuer(cluster, f"ci{folder}", tmp_path)


@pytest.fixture
def apps(issuer, folder):
    names = [f"shop{folder}", f"bill{folder}"]
    issuer.must("app", "create", *names)
    return names


def test_one_mapping_gives_each_service_the_role_of_its_name(issuer, apps):
    shop, _ = apps
    assert issuer.trust("{app}/{role}")[0] == 0
    issuer.must("app", "role", shop, "api", "--read", "db/")
    assert issuer.may(shop, "api", "get", "db/password")
    assert not issuer.may(shop, "api", "get", "cards/key")
    # Neither a role that is missing nor one that can't exist allows anything.
    assert not issuer.may(shop, "web", "get", "db/password")
    assert not issuer.may(shop, "No Name", "get", "db/password")
    for mistake in ["{app}/{role},write", "{app}/{role},role=api"]:
        assert "a role" in issuer.trust(mistake)[1]


def test_a_mapping_that_can_never_match_is_refused(issuer, apps):
    wide, narrow = "{app}/*", f"{apps[0]}/api,app={apps[0]},write"
    code, said = issuer.trust(wide, narrow)
    assert code == 1 and f"{narrow} could never match" in said
    assert issuer.trust(narrow, wide)[0] == 0


def test_a_teams_file_changes_only_that_teams_mappings(issuer, apps, tmp_path):
    (shop, bill), wide = apps, "{app}/*"
    theirs, own = f"bill/job,app={bill},write", f"shop/api,app={shop},write"
    issuer.trust(theirs, wide)

    def apply(*mappings, verb=("apply", "--yes")):
        listed = json.dumps([f"oidc://{issuer.name}/{it}" for it in mappings])
        text = f"[apps.{shop}]\n[cas.{issuer.name}]\nmappings = {listed}"
        (tmp_path / "shop.toml").write_text(text)
        return issuer.run("policy", *verb, "shop.toml")

    assert apply(own)[0] == 0 and issuer.mappings() == [theirs, own, wide]
    code, said = apply(own, verb=["plan"])
    assert code == 0 and "stay as they are" in said and theirs in said
    assert "only its own apps'" in apply(f"x/y,app={bill}")[1]
    assert "every app's" in apply("{app}/ci,write")[1]
    assert "could never match" in apply(f"bill/job,app={shop}")[1]
    assert apply()[0] == 0 and issuer.mappings() == [theirs, wide]


def test_a_teams_file_takes_no_pod_of_an_app_that_is_revoked(issuer, apps, tmp_path):
    shop, bill = apps
    issuer.trust("{app}/*")
    issuer.must("app", "revoke", bill)
    mapping = f"oidc://{issuer.name}/{bill}/*,app={shop}"
    text = f"[apps.{shop}]\n[cas.{issuer.name}]\nmappings = ['{mapping}']"
    (tmp_path / "shop.toml").write_text(text)
    code, said = issuer.run("policy", "apply", "--yes", "shop.toml")
    assert code == 1 and "could never match" in said
    assert issuer.mappings() == ["{app}/*"]


def test_refused_logins_show_until_a_keeper_fetches_the_new_key(issuer, apps, tmp_path):
    shop, keeper = apps[0], tmp_path / "keeper.toml"
    issuer.must(
        "app", "issue", shop, "--instance=keeper", "--renewable", f"--out={keeper}"
    )
    assert (
        issuer.trust("{app}/*", more=[f"--keeper=kedge://{shop}/keeper/read"])[0] == 0
    )
    issuer.rotate()
    assert not any(issuer.may(shop, "api", "get", "a") for _ in range(3))
    wait_until(
        lambda: "a token that no listed key has signed" in issuer.run("status")[1]
    )
    said = issuer.run("status")[1]
    assert "DEGRADED" in said and f"no listed key of issuer {issuer.name}" in said

    handler = partial(SimpleHTTPRequestHandler, directory=tmp_path)
    with HTTPServer(("127.0.0.1", 0), handler) as web:
        Thread(target=web.serve_forever, daemon=True).start()
        publish = ["publish", issuer.name, "--url"]
        url = f"http://127.0.0.1:{web.server_port}"
        (tmp_path / "folder").mkdir()
        (tmp_path / "long").write_bytes(bytes(1_100_000))
        for path, why in {"gone": "404", "folder": "301", "long": "too long"}.items():
            code, said = issuer.run(*publish, f"{url}/{path}", profile=keeper)
            assert code == 1 and why in said
        assert (
            "https://" in issuer.run(*publish, "http://keys.invalid", profile=keeper)[1]
        )
        with running(
            KEDGE, "--profile", keeper, *publish, f"{url}/keys.json", "--follow"
        ):
            wait_until(lambda: issuer.may(shop, "api", "get", "a"))
            issuer.rotate()
            wait_until(lambda: issuer.may(shop, "api", "get", "a"))
        web.shutdown()


def test_a_keeper_takes_a_key_set_as_web_servers_give_it(issuer, apps, tmp_path):
    shop, keeper = apps[0], tmp_path / "keeper.toml"
    issuer.must("app", "issue", shop, "--instance=keeper", f"--out={keeper}")
    issuer.trust("{app}/*", more=[f"--keeper=kedge://{shop}/keeper/read"])
    old = (tmp_path / "keys.json").read_text()
    issuer.rotate()
    [key] = json.loads((tmp_path / "keys.json").read_text())["keys"]
    keys = [key | {"x5c": ["A" * 200_000]}, key | {"kid": "blank", "use": ""}]
    answer = ["\ufeff" + json.dumps({"keys": keys}), 0]

    class Site(SimpleHTTPRequestHandler):
        def do_GET(self):
            asked = self.headers.get("User-Agent", ""), self.headers["Cache-Control"]
            is_known = asked[0].startswith("kedge/") and asked[1] == "no-cache"
            self.send_response(200 if is_known else 403)
            self.send_header("Age", answer[1])
            self.end_headers()
            self.wfile.write(answer[0].encode())

    with HTTPServer(("127.0.0.1", 0), Site) as web:
        Thread(target=web.serve_forever, daemon=True).start()
        url = f"--url=http://127.0.0.1:{web.server_port}"
        publish = partial(issuer.run, "publish", issuer.name, url, profile=keeper)
        code, said = publish()
        assert code == 0 and 'key "blank"' in said, said
        answer[:] = old, 3600
        assert "this copy is old" in publish()[1]
        answer[:] = json.dumps({"keys": [key | {"kid": "k" * 100_000}]}), 0
        code, said = publish()
        assert code == 1 and "KiB" in said, said
        web.shutdown()
    assert issuer.may(shop, "api", "get", "a")


def test_a_keeper_follows_a_real_api_servers_keys(kubernetes, issuer, apps, tmp_path):
    shop, shell = apps[0], kubernetes.shell
    kubernetes.start_server()
    shell(
        f"""kubectl create namespace {shop}
        kubectl -n {shop} create serviceaccount api
        kubectl get --raw /openid/v1/jwks >keys.json
        kedge app role {shop} api --read db/
        kedge app issue {shop} --instance keeper --out keeper.toml
        kedge ca add-issuer {issuer.name} --issuer https://kubernetes.default.svc --audience kedge \\
          --keys keys.json --claim /kubernetes.io/namespace --claim /kubernetes.io/serviceaccount/name \\
          --map 'oidc://{issuer.name}/{{app}}/{{role}}' --keeper kedge://{shop}/keeper/read
        kedge ca profile {issuer.name} --token-file token --out pod.toml
        echo admin >bearer"""
    )

    def read(name):
        shell(f"kubectl -n {shop} create token api --audience kedge >token")
        return issuer.run("get", name, profile="pod.toml")

    assert (read("db/password")[0], read("cards/key")[0]) == (3, 7)
    shell("openssl genrsa -out sa.key 2048")
    kubernetes.start_server()
    assert "no listed key" in read("db/password")[1]
    url = f"--url=https://{kubernetes.ip}:6443/openid/v1/jwks"
    publish = partial(issuer.run, "publish", issuer.name, url, profile="keeper.toml")
    roots, bearer = "--url-ca=certificates/apiserver.crt", "--url-token=bearer"
    assert "certificate" in publish(bearer)[1] and "401" in publish(roots)[1]
    assert "Done" in publish(roots, bearer)[1]
    assert read("db/password")[0] == 3


def app_of(issuer, team, sub, *options):
    """Or the refusal."""
    code, said = issuer.run(
        "--json", "status", profile=issuer.profile(team, sub, *options)
    )
    return said if code else json.loads(said)["app"]


def test_a_login_gets_the_app_that_it_names_only_if_a_mapping_offers_it(issuer, apps):
    shop, bill = apps
    choices = f"ops/*,app={shop},write,choice", f"ops/*,app={bill},choice"
    assert issuer.trust(*choices, "*/ann,app=demo", "*/*,app=other")[0] == 0
    assert app_of(issuer, "ops", "ann") == "demo"
    for app, exit in [(bill, 7), (shop, 0)]:
        assert app_of(issuer, "ops", "ann", f"--app={app}") == app
        assert issuer.run("put", "a", profile="client.toml")[0] == exit
    # The first mapping that is no choice still keeps it from the later ones.
    assert "and not of other" in app_of(issuer, "ops", "ann", "--app=other")
    assert f"and not of {shop}" in app_of(issuer, "dev", "bob", f"--app={shop}")
    issuer.must(
        "app", "can", shop, "write", "a", f"--instance=oidc://{issuer.name}/ops/ann"
    )
    assert "could never match" in issuer.trust("*/*,app=other", *choices)[1]


def test_a_certificate_for_a_named_app_is_never_another_apps(cluster, issuer, apps):
    issuer.trust(f"ops/*,app={apps[0]},choice", "*/*,app=demo")
    issuer.must(
        "login",
        "--out=ann.pem",
        profile=issuer.profile("ops", "ann", f"--app={apps[0]}"),
    )
    session = requests.Session()
    session.trust_env, session.verify = False, cluster["ca"]
    session.cert, session.headers["Connection"] = (
        str(issuer.folder / "ann.pem"),
        "close",
    )
    read = lambda: session.get(f"{cluster['nodes'][0]['url']}/v1/secrets/none")
    assert read().status_code == 404
    issuer.trust("*/*,app=demo")
    with suppress(requests.ConnectionError):
        assert read().status_code == 403
    with pytest.raises(requests.ConnectionError):
        read()


def test_a_list_matches_by_any_element_and_a_revocation_of_one_stops_its_logins(
    issuer, apps
):
    shop, bill = apps
    issuer.trust(f"ops/*,app={shop}", f"dev/*,app={bill}", "{app}/*")
    groups = ["everyone", "dev", "ops"]
    assert "several apps" in app_of(issuer, groups, "ann")
    assert app_of(issuer, ["everyone", "ops"], "ann") == shop
    assert "the role api" in app_of(issuer, ["ops"], "ann", "--role=api")
    assert app_of(issuer, groups, "ann", f"--app={bill}") == bill
    assert app_of(issuer, ["everyone", "demo"], "ann") == "demo"
    for wrong in [[], [["ops"]], ["ops"] * 1025]:
        assert "the token" in app_of(issuer, wrong, "ann")
    issuer.must("app", "revoke", shop, f"--instance=oidc://{issuer.name}/ops/ann")
    assert "has been revoked" in app_of(issuer, groups, "ann", f"--app={bill}")
    assert app_of(issuer, groups, "bob", f"--app={shop}") == shop


def test_a_running_client_moves_to_the_group_that_still_gives_it_a_right(issuer, apps):
    def give_write_to(writer, other):
        issuer.trust(f"{writer}/*,app={apps[0]},write", f"{other}/*,app={apps[0]}")

    def writes():
        with suppress(kedge.Forbidden):
            return client.put("name", "value")

    give_write_to("devs", "oncall")
    profile = issuer.profile(["devs", "oncall"], "ann")
    with kedge.Client.login(profile, executable=KEDGE) as client:
        wait_until(writes)
        give_write_to("oncall", "devs")
        wait_until(lambda: not writes())
        wait_until(writes)


@pytest.mark.parametrize("mapped_at_login", ["*", "g0"])
def test_a_revoked_person_loses_what_they_have_through_a_thousand_groups(
    issuer, apps, mapped_at_login
):
    issuer.trust(f"{mapped_at_login}/*,app={apps[0]}")
    profile = issuer.profile([f"g{it}" for it in range(1024)], "ann")
    assert issuer.run("get", "a", profile=profile)[0] == 3
    issuer.must("login", "--out=ann.pem", profile=profile)
    settings = profile.read_text().split("[login]")[0]
    profile.write_text('credential = "ann.pem"\n' + settings)
    read = partial(issuer.run, "get", "a", profile=profile)
    issuer.trust(f"*/*,app={apps[0]}")
    assert read()[0] == 3
    issuer.must("app", "revoke", apps[0], f"--instance=oidc://{issuer.name}/g1023/ann")
    wait_until(lambda: "has been revoked" in read()[1])


def test_an_engineer_gets_one_role_until_the_duty_ends(tmp_path):
    dev = ["dev", "--nodes=1", "--registries=1", "--dir", tmp_path / "dev"]
    with running(KEDGE, *dev, stdout=subprocess.DEVNULL):
        wait_until((manifest := tmp_path / "dev/cluster.json").exists)
        admin = Issuer(json.loads(manifest.read_text()), "unused", tmp_path)
        for key in tmp_path.glob("dev/**/client-ca.key"):
            admin.must("root", "replace")
            key.unlink()
        admin.must("app", "role", "demo", "oncall", "--read", "db/")
        made = admin.must("--json", "delegate", "new", "--out=engineer.toml")
        duty = [
            "delegate",
            "add",
            json.loads(made)["key"],
            "--certify=demo",
            "--role=oncall",
        ]
        assert "has passed" in admin.run(*duty, "--until=2020-01-01T00:00:00Z")[1]
        admin.must(*duty, "--until=8s")
        issue = partial(admin.run, "app", "issue", "demo", profile="engineer.toml")
        code, said = issue("--role=oncall", "--out=oncall.toml")
        assert code == 0 and "it ends with this key's duty" in said, said

        def read(name):
            return admin.run("get", name, profile="oncall.toml")[0]

        assert (read("db/password"), read("cards/key")) == (3, 7)
        for more in [["--write"], ["--role=other"], ["--role=oncall", "--renewable"]]:
            assert (
                "may only certify unrenewable clients of app demo with role oncall"
                in issue(*more)[1]
            )
        wait_until(lambda: read("db/password") != 3)
        assert "may only" in issue("--role=oncall")[1]
