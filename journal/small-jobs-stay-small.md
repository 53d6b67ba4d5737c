# Small jobs stay small

**The problem.** Timing each feature beside little and much data showed three jobs that grew with all that lay beside them. [The manual](evidence/performance.md#small-jobs-beside-much-data) has each one's gain. They share no code.

## A rollback's plan
It read every history under the prefix, 10 s among 300,000, and then went by the changes that the nodes remember. Now it asks for those changes first, and reads only their histories. If the nodes have forgotten some, it reads all, as before.

| Cost | Why it was accepted |
|---|---|
| Past 1,000 names, the secrets that are as they were are not counted | A count is a listing |
| [The check of the nodes' claim](bugs/rollback-trusted-a-lowered-floor.md) against the histories covers only those that are read | It was for a time that had been set back, and the nodes now [refuse such a period themselves](bugs/rollback-across-a-correction.md) |

## A signature through Vault's or AWS's protocol
The agent described the key to learn its kind, and the node computed every version's public key for that. A new query gives the state alone.

| Option | Why not |
|---|---|
| Cache the kind in the agent | A name can be destroyed, and made again as another kind |
| Send the kind with the signature | The hash and the padding depend on it, so it is needed first |

So Vault's signature still takes two round trips. AWS's verifications and RSA decryptions still describe the key, since they try each version.

## An export with `--since`
Each node sent its whole trail, and the command dropped the old records. Those are not in the order of their times: threads' logs are sealed in turn, a block's records can be made at a later boot, and cluster time can be set back.

| Option | Result |
|---|---|
| Go by the files' dates | The host sets them, and could hide a record |
| Search by each batch's own records | A host that stalls the sealing thread gets a recent record before an old batch |
| An index in the node's memory | Earlier boots' chains have none |
| A time in the batch's header | Changes the bytes by which readers find a batch after damage |
| **End each batch's plaintext with the latest time of its chain so far** | It only rises, so a node finds the place by halving. The last old batch proves to the reader that all before it are old, so the node's search needs no trust |

The batch also names the highest version so far. Otherwise the writes that were left out would look like a gap. A kept file's runs carry both, and a node reads each such file once in a boot to learn them.

**Cost.** About 12 bytes a batch. With `--since`, old damage is no longer reported, nor are old records that a node removed to make room. A trail of 10 million writes used to make such an export exit with 1.
