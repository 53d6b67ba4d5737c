# What the clients and tools still get wrong

**Found by** model testers of the clients and the operator's tools, and while fixing their finds. None of these is fixed.

| Bug | Why it is left | Expected failure |
|---|---|---|
| A rollback further back than the nodes remember misses erased secrets. It says so, and exits with 3 | Nothing stored tells of them | `known_issue_a_rollback_without_the_recent_changes_misses_an_erased_secret` |
| `import` stores a wrapper that has the shape of ordinary secrets, with a note | [No rule can tell them apart](import-of-unknown-wrappers.md) | `known_issue_a_wrapper_that_looks_like_a_json_secret_is_imported_as_one` |
