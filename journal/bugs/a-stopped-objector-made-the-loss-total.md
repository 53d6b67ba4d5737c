# A stopped objector made the shown loss total

**Found by** a model tester, who gave tests back the checks that they had lost since 0.4.0.

**How it showed.** Two histories parted at version 10. The admins stopped the rival's node, as [the manual](../../docs/operate/recovery.md#rival-admins) says. `recover --accept-loss` then vouched for no write above version 0.
It kept the right block, so nothing more was lost, but the admins could not tell what to write again.

**Cause.** The parting was found only by comparing two views' branches. A stopped node leaves its objection, and no view.

**Fix.** The objection's term names its branch. If the kept history has that branch, the two part where the next one begins. If it has not, the parting is still unknown, and the answer is 0.

**Test.** `a_node_of_rival_admins_holds_a_recovery_up_until_it_is_stopped`. Its check of the version was dropped when the test began to stop that node.

## The other tests
None of these found a fault in the product.

| Test | What it checks again |
|---|---|
| Old agents' copies | Four copies: two of one secret, one below it, and one of a secret that was written anew |
| A retry across a raise | From format 4 to 5 |
| The end of an era | The very last version is given, and the next write of that term is refused |
| An open link | It ends when its replica or its admins are replaced. The mutation `root-link-judged-again` had named a test that no longer held a link open |
| Mounts | Each node answers 503. Only a boot without a slot may hang up, since it has no certificate |

| Deleted mutation | Where its rule had gone |
|---|---|
| `recovery-earlier-order` | It still holds at format 4, where the log must be applied as 0.4.0 does |
| `time-disputed-end` | Into the veto of any write |
| `disk-changes-only-its-folder`, `detached-volume-stays-in-use` | Into `Home`, which holds one folder for a process's life |
