# Former admins took the witnesses away

**Found by** a model, as a tester of the witnesses.

**How it showed.** Only the replicas went back, to before an `admin set`. The former admin signed `witness remove --accept-loss`. The new admin's plain `recover` took the key nodes' view, but kept that order, and said nothing of it.

**Cause.** A recovery keeps the registry's own list of witnesses if that is the later edition, whoever made it.

**Fix.** From format 8, an empty list is not kept if the adopted view has admins whom the registry did not know. If the witnesses are truly lost, those admins repeat the order during their recovery.
Noting who signed, as for revocations, would also keep the order of admins who are in both sets. That saves one command in a rare case, and would add a stored value. Raising the adopted list's edition instead needs no format, but could hide a true later edition from the recovery.

**Test.** `former_admins_on_old_disks_cannot_take_the_witnesses_from_their_heirs`.
