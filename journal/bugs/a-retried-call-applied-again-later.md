# A call that an SDK had retried applied again, and undid later writes

## Symptom
A network or a paused node held a write, and the agent answered 504. boto3 or Vault's library repeated it unasked, and the call succeeded. The program wrote the secret again, and read that back.
Then the first attempt arrived, and erased or replaced the new value. A model found it, as a tester.

## Cause
The retry was a new write to the cluster, and nothing ended the first. Kedge's own clients repeat under one id or key.

## Fix
The agent remembers the nonce of each write whose outcome it does not know, also if its caller hung up. Before its next write to that name it sends one under that nonce whose condition can't hold.
A sequencer decides one write for each nonce, so afterwards the first has applied or never will. This one has a fresh birth: with the old one it could be too old for this sequencer, which binds nothing, while a later sequencer remembers more.
Any sequencer that still takes the first write has the later receipt. That needs no format, and covers every interface, and keys too.

AWS's forced delete also has an idempotency key from the SDK's id for the call, so it applies once across agents. AWS's other writes to secrets have conditions.

A second tester found two gaps. A hang-up does not end the agent's work, so a caller with a short time-out repeated a write that was still in flight, and so not yet in doubt. A write's answer now waits for the end
of any same write before it. And a call that found nothing to change, such as `RestoreSecret` after a held delete, ended no doubt. Such calls now do that before they read.

Two designs were not built:
- A condition on each of Vault's writes. It costs a read for each, fails for a role that may only write, makes busy writers refuse each other, and can't tell "absent" from "absent again".
- Refusing a write whose date is a few seconds back. A client's slow clock would then stop all of its writes.

## What stays
An agent that restarts, or another one, does not know the nonce, and Vault's requests have no id. A `CreateSecret` that is that late can also make a secret again that was since erased.

## Cost
One more write after each that is in doubt, which the audit trail shows as a refused put. The agent keeps about 100 bytes for each, until that name's next write. A forced delete takes one of the app's idempotency keys.
A tester found that this got it refused when the app had none left, so it then goes without one.

## Tests
`crates/kedge/tests/doubts.rs`, which also has what stays as a known issue, and `test_a_repeated_forced_delete_applies_once`.
