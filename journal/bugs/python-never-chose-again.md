# Python stayed with a group that had lost its right

**Found by** a model tester of [the same fix in the Rust library](an-agent-stayed-with-a-narrowed-group.md).

**How it showed.** One of a person's two groups lost `write`. Their `Client.login` got `Forbidden` for the minute that was watched, while a new command wrote.

**Cause.** Python keeps its certificate by code of its own, which the fix had missed.

**Fix.** `kedge login --json` says whether its login chose among groups, and how soon it may choose again. Python then logs in again after a refusal. So the rule and its 20 s are written once.

**Cost.** As in the library. It takes an executable of this release.

**Test.** Python's `test_a_running_client_moves_to_the_group_that_still_gives_it_a_right`.
