# A body of 2 MiB became a gigabyte

**Found by** two models that tested 0.7.0, one with a batch and one with a single field.

**How it showed.** One transit batch of empty items held a node's client thread for 0.7 s, and took 1.1 GB. One field of nested objects took 260 MiB. The sender needed a token and no right, and the app was charged 8 MiB.

**Cause.** Memory was charged by a body's bytes, but three bytes of JSON become an item with a map, an error and a line of the answer. The limit of 1,000 counted only well-formed items. And each field was parsed into a tree before its type was checked.

**Fix.** One pass counts a body's fields and items before anything is built, for Vault's and AWS's protocols alike. The limit is what the largest value can have, 32,832. The port charges 512 bytes for each. A batch's limit counts every item, and a field that should be flat is refused by its first byte.

| Option | Why not |
|---|---|
| Stop a batch's parser at 1,001 items | It leaves the nested field, and a body of 200,000 fields |
| Count every comma and bracket, also in texts | It is quicker, but a secret of 64 KiB of commas must pass |
| Parse on another thread | The gigabyte stays |

**Cost.** Two passes over a body. A batch of 1,000 items with three fields is charged 2 MB more, so an app can have about 25 of those waiting on one thread. A second model saw 40% refusals with 48 such callers, which 0.7.0 served by going past its 64 MiB. I kept the charge, which by the sizes of the types is about what such a batch holds.

**Tests.** `a_body_of_many_small_elements_is_refused_before_they_are_built`, and the fuzzer `test_odd_requests.py`. Its first form drew odd values at random, and passed on 0.7.0 in spite of this bug and the crash on a `ttl`. It now also puts each number, time and large value into each field, and finds both.
