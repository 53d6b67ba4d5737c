# A client went on behind what it had seen

This is open.

**Symptom.** Of the disaster seeds from 40,000 to 45,186, three fail. In 43265 a recovery does not end, and 45186 asks for a loss without need; neither was traced. In 42658 a running library client reads a state that lacks a write which it had seen.

**What the trace shows.** Every server goes back by a second, which loses that write, and no server can tell. The cluster starts cold and goes on, and the client gets no answers. Later the registry and two of the three nodes go back to before
that cold start, and the third node's file `view` is damaged. A recovery rightly keeps the third node's chain, with no loss to accept. The client then reads from it.

**Likely cause,** from the trace and the code, and not confirmed. A node tells that a client has seen more by the view's list of branches. No view that survives has the cold start, so the list leads from the client's branch straight to the recovery,
whose version is above the client's.

**Options, none tried.** The kept chain's last term belongs to no listed branch, so the recovery could record that it went through an unknown one. Every client from before would then have to restart. Or the data could record where each term began, and a client name the term that it saw.

**Test.** `known_issue_a_client_goes_on_behind_itself_after_a_forgotten_cold_start` runs the seed. A change of the protocol can move a seed, so it needs a script before it can show a fix.
