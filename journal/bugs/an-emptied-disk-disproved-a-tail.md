# An emptied disk spoke for a process that had run on

**Found by** a model that reviewed the roll call, by reading. A rule test then showed it.

**How it shows.** Members A and C have stored an acknowledged write, and B has not. The replicas and C go back to just before its anchor, while A and B run on. A tells of its tail, and then restarts with an empty disk. The cluster goes on without the write, although C has it.

**Cause.** A tail is void if most members have run on without storing it. The roll kept a node's first word that it had run on, and its last word on its log. So A seemed to have run on and to lack the write, which with B made a majority.

**Fix.** The roll keeps the unbroken process's own last word on its log, and only that disproves a tail. The last word of any boot still says who may lead.

**The test still failed with that fix,** since C was off. A majority that has run on ends the roll call without the rest, because one of them has each write. That stops being true when A loses its disk.
So a member that is off, or has yet to open its store, is now passed only while most members have run on and stored nothing above the latest tail that is still to be had.

| Other option | Why not |
|---|---|
| Forget that the node had run on, once it restarts | Its word was true when it was given. A roll call that had ended would wait again for members that are off |
| Keep the first word on the log | The process may have told it before its store was checked |

**Test.** `an_emptied_disk_does_not_unsay_what_a_member_that_had_run_on_has_told`, in the registry's `roll.rs`.
