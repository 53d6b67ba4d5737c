# What the clients and tools still get wrong

**Found by** model testers of the clients and the operator's tools, and while fixing their finds. None of these is fixed.

| Bug | Why it is left | Expected failure |
|---|---|---|
| A rollback further back than the nodes remember misses erased secrets. It says so, and exits with 3 | See below | `known_issue_a_rollback_without_the_recent_changes_misses_an_erased_secret` |
| `import` stores a wrapper that has the shape of ordinary secrets, with a note | [No rule can tell them apart](import-of-unknown-wrappers.md) | `known_issue_a_wrapper_that_looks_like_a_json_secret_is_imported_as_one` |

**Why no rollback can name every erased secret.** An app within its quota can make and erase new names without end. To name them
all for any time, the cluster would have to keep them all, and then a delete would free nothing. So there is always a time before
which it can't tell, and the most that it can do is know that time, and not exit with 0. The erased values are gone either way.

A stored ring of each app's last erasures was designed, and not built. It needs a counter, an entry and a trim for each delete and
expiry, which is four effects for one, and it keeps erased names on the disks. It would only move that time back.
