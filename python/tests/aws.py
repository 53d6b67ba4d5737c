"""AWS's clients, aimed at an agent. Each answer that boto3 gets is checked against botocore's API model.

Tests import this before pytest loads it as a plugin, so: PYTEST_DONT_REWRITE
"""

import base64
import json
import os
from contextlib import contextmanager

import boto3
import pytest
from botocore.config import Config
from botocore.exceptions import ClientError

# Any operation may give these, so the models leave them out.
COMMON_ERRORS = {
    "AccessDeniedException",
    "InvalidSignatureException",
    "ThrottlingException",
    "ValidationException",
}


@pytest.fixture
def aws_settings(monkeypatch, http_url, token_file):
    """Sets what a user would, and keeps every SDK from any other host or credentials."""
    for name in [it for it in os.environ if it.startswith("AWS_")]:
        monkeypatch.delenv(name)
    for name, value in {
        "AWS_ENDPOINT_URL": http_url,
        "AWS_ACCESS_KEY_ID": "kedge",
        "AWS_SECRET_ACCESS_KEY": token_file.read_text().strip(),
        "AWS_REGION": "eu-west-1",
        "AWS_DEFAULT_REGION": "eu-west-1",
        "AWS_EC2_METADATA_DISABLED": "true",
        "AWS_CONFIG_FILE": os.devnull,
        "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
        # A client that ignored the endpoint would end here too, and not at AWS.
        "https_proxy": http_url,
        "HTTPS_PROXY": http_url,
        "no_proxy": "127.0.0.1",
        "NO_PROXY": "127.0.0.1",
    }.items():
        monkeypatch.setenv(name, value)


@pytest.fixture
def kms(aws_settings):
    return connect("kms")


def connect(service, **options):
    assert os.environ["AWS_ENDPOINT_URL"].startswith("http://127.0.0.1:")
    # The agent must do its own checks.
    config = Config(parameter_validation=False)
    client = boto3.Session().client(service, config=config, **options)
    client.meta.events.register("after-call", check_answer)
    return client


def check_answer(http_response, parsed, model, **_):
    if error := parsed.get("Error"):
        known = COMMON_ERRORS | {it.name for it in model.error_shapes}
        assert error["Code"] in known or f'operation "{model.name}"' in error["Message"]
    elif model.output_shape:
        check_shape(json.loads(http_response.content), model.output_shape)


def check_shape(value, shape):
    kind, limits = shape.type_name, shape.metadata
    if kind == "structure":
        for name, field in value.items():
            check_shape(field, shape.members[name])
    elif kind == "map":
        for key, field in value.items():
            check_shape(key, shape.key)
            check_shape(field, shape.value)
    elif kind == "list":
        for item in value:
            check_shape(item, shape.member)
    else:
        wanted = {"string": str, "blob": str, "boolean": bool}.get(kind, int)
        assert type(value) is wanted, shape.name
        assert value in limits.get("enum", [value])
    if kind in ("string", "blob", "list"):
        size = len(base64.b64decode(value) if kind == "blob" else value)
        assert limits.get("min", 0) <= size <= limits.get("max", size), shape.name


@contextmanager
def refused(code, saying=""):
    with pytest.raises(ClientError) as caught:
        yield
    error = caught.value.response["Error"]
    assert error["Code"] == code + "Exception", error
    assert saying in error["Message"]


def pages(client, operation, field, **asked):
    found = client.get_paginator(operation).paginate(
        **asked, PaginationConfig={"PageSize": 2}
    )
    found = [page[field] for page in found]
    assert all(len(page) <= 2 for page in found)
    return [item for page in found for item in page]


def lose_first_answers(client):
    """Makes the SDK retry each call once, although it has succeeded."""
    event = f"needs-retry.{client.meta.service_model.service_id.hyphenize()}"
    client.meta.events.register_first(
        event, lambda attempts, **_: 0.01 if attempts == 1 else None
    )
