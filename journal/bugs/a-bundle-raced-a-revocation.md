# A bundle raced a CA's revocation

**Found by** a model that wrote the seeded check of rights.

**How it showed.** A keeper's `publish`, or a `ca add`, of a bundle with an intermediate overlapped `ca revoke` of that intermediate. Both exited with 0, and its clients read on.

**Cause.** Each command checked the other against a status that it had fetched earlier.

**Fix.** The registry checks when it applies the order or the file. In the other order, `ca revoke` looks again afterwards, and fails.
The same code now lets a plan name the mappings of another CA that a new one can shadow, and a keeper that is dropped. Two revoked bundles that share only some roots barred each other for good; `ca restore --shared` now restores one.

**Cost and what stays.** Format 6. Before it, only the replica that takes the order checks again. Applying such a command verifies a signature for each pair of a new root and a revoked one, so that check's verdicts are now part of the format.

**Test.** The last three tests in `login/revivals.rs`.
