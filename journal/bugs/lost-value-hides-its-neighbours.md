# A lost value failed every read by prefix around it

**Found by** a model tester of the store, by reading.

**How it showed.** With one value on no disk, `POST /v1/read` of its prefix got 503, and did not say which secret was the cause.

**Cause.** A page was read whole, or not at all.

**Fix.** A page ends before such a value. The page that begins with it fails and names it, so its owner can write it again, or read on with `after`. A history already left such values out.

**What is left, and why.** A caller that wants the whole prefix, such as a rendered folder, still fails until that secret is written or deleted. An answer can't say "there, but unreadable" to the clients that exist.
They would take a name that is left out for deleted, and remove its file.

**Cost.** None otherwise.

**Test.** `lost_values::a_read_by_prefix_names_a_lost_value_and_gives_those_around_it`.
