# An issuer whose nodes were all dropped was taken for a typing mistake

**Symptom.** Two nodes of one issuer were killed along with most others, and were dropped. `kedge platform revoke-issuer KEY` then failed with
"no node is from issuer KEY". Both nodes were free to join again, so an admin who believed the message would have left them their access.
It showed in the first run of that case on [real processes](../drops-and-joins-on-real-processes.md).

**Cause.** The command guards against a mistyped key by looking for it among the slots. A dropped node has no slot. `node revoke` had been taught
the list of dropped nodes, but that list has only their ids.

**Fix.** From format 5, a replica's status also names the issuers of the dropped nodes, and the guard accepts those. The revocation itself was never
wrong: with `--unlisted` it kept both nodes out. Removing the guard was the other option, but then a mistyped key would pass for a revocation.

**Test.** `an_issuer_whose_nodes_were_all_dropped_can_be_revoked`, which fails with that message on the executable from before the fix.
