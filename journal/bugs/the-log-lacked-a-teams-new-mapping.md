# The admin log lacked a team's new mapping

**Found by** a model tester that played a platform team on 0.7.0.

**How it showed.** With 1,500 mappings, each team's order left the same record, and the right that it gave was in none.

**Cause.** The record had the CA's whole list, cut at 64 KiB with no mark, and a new mapping goes last. An issuer's keys and keeper came after the list too.

**Fix.** From format 8, a list of over 4 KiB is described by what was added, moved and removed, after the keys and the keeper. A cut says how much is missing.

**Still so.** An order that itself adds some 800 mappings is cut, since every replica holds the newest records in its state. A plan and `proposal show` still print the whole list, which is what the admins sign.

**Cost.** Two look-ups for each mapping when an order is planned.

**Test.** `the_log_has_what_an_order_changed_in_a_long_list`.
