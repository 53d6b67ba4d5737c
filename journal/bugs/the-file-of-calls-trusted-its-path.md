# The agent's file of calls trusted its path

**Found by** a model that had written none of it, by reading, and shown every time on the real programs.

| What was at the path | What happened | Now |
|---|---|---|
| Another file, a pipe or a device, named by `--calls-file` | The first write replaced it. A token was lost so, and as root `--calls-file /dev/null` would have replaced that | The agent does not start, unless the file is missing, is empty or begins with a note |
| The agent's own file, with a byte that is not UTF-8 | Every write got 503, until someone removed the file | Only that line is lost |
| Nothing, since the file was removed while the agent ran | Notes went on into the removed file. After a restart as another app, a repeat got 200 and applied there too, where the control got 403 | Each note checks that the file still has a name, or makes it anew |

**Why only a chosen path is checked for notes.** The default name is the agent's own, and refusing a damaged file there would be the second row again. A first line is synced before the file gets its name, so a crash leaves none torn.

**What stays.** Notes that were in a removed file are lost with it. A path in a missing folder still lets the agent start, since a volume may be mounted later.

**Tests.** `an_agent_replaces_no_other_file_with_its_calls` and `the_next_agent_finds_a_note_after_the_file_was_damaged_or_removed`.
