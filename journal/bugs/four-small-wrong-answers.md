# Four small wrong answers

Testers had listed these four. Two are fixed, and two were true answers that the manual did not explain.

## A leaver that returned with an empty disk had a false gap
[The export](what-an-export-missed-at-stewards.md) read a member's trail from that member alone. Now, if a steward keeps a copy and the member's own files lack the end of a boot, the copies are read with them. A member that no steward knows costs nothing more; one that hands its trail on is read twice.

My first rule went by the registry's heads of earlier boots alone. A tester stopped a leaver while the replicas were paused, so its last reads had no head, and were left out in 5 of 6 runs. And while a returned node booted, its old boot was still the newest, which gave a false gap in 4 of 12. Now any head that is not reached counts, and so does an earlier boot that is still open.

I first wanted to call the member silent while a steward does not answer, as for a node that has left. But then any node that is down would hold up the export of a sound member's new records. So the gap is reported, and each later run asks for it again.

## A read-only `import` said that all was saved
With two witnesses down, a command that finds nothing to do [ends with a write that must fail](what-a-tester-found-in-witnesses.md), whose refusal waits for them. A role's refusal comes from the node alone, and passed for that.

| Option | Verdict |
|---|---|
| Leave it: a client that may not write was not the earlier run | A role may write some of a file's names, and not the one that is tried |
| Fail on any such refusal | It breaks 0.6.0's jobs that compare with a read-only role, in clusters that have no witnesses |
| **Fail only if the cluster has witnesses** | Chosen. A node's status now says so, and the error names `--dry-run` |

A restore now tries one of its own names, so that a role which is narrower than its prefix still works. A 429 comes from the node alone too, as a reviewer saw, and now gives an unknown outcome.
An `import` by a role that may write only some of the file's names can store all that differs and still exit with 7.

## `BatchGetSecretValue` audited allowed names as forbidden
The agent sends [one joint read beside the histories](../guesses-in-the-agent.md). One forbidden name fails it, and the trail has each name of a forbidden read. The allowed names' second read follows, with its own records. So each record is true of a request that was made.
Reading each name alone would give up the promise that no part of a joint write shows. Recording only the forbidden names would hide what a client had asked for. So the manual says it.

## A team's new mapping made another team's member name their app
That happens to a person whose token lists groups of both teams. The login is refused with that advice, and no right changes. A plan can't know which groups a token will list, nor even whether a claim is a list. It could warn at every new mapping, which would be noise for each Kubernetes issuer. So the manual says it.
