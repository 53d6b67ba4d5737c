# A recovery kept the wrong orders

**Found by** model testers of recovery and of access, on real processes.

## How it showed
- On a registry that had gone back or lost its state, a former admin destroyed an app, or restored a revoked client or CA. The present admin's `recover` kept that.
- A revocation made on such a registry was dropped, since its cluster time was older than another client's restoration.
- A revocation that a node had seen, but not saved for want of an anchor, was lost with the registry.
- A recovery kept a root that the restored registry had made, and dropped its client CA.

## Cause
A restarted registry had full authority before any key node had checked it. Its view was then merged into the adopted one by time, whoever had signed.

## Fix
At format 4 a new group is on [probation](../name-the-registrys-histories.md). It makes no root, and defers all orders but those that a stopped cluster needs. It notes revocations and restorations
with their signers, and a recovery repeats those that the adopted admins would accept. From any other view it takes only revocations. A fenced node shows its unsaved view too, marked as such.

Signers are unknown for words that a registry took while its own state was of an older format. Then a revocation counts, and a restoration only if the admins are the same.

## What was weighed
Dropping every revocation of a history with other admins. That loses real revocations whenever one admin has been added since, and a kept one can be restored. So they are dropped only if the two sets have no key in common.

## Cost
After a cold start most orders wait for a majority of key nodes.

## Tests
In `crates/registry/tests/rules/branches.rs`: `a_former_admins_orders_do_not_outlast_a_recovery` and the two after it.
