# A verdict that follows what clients see

## The problem

With every sync taking 700 ms, writes were late and `kedge status` said SAFE. It looked only at who was alive and whether blocks
were anchored, and both were true.

## Options

| Option | Verdict |
|---|---|
| `status` sends requests of its own | An admin has no client's certificate, and one probe can't see 1% |
| `status` reads each node's metrics port | Those ports need not be reachable from the admin, and the replicas' own verdict would still be wrong |
| **Each node puts its last 5 s in the report that it sends anyway** | A few dozen bytes, and fewer when idle |

The report also has the node's usual sync and confirm, which is enough to name the slow part, and its busiest app. The metrics
port takes no credential, so only an admin's `status` shows an app's name.

## Wrong guesses

- **That counting late answers was enough.** With slow disks, 27% of a client's writes were late, and 31% of readings still said SAFE.
  A node sees a request only from when it reads it, so the likely cause is time spent in the client's own queue. A sync of over half
  a second is now a finding by itself.
- **That a refusal is never the cluster's fault.** An app over its rate must not turn the verdict, but slow disks fill the queue
  of writes, and that refuses too. Only the greediest app's refusals are left out, and not even those while a disk is slow.
- **That every request ends in an answer.** A caller who resets its stream leaves none, so those count when they are dropped.

The alert on quotas missed the first burst because its series began above zero, where `increase` sees nothing. It now begins at zero.
