# The journal

One file for each design decision and each bug: the problem, the options with their numbers, and the wrong guesses.

## Today's design
| To understand | Read |
|---|---|
| Why a node's disk is only a cache | [Anchor the data in the registry](anchor-the-data-in-the-registry.md), [the storage engine](storage-engine.md) |
| How the registry survives its hosts | [Restarts from untrusted disks](restart-the-registry-from-untrusted-disks.md), [names for its histories](name-the-registrys-histories.md), [time](time-that-hosts-control.md) |
| What a rollback can and can't do | [The guarantee](the-guarantee.md), [foundings](foundings.md), [witnesses](an-outside-witness.md) |
| Revocation | [Without trusting a node's clock](revoke-without-trusting-a-clock.md), [custody](custody.md) |
| A write | [In one round trip](writes-in-one-round-trip.md), [two ways for a block](two-ways-for-a-block.md), [reads wait for marks](reads-wait-for-marks.md) |
| A crowd of clients | [Datagrams](datagrams.md), [their opening](opening-in-datagrams.md), [servers set the pace](servers-set-the-pace.md), [a region goes](a-region-goes.md) |
| What is slow, and what is open | [Where the time goes](where-the-time-goes.md), [mending 0.7.0](mending-0.7.0.md) |

## By area
| | |
|---|---|
| The core | [Design and formats](index/design.md), [the registry](index/registry.md), [recovery](index/recovery.md), [writes](index/writes.md), [storage](index/storage.md) |
| Requests | [Clients and overload](index/clients.md), [a request's cost](index/cost.md), [the agent](index/agent.md) |
| Features | [Secrets and keys](index/secrets.md), [identity and rights](index/rights.md), [the audit trail](index/audit.md), [backups and imports](index/backups.md) |
| The work | [Using and running it](index/operating.md), [testing](index/testing.md), [measuring](index/measuring.md) |

Each entry has the release that first had it, and a status. It is *current* while its choice or fix stands, *replaced* once a later entry's does, and *rejected* if it never landed.
Areas and statuses are model-labelled, mostly from titles, and an entry that is replaced only in part counts as current.

A new entry gets a row in `entries.tsv`. Then run `journal/index.py`.

## From the manual
`evidence/` has what left the manual at 0.7.0: past runs, the test rigs in full, and each protocol's finer rules. Each area's index lists its own.

## Bugs
They are in `bugs/`, and each area's index lists its own.
