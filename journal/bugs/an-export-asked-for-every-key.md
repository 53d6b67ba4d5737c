# An export's work followed the cluster's whole past

## Symptom
Found by a model, as a tester of 0.7.0, in three ways:
- After 700 nodes and 4,000 revoked releases, each export held every replica's thread for 0.4 to 0.9 s, and derives got 503.
- After 5,040 nodes had been dropped, a run with a cursor failed with "name at most 5,000 nodes", for good.
- After 4,476 nodes, a run with nothing new wrote 6 GB.

## Cause
One call gave the heads, and a key for every node and generation. The command named each silent node in it, and saved its whole cursor after each trail.
By reading there was more. A trail that the registry had forgotten was fetched at every run, as was each dropped node's. A steward listed all its files for each. A node sent every deposit, and an empty piece for each past chain.

## Fix
From format 8 one call gives the heads alone. Another gives one node's keys, for the generations that its fetched files name. Stewards say how many bytes they have of each trail, and the cursor notes that, so a copy is fetched only when it has changed.
The cursor is saved at most once a second, and forgets a node that neither the registry nor a steward knows. A serving node sends no deposit of a key that the registry has. That also mends 0.6.0's command, which failed on any deposit.

## Options
Deriving the keys on another thread would have helped before the raise too, but left an answer of 100 MB. A seed for each node would open its later keys as well.

## Cost and what stays
One more call to the registry for each trail that has something new. At format 8, an older command is refused once it would need over 100,000 keys, and told to upgrade. Before the raise the old call is all there is.
A run still reads each head and its cursor, which is linear in the nodes that are remembered. A node with over 1,024 chains sends its shortest ones again at each run.

## Tests
`deposits::a_reader_gets_heads_without_keys_and_only_the_past_keys_that_it_names`, `autoscaled::a_cursor_with_thousands_of_silent_nodes…`, and `trail::a_deposit_that_comes_in_mid_file…`.
