# Only a pong ended a refusal

## The problem
After a recovery, a library client got its leases and a few derives, but no read or write for the 30 s that were run. Each timed out with no node asked.
The simulator's `a_client_goes_on_from_a_branch_that_never_left_its_probation` showed it at one seed, once [the mends for a lost region](../a-region-goes.md) were in.

## The cause
A trace of each call's links showed all three as `Refusing`, half a minute after their nodes had begun to serve.

- Each request to such a node is a long shot, which needs a nearly full reserve of credit, or one of the rare probes.
- Only a pong or a call back ended that state. The simulator's nodes make no calls back, and a real one's can be lost.
- A ping is a long shot too. It asks only at the next upkeep, while a waiting request wakes at the very moment of the probe. So a client with steady requests never pinged.

The answers to its probes were all good, and changed nothing.

## The mend
Any useful answer ends a refusal. The link is then untried, so its requests and its ping are free.

The first guess was that the mends had caused it, by holding requests to share a datagram. They apply only in a crowd, and this client was alone: they only moved its timing. 0.6.0 has the same rule.
Keeping a probe for pings was the other option. It would have left a client deaf to the best evidence that it has, and waiting for a second probe.

`a_client_that_misses_its_calls_back_learns_from_an_answer_that_its_nodes_serve` loses the calls back after an outage of 10 s. From 2 to 6 s later, 40% of requests were on time, and now all are.
In the simulated fleet that also ended the stragglers, under 1%, that were late 3 s after two regions had returned.
