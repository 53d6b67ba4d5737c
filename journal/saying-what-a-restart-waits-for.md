# Saying what a restart would wait for

Without witnesses, a restart of the replicas can wait for members that are off. `status` said so only once some were silent, which is too late to add witnesses calmly.

| Option | Verdict |
|---|---|
| A finding for each cluster without witnesses | It would stand for ever above the findings that need action |
| A fixed sentence | False for a young cluster, which does without half of its minimum |
| Ask the rule about each set of members | Too many sets |
| Ask it about the worst set of each size | Chosen, as a line of the summary, which changes no exit code |

The worst members to miss are those that have known the lowest minimum. `Call::spare` puts them first, and halves its way through the rule's own verdicts. The test restarts the replicas with that many off, and with one more.
The number is for a cold start. A gap can do without more, so the line says "can wait". Format 7 has no field for it, and gets the sentence without a number.

The install guide now adds witnesses right after the key nodes, since they cover no earlier snapshot. Its function read a witness's id at once after the start, when the file might not exist yet. The guide's test had its own function, which waited, and so hid that. The guide's now waits too.
