# Far past capacity, one app's crowd costs other apps their sessions

**Found by** a model tester, from the project's own records. **Still open. No fix was built.**

**How it shows.** Once more datagrams come than a node can even read, it ignores a random part of its sessions, also those of apps that ask little. Below that, an app that makes most of the load queues in its own line.

**Cause.** The sieve runs in the kernel, which sees only a session's id. Both ends export that from TLS, so it says nothing of the app.

**Options, on paper.**

| Design | What it takes |
|---|---|
| Put the app in the id | A new kind of session, which earlier clients lack. Anyone could also aim junk at a modest app's ids |
| List modest apps' sessions in the kernel's filter | About a thousand fit. The node must count each app's datagrams, and rebuild the list from all its sessions while it is overloaded |
| End modest apps' sessions, so that they go on in streams | Handshakes, just when the node has no time for them |

The second looks best.

**Test.** `known_issue_past_capacity_the_sieve_ignores_sessions_of_every_app` in `core/src/frames/datagram/sieve.rs`.
