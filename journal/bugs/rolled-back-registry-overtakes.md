# A registry that went back overtook the true one

**Found by** model testers of the promises, of recovery and of the operator's tools, on real processes.

## How it showed
- The registry and one key node went back while a second was off. They served an old password and a revoked client, and went on after the third node returned and refused.
- A lone sequencer had the restored registry carry blocks, and rebooted, until height, term and epoch had passed the lost ones. The other nodes then gave up applied blocks, and `status` said SAFE.
- With two such futures, a plain `recover` took the longer chain and said "Done", or showed a loss that began too late.

## Cause
Counters served as names. Both futures had the same terms and epochs, and a higher number passed for a descendant. One node's refusal stopped nobody else.

## Fix
[Branches, objections and probation](../name-the-registrys-histories.md), at format 4. Below it the old checks remain, and `status` lists the risk.

## Cost
See there.

## Tests
`crates/registry/tests/rules/branches.rs` and `crates/node/tests/rules/branches.rs`.
