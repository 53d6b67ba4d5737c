# A repeat applied in two apps

**Found by** the model that made [the first fix](a-client-went-back-to-its-former-app.md), which left it open.

**How it showed.** A write's answer was lost just as its agent became another app. The caller repeated it, and it applied in that app too.

**Cause.** Only a repeat with `Kedge-App` stayed in its app. Vault's and AWS's clients send none, and Python had none before its first answer.

**Fix.** Python asks for the status before its first write, which also covers a new mapping and an agent that restarts as another app.
The agent remembers the app of each call that has written, by its idempotency key or its SDK's id. Vault's calls have none, so it goes by the method and the path, and only after a 504 or a hang-up.

**What no fix can cover.** An agent that is restarted as another app gets Vault's or AWS's repeat as its first request. It has no right to the former app, and the request is byte for byte what a new call would be.
The cluster could tell AWS's by its id, but only by showing one app what another has written.

**Cost.** One more round trip for a Python client that begins with a write. Up to 32,768 small entries in the agent. For two minutes after a change of app, a new call to a path in doubt gets 403.

**Tests.** The three on repeats in `python/tests/test_whole_calls.py`.
