# Derives that were refused in a short stall were not called back

**Found by** a tester of the [quick refusal](../pricing-derives-without-leases.md), which had caused it. With `lease-derives off`, derives that waited through a 0.35 s stall of the replicas were answered 55 to 320 ms after its end. 0.7.0 takes about 20.

**Cause.** No node can tell such a stall from a cut, so all refuse, and the client backs off. Nodes called back only after outages of some seconds, since a client with leases has its keys meanwhile.

**Options.** Without the refusal a cut region is as bad as a frozen one. A hint to try elsewhere, while the derive goes on waiting, would be the best of both, but is a new message and a new rule for the client.

**Fix.** A node that has refused a derive while it seemed cut off calls that client back when this ends.

**Cost.** One datagram for each such client. In the stall itself a derive still goes to each of its client's nodes.

**Tests.** `a_session_whose_derive_was_refused_in_a_short_cut_is_called_back_when_that_ends`, and `a_node_that_is_cut_off_refuses_a_derive_without_a_lease_at_once_and_calls_back` for streams.
