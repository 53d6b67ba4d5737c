# After an outage, the time at which it began passed for the present

**Found by** model testers of clients' records, of the connectors, and of the project's own admissions. Every clock was right.

**How it showed.** Just after the registry came back, writes were dated at the outage's start, so `rollback` kept a bad deploy and a key was
erased before its wait. Expired secrets were read, expired certificates derived and wrote, and logins got certificates that had ended. After
a pause of over 5 minutes the window was 10 s.

**Cause.** Cluster time is a number in the registry's log, and a confirm gave it out as soon as a quorum answered. Its first move came
later. Each user had its own partial wait: reads for 1 s, if the node's own clock was 8 s ahead; lifetimes until two moves were seen; dates,
certificates and logins none.

**Fix.** One rule, where all time comes from: `Time::freshness` in `registry/src/lead/time.rs`. Every replica counts the votes, and gets a
lower and an upper bound of the median. If the log's time is over 1.5 s behind the upper one, then just after a break it holds confirms and
petitions, and gives them a new round once time has moved. If the gap stays, a confirm names the span (format 4), and a node answers 503 for whatever ends
within it. The nodes' own waits are gone. A sequencer dates a write by its last confirm, decides none 4 s after it, and names each
write's date to the registry, which anchors no block 6 s later. A node that still derives under leases, but has lost the registry, takes the time
to be up to 8 s later than it last heard.

Votes can be stale too. A replica that was paused, or hears another leap ahead, forgets the votes that it had, and a paused one sends its own
before anything else. For 2.4 s after a break, others' votes do not outvote its own. That also ends the simulator's seed 24570, in
which votes that a cut had held for 3 s ran evenly and were believed. A later seed showed votes from before a cut of 1.9 s vouching for a time
3.5 s old, so the upper bound adds each vote's age. That seed passes now, but three scripts failed to repeat it, so only the simulator's oracle guards this.

**Rejected.**

| Design | Why not |
|---|---|
| Hold every answer for as long as the gap lasts | One replica down and another 5 s off would stop the cluster, and so would a slow sync in the registry |
| Hold the whole round | Nodes' admissions would wait for a time that waits for the nodes' clocks |
| Let nodes judge by their own clocks, as reads did | Their hosts may all be hostile |

**Cost.** A restart of over 8 s waits for most members' first reports, one commit and one more round. Three replicas and three nodes on one busy
machine, down for 10 s, in four alternate runs with 0.3.0 (a release build, against a development one), in seconds to the first write:

| Restarted | 0.3.0 | With the fix |
|---|---|---|
| The replicas | 0.18, 0.22, 0.20, 0.32 | 0.26, 0.27, 0.57, 0.27 |
| All servers | 0.14, 0.16, 0.83, 0.74 | 0.43, 0.44, 0.31, 0.76 |

A pause of over 5 minutes now costs 10 s of
service, where it gave wrong answers. Below format 4 a registry whose log stands still for 3 s stops answering, and a lasting doubt is not told.

**Tests.** Registry: `time::no_confirm_after_an_outage_gives_the_time_at_which_it_began`,
`just_after_a_break_votes_that_may_be_late_do_not_outvote_a_replicas_own`. Node: `lifetimes::a_write_waits_for_word_of_the_time_and_is_dated_by_it`,
`a_write_names_its_date_to_the_registry`. The simulator now checks the time by which each read is judged.
