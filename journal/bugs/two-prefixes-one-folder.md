# Two prefixes in one folder replaced each other's files

**Found by** a model tester of the fixes to the agent.

**How it showed.** Two agents rendered different prefixes into one folder. Each removed the other's files, for ever, and was ready.

**Cause.** The folder did not say whose it was.

**Fix.** A version's name ends with a hash of its prefix, and a running agent holds a shared lock on its version. A renderer of
another prefix refuses the folder while that is held.

**Not taken.** Keeping both sets, which after a changed setting would leave old secrets there for good. Refusing every other prefix,
which was the first fix: it broke a change of prefix, as a model tester showed. So two runs of `--once` still replace each other's
files, since they are the very steps of such a change.

**Cost.** One open file for each folder.

**Test.** `a_folder_is_given_to_another_prefix_only_once_its_agent_has_stopped` in `crates/kedge/tests/truth.rs`.
