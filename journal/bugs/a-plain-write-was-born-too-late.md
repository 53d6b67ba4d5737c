# A plain write was born too late

**Found by** the model that fixed [the same for one `Client`](a-held-write-undid-a-direct-clients-repeat.md), and left this.

**How it showed.** Python without an agent got `OutcomeUnknown`, and restarted. It made the call again, and wrote on. The network then delivered the first attempt, which put the old value back.

**Cause.** A plain write got its birth at the node. So one that was held on its way there was younger than its own repeat, and looked like a new write.

**Fix.** A node tells its height in the answer to a write or a status. Python sends that back, and the node makes the write's id as the library would. After `Overtaken` the answer has a new height and a [series](a-far-writer-starved.md), and Python sends the write again at once.

| Not chosen | Why |
|---|---|
| Tell the height with every answer | Each read would pay for it |
| Send any height, however old | Receipts last a minute, or 13 s at the highest rate. An older birth gets 504 |
| Do it at format 7 too | A far writer has no series there, and would begin to starve |

**Cost.** Format 8, and two headers. A direct client that has not written for 10 s asks for the status first, which is one round trip to its node. A write that goes back to a value of the last 10 s can take a second attempt.

**A client that has moved.** A tester found that Python noted a write in doubt under its former app, if only its certificate had told of the move. It now asks for its app before the first write with each certificate. `derive_many` and `keys.names` also stay in one app.

**The other late repeat.** One with a key and no `Date` still applies once that key is forgotten. [No bounded memory can prevent that](held-write-without-a-date.md). If it has a `Kedge-Height`, a key node now refuses it as too old.

**Tests.** `test_a_new_clients_repeat_stops_it_too`, `test_a_write_that_is_taken_for_a_held_one_is_sent_anew` and `a_plain_write_that_tells_its_birth_undoes_nothing_after_its_repeat`.
