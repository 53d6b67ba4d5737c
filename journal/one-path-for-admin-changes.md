# One path for every admin change

## Problem
Admin changes may need m of n signers, who sit at different machines. They sign five kinds of statement: orders for the
registry, releases, platforms, issuers and admin sets. Some must work while the registry is down, or a stopped cluster
could not be upgraded. Some make a private key that has to end up on a new machine.

## Options
None was measured; these are arguments.

1. **Several `--profile` flags on one command.** The least code, but all m keys must be on one machine, which is what a
   threshold is meant to prevent.
2. **Collect signatures in the registry.** Nothing to pass around, but it can't endorse a release or sign a `recover`
   while the registry is down, and it adds replicated state that one admin can fill.
3. **A proposal file.** Chosen. Every command builds a proposal and signs it. If that meets the threshold it is carried
   out at once; if not, it is saved for `kedge proposal sign`. One admin and many run the same code, so `kedge dev`
   exercises most of the m-of-n path.

## Details that mattered
- `proposal show` describes the signed statements themselves. A free-text summary could say one thing and do another.
- A proposal names no output path: its last signer gives `--out`. Otherwise one admin's file could write on another's disk.
- A machine's private key travels in the proposal. Keeping it back would need a third step, by the proposer, for every node.
- The first design of `admin set` needed two rounds: signatures on the new set, then on the order that contains those
  signatures. The registry now takes that order with one signature, since the set inside carries the threshold.
- A mistyped id in `node revoke` would ban a platform that does not exist, and report success. The registry never refuses
  a revocation, so the command checks the id first.

## What a threshold does not protect
Each admin's profile holds the registry's root, because `recover` needs it, and one file signs clients' certificates.
Splitting the root into shares would close the first gap. It was not built.
