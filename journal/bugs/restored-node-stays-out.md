# `node restore` did not bring a node back after `admin set`

**Found by.** A model tester of who gets in and who is kept out.

**How it showed.** A hostile admin revoked nodes, whose slots left. The others removed him and restored the nodes, as the manual says. Each was
refused, since former admins had certified it.

**Cause.** Only a slot excused a certificate from former admins.

**Fix.** The registry remembers the members that a revocation has cut off, with their issuers. Once restored they join on the papers that they have. A
platform that never was a member does not, or he could slip one of his own into the list that the others restore.

**Cost.** Format 4. A recovery from empty registry disks forgets them, and their folders must then be made again.

**Test.** `trust::a_member_that_a_hostile_admin_revoked_comes_back_after_he_has_gone`.
