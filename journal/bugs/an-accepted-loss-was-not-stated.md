# An accepted loss was reported as none

**Found by** models: as a tester, and in an audit of what 0.5.0 had loosened.

**How it showed.** With the registry rolled back and two nodes away, `recover --accept-loss` gave up 53 acknowledged writes, and printed `"lost": null`. A recovery also dropped a stranger's revocations, former admins' on old disks, and another history's generations, without a word.

**Cause.** `lost` was the loss that the order had named, and an order names only what some answering server can prove. So "unknown" was printed as "nothing". Nobody compared the policy that goes on with those left behind.

**Fix.** With the flag, the command always says that it can't know all, and names the members that showed nothing. The leader compares the final policy with every view of another history, and with what it was told meanwhile.
It puts the difference in the new branch, where the command reads it, and logs it.

**Other options.** The recovery's note needs no format, but it is gone when the recovery ends, and a command that polls can miss it. A field in `Loss` would have the admins sign for the list first. But a plain recovery drops former admins' revocations too, and has no such step.

**What stays.** The list comes after the recovery, so a client that it frees is served until it is revoked again. Clients are only counted, since the registry has hashes. Named keys' versions are writes, and are covered by the version shown.

**Cost.** One field at format 6, of at most 257 lines a recovery, in every later view. Before the raise only the leader's log has the list. `lost` is no longer `null` with the flag.

**Tests.** The registry's `dropped_orders.rs`, and `two_survivors_of_five_keep_what_they_hold_when_the_registry_is_empty` on real processes.
