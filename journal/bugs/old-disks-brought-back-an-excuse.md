# Old disks brought back a cancelled removal, with its excuse

**Found by** a model, as a tester of the roll call.

**How it showed.** A `node remove --accept-loss` waited, and was cancelled. The member stored more, and the others went back to while the removal waited. The roll call did not wait for that member.

**Cause.** The excuse was a flag on its slot, and the state under suspicion kept it.

**Fix.** Each cold start clears that flag, as it already ends a proposal for one. The removal stays. Replicas of two releases apply one log, so this needs format 6.
Counting only flags that were set during the probation needs no format, but old disks can be from a probation too.

**The same elsewhere.** Under the standing excuse, nodes stepped over missed empty blocks after a cold start. One member of every majority has the head unless disks went back, so that hid a rollback which 0.5.0 had stopped at.
The registry now offers that step only if it does not rely on the standing excuse.

**Cost.** If the registry starts cold while such a removal waits, the admins sign it again. `status` says so.

**Tests.** The registry's `old_disks_bring_back_a_cancelled_removal_without_its_excuse` and `an_idle_header_is_given_only_while_the_log_stands_still`.
