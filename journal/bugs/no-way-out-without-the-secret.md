# `status` named no way out when no key node had the secret

**Found by** the simulator's rounds of rollbacks, in seeds 8072 and 31817.

**How it showed.** Every key node's disk was damaged, empty, or under keys that a loss had given up. `status` said to bring back the silent members or remove them, although all ran, and to check that each could reach one that holds the secret.

**Cause.** It knew of lost data only from nodes that have the secret and lack the blocks.

**Fix.** If every running node waits for the secret, `status` says so, and names a disk, a folder that was set aside, and then a backup. A recovery that finds no whole state names the backup too. In seed 31817 one node had such a folder, and the simulator's admin now puts it back.

**Cost.** None.

**Test.** `status_names_a_backup_when_no_key_node_has_the_secret` in `kedge/tests/recover.rs`.
