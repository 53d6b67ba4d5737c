# `audit find` showed each repeat of a write

Found by a model, as a tester of 0.5.0. A put that was repeated under its `Idempotency-Key` showed as several puts.

`find` merged a write's copies into the record of the node that took it, and assumed one such record. Each repeat makes another.
Now one record stands for each version: the earliest that is no copy. Writes with no version are each shown. It costs nothing.

The test is `export::find_shows_a_repeated_write_once`.
