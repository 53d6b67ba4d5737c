# When most key nodes are killed outright, the rest wait for an admin

**Found by** a model tester, from the project's own records. It can't be mended without the admins' word, as this entry shows. They can now [give that word ahead of time](../dropping-silent-members.md), with a floor.

**How it shows.** 140 nodes of a spike are ended without a planned stop. The other 60 are no majority, and refuse until `node remove`.

**Why no rule can do better.** The registry can't tell 140 dead nodes from 140 whose hosts hold their traffic. It would have to take their slots away for silence alone. That step is safe for the data that exists, if a majority of the rest store the head first, as in any removal. But:
- The promise is that a node which reaches no majority of the registered nodes refuses. With removal for silence, every minority that reaches the registry serves again after a while.
- The network is hostile. Whoever cuts it could shrink the cluster to the nodes of its choice, and each later write would be on those few disks alone. Their hosts can then lose it. With `min_nodes` as the floor, that is two disks.
- The time-out would be a server's clock deciding a promise.

Only somebody who knows that the machines are gone can say so. That is the admins, or each node itself with `leave_on_stop`.

**As a proof.** Take nodes M, a minority, and the rest R. In one run R is dead. In the other R runs, and the network holds all that it sends. The registry and M see the same in both, for as long as the network likes, so they act alike.
If M ever acknowledges a write in the first run without an admin, it does so in the second. There R is registered, running and a majority, and has stored nothing, which the promise of a saved write forbids.

**Why `leave_on_stop` is not the default for an issuer's nodes.** It would not help here, since a killed node runs no code. Issuers also certify machines that stay. With it, every upgrade or reboot of those gives up the slot, a reboot of all shrinks the cluster to `min_nodes`, and after `admin set` a node that has left can't return.
The command that `platform delegate` prints for an autoscaler has the flag, and so has the installation guide's.

**Tests.** `when_most_nodes_are_killed_outright_the_rest_go_on` with the order, and `silence_removes_no_member…` without it, in `registry/tests/rules`.
