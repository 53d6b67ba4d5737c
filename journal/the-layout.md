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
- **The lab and the simulator still have a checker each.** The lab searches for a linearization of what clients saw. The simulator knows the true log, and compares against it.
