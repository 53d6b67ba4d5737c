# Derives before the data

## Problem
A joiner has the secret long before it has the data, and a derive needs only the secret. It could serve derives meanwhile.
That takes a new state in the roster, in the library's choice of node, in `/readyz` and in `status`.

## What it would gain
Measured on separate machines ([scale](../docs/evidence/scale.md)), without building it:

| | 50,000 secrets | 5 million |
|---|---|---|
| 140 joiners hold the secret | 2.2 s | 2.4 s |
| They serve | 3.9 s | 80 s |
| Derive p99 at the old nodes, before and during the join | 3.4–3.6 and 3.5–4.3 ms | 20 and 24 ms |

So derive capacity would come up to 78 s sooner. But none is lacking: with every rate tripled, the 60 old nodes answered
everything on time, and the median one used 0.4 cores.

## Choice
Not built. Worse, a client whose first node serves only derives would need a second for its first read, just when the fleet
starts cold. Look again if a cluster's derives ever take most of its cores.
