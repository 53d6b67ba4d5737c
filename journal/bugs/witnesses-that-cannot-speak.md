# A recovery went on without a node that it had itself turned away

**Found by** the simulator's rounds of rollbacks. A model tester of the disks' keys had seen such nodes once.

**How it showed.** A node joined, the admins changed, and all other disks went back. The node had lost its `view`. A recovery took the `admin set` from its note of keys, which made its own credential a former admin's. So it got no keys, nobody waited for its disk, and its writes were gone.

**Cause.** A recovery waited only for disks that could get their keys, and counted on the others to object later. A node that is turned away can't.

**Fix.** Without `--accept-loss` it waits while a node that answers has noted keys from beyond the adopted view, and gets none. It names the node, which the present admins can certify anew.

**Cost.** Such a recovery needs that step, or the flag.

**Test.** `a_plain_recovery_waits_for_a_node_that_the_admins_in_its_own_note_turn_away` in the simulator's scripts.

## Two witnesses that no design can hear
**A node that is turned away, outside a recovery.** It joined after the moment to which all else went back, and the admins have changed since. Now take a second run, in which no disk went back. Former admins start a copy of the registry from old disks,
certify a machine of their own, write on it, and point it at the true cluster. It runs a true release, and has the same papers and the same memory as the first. If its word stopped the cluster, former admins could stop it at will, each time with a
new branch. So neither is heard. The first keeps its data, `status` lists it, and it objects as soon as the present admins certify it. `known_issue_a_node_that_is_turned_away_for_its_admins_is_not_heard` and
`a_node_that_was_turned_away_is_heard_once_…` show both halves.

**A node without `view` and `keys`, whose keys the registry has forgotten too.** Those two files are all that its platform's key opens alone. The rest must need the registry's word, or a revoked node could read it. So the node sees a disk that went
back, beside some files of noise, and any host can make that of a good disk. If noise stopped the cluster, one host could. A third copy would only make it three files. Either of the two is enough (`either_file_leads_to_keys_…`), and
`known_issue_a_disk_that_has_lost_its_view_and_its_keys_passes_for_an_empty_one` shows the rest. This argument [did not hold for a recovery](a-recovery-left-a-disk-shut.md).
