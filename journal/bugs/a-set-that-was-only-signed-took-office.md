# Admins whose set was only signed could take office

**Found by** a model, as a tester of [receipts](a-line-travelled-without-its-receipt.md).

**How it showed.** An `admin set` had all its signatures, and was never carried out. Its threshold could run `recover`, which put it in office, or certify a key node, which then got the master secret.

**Cause.** A *line* of sets was valid by the former admins' signatures alone. Three earlier fixes each asked for a receipt at one more door: revocations, the audit trail, a replica's folder. Every other reader of a line still took it.

| Option | Verdict |
|---|---|
| Call it a limit: these heirs look like true ones whom every server has forgotten | False. True ones can have the registry's word |
| Ask for the receipt in `recover` too | It leaves certificates and releases. And a node's note of its keys also puts heirs in office, so such a release could bring its own signers in |
| Let `proposal withdraw` end the set | It does nothing for one that is merely abandoned |
| **The receipt is one of the set's signatures, and a line without it is no line** | Chosen. `TrustRoot::admins_after` is where replicas, nodes, authorities and commands all check a line. A release's file already works so |

That option was rejected before, for three reasons, and none held. Orders are hashed without the receipt, since the registry adds it only to the view. Lines compare equal, since all come from a view, and the signature is deterministic. And a recovery now puts in office only lines that have theirs.

The log has no key to sign with. So the replica that takes the order signs ahead, and the signature leaves the sealed log only in the view that the order makes.

A set says itself that it needs a receipt, since papers are checked with no view at hand. That leaves sets that were signed before the raise. So from format 7 the policy obeys no unknown set without that flag. That also gives up true heirs of format 6, if their predecessors raise the format on disks that have forgotten them. Those could do the same by an `admin set` there, and the way out is that for [rival admins](../../docs/operate/recovery.md#rival-admins).

**Cost.** Format 7, and 96 bytes for each set in each paper. A new admin whom no line has reached can't `recover` a cluster whose every server has forgotten her. Before, she could have pieced one together from the proposal, though no command did that. The receipts that travel beside a line stay for the sets of format 6.

**What stays.** Any admin in office who has the signed proposal can still carry it out, until it lapses. Whoever has kept the first root can forge a receipt for a set that was signed.

**Changed checks.** The simulator's heirs looked after the cluster even if their order was never taken, and the oracle demanded that they be obeyed. Now it demands that they are not, and its excuse for a refused heir without a receipt is gone. Heirs get their receipt once a view has had them in office.
The tests of the earlier fixes run at format 6 too, or only there, since this rule would mask theirs. One no longer has forgotten heirs outlast a raise.

**Tests.** `admins_whose_set_was_only_signed_take_no_office_by_a_recovery` and the two after it, in the registry's `receipts.rs`.
