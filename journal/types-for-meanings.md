# Types for what programs steer by

To stay readable by older programs, meaning had been put into sentences, and later code searched them for it. A reworded sentence would have changed what the command does, and no compiler would have said so.
This change had to leave every sentence and exit code as it was, and keep working with 0.6.0 in both directions at format 6.

## The admins' answers
| The reader | Looked for | To | Now |
|---|---|---|---|
| The command | "the sequencer has not yet taken it up" | Insist after 4 s | `Obstacle::NotTakenUp` |
| The command | A sentence that ends with "in a moment" | Wait longer | `Obstacle::GoesOnSoon` |
| The logbook | One that begins with "the key nodes know of newer admins" | Sign by a longer line of admins | `Obstacle::NewerAdmins` |
| The command | One that begins with "for now, " | Not call an order refused while a copy may be on its way | `Denial::ForNow` |
| The admin's link, and the command | "this key is not one of…" | Ask another replica, or try another line | `Denial::NoAdmin` |
| `status`, `node remove` | The first 12 digits of each member's id, in the advice | Name those that a roll call waits for | A list of ids in `Status` |

All are in `crates/registry/src/admin`. `grounds.rs` has the enums and their words, `worded.rs` how they travel, and `sentences.rs` all that still reads words. That file can go with format 6.

| Option | Verdict |
|---|---|
| Enums in memory, and always sentences on the wire | It needs no format, but the words stay the protocol for good |
| Only the enum on the wire, worded by the command | Every way out of a replica would have to turn it back into a sentence at format 6: replies, a status, gossip and held replicas. One that was missed would be unreadable to 0.6.0. And the tests that read sentences would all have changed, in the commit that must show that the sentences have not |
| **The sentence, and from format 7 its meaning beside it** | Chosen. Clients' errors already have that shape. Without a meaning it has a string's bytes, and the only way to give it one takes the cluster's format |

The price is that a few fields travel twice, and that `NewerAdmins` holds keys' prefixes and not keys, since those are all that 0.6.0's sentence has.
The other refusals stay plain sentences. No program acts on them, and those that the admin log records are hashed. The simulator's admin still reads advice, as a person would, which is how it tests that the advice works.

The rule tests' world checks each refusal and obstacle that a replica sends: it carries a meaning just if the format is 7 and its words are among those above.

## A batch's index
The command parsed `writes[3]: ` out of an error's message. I expected to need a format for that. None is needed: a node's `Outcome::BatchMismatch` has had the place all along, and the library checks a batch itself before it sends one. The library had turned both into words.

| Option | Verdict |
|---|---|
| A new `Reason` | Reasons travel, and show in HTTP's JSON. The agent's answers would have changed, and 0.6.0's libraries could not read it from a node |
| A hidden second way to write, with its own error | It leaves the public type alone, but needs a new kind of answer in the driver, and its own retries in the command |
| **`Error::part`, which never travels** | Chosen. Rust code that builds or takes apart an `Error` by naming every field must name one more |

## A node's trust
The design review took five fields of `Knowledge` for one state. Four are, and are now `Trust`: following, disputed, refusing, objecting or a stranger.

- An objection was only ever set and cleared with the era in which the registry was caught, and `is_void` was part of it. The review's sketch lacked the state with an era and no objection, which a forked view or another master secret causes.
- `is_disputed` could be set beside those, but nothing could tell. Both of its readers put a rollback first, and only a confirm ends a rollback, which clears the dispute before that.
- **`is_astray` is independent, and stays a flag.** A node that is astray and disputed refuses as astray, but keeps its log for the dispute, which astray alone does not. It also stays set through a rollback, until the next stamp that passes the check. In the enum it would have been a field of every variant.

With that change alone, 60 disasters and 40 ordinary seeds gave the same counts and simulated time as before it.

## What still reads words
| Where | Why it stays |
|---|---|
| `backup` looks for "it is not serving" in a node's failure | That failure uses up no try. It is the key nodes' protocol, whose failures are all strings. Not done |
| The agent compares an error with `Outcome::Overtaken`'s message | Not the admins' protocol. It needs a reason that travels |
| The count of refused logins looks for an unlisted key's sentence | Within one process, so no format is in the way. Not done |
| A held replica is known by its role, a string | That is a name and no sentence, and held clusters are below format 6 |
