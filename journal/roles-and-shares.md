# Roles in the certificate, and shares as a folder

## The problem

Any instance could read all of its app's secrets and none of another's. Rights by prefix had to leave existing certificates as
they were, work with 0.1.0's clients, and let nobody learn of a name that they may not read. The options were weighed on paper.

## Where a client's role is written

| Option | Verdict |
|---|---|
| The policy matches instance names to roles | Fails open: a mistyped pattern, or a deleted role, gives a client all of its app's rights |
| An app with any role denies by default | The first role cuts off the app's running clients |
| **The certificate names it** | Old certificates keep their rights. A missing role gives nothing, and 0.1.0's nodes refuse the URI. |

## Listings that leak nothing

Filtering a listing would let a client ask for `''` and see its part. But pages, cursors and the time that they take would all
depend on hidden names. So a listing or a watch must lie within one granted prefix, and the refusal names the prefixes that would do.

A write-only role would learn what exists from a failed condition, and a list-only role from the list. So both include reading.
That gives up the drop box, for a rule that needs no care in each request's errors.

## How a shared secret is named

A new field in each request would have left out 0.1.0's clients, the Vault API and `exec`. As `@OWNER/NAME` it works in all of them
unchanged. That name is also legal for an app's own secret, so it means the owner's only once a share exists, and then for good:
otherwise a write after `--stop` would quietly land in the reader's own app.

Keys are not shared. A path that starts with `@` already derives a key, which must never change. Writes are not shared
either: whose quota, idempotency keys and audit trail they would use has no answer that is right for both apps.

## What the rule costs

Timed alone in a release build, as the best of 40 loops, with 2,000 apps. Checking a path against eight prefixes, of which the last
matches, takes 23 ns. Finding the role takes 15 ns, once for up to 64 keys. HKDF took 182 ns in the same run, and a whole derive
through the library costs about 740 ns of CPU. So eight prefixes add about 3% to a derive, and about 7% to a key of a batch,
which misses the 5% that was the aim. Without a role the check is one branch.
