# A listing of a share gave a `next` that no request could send

**Found by** a model tester of the clients, by reading.

**How it showed.** An owner has over 16,384 names that are too long with `@OWNER/` before them. A page ended at one of them, and
the next request got 400, so the names behind them could not be listed or read by prefix.

**Cause.** A page that has passed so many hidden names ends at the last, whatever its length.

**Fix.** It ends at the greatest text of 512 bytes below that name. The scan steps over all names with the same stem at once, so
the next page always gets further. Merely cutting the name would repeat names where the cut falls inside a character.

**Cost.** A descent of the index for each such stem.

**Test.** `a_page_that_ends_among_names_too_long_for_their_share_can_be_followed` in `crates/front/tests/rules/truth.rs`.
