# A call that the agent could not note entered the next app

**Found by** the model that made [the file of calls](a-repeat-entered-a-restarted-agents-app.md), which left it as a known issue.

**How it showed.** An agent could not write `….calls`, logged that, and sent the write. It was restarted as another app, and the caller's repeat applied there too.

**Cause.** The failure was ignored, since refusing would have stopped every agent whose token is on a read-only mount.

| Option | Verdict |
|---|---|
| Refuse such writes with 503 | Right, but alone it stops a set-up that the manual allowed |
| That, with `--calls-file` | Each such user would still lose writes at the upgrade, until they add the option |
| An agent without a file refuses for 15 minutes after its start | Safe with no file, but every start is an outage |
| Always use `/dev/shm` | An agent of 0.6.0 before or after it would not find the notes |
| Refuse, add the option, and by default fall back to `/dev/shm` | Chosen |

**Fix.** A write is sent only once its note is written. If the usual file takes no note, a spare in `/dev/shm` does, named by a hash of the user and the usual path. A pod can write there even with a read-only root, and it outlasts a container's restart.
An agent always reads both files, since its predecessor may have met a full disk. It ignores a spare of another user. If the usual file is there and can't be read, it refuses, since it would not know the earlier calls.

**Cost.** A disk that hangs now stops these writes, so the wait for a note rose from 1 s to 5 s. Notes are still lost with their folder, as when a container outside a pod restarts and its callers don't. The option is for that.

**Tests.** `an_agent_sends_no_write_that_it_cannot_note`, `the_next_agent_finds_a_note_that_only_the_spare_took` and `test_a_token_in_a_read_only_folder_stops_no_write_and_lets_no_repeat_in`.
