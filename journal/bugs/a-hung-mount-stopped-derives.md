# A mount that hung stopped derives

**Found by** a model tester of the core.

**How it showed.** The nodes' data folders hung, as a hard NFS mount does. Within 5 s no node gave a key. After any change of the disks' keys, the same hang cost nothing.

**Cause.** A node looks again every 5 s for a small file that it has not found, since a disk can give wrong bytes for a while. It did so on the protocol's thread. A cluster that has never changed its keys has no file `keys`, so that went on for ever.

**Fix.** The look is a job, like the check of a file that was found. That covers `view` and `secret` too.

**What stays.** A node still reads those files on that thread when it boots or gets more keys before its store is open, and when it sets a whole disk aside. It derives nothing then.

**Cost.** None.

**Test.** `a_file_that_was_not_found_is_looked_for_away_from_the_protocols_thread` in `node/tests/rules/outages.rs`.
