# A restart forgot a lost value, and let its last holder go

**Found by** a model tester of the store.

**How it showed.** Two nodes of a large store lacked a value, and its last holder's removal rightly waited. They restarted, the removal ended by itself, and seconds later they found the value lost again.

**Cause.** That a value is missing was known only in memory. A start checks a sample of the values, so its first acks said that it had them all.

**Fix.** A write-off starts a checkpoint, which saves the values as missing. The node counts as whole only once that is on disk.

**Cost,** not measured: writes pause for one checkpoint longer after such damage, and again at each restart while it lasts. Damage that nobody has found yet is still unknown.

**Test.** The store's `damage::a_value_that_is_written_off_is_still_missed_after_a_restart`.
