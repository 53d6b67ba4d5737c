# Derives without leases

**The problem.** A revoked client [still gets keys from a frozen node](bugs/a-revoked-client-at-a-frozen-node.md). On real processes it got a right key 30 s after the revocation.

**No design ends that and spares each key a round trip.** Suppose a node gives a key, and has had no message from another server that was sent after the request arrived. Its host pauses it just before the request, cuts it off,
and resumes it after the revocation, with its clocks where they were. Then it delivers the same request. The node has the same inputs, so it gives the key. A message from a peer helps only if the revocation must have reached that peer:
all key nodes' hosts may be hostile and freeze together, so it takes replicas that meet every majority, and those span regions. The client's clock doesn't help, since the thief is the client.

| Option | Result |
|---|---|
| Seal the answer under the lease | The thief has kept its old lease |
| Confirm only an instance's first derive of each path | The thief gets nothing new, but clients keep their keys, so nearly every derive is a first one. It is a client's cache at the server |
| No leases for anyone | Every derive misses its 250 ms in each election, and the main job is to be on time through those |
| **Let the admins turn leases off for an app** | Built |

Leases stay the default. The thief could have derived the same 4,096 keys just before the revocation, and gains only the later choice of their paths.

| Choice | Why |
|---|---|
| One switch for derives, encryptions, verifications and leased decrypts | Each is an answer that a frozen node would give. An admin who turns leases off should not have to find a second list |
| The node decides, in `Gate::leased` | A thief lies about its lease. Clients of 0.6.0 need no change, since a node could always answer a leased request after a check |
| A policy file that lacks the line is refused | Other missing lines take rights away. This one would give the frozen node's keys back |
| A restore keeps leases off if the old registry has turned them off since | As for any right that has ended |
| At format 6, a policy file with the setting is refused in the words for an unreadable list | The list is compressed bytes, so a leader of 0.6.0 would propose it and refuse it so, and replicas must log the same. The command's own preview names the format |

**A bug on the way.** A plain HTTP encryption first gets a check that stands in for a lease, and then found no lease and waited for a second. Its test counted two, and the node now knows at once that it will wait.

## Measured
[The figures](../docs/evidence/performance.md#derives-without-leases): 68 to 87 ms for 0.4, which is the round trip to the next region and 3 to 7 ms. I expected the library's hedges to lengthen the tail, as they did for [decrypts](leased-decrypts.md).
They did only in the first spell after the order, while the library still expected answers in under a millisecond: p99 was 76 to 116 ms there, and 71 to 89 afterwards. The cost in CPU and in an election was not measured.
