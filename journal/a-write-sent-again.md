# A write sent again to a revoked sequencer

**Problem.** The test of a frozen, revoked sequencer once saw bytes reach it 13.7 s after the revocation. A ping from
its thawed relay was suspected.

**How we knew.** A review forced the order: give the frozen relay a write, revoke, wait past the limit, and thaw the
relay while it is still cut off from the registry. With every send logged, the relay sent three clients' writes to the
revoked sequencer five times, 19 to 22 s after the revocation. The 700 ms timer that repeats a forward ran on the host's
clock, and used the old view. Nothing of the first sighting was kept, so it may have been this or a ping.

The harm was small: these were copies of writes that the relay had forwarded under a lease, and a hostile network can
deliver those late anyway. But no server's clock should decide a promise.

**Chosen.** A forward is repeated only after a confirm that started once it was due. That adds a round trip to the
registry to the repair of a lost forward, and nothing otherwise. 2,000 simulator seeds passed.

**Wrong guess.** I then counted any TLS record with room for 32 bytes as data, and the test failed again at 26 s. When
the cut healed, old answers from the registry arrived first, and the relay sent the revoked node an ack (42 bytes) or a
request for blocks (74). They hold heights and hashes only. A limit of 128 would have passed those and caught the
smallest write seen (125, and 4 of framing), but not the sealed secret (88). So the hosts count a record that holds over
88 with its framing. Two acks in one record would be a false alarm. Without the confirm, the test fails under this rule.

**A second case.** The next run failed at 25 s in another test, whose frozen relay happened to be the sequencer. Once
thawed, a sequencer makes a block of the writes that waited, and repeats an empty one until it is anchored. The next
term's blocks had reached it long before, but were parked unread, since their view was newer. A sequencer now stops at a
parked block of a later term, and a test makes the relay the sequencer on purpose.

**What stays.** A host that also hides those blocks, or holds a write in its own socket, still gets it to the revoked node
late. Only a confirm for every write would stop that, at a round trip each. The write was sent under a lease, so within
8 s of the revocation. The limits say so.
