# The tests' fake beacon died of a stray datagram

**Found by** a run of all tests, in which `a_client_whose_nodes_were_all_replaced_and_run_on_finds_the_new_ones` failed once.

**Cause.** The fake panicked at a datagram that was no query, and answered nothing more. That datagram was not kept. Most likely a client tried UDP at a fake node's TCP port, whose number the beacon had been given for UDP.

**Fix.** The fake ignores what is no query, as a replica does. A client whose own queries can't be read still gets no answer, and fails the test.
