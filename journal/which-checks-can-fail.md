# Which checks can fail

The simulator had run tens of thousands of seeds without breaking a promise. That says little until it is known that
it, or any test, would notice a missing rule. So each † rule and each check of a peer was removed in turn.

## One build, not one for each

The first plan was to patch a copy and rebuild for each removal. A change in `core` rebuilds every crate, which took
two to three minutes on a machine at a load of 100, and there were 152 removals. Instead every mutation is an
expression behind a run-time switch in one scratch copy, built once. The price: a mutation must be an expression of
the same type, so a rule that lives in the order of statements needs a contrived one (`front-joins-unsent-round`). The
tests also run with every switch off, so a copy that is simply broken can't pass for a catch.

## The first pass: 72 of 152 survived

Each mutation met the tests nearest to it as they stood: its crate's own, and for most of `core` the registry's.
Survivors in the protocol crates then met the simulator's 300 seeds of `./test` and its scripted regressions. Tests on
real processes were not run, for want of time. From reading them, they would have caught some of the survivors in
`front` and in the client policy.

| Crate | Mutations | Survived |
|---|---|---|
| consensus | 17 | 0 |
| store | 2 | 0 |
| net | 5 | 1 |
| client | 9 | 2 |
| registry | 31 | 6 |
| front | 7 | 7 |
| core | 31 | 19 |
| node | 50 | 37 |

Of the 75 that removed a † rule, 32 survived. No survivor turned out to be a bug: each test written for one passed
on the code as it was.

## What the survivors taught

- **The simulator is a poor guard for one rule.** It caught 13 of the node's 50, and two of those only by a panic. It
  saw the rules that every write or read crosses: acks before the sync, reads before the head, results before the
  anchor. It missed, in 300 seeds, "only a process in the view is heard", "a fenced node acknowledges nothing", the
  answer budget, and every check of the sealed reply. Some of those need a coincidence of milliseconds, and some have a
  second check behind them. Sharper faults were the other option, but a
  seed's run changes with every change to the code, so a catch by seed would not stay caught. A script that plays the
  registry and the peers around one real node catches all 50, and its tests take a tenth of a second.
- **Two checks of one thing hide each other.** A reply with the wrong secret is refused on arrival, and would be wiped
  when the secret is settled. The registry's leader filters stale anchors and holding reports before the state machine
  checks them again, and only the second check holds across a change of leader. Such tests now go to the inner layer
  directly, or count the refusal itself.
- **Nothing had forged an attestation.** The test worlds made them with the honest code, so the authority's signature,
  the measurement, the platform's endorsement and the admins' threshold on an endorsement could each go unseen.
- **Nobody had shown a certificate without its key.** All three TLS verifiers are custom, and each could have returned
  "valid" for the handshake's signature. That would let anyone be any node, client or replica.
- **A revoked seed that connects late.** The client closes links to strangers when a roster arrives, which hid the
  check that covers a link made after it.

## Catches that were none

- The first mutation of "a promise is only for a higher group" failed ten tests, because it stopped groups from forming.
  One that admits only lower numbers got a test of its own. "A term is granted with the head" was likewise caught only
  because anchors stopped, and now has a direct test.
- `client-roster-drops` was caught at first, and survived the same test after the client's pool changed. The test waited
  for the revoked node's connection to close, which an idle one does anyway. The new test leaves the client no other node.

## The one that still survives

A booting process checks the nonce in the authority's answer. Without that it would show the replica a stale
attestation, and the replica's own check, which is caught, refuses it. It stays, since it makes the process ask another
authority at once. Only the server crate's own tests were tried against it.

## Fuzzing

The targets are an ordinary crate, with a few lines in `fuzz/` for libFuzzer, so the usual tests compile, lint and run
them. Fuzz tests inside each crate would reach private parsers without borrowing their source files, but would need an
instrumented build of every crate's tests. Bytes behind a hash or a cipher are out of a fuzzer's reach, so the block
target computes the hash, and the store's takes a list of edits to a good disk.

A minute for each of 17 targets, 13 million inputs, found nothing. To see that a target can fail, the one for strangers
was run with the mutation `registry-seated-only`: it failed on its first seed.
