# `rollback` guessed which versions had been deleted

**Found by** [the model of a secret](../secret-lives.md), and by models that reviewed earlier fixes. These were four known issues.

**How it showed.** The command exited with 0 in the first three.

| At the time | Since | The rollback |
|---|---|---|
| An older version was deleted | It was undeleted, and the secret was deleted and kept | Opened that version |
| `DeleteSecret` stood | Only older versions were opened | Left them readable |
| Vault's delete hid the newest, after an undone `DeleteSecret` | It was undeleted | Hid the older ones too |
| A version with a stage was current | Its successors left, and the secret was deleted | Called it lost |

**Cause.** A history holds only the present. An undelete leaves no trace in it, and one of an older version was not even among the nodes' recent changes. The command inferred the rest from dates, the last noted `DeleteSecret` and a count of puts. Each fix had added a rule to that, and each rule had a case that looked the same.

**Fix.** From format 6, a block holds a `Past` for each change to a secret: its newest number, its deleted numbers, and whether `DeleteSecret` stood. A plain put needs none, since its record can have nothing deleted. Nodes list every write to a secret among their recent changes, with its past.
The command takes the past of the first change after its time, and sends it with its write. The sequencer hides those versions, with their copies, in that same write. The inferences are gone.
Where a past is lacking, the command sets only the current value right. If an undelete may have come since, and an older version can be read, it names the secret and exits with 3.

A rollback opens no older version that was deleted by its number since. That is how a leaked password is put out of reach, and it may well follow a bad deploy.

**What the fix broke.** The model's next long run showed that an expired secret's past hid the same numbers in its successor. And a model tester showed that 2,200 writes of one lock with 1,000 deleted versions pushed out all of a node's recent changes. Nodes now keep runs of numbers, and send only a secret's first past.

**Rejected.** Dates of undeletes in each record would have cost memory on every node for good, and told only of the last one. A node could remember each change's result without a new format, but it lacks the change before the time for any secret that has been quiet for long.

**Cost.** About 8 bytes in a block for each write but a plain put, and more for each deleted version. 24 bytes for each of a node's recent changes. Writes of tags and of older versions now take room among those. None of it was timed.
A delete of a hidden secret waits for its labels. Before format 6 the command exits with 3 more often, no longer puts `DeleteSecret` back, and calls a version lost that only a stage has kept.

**Tests.** `test_a_rollback_hides_just_the_versions_that_were_hidden` in `python/tests/test_secret_lives.py`, whose model no longer allows a guess. Two in `test_putting_back.py`, which were the known issues'. `below_format_6_an_older_version_that_may_have_been_undeleted_is_named` in `kedge/tests/putting_back.rs`.
