# Three errors of the lab

All three showed in runs on many machines.

## Its machines struck two leaders
Each machine looked up who led, 2 s ahead. If the lead moved meanwhile, or a machine was late, they disagreed. Once that took both of a region's replicas.

Now the check looks, and the others wait for its answer at the board. Taking the first of all machines' answers would also agree, but a machine behind a partition would be slow to give its own.
The test is `all_machines_strike_the_same_sequencer_while_it_keeps_changing`.

## Its own SIGTERM counted as a crash
A server that has just started has no handler yet, and dies of the signal. Excusing that death would also excuse a server that never installs one. So the lab waits until `/proc` shows the handler,
and every death by a signal still counts. The test is `a_planned_stop_of_a_starting_server_is_no_crash`.

## A stalled load blamed a revoked node
An answer was dated by when the load read it, which after a stall can be seconds after it came.

Dating it by its request would be simplest, but weaker: a node could answer at 13 s what was asked at 9. So each request runs a timer of 250 ms, and records how late that fired in all. Only so much is taken off.
A load that runs is judged exactly as before. The revoked node's probe had the same flaw. A record grew by one byte.
The test is `only_the_loads_own_stall_excuses_a_revoked_nodes_slow_answer`.
