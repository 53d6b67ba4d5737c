# A recovery that only waited let another history's admins rule

**Found by** a model tester of the fix for [losses that covered later writes](a-loss-covered-later-writes.md), in two ways. That fix's first form made it easy to reach.

**How it showed.** A node returned from a history with newer admins, which had been given up. The plain `recover` that `status` advised waited, and said that there were two histories. Meanwhile a dismissed admin revoked an app, and a given-up one stayed in office afterwards.

**Cause.** The recovery adopted the likelier view first, and asked about its rival only at the last step. An adoption hands the registry to that view's admins, and no later one takes that back.

**Fix.** Without `--accept-loss`, neither of two histories is adopted.

**Cost.** None: such a recovery could never end. Restarted nodes get their keys only once the flag is given.

**Test.** `a_plain_recovery_lets_no_other_historys_admins_rule_while_it_waits` in `registry/tests/rules/branches.rs`.
