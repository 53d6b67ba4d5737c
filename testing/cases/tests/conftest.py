def pytest_addoption(parser):
    parser.addoption(
        "--on-request",
        action="store_true",
        help="also run the cases that cases.toml marks with `on_request`",
    )


def pytest_collection_modifyitems(config, items):
    if not config.getoption("--on-request"):
        left_out = [it for it in items if it.get_closest_marker("on_request")]
        config.hook.pytest_deselected(items=left_out)
        items[:] = [it for it in items if it not in left_out]


def pytest_configure(config):
    config.addinivalue_line("markers", "on_request(reason): needs --on-request")
