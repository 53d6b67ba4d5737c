# A held `--accept-loss` replaced a later recovery in an emptied registry

**Found by** the simulator, as seed 711641. Seed 621589 looked the same, but there the oracle was wrong.

**Cause.** An emptied registry has the format that its cluster was born with. At format 4 it judged whether the signers had seen a recovery by their count of admin actions, which was another log's.

**Fix.** At any format, an order that accepts a loss replaces only the recovery that it names, and `status` always gives that name.
A first patch used the name only if the order had one. That left the order whose signers had seen no recovery, which is the usual one.

**Format.** None. At format 4 only the desk and the leader go by this rule, and the log's own is unchanged. From format 5 on the log already had it.

**Test.** `it_lapses_in_an_emptied_registry_of_a_cluster_that_was_born_at_format_4`.
