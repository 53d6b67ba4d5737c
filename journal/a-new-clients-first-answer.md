# A new client's first answer

## The problem

Harborline had 637 late derives in 29 million, and 99.999% allows 288. The guess was that they came from the 100 clients a
second that start afresh. A client's first request has its own 2 s deadline, so it can't be among them. But the client also
makes three derives a second, and those that fall before its first lease wait for it too.

The lab's records now mark such requests. In a clean run, all 146 late derives were of that kind.

## The floor

If a new client needs T ms for its first answer, n new clients a second make 3n(T − 250)/1000 late derives a second.
With us-west cut off, its 33 new clients a second must use us-east, 65 ms away, whose confirm needs eu-west and takes 80 ms.

| Steps in a row | T | Late a second |
|---|---|---|
| TCP, TLS, a lease with its confirm, a derive | 340 ms | 9 |
| The same through eu-west, if both foreign seeds are there | 640 ms | 39 |
| The confirm starts when the TLS hello arrives | 275 ms | 2.5 |

The VMs showed about 22 a second, for 24 s. The last row is the floor while a derive, which names a path and a context, may go only
to a node in a leased roster. For the partition's first 8 s the home nodes still derive, which saves the last round trip. So the
floor for all of Harborline is about 40.

## Choices

- **The nonce goes in the TLS hello**, as a second protocol name that is never chosen. The lease is the same as before, and
  runs from when the nonce was made. A stranger can thus add a leaf to a confirm round, which costs less than its handshake.
- **The first node gives directions**: another member's address in each region. A node that is cut off can't give a lease, but
  still knows the cluster. The client dials them all if the lease is refused or late, and trusts them no more than seeds.
- **A first lease is late after 110 ms plus twice the handshake's time**, instead of 300 ms. The second term keeps a cold start
  on busy nodes from dialling four times as much.

Not built: sending the derive with the lease request, which would show names to a revoked node; and racing all seeds from the
start, which would quadruple every cold start's handshakes.

## Measurements

9 nodes with Harborline's round trips, 900 clients, 2,700 derives and 33 new clients a second, so Harborline has three times these
counts. Everything ran on 4 cores of a shared machine. The changes were measured together.

| Late derives | Registry leader killed | us-west cut off for 20 s | us-east killed for 15 s |
|---|---|---|---|
| Before | 13 | 133 | 194 |
| With these changes | 7 | 15 | 157 |
| Also with an election as soon as the leader's links close | 2 and 0 | 47 on a busier machine, and 20 | 114 |

With 1,500 clients and 50 new ones a second, the partition went from 242 to 22, and the leader's death from 66 to 24. But four of
five runs at that size overloaded the 4 cores for some seconds, with up to 80,000 late derives, on old and new builds alike.

Without us-east a confirm takes 140 ms, so its own new clients need 335 ms at best, and those of other regions wait for an election
across the longest link. That loss can't be brought near zero.
