# A change of metadata erased a secret that a wrong time had hidden

**Found by** a model that checked the manual's rule of time against the code, and then showed it on processes.

**How it showed.** Every server booted 2 h ahead, which hid secrets with an hour to live. The agent's clock was right. Through Vault's interface, a change of one's metadata got 204, and after `time set`
its value was gone. A write with `cas=0` replaced another. A `destroy` got 204, and its value came back.

**Cause.** [The earlier fix](servers-clocks-erased.md) looked at the writer's clock only for a plain put. Every other write began from an empty record.

**Fix.** Where the writer's clock is well before the end, these writes get 503, as in any doubt of the time. Keeping the history, as a put does, would not do for them: they name versions by number, and
the client has been told that there are none. A delete of the whole secret still erases it.

**Cost.** From format 4, whose outcome it uses. An agent whose clock is over a minute behind gets 503 for a name that has just expired, until its clock is within a minute of that end.

**Test.** `lifetimes::vaults_writes_wait_for_a_secret_that_only_the_servers_clocks_have_ended`.
