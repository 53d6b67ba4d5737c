# A revoked client's read timed out, and did not say that it was revoked

**Symptom.** In every recorded cluster, a revoked client's `get` exited with 5 and "no node answered in time". Its `derive` said "revoked", as did 0.4.0's `get` at the same nodes.

**Cause.** In a cluster that began before format 5, a read waits for the first whole lease, which names the format. A refused lease failed the waiting calls only if the client
had no good lease, and the beacon's answer counts as one. So the read waited for a lease that could never come. New clusters' clients know the format from the trust root, so no other test saw it.

**Fix.** A refused lease fails each call that can't go under the present one, by the same test that holds it back.
