# A request right behind its finish got a reset

**Found by** a study of late requests: while us-east was down, 16 to 32 of 227 new clients there waited over 250 ms for their first key.

**Cause.** The node's reader hands a finish to another task, which checks it. Only then was there a place for early datagrams, since only the check gives the session's id. A request that came sooner got a reset, and the client repeated it a round trip later.
Abroad that is common: the beacon's word comes with the welcome, so the first derive leaves microseconds after the finish.

**The first patch** kept the places by the sender's address throughout. Reading it showed four more faults, of which the last two were older:

| Fault | Mend |
|---|---|
| Two finishes from one address shared a place, and either removed it | A place has one owner, and goes when that is dropped |
| For a login's whole round, anyone who forged that address could fill it | It goes by the address only until the check, and then by the session's id |
| A datagram that found it full was dropped with no reset, so the client did not repeat it | It gets the reset |
| One that came between the place's end and the session's start got a reset | The two are one step, and the reader looks for the session again |

Only a finish with its address's token gets a place. There are 4,096, of four datagrams each, as before. What is kept is answered only if it opens with the session's keys, and only to the finish's address.

**Cost.** Two more uses of a lock for each opening, and a second look-up for each datagram of no session.

**Tests.** `a_request_right_behind_its_finish_is_answered_without_a_reset`, and those in `early.rs`. [The figures](../first-keys-while-a-region-is-down.md).
