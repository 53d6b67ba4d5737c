# Replicas diverged after two cold starts from the same disks

**Found by** the simulator's generator of rollbacks.

**How it showed.** The whole registry had gone back to the same snapshots twice. One replica then got its disk from the other history. It applied the same later commands at other epochs than its fellows, for good, and key nodes that met two seals for one epoch refused.

**Cause.** Both histories chose the same group number, and so the same terms and indexes, for different entries. Raft takes equal positions for equal logs. So a cold start sent that replica only a tail, and a running group extended its stored log.

**Fix.** From format 4 the coordinator draws the group's first term from 2³¹, and tells it to every voter. Two such histories then share only the positions that they truly share. A stored log of a higher term in the same group is treated like [one from an abandoned recovery](a-disk-from-an-abandoned-recovery.md), and no leader takes a guest whose log is of a later term.

**What was not chosen.** A leap in the group's number would outrun the clock by which `recover` outranks absent slots. Letting only the first leader draw its term is unsafe: it leads without an election, and would overrule voters who had elected another meanwhile. For the same reason this waits for the raise.

**Cost.** Format 4. Two histories that began before the raise can still meet so. Which of two such logs a cold start takes is a matter of chance, and the key nodes' objections decide from there.

**Test.** The last two in `consensus/src/tests/rules.rs`.
