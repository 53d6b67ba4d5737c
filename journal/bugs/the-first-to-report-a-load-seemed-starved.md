# The first node to report a load seemed starved

**Symptom.** `nothing_moves_while_all_servers_or_all_of_one_region_are_slow` failed in the last full run before the release: with a whole region throttled, one of its nodes sent its clients elsewhere.

**Wrong guess.** I blamed [the held marks](../reads-wait-as-bytes.md), and the test passed once I had taken them out. But the same scene then failed on one of 40 other seeds. That change had only moved the seed, so I put it back.

**Cause.** Over 300 seeds, 19 had a false verdict, each 1.05 to 1.5 s after the load began. Nodes' medians turn at different moments, and each then waited up to 250 ms more for its next report.
Together that could exceed the 450 ms for which a node had to be the only slow one.

| Option | False verdicts in 300 seeds | A starved tenth is passed over in 2 s |
|---|---|---|
| As it was | 19 | Yes |
| Wait 550 ms | 4 | Yes |
| Wait 650 ms | 1 | Not with slow disks |
| A node reports a leap in its lag with its next round | 4 | Yes |
| **That, and 550 ms** | 0 | Yes |

Two thirds of the seeds were throttled in periods of 40 ms, and the rest of 100. The last column is one seed for each of three kinds of slowness. The price is one more report at each leap, and 100 ms more before a starved replica is passed over.

**Idle nodes** have a round only every 400 ms, so I expected the false verdict to remain for them. It did not come in 1,300 runs of an idle cluster: 6 or 9 nodes, throttled in periods of 10, 40 or 100 ms or with slow disks, at a fixed or a random moment.
So a leap starts no round of its own.

**Test.** `the_first_node_to_report_its_regions_load_is_not_taken_for_starved` runs 25 of those seeds, of which four had failed.
