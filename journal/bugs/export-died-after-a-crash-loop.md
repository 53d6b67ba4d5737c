# After 2,000 boots of a node, no export with a cursor got its trail

**Found by** a model tester of the operator's tools, with a crash loop of 23 minutes.

**How it showed.** Each export hung for 60 s on that node, and exited with 5.

**Cause.** The request names every chain that the cursor knows, and a node drops an admin's message of over 128 KiB.

**Fix.** It names the 1,024 longest. The node sends the others again, and the reader passes over what it has.

**Cost.** Such a node sends its short chains at each export, and damage in one of them is told each time.

**Test.** `a_request_is_short_after_any_number_of_boots_and_no_record_comes_twice`.
