# A long read tore among many deletes, or never ended

**Found by** models, as testers of the clients. [Two](a-read-showed-what-a-write-deleted.md) [fixes](batches-stopped-a-read.md) had left these open.

**How it showed.** Among over 500 changes, a read had a secret beside the write that deleted it again. And if writes of several secrets changed over a page during each try, the read failed.

**Cause.** The last step of a read had to fit one page. Past that it either left out the deletes, or had the read start anew, to meet the same writers.

**Fix.** Deleted names need no look-up, and now fill the room that a page has for names: up to 20,000. They are never left out.
If the step does not fit, the client keeps its pages, and asks for what changed between their lowest and highest versions, as of the highest. The node takes the names from its recent changes, and the values from the secrets' kept versions.
Later writes don't change that answer, so it can take any number of pages, from any node. Where a value is no longer kept, the page has the present one and says so, and the client goes round again from there.

| Not chosen | Why |
|---|---|
| Pages of the newest changes until none is left | It ends only if the reader is faster than the writers |
| A snapshot that the node holds between requests | It pins memory for a client that may never return, and the client to a node |
| Every page as of the first one's version | A delete erases the value that such a page would need |

**What stays.** A read still fails, and never tears, if the nodes forget the changes since its start, or if in each of eight rounds over a page changes and a needed value is erased. No node has those values.

**Cost.** Catching up needs format 6. Before it, and for clients of 0.5.0, a read fails where over 20,000 of its names, or 500 KiB of them, are deleted beside a write of several. Each deleted name counts as a read.

**Tests.** `python/tests/test_last_page.py`, and `a_read_ends_although_over_a_page_of_it_is_rewritten_after_each_answer`.
