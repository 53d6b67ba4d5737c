# The independent check excused too much, and once failed by chance

**Found by** a model tester of the project's own records, and by the project's tests on a loaded machine.

## The failure
**How it showed.** "The calm cluster refused a read": five 503s in the last read-back, at a load of about 100 on 32 cores.

**Cause.** The cluster was not calm. Three Python proxies carry all of its links, and a node takes a short silence of most replicas for a cut, and
[sends plain clients elsewhere](../a-cut-or-an-election.md) at once. With 24 nodes and 8 busy loops on 8 cores, 1 of 14 read-backs had such a 503, and without the loops none of 36.
With the proxies stopped for 0.1 s, 8 of 8 had, and without that none of 8. The first guess, a silent sequencer, was wrong: reads need none. The failed run kept no messages.

**Fix.** Each proxy measures its own stalls. One refusal or silence fails the run, unless it is the 503 of a node that is cut off, and a proxy stood still for 45 ms within the last 0.5 s.
Only that read is asked again. It counts as late, and gives exit 2. Two earlier fixes asked for no proof of a stall, and model readers found both too loose: 15 s for each read, and then 15 repeats in all.
That run was also killed after 540 s, and had taken 501. It now has 1,200.

## The excuses
| It was | Now |
|---|---|
| A second rollback could call a restored secret lost, if the command said that the nodes had forgotten | Only for an earlier release's command. Most nodes run throughout, so one must remember |
| A revoked node's samples did not span the moment at which held bytes arrive | They do. It may gain no block that the others lacked 10 s after the revocation, and count no more answers than there were requests on their way between its cut and that order. In 8 runs it gained 0 to 2 blocks, and no answer |
| With every node rolled back, derives with `Kedge-Time` had 8 s more | They must stop with the rest |
| An upgrade waited for `/readyz`, which hid a false `SAFE` | It still does, as the guide says. But a replica of this release must be ready as soon as `status` says `SAFE` |
| The short run left the rollback out | It is back |

An upgrade from 0.3.0 had never been checked so, and the check took its apps for ones that keep two versions. It now goes by the format that the upgrade began with.

The one late answer of [the first runs](../an-independent-check.md) did not come again, so its cause is still by reading: a confirm from before the revocation, held back.

**Cost.** About 20 s in the short run.

**Test.** `test_a_revoked_node_ends_only_what_the_network_had_held`, and the one after it, in `testing/independent/tests/test_check.py`.
