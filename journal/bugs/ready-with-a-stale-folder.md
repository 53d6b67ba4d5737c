# The agent was ready while a folder was stale, closed or gone

**Found by** model testers of the clients and connectors.

**How it showed.** `/readyz` said 200 while a render waited out the app's rate, after the folder was removed, and when a umask of
077 had shut the group out. `--render db/=/run/env=prod` wrote no file and exited with 0.

**Cause.** Health was noted only when a render ended, and nothing but a change to a secret began one. Folders' modes went through
the umask. The option was split at its last `=`.

**Fix.** A render that waits for 3 s makes the folder stale. With each heartbeat the agent compares the times of the folder and
its version, and renders again if the files are not as it left them. It sets the modes itself. Several `=` are taken only if one
`=/` shows the split.

**Cost.** Two `stat` calls a second for each folder, and its values stay in memory.

**Test.** `an_agent_is_not_ready_while_a_change_waits_for_the_rate` and
`a_folder_is_open_to_its_group_comes_back_and_follows_a_new_share` in `crates/kedge/tests/truth.rs`; the test in
`crates/agent/src/folders.rs`.

**The first fix looped,** as a model tester showed. It took a closed folder for an altered one, so an `--on-change` with
`chmod go=` ran every second. Now only a file that is gone brings a render, and putting it back is no change to tell of,
unless the whole folder was gone.
