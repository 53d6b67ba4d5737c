# Safe deletes

A model that tried Kedge as a new user erased a named key in 3 s, with an ordinary `--write` certificate and `destroy --wait 0s`. All data under the key went with it. `kedge delete` was as final, and `rollback` could only report the loss.

## The least wait
The rule is in the sequencer, where every interface's write ends. A check in the command or the agent would have left plain HTTP and older clients free. The setting is a field of the app's quota, so it needed no new order, and `app create` takes it too.

| For a wait that is too short | For | Against |
|---|---|---|
| Always refuse | Nobody is surprised later | Clients send the default of 7 days as a number, and Vault's delete has no wait. With a least wait of 14 days they could never delete |
| Always lengthen | One rule, and nothing fails | `--wait 0s` succeeds, disables the key, and only the confirmation fails |
| **Refuse below 7 days, lengthen from there** | A chosen short wait gets a clear error, and defaults work | Two cases |

Reading the code for other ways to lose a seed found two:

- A key keeps 1,000 versions, and the next rotation drops the oldest if it is retired. Retiring and rotating took seconds. A version must now have been retired for the least wait, by both clocks. Counting such keys in the alert was dropped: one that rotates often would fire it for ever.
- After an outage, a write's date is its writer's word, within the span in which the servers place the present. A writer could have dated the announcement to the start of a long outage. The wait must now also fit after the span's end.

The registry can't read keys, so the count of pending destructions comes in each node's report. The store keeps it with its other totals, so it costs no scan, and is right after a restart or a copy. Keys' names stay on the nodes.

## Restoring one key
It is an import, so it needed no new write, and inherits the rule that nothing is replaced. Storing the seed as an ordinary one would have let any manager plant a seed that they know in a key that claims never to have been outside. A proof from the master secret could have prevented that, but the restoring machine has seen the seed anyway. So the versions are marked as imported.

## Keeping deleted secrets

| Design | Why not |
|---|---|
| Make a delete Vault's soft delete | Older versions stay readable, Vault's list still shows the name, `cas=0` and `CreateSecret` fail, and nothing ends it |
| Soft delete, with a lifetime | It overwrites the secret's own lifetime. An undelete that forgot to clear it would lose the secret again a week later |
| Treat it as expired | A put starts a new record then, so a bad deploy that deletes and writes again would lose the value |
| **A date of deletion in the record's details, and a queue of its own** | Chosen. A new setting also applies to what is already kept |

The store hides such a record from every query but the list of writers, so the agent needed no code to hide it. The first guess was that it needed no change at all. But its AWS labels name revisions by number, and it predicted the number 1 for a new secret, so `CreateSecret` now makes one more read.

It is off by default. Programs of 0.4.0 count on a delete to erase, and to free quota. Kept secrets count in the quota, since otherwise an app that creates and deletes in a loop would fill every node's memory.
