# Status advised a loss where a certificate would do

**Found by** random rollbacks on real processes.

**How it showed.** One node had the later writes, and had lost its file `view`. An `admin set` that the registry had forgotten turned it away. `status` said to bring back its disk, which was there, or to accept a loss. That showed the writes as lost. With a new certificate for the node, none was.

**Cause.** `status` names a recovery's first risk, and orders that no view shows came before a disk that gets no keys.

**Fix.** The shut disk comes first, since opening it can change what else is at risk.

**Test.** `an_objector_without_its_view_that_is_turned_away_is_to_be_certified`.
