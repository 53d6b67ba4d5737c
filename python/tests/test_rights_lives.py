"""Sequences of orders, with every credential tried after each, as testing/rights_lives judges them."""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest
from conftest import KEDGE

from testing.rights_lives.draw import draw
from testing.rights_lives.life import live
from testing.rights_lives.orders import (
    AddCa,
    AddCertifier,
    App,
    Ca,
    Clients,
    PolicyFile,
    RemoveCertifier,
    Renewals,
    ReplaceRoot,
    Role,
    VaultPort,
)
from testing.rights_lives.steps import Issue, LogOut, Propose, Publish, Renew, Sign

KEEPER = "kedge://demo/keeper/read"
READERS, WRITERS = "spiffe://x/*/web,app=demo", "spiffe://x/{app}/*,write"


def issuer(name, key, **options):
    return AddCa(name, (key,), (f"oidc://{name}/*,app=demo",), KEEPER, **options)


# Each of these differs on 0.5.0.
STORIES = [
    [
        AddCa("mid1", ("mid1",), (READERS,)),
        AddCa("spire", ("root2",), (READERS,), KEEPER),
        Ca("revoke", "mid1"),
        Publish("keeper", "spire", ("root2", "mid1")),
    ],
    [
        issuer("ci", "key1"),
        Clients("revoke", "instance", ("ci-key1-web",)),
        issuer("renamed", "key1"),
    ],
    [
        issuer("ci", "key1"),
        Publish("keeper", "ci", ("key2",)),
        Ca("revoke", "ci"),
        issuer("ci", "key1", has_old_file=True),
    ],
    [
        AddCa("root1", ("root1",), (WRITERS,)),
        PolicyFile({}, {"root1": (READERS, WRITERS)}),
    ],
    [Renewals(True), Renew("renewed", "keeper"), Renewals(False), Renewals(True)],
    [
        App("revoke", "other"),
        Propose("left", App("announce", "other")),
        App("announce", "other"),
        App("cancel", "other"),
        Sign("left"),
    ],
]


def counts_of(sequences):
    with ThreadPoolExecutor(3) as pool:
        outcomes = [*pool.map(partial(live, KEDGE), sequences)]
    if differing := ["\n".join(it.story) for it in outcomes if it.kind]:
        pytest.fail("\n\n".join(differing))
    return sum((it.counts for it in outcomes), Counter())


def test_no_ordinary_step_undoes_a_revocation_or_hides_a_loss():
    assert counts_of(STORIES)["tries of revoked credentials"]


def test_every_credential_has_just_the_rights_that_the_plans_gave_it():
    counts = counts_of(map(draw, range(4)))
    assert counts["tries of revoked credentials"] and counts["rights gained by a plan"]


def test_a_plan_names_what_another_cas_mapping_takes():
    steps = [
        AddCa("root1", ("root1",), (WRITERS,)),
        AddCa("mid1", ("mid1",), (READERS,)),
    ]
    counts = counts_of([steps])
    assert counts["rights lost by a plan"]


def test_vaults_tokens_have_their_clients_rights_until_they_end():
    steps = [
        issuer("ci", "key1"),
        LogOut(0),
        AddCa("ci", ("key1",), ("oidc://ci/*,app=other",), KEEPER),
        VaultPort("close"),
        Propose("left", VaultPort("open")),
        VaultPort("open"),
        VaultPort("close"),
        Sign("left"),
    ]
    counts = counts_of([steps])
    assert counts["tokens that revoked themselves"] == 1
    assert counts["tokens for Vault's port"] == 10


def test_a_uri_names_its_role_and_a_teams_file_leaves_the_other_teams_clients():
    reads = Role("demo", "web", (("read", "a/"),))
    steps = [
        AddCa("root1", ("root1",), ("spiffe://x/other/job,app=other",)),
        PolicyFile({"demo": [reads]}, {"root1": ("spiffe://x/demo/{role},app=demo",)}),
        AddCa(
            "root1",
            ("root1",),
            ("spiffe://x/other/job,app=other", "spiffe://x/{app}/{role}"),
        ),
        PolicyFile(
            {"demo": [reads]}, {"root1": ("spiffe://x/demo/web,app=demo,write",)}
        ),
    ]
    counts = counts_of([steps])
    assert counts["rights gained by a plan"] and not counts["rights lost by a plan"]
    assert not counts["orders refused"]


def test_a_login_chooses_its_app_by_name_or_by_a_list():
    def mapped(*mappings):
        return AddCa(
            "ci", ("key1", "key2"), tuple(f"oidc://ci/{it}" for it in mappings)
        )

    steps = [
        Role("demo", "api", (("read", "a/"),)),
        mapped("job,app=other,write,choice", "web,app=other", "*,app=demo"),
        mapped("web,app=demo,role=api,choice", "*,app=demo,write"),
        mapped("*,app=demo,choice", "*,app=other"),
        Clients("revoke", "instance", ("ci-key1-web",)),
    ]
    counts = counts_of([steps])
    assert counts["logins that named their app"] and counts["logins with a list"]
    assert not counts["orders refused"]


def test_a_plan_names_what_a_list_gains_and_loses_within_one_app():
    subs = ["web", "nobody", "job"]
    steps = [AddCa("ci", ("key1",), (f"oidc://ci/{it},app=demo",)) for it in subs]
    counts = counts_of([steps])
    assert counts["logins with a list"] == 2 and not counts["orders refused"]


def test_a_plan_names_the_mapping_that_gives_a_list_a_second_app():
    lists = [("job,app=demo",), ("job,app=demo", "web,app=other"), ("job,app=demo",)]
    steps = [
        AddCa("ci", ("key1",), tuple(f"oidc://ci/{it}" for it in mappings))
        for mappings in lists
    ]
    counts = counts_of([[*steps, Clients("revoke", "instance", ("ci-key1-job",))]])
    assert counts["rights lost by a plan"] and not counts["orders refused"]


def test_a_plan_names_the_role_or_app_that_gives_a_list_a_second_app():
    mappings = "oidc://ci/job,app=demo", "oidc://ci/web,app=other,role=api"
    steps = [
        AddCa("ci", ("key1",), mappings),
        Role("other", "api", (("read", "a/"),)),
        App("revoke", "other"),
        App("restore", "other"),
    ]
    counts = counts_of([steps])
    assert counts["rights lost by a plan"] and not counts["orders refused"]


def test_a_limited_duty_certifies_only_its_role_and_brings_no_client_back():
    steps = [
        ReplaceRoot(),
        Role("demo", "api", (("read", "a/"),)),
        AddCertifier("job1", "demo", "api"),
        Issue("within", "demo", "front", "role=api", "job1", is_renewable=False),
        Issue("renewable", "demo", "front", "role=api", "job1"),
        Issue("wider", "demo", "front", "write", "job1", is_renewable=False),
        RemoveCertifier("job1"),
        AddCertifier("job1", "demo", "api"),
    ]
    counts = counts_of([steps])
    assert counts["certificates by a limited duty"] == counts["orders refused"] == 1
