# A held write undid what followed its repeat, without an agent

**Found by** the model that fixed [the same for Python behind an agent](pythons-repeat-had-another-key.md), by asking it of every other interface.

**How it showed.** The manual told programs to repeat a write "only with a condition" or its key. But "it does not exist" can hold twice. Create a secret, get no answer, create it again, delete it, and the held first attempt brings it back. That was so for the Rust library, the commands, and Python's direct clients.

**Cause.** The sequencer stops a write [that its repeat has overtaken](a-late-write-undid-what-followed-its-repeat.md) only if it is marked, and born before that repeat. The library marked only the agent's writes. A plain HTTP write is born when it reaches a node, and so after the repeat.

**Fix.** The library marks every write. If one is overtaken while its caller waits, it renews its lease and sends the write under a new id, within the same time-out.
A direct Python client remembers the idempotency key of each write in doubt. Before that name's next write it uses the key up, with a delete whose condition fails, or a rotation of a key that does not exist.

| Not chosen | Why |
|---|---|
| Date a plain write's birth by its `Date` | A client whose clock is behind would be refused for as long, and one that is ahead would not be stopped |
| Date it by its connection's last answer | Every plain client with two connections would get 429 when it goes back to a value |
| Have nodes tell a height, which Python sends back | It changes the HTTP interface. It is the way to end what is left |

**What is left.** A new direct Python client, as after the program's restart, does not know the old key. [A later fix](a-plain-write-was-born-too-late.md) ends that.

**Cost.** No format. The sequencer hashes each library write once more, and keeps about 40 bytes for it as long as its receipt. The effect on the highest rate was not measured. A library write that goes back to a value of the last 2 s takes two more round trips, as a lock that is taken and freed with the same value does. After a write in doubt, Python's next to that name takes one more.

**Tests.** `the_library_sends_an_overtaken_write_anew_and_a_held_one_is_refused`, and `python/tests/test_doubts.py`.
