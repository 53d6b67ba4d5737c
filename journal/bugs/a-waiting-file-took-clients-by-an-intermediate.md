# A waiting file took clients by an intermediate CA

**Found by** a model tester that tried [the fix of teams' files](a-teams-file-changed-anothers-clients.md).

**How it showed.** The shop's proposal mapped billing's namespace on an intermediate CA. Billing was created while it waited. It passed, and billing's client read the shop's secret as its own.

**Cause.** An order's basis had the apps that it takes from an `{app}` mapping of the same CA only. But an intermediate's list decides before its root's.

**Fix.** From format 8 the basis also has those of each CA that this one shadows, even if this one is new.

**Cost.** Planning such an order looks through every CA's mappings. Signatures are checked only for a CA from which an existing app would be taken.

**Test.** `nor_does_a_proposal_for_an_intermediate_take_them_from_its_root`.
