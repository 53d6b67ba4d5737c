# An authority that was not upgraded attested nobody after the next `admin set`

**Found by.** A model tester who tried to break the fixes for withdrawn proposals and ended issuers.

**How it showed.** The raise passed and `status` was SAFE. Some day later, a new replica and a new node could not start.

**Cause.** Format 4 changed how admins sign, which is the first change that an authority must understand. The raise looked only at replicas and key
nodes.

**Fix.** Each replica also asks each authority about a marked nonce. One that reads the format declines it, and an older one attests it like any
other. The raise is refused while such a one answers, and after the raise `status` counts it as not attesting.

**Cost.** One more question a second from each replica.

**Test.** `trust::the_raise_waits_for_every_authority`. The question itself was checked with the tester's case, against 0.3.0.
