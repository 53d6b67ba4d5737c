# A Python client that only watched learnt of no other node

**Found by** a model tester of the clients.

**How it showed.** A service read its secrets and watched, as in the manual. When its region's nodes died 20 s later, the watch was silent and reads failed, while two regions served.

**Cause.** The search for a standby began only with a request that came a second or more after the start.

**Fix.** Each line of a watch, heartbeats too, may begin it.

**Cost.** A few status requests a minute for such a client.

**Test.** `test_so_does_one_that_only_watches`.
