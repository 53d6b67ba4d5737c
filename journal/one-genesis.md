# One genesis, even after a restore

## Problem
`init` writes each replica a first log, so that a new cluster starts unattended, and says to back up its folder. Restore that
log, start three fresh nodes, and they minted a second master secret. The same profile then derived other bytes. `recover`
ranked views by epoch, so thirty more orders made it keep the second secret. A first secret's node also took the second's view
in place of its own, which destroyed the evidence.

## What can't be had
Take a first start, and a restore of every folder from before it with fresh nodes. Every server and admin is in the same state
in both, and the first must mint. So no rule among servers prevents a second genesis, unless the secret follows from what
`init` wrote. Only the clients differ. The `restore` model reaches that second genesis with all rules on.

## Options
| Option | Verdict |
|---|---|
| `init` makes the secret, or nodes derive their candidates from platform keys | One genesis by construction, but a file on an admin's machine would determine the secret |
| An admin's order to begin | One more step in every install, and an admin at 3 a.m. gives it again |
| The first log expires | A host's clock would decide a promise, and a restore within the hour passes |
| The trust root names the founding nodes | They are issued after `init`, and the same nodes with empty disks mint again |
| The profile pins the hash, and the library checks it | Plain HTTP, the Python client and 0.1.0's library would have nothing |
| Folders remember the hash outside `data/` | Chosen. It stops every restore but the total one, with no step for anyone |
| The client's certificate names the hash, and nodes check it | Chosen. It covers the total restore, for every kind of client |

I first meant the hash to be a certificate extension. But an upgraded cluster's backup allows only the 0.1.0 executable, which
ignores an unknown extension, and a critical one would be refused by our own verifier too. In the URI, 0.1.0 refuses it and
later releases read it. So it is added only at format 2, when no 0.1.0 node is left. Later releases also refuse any genesis under
a trust root that 0.1.0 made.

`recover` could prefer the secret that the admin's folder remembers, or the one with the earlier time. A restored admin's folder
remembers the second, and hosts own the clocks. So it never chooses.

## What is left
A certificate that names no secret is unprotected in a total restore: one from an outside CA, or one issued offline before the
genesis. Refusing the latter would break the documented offline `app issue`, so the command says that it should be renewed.
