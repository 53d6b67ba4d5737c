# A body without a length paid for the limit

**Found by** a model that tested Vault's port in 0.7.0. Eight encryptions of four bytes in chunks got 429 at an idle node.

**Cause.** Such a body was charged as if it were the largest, four times over.

**Fix.** It pays as it grows, by doubling. The client port had the same mistake, and its reads, derives and uses of keys now do the same. Its writes still pay for the limit at once, since their memory can outlast the request.

**Cost.** On Vault's port a large body in chunks takes a confirm for each doubling past 64 KiB.

**Tests.** `a_body_without_a_length_pays_for_what_has_come`, and the same for a read on the client port.
