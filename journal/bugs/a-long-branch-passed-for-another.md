# A long branch passed for another

**Found by** a model that read the code of 0.7.0, and then ran it.

**How it showed.** After snapshots from 2^19 epochs ago and `recover --accept-loss`, running agents and library clients stayed refused. `revoke-self` makes that many in 36 hours.

**Cause.** A lease named no branch, so two epochs counted as one branch only if they were near. Reading for the same mistake gave four more:

| Place | What happened beyond 2^19 epochs |
|---|---|
| A plain recovery's list of kept writes | It named the branch by its last block's epoch. With few writes and many logouts, every client that had read was refused, although nothing was lost |
| A cold start from old disks | Its leap can land among the lost epochs. A client then saw no leap, and asked nothing once the new epochs had passed its own |
| A node's mark | It had an id, but a founding was still asked for the end of its branch by nearness |
| A backup's mark | A restored cluster was not known to follow an older backup of its own branch |

**Fix.** A node names the branch beside each lease. The client keeps it if that node is a member, asks whenever it changes, and names it in the question. One function finds what followed a branch, by its id if there is one.
A recovery lists its own branch by that one's end, which needs no format. A backup's mark has the id.

| Not taken | Because |
|---|---|
| The id among the signed terms | Clients of 0.7.0 could not read them, and a second signature would double the replicas' work |
| Longer leaps, and a wider nearness above some epoch | It would mend blocks and old clients too, but not a cluster's first branch, and epochs would leave JSON's exact numbers |
| Sending the id only when it changes | A node can't tell that from the client's epoch, in just the case that needs it |

**Cost.** At format 8, 3 to 10 bytes in each lease's reply, and that reply is encoded in two passes. Clients of 0.7.0 get the same bytes as before, and keep the limit.

**Tests.** The last four in `core/tests/branches.rs`, `a_client_asks_about_a_new_branch_by_name…` and `a_lease_comes_with_its_branch…`. The case `many_epochs_keep_clients_out` stays, to run on request.
