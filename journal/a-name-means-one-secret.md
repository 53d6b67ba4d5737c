# A name means one secret, and a test that finds where features meet

## The problem
Each feature had its tests, and the wrong answers lay between them. A read across a share took the store's lock once for each app, so a page mixed
two moments. A listing showed an app's own `@billing/x` after that name had come to mean billing's. It also showed deleted copies that a read refused.

## One rule for what is shown
Three kinds of read each had a filter of their own, or none. Now a name is shown exactly if a read of it would give that very secret, and `Sight` says so for all.

Filtering a page after the store had made it was the obvious mend. But the page's cursor would then be a hidden name, and its length would count them.
So the store's scan asks where the next visible name could be, and seeks there. Only names that start with `@` or `.` are asked about.

Writing the rule down showed one more case. If billing's own `@mail/x` is out of billing's reach, its readers could still get it as `@billing/@mail/x`, and
nobody could delete it. That is now refused.

A read that finds that the policy changed meanwhile used to check only that it was still allowed. It now reads again, since the name may mean another secret.

## The old agent's delete
The agent of 0.1.0 deletes softly by copying two values and erasing the secret. Refusing its delete is not possible, since that is Kedge's own. Refusing its copy is, and
it stops there. The first node does so, after a confirm, because the sequencer's outcomes have no words that an old client would show truthfully.

## The model test
It runs on real processes, since most faults were in the command, the agent or a connection's state, which the simulator lacks. The model shares no logic with the product.
It learns versions and times from the answers, and checks only that they are new and plausible, so that a change to how they are given out does not break it.

| Found | Cause |
|---|---|
| A client wrote after `ca add` had taken that right away, in 3 of the first 8 seeds that got far enough | It had come in by the root. Listing, restoring or remapping the intermediate did not touch its connection. |
| A refused certificate gave "the write may have been applied", after 5 s | The beacon gives a lease to anyone, and in TLS 1.3 a client sends before it hears the refusal |

Three failures were the model's own. It took a rollback's writes to be in name order, which failed 7 of 24 longer seeds. It hid a folder that Vault's listing hides only
at the top. And it expected "forbidden" from a node that may also hang up on a barred client, whose write then has an unknown outcome.
