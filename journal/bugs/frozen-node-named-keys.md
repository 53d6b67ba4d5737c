# At a frozen node, a revoked client decrypted and signed

**Found by.** A model tester of who gets in and who is kept out.

**How it showed.** A host stopped its node's clock and cut it off. Twelve seconds after its revocation, a client still signed there with a disabled
key, and decrypted what had been encrypted since. It could also derive two million keys, and so could an honest client that sent one fixed
`Kedge-Time`.

**Cause.** Uses of named keys shared the leased path. A lease protects the client from the node: to the node it is only a number that the client
picks. The one bound was the node's whole budget.

**Fix.** A use that decrypts, rewraps, signs, or makes or checks an HMAC waits for a confirm that began after all of it had arrived. On the leased
path each instance gets 4,096 keys between confirms, over all its connections and sessions. At half of that the node asks for a confirm in the
background.

What stays: those 4,096 derives, for each instance that the thief has. A node whose host owns its clock and its network can't tell a second from a
year, so only a count bounds it, and a count of zero is a confirm for each derive. That is a round trip to the registry for every key, and no key at
all during an election.

**Cost.** Those uses take a round trip to the registry's quorum, 65 ms or more across regions, and fail while it has none. A plain HTTP client's take
two, since its body is read only after the first. One instance that derives over 2,048 keys in a round trip at one node waits for confirms too, and in
an outage of the registry it gets only those 4,096. Not measured.

**Test.** `front/tests/rules/leases.rs`.
