# A crowd of joiners used up a backup's tries

**Found by** a model, by reading. It was not shown on processes.

**How it would show.** With 140 joiners beside 60 members, about one `backup` in six fails with "no key node gave one".

**Cause.** `backup` tries five random nodes that serve. A joiner serves through its peers before it has the data, and refuses a backup.

**Fix.** That refusal costs nothing, so it counts as no try. Nodes of earlier releases word it the same.

**Cost.** One connection for each joiner that is asked.

**Test.** `a_crowd_of_joiners_uses_up_no_try` in `crates/kedge/src/operator/backup/take.rs`.
