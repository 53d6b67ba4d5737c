# The layout

## Problem
Four crates that only test Kedge sat beside those that ship, and eight pages of evidence beside the manual. Tests reached each other's fixtures through
eight `#[path]` includes, and the store shipped a disk made of memory. Nearly 300 timers lived where they were used, and nothing checked how they must relate.

## What moved
| | |
|---|---|
| `testing/` | The lab, simulator, models, fuzzers, mutations, workloads and witness, and a test kit for the doubles |
| `node/src/{serve,write,join}` | A node's files, by request |
| `crates/import` | The importers' parsers. The command is a binary, so the fuzzer could reach them only by including their source |
| `core/src/timing.rs` | The twenty timers that relate across modules, with the relations as assertions at compile time |

The table of mutations in the manual repeated their files, and conflicted with every change that added one. It is gone.

## What did not
- **`core` stays one crate.** Splitting it into cryptography and protocol looked tidy, but ids, keys and attestations are all hashed and signed through the frozen encoding, which depends on
  formats, which name a nonce. The lower crate would have held half of the types, and every file's imports would have changed for no boundary that anything enforces.
- **`python/` stays at the top.** The manual tells users to install from there.
- **Most timers stay where they are used.** One file of 300 numbers would part each from its reason.
- **Format 1 still runs.** Requiring format 2 would remove about 75 branches. But a cluster that 0.1.0 stored must open whole, and it opens at format 1, so that needs a migration without a quorum of admins.
- **Four places replace a file atomically.** One is `files::replace`. The store goes through its `Disk`, the replica's log looks at the old file between the sync and the rename
  and keeps the handle, and the audit trail streams. They share two lines.
- **A snapshot of the registry is `State` itself.** Stored types of their own would double every field. `compatibility.rs` holds the bytes still instead.

## Circles
Fourteen of the seventeen crates had files that imported each other in a circle; the node's largest had 33 files. Nothing checked, and re-exports through `lib.rs` hid most of them.

| A rule for the check | Result |
|---|---|
| Count `use` lines between files | Every parent that re-exports a child is in a circle with it, and `use crate::Thing` hides the real ones |
| Follow each name to the file that defines it | Real, but forbids spreading one type's methods over files, as `Node`, `State` and `Policy` do, unless every field's type moves out |
| The same, and a file that adds methods may name what it continues (kept) | Moving shared items down broke all the rest |

The check sees names, not method calls. So a file of methods can still call back into its parent unseen, as a proposal's last step does when it proposes again.
Nearly every circle was a type or constant that lived with its first user: `Config`, `Ticket`, the leader's `Context`, a job's input. Three needed a change of ownership:
the node holds the lookout itself, links ask for the set of known peers and not the table of links, and what finishes a proposal lies below it and not in each command.
The lab, the simulator and the fuzzers had circles too, and are held to the same rule.

## One checker
The lab's search for a linearization is `testing/history`, and the simulator runs it too. The hope was to delete the simulator's own, but that knows the true log: it orders
answers across secrets, ties a lifetime to its version, and goes on after an agreed loss. Only `p2_deleted_stays_deleted` was dead. What the simulator gains is a judge that does not trust the log.
To the shared checker a lifetime is a delete of unknown outcome. Its one false alarm, in about 500 seeds, was a write of unknown outcome whose condition named a version
that no client had seen, since the workload reads the log. After that was mended, 3,000 seeds passed.

## The test script
A cold run took 941 s on 32 cores: 292 s for Rust's tests, 80 s for Python's and 354 s for the witness, one after the other. The witness and Python's tests mostly wait, so with 16 cores or more
they now run beside the lints and the old releases' builds, and the witness beside Rust's tests too. Python's end first, since they pick free ports and bind them later.
Three of the lab's tests repeated their whole fault until it had the wanted effect. Each now causes it once.
