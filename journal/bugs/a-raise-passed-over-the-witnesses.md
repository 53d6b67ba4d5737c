# A raise passed over the witnesses

I found this by reading, when [a note gained a field of format 8](format-7-changed-after-its-release.md). `format raise` checks replicas, key nodes and authorities, but witnesses came with the newest format, so nothing checked them. Two that still ran 0.7.0 would have dropped every such note, and all writes would have stopped after an order that can't be undone.

| Option | Verdict |
|---|---|
| Keep notes at format 7 for ever | No later fix could change one |
| A witness names its format in each answer | A replica of 0.7.0 could read none |
| Replicas always ask | An old witness would log an unreadable message twice a second, throughout a roll |
| Ask while the raise waits | My first fix. The rule test passed, but the real command waited a minute and exited with 6: once it has sent an order twice, it trusts no refusal that goes by one replica's view |
| **Ask once all other servers read the format, and always from format 8** | Chosen |

A witness of 0.7.0 can't read the question, and so stays silent. The raise is refused, and names it. An answer counts for 2 s, since a witness can get its old release back. From format 8 an old witness can't be named by `witness set` either.

All three must run for a raise. One that is upgraded last logs those questions as unreadable, so the manual has them go first.

**Tests.** `the_format_rises_only_once_every_witness_reads_it` and `no_witness_is_named_that_cannot_read_the_format` in the registry's rules, and `upgrade::so_does_one_with_witnesses` on the real 0.7.0.
