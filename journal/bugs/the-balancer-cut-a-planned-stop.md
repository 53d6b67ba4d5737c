# The shipped HAProxy file cut writes at a planned stop

**Found by** a model tester. Over two planned stops, 8 writes lost their connection, and 3 of those were applied.

**Cause.** A stopping node fails its probe and goes on answering. `on-marked-down shutdown-sessions` closed its connections at the next check.

**Options.** Without that setting, clients would stay on a paused or cut-off node. HAProxy has a third state, "no new connections", which a check's 404 selects. Answering every probe with 404 would change what other tools see.

**Fix.** A probe that asks for it with `?stopping=404` gets 404 during a planned stop, and the file has `http-check disable-on-404`. It also binds both address families.

**Test.** `python/tests/test_balancer.py`, with the real HAProxy.
