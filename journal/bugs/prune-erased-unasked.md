# `restore --app --prune` erased without asking

**Found by** a model tester of the project's own records.

**How it showed.** With `--prefix` forgotten, it erased every secret of the app that was newer than the backup, beyond any
rollback.

**Cause.** It showed nothing before it acted.

**Fix.** At a terminal it names them, and asks, unless `--yes` is given. At first that flag was refused beside `--app`.

**Not taken.** Hiding them, since a hidden secret keeps its part of the quota, and the prune must make room. Nor does `kedge
delete` hide: it names one secret, and is how a value leaves the disks.

**Cost.** None for scripts.

**Test.** `a_prune_at_a_terminal_asks_before_it_erases` in `crates/kedge/tests/truth.rs`.
