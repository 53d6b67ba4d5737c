# Two prefixes in one folder replaced each other's files

**Found by** a model tester of the fixes to the agent.

**How it showed.** Two agents, or two init containers, rendered different prefixes into one folder. Each removed the other's
files and reported success.

**Cause.** The folder did not say whose it was.

**Fix.** A version's name ends with a hash of its prefix, and a renderer of another prefix refuses the folder.

**Not taken.** Keeping both sets, which after a changed setting would leave old secrets there for good. A lock for as long as the
agent runs, which `--once` would not hold.

**Cost.** To change a folder's prefix, its link `..data` must be removed first. The error says so.

**Test.** `a_folder_of_one_prefix_is_not_given_to_another` in `crates/kedge/tests/truth.rs`.
