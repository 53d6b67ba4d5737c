# A refused replacement certificate locked out a quiet client

**Found by** a model tester of the clients.

**How it showed.** An agent that had gone on in datagrams got a new certificate that the cluster refused, while its old one was good. One read of 40 KB later, every request got 403.

**Cause.** That read needs a stream, and the client kept only the new credential to dial with. So it closed each old session that needed a stream, although no link with the new credential had ever worked.

**Fix.** A link keeps the credential that made it, and gets its streams with that until a node has accepted the new one.

**Cost.** The old private key stays in memory as long as its links do.

**Test.** `a_replacement_that_the_cluster_refuses…` in `testing/lab/tests/datagrams/library.rs`.
