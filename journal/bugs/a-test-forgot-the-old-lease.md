# A test of revocation forgot the library's old lease

`a_frozen_sequencer_is_revoked` failed once on an overloaded machine: servers sent the revoked node 192,721 bytes while the test wrote its values of 60,000.

**The first guess was wrong.** These were not earlier writes still in flight. The victim's last block, stored 1.85 s after the revocation, holds `later1` and `later3`, which were written after it. The test's other check looked only for `later0`, and would have passed.

**Who sent them.** Each node numbers its forwards from a random start, and a block's receipts keep those tickets. These two follow the ticket of `stranded`, whose client can reach only the frozen relay. So they came through that relay, which is cut off from the registry, and took the victim for the sequencer.
The test's library is in the relay's region. Its lease was evidently from before the revocation, since the relay holds back a write whose lease is newer than its view.

**That is within the promise.** A revocation takes effect within 10 s, and [P3's limits](../../docs/evidence/promises.md) name a write that a client sent in the 8 s after it. The simulator's oracle has the same rule. The test demanded more: that an old lease's writes miss the victim at once. It passed whenever the library had already left the relay, or renewed its lease.

A library that can reach only the relay shows the limit, in one run:

| Seconds after the revocation at which it writes | 0 | 2 | 4 | 6 | 8 | 10 |
|---|---|---|---|---|---|---|
| Bytes from the relay to the victim | 61,408 | 60,235 | 60,235 | 30 | 0 | 0 |

## Options
| Option | Verdict |
|---|---|
| Confirm each write before it is forwarded | A round trip for every write, and an old lease still lets the library send to the victim itself |
| Write only after 10 s | Weaker: plain clients and new leases are safe at once |
| Write at once through a plain client and a new library, and after the limit through the old library | Chosen. Each count has the old bound, and the disk is searched for all four names |
| Also cut a new library off from all but the relay, to test the write's floor | Dropped: it passed without that rule, for a reason that was not traced |

## What each check catches
One run each. No listed mutation names these tests, so these were made by hand.

| Mutation | Old | New |
|---|---|---|
| Nodes copy blocks to a process that has left the view | Fails, 3,551,008 bytes | Fails, 3,548,759 bytes |
| The same, but only from 11 s after it left | Not run | Fails, 1,023,515 bytes |
| A lease never ends on the client's clock | Fails | Fails |
| A write does not wait for the view of its floor | Passes | Passed, even with the dropped check. `a_write_is_not_forwarded_under_a_view_older_than_its_floor` is that rule's test |

The background load's libraries have old leases too, and their writes of about 1 kB still count against the first bound. Besides three large values, the failed run counted about 12,000 bytes.
