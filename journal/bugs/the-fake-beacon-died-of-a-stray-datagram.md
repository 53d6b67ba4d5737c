# The tests' fake beacon died of a stray datagram

**Found by** a run of all tests, in which `a_client_whose_nodes_were_all_replaced_and_run_on_finds_the_new_ones` failed once.

**Cause.** The fake panicked at a datagram that was no query, and answered nothing more. That datagram was not kept. Most likely a client tried UDP at a fake node's TCP port, whose number the beacon had been given for UDP.

**Fix.** The fake holds its number for TCP too, as a replica does, so no running node has it. Any datagram that is no query ends the fake, which now prints its bytes and its sender. So does a short one, which it used to pad with the last one's bytes.

**The first fix** ignored what was no query. That would have hidden a client that sends the beacon anything else beside its queries.
