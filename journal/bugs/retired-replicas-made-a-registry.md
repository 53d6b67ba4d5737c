# Retired replicas made a registry, and served old values

**Found by** a model, as a tester, on real processes.

**How it showed.** All three replicas were replaced, a secret was overwritten and a client revoked. The retired machines then started from old copies, and every key node's whole folder went back. Plain clients got the old value, and the revoked one got keys. No present replica had gone back.

**Cause.** The assumption that only a minority of replicas goes back has to hold for every past set, for ever. Nodes, replicas and admins already remembered the newest set, but each only in its own folder, which went back too.

**Fix.** Each boot needs an authority, and that was the one server which remembered nothing. Replicas now tell their authorities what their folders remember. An authority keeps it in the same file as the others do, and attests no replica that has lost its slot.
It believes a teller on the terms on which a node would, and only one that has its admins or their heirs. Otherwise a retired replica could keep the present ones from booting.
At first one teller was enough. A model, as a tester, altered three bytes of one replica's file, and the authority then refused the other two for good. Now most slots must agree.

| Other option | Why not |
|---|---|
| Clients remember the newest set | A plain HTTP client keeps nothing, and a revoked one would not want to. A running library client already refuses to go behind what it has seen |
| The roll call | Every member of the old view answers |
| Replicas' certificates expire | The hosts own the clocks |
| A retired replica erases its key | The copy has it |

**What no fix reaches.** If an authority goes back too, or was off since before the replacement, every process that takes part has just the files that it had at the copy. It can't tell that run from a power cut at that time, after which it must serve.
The same holds for a retired process that was attested before, and never stopped.

**Cost.** An authority writes one file. Once an admin or a replica has changed, each replica makes one more connection a second to each authority. Going back on purpose to before a replacement takes the authorities' old folders too. No format: an older authority ignores the message.

**Tests.** `no_authority_attests_a_retired_replica`, on real processes, and the unit test in `retirements.rs`.
