# Time that hosts control

## The problem
In 0.1.0 cluster time was the lower of two median wall clocks, and whatever ended by it was deleted. Three tests on real
processes showed what that costs:

- Every clock 31 days ahead for 4 s erased a secret with a week to live, and forgot an idempotency key, so that a retried
  old write replaced a newer one.
- Key nodes' clocks set back 12 hours took cluster time with them, and an expired certificate worked again.
- Expiries went in one queue, oldest first. Behind 900,000 of another app's, a secret was still readable 30 s after its end.

The hard part is that a faked outage and a true one look the same from inside. Any rule that lets a cluster expire things
after a week switched off also lets its hosts do so at will.

## Two separate defences
**Pace, against accidents.** Each replica votes a clock that follows its monotonic clock and ignores steps of its wall
clock. It takes a new reading after a restart or a pause, or when the wall clock agrees with cluster time anyway.

| Option | Why not |
|---|---|
| The leader caps each step by its own monotonic clock | One slow host would hold the time back, and a new leader has nothing to count from |
| Allow each move the elapsed time plus a second | Time moves twice a second, so the allowance compounds to three times the true pace |
| Drift towards the wall clocks by 10%, or 100% | Lifetimes would end that much early while the clocks are wrong. With none, a small lag would never heal. It is 1% |
| Stand still while the clocks are behind | Writes with an idempotency key need a moving time, so they would stop for as long as the error |
| Keep the lower of the members' and the replicas' medians | All key-node hosts may be hostile, and could stop the time. They now only veto a leap |

A jump of both clocks looks like a pause. One of over five minutes must last 10 s to count, which covers a brief jump and
costs a true pause 10 s.

**Evidence, against hosts.** Cluster time only marks a secret as expired. That is an effect in the log, so that watchers
get a version and conditions agree with reads, and it can be undone. To erase takes something that hosts can't make.

| Evidence | Verdict |
|---|---|
| Blocks made, or time spent running | Hosts drive both, by speeding up monotonic clocks |
| The start date of a client's certificate | Trusted, but a fleet with 30-day certificates would keep a month of keys |
| Any client's clock, for the whole cluster | One app and the hosts could erase another app's secrets |
| A writer's clock, for its own app | Chosen. A writer could delete those secrets anyway, and only writes make anything to erase |

The clock rides in the write id's nonce. So no frame changed, and a new client can tell an old node the time unheard. That
leaves 56 random bits for each app and second, and an old client's nonce passes for a clock once in 2^40 writes.

Plain clients that send no `Date` give no evidence, and memory is finite. For them the newest records are kept by count.

## The way back
Letting the time return with the clocks would revive certificates after a true outage, so only the admins' threshold can
order it. My first order named the time to set. Hosts could hold such an order for a week and then take a week back. It now
names the error that the admin saw, and takes off no more.

## Reads that don't wait for the sequencer
Turns by app save the quiet app, but not the one with the backlog. So reads also hide a secret by the time in their own
confirm. That alone would not be linearizable: a sequencer with older news could renew a lock that a reader had found
gone. The registry already refused to anchor a lifetime that counts from over 2 s ago. A write that finds a secret alive now
names that secret's end in the same field, and reads hide it only 2 s after the end. No write in the log can then see what
an earlier read did not.
