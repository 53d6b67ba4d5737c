# Leads on revocations and the audit trail

| Lead | What came of it |
|---|---|
| Under heavy load, a thawed sequencer sent a revoked node data after 20 s | Shown on purpose, at 19.5 s, by also cutting the frozen sequencer off from the other nodes. The revoked node's disk had the write that was stranded in the sequencer at the revocation, and no later one. That is [what stays](a-write-sent-again.md) when the next term's blocks don't arrive, and a network could deliver it as late. That load had the same effect is inferred, since those logs are gone. Stopping by the sequencer's own clock would bind no hostile host, so it was not built |
| `Query::Changed` checks its span and the format before the caller's right | No bug. Those refusals depend on no secret and are no denials, and malformed requests are only counted. A well-formed one without the right has its record, which `every_kind_of_frame_is_recorded_by_name_when_it_is_denied` checks |
| While a node is silent, `audit export` does not look for unrecorded writes | No bug. That node may have the records, the run exits with 5, and the first run with no silent node looks |
| A dropped node whose issuer is revoked stays silent | [Mended](bugs/a-killed-nodes-trail-passed-for-whole.md), with no test of its own |
| Only the command checks that a CA gains no revoked key | Shown, and [mended](bugs/a-bundle-raced-a-revocation.md) |
| A plan does not say that a first share hides the reader's own secrets under `@OWNER/` | Mended, with `only_a_first_share_says_that_it_hides_the_readers_own_secrets` |
| Signing one of two waiting `ca add-issuer` proposals with one URL ends the other | [Mended](bugs/one-issuers-proposal-ended-anothers.md) in 0.7.0 |
| A planned stop drops the records that its disk does not take | Open. On paper, waiting for good only turns the stop into a kill, and handing them to a peer needs a new way to store and export another node's trail. The registry has their head, so the gap is named |
| A boot that dies before its first seal leaves no trace | [Mended](bugs/a-short-boot-left-no-trace.md) in 0.7.0 |
