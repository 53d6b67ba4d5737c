# A revoked node could pose as a key node to library clients

**Found by.** The project's own records admitted it.

**How it showed.** Not run. With the first root and a revoked node's keys, one who could divert a client's traffic could sign it a lease for that
node, even after the client had moved to a later root.

**Cause.** The first root signed leases, the beacon's answers and the key to which logins are sealed, for good.

**Fix.** A root that is made from format 4 on names its signing key in its node CA's certificate. A client that trusts that CA asks for that key's
signature, and takes no other. So the pin comes with `repoint`, no profile gains a field, and nobody on the path can talk a client down. Replicas sign
each round's lease with every such root, and a node hands each client the one signature that it asks for. Older libraries ask for none, and get the
first root's.

**Cost.** Format 4, a new root and a `repoint`. One more signature for each root in each round that has leases, and 96 bytes in its answer. Not
measured.

**Test.** `a_client_of_a_later_root_takes_no_lease_from_the_first` in `client/tests/faults.rs`, and
`a_root_is_replaced_and_retired_with_no_failed_request` in `kedge/tests/roots.rs`.
