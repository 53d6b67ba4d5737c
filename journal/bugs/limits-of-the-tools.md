# What the clients and tools still get wrong

**Found by** model testers of the clients and the operator's tools, and while fixing their finds. None of these is fixed.

| Bug | Why it is left | Expected failure |
|---|---|---|
| A rollback further back than the nodes remember misses erased secrets. It says so, and exits with 3 | See below | `known_issue_a_rollback_without_the_recent_changes_misses_an_erased_secret` |
| Until format 4, a watch that resumes can miss a new share | No block can [give it a place](watch-from-before-a-share.md) | `known_issue_until_the_raise_a_watch_from_before_a_share_does_not_tell_of_it` |
| Until format 4, `rollback` can miss a lifetime that was taken off, or a change near a `time set` | Nothing records either | `known_issue_until_the_raise_a_rollback_misses_a_lifetime_that_was_taken_off` |
| A plain secret that an agent before 0.4.0 destroyed turns into JSON at Vault's next write | Its bytes are gone, and nothing else tells [its kind](../a-stored-kind.md) | `known_issue_a_plain_secret_that_was_destroyed_with_no_note_comes_back_as_json` |
| After thousands of reboots, a host can hide a cut in its oldest audit chains | The registry has [only their sum](one-host-evicts-audit-heads.md) | `known_issue_records_that_the_registry_never_heard_of_make_up_for_a_summed_chain` |
| An export can pass a file, and call it a gap, if the whole trail turns over during one fetch | Sending every new file [kept exports from ending](export-skipped-what-was-kept.md) | `known_issue_a_trail_that_turns_over_during_a_fetch_can_leave_a_file_behind` |
| `import` stores a wrapper that has the shape of ordinary secrets, with a note | [No rule can tell them apart](import-of-unknown-wrappers.md) | `known_issue_a_wrapper_that_looks_like_a_json_secret_is_imported_as_one` |

A name that can't be a file, such as one with a part of over 255 bytes, keeps a rendered folder as it is. That is meant: a folder is whole and current, or the agent is
not ready and says why. Only that cause was missing from the manual and the message.

**Why no rollback can name every erased secret.** An app within its quota can make and erase new names without end. To name them
all for any time, the cluster would have to keep them all, and then a delete would free nothing. So there is always a time before
which it can't tell, and the most that it can do is know that time, and not exit with 0. The erased values are gone either way.

A stored ring of each app's last erasures was designed, and not built. It needs a counter, an entry and a trim for each delete and
expiry, which is four effects for one, and it keeps erased names on the disks. It would only move that time back.
