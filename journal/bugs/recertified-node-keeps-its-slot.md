# A node that was certified again kept its old region and issuer

**Found by.** A model tester of the core.

**How it showed.** A node that had moved was counted in its old region, so a write was acknowledged with all its copies in one. Revoking the issuer
that had certified a node again did not cut it off.

**Cause.** A reboot took the slot with any certificate for its key, and changed only the process.

**Fix.** A certificate with another region or issuer is refused while the key has a slot. Taking the new ones would have let any issuer, even an ended
one, move a node out of reach of a revocation.

**Cost.** Such a node needs `node remove` first. One that runs so under 0.3.0 is refused at its next restart, with that advice.

**Test.** `trust::a_seated_key_keeps_its_region_and_its_issuer`.
