# A delegate's folder never learnt later admins or former replicas

**Found by.** A model tester of the operator's tools, by reading.

**How it showed.** After `admin set` and `registry replace`, a backup job's folder still knew only the trust root. So it would have believed a former
replica, and after dozens of `admin set`s it could not have checked a new one.

**Cause.** A folder learns from the view, which a delegate may not see.

**Fix.** From format 4, what the registry tells a delegate includes the changes of admins, the replicas and the revoked platforms. The command checks
the first against the trust root, and notes them as an admin's does.

**Cost.** Format 4. A larger answer, by 16 bytes for each revoked platform.

**Test.** `a_delegates_folder_learns_the_later_admins_and_the_former_replicas`.
