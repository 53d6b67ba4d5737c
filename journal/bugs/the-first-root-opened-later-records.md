# The first root opened later audit records

**Found by** a model that listed the [limits of trust](limits-of-trust.md).

**How it showed.** Whoever had kept the registry's first root could read any copy of the trail, and the admin log's files.

**Cause.** Their keys came from that root alone.

**Fix.** They come from the newest root. A batch names only its generation, as before, and a reader tries each root's key for it. So no file's layout changes, and two histories' roots of one number are never confused. Auditors get one key for each root and generation, and derive the nodes' from those.
A replica that lacks a root which another has answers no auditor, or good records would pass for damaged.

**Cost and what stays.** Format 6. Records of the moment between `admin set` and the new root are under the old one. If a rollback loses a root from every server, its records show as damaged, and a node keeps those files outside its room.

**Test.** `the_first_root_opens_no_audit_record_from_after_the_next` and `the_first_root_opens_no_volume_from_after_the_next`.
