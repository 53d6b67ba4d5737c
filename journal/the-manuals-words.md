# The manual's words

**Problem.** The manual used the code's private words without defining them, mixed procedures with protocol, and had no index. A model's review found
sentences that only their author could read, such as "old disks could otherwise bring that leave back". Nothing checked links, and four led to headings that were gone.

| Choice | Taken | Not taken, and why |
|---|---|---|
| Grouping | An index in six groups | A folder for each group: error messages and tests name the pages' paths |
| The code's *confirm* | "Quorum check", compared once with Raft's read index | "Read index": it also tells a node that it is not revoked, and derives wait for it although they read nothing |
| *Order*, *anchor*, *slot*, *member* | Kept, and defined on the page or by a link to the glossary | Renaming them: the command prints these words, and a reader must be able to look them up |
| The storage page | Operators' sections first | A second page: links name its anchors |

**A wrong guess.** The runbook's "refused for want of a quorum" was first rewritten as "too few slots vote". The command's message says that the registry *would* have no quorum
without that slot, so the row now quotes it.

`python/tests/test_docs.py` checks links, anchors and the index. `test_quick_start.py` runs the tour's commands. No test can tell whether a sentence is clear or still true.
