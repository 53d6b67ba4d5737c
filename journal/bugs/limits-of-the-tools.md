# What the clients and tools still get wrong

**Found by** model testers of the clients and the operator's tools, and while fixing their finds. None of these is fixed.

| Bug | Why it is left | Expected failure |
|---|---|---|
| A watch that resumes from before a share doesn't name what the share brought | A share has no version: see [its file](share-under-a-watch.md) | `test_a_watch_that_resumes_from_before_a_share_tells_of_it` |
| A rollback further back than the nodes remember misses erased secrets. It says so, and exits with 3 | Nothing stored tells of them | `known_issue_a_rollback_without_the_recent_changes_misses_an_erased_secret` |
| Until format 4, `backup --after` continues a chain that 0.3.0 took past a change of holders | It sees only the last file. The raise ends every chain | `known_issue_until_the_raise_a_chain_that_already_spans_two_escrows_goes_on` |
| A plain secret that `rollback` or an older agent hid turns into JSON at Vault's next write | Nobody can read a hidden value, and only this release's agent marks its kind first | `test_a_secret_that_a_rollback_hid_keeps_its_kind` |
| `import` stores an unknown tool's wrapper as a secret, with a note | It looks like any JSON secret | `known_issue_an_unknown_tools_wrapper_is_imported_as_secrets` |
| Two prefixes that are rendered into one folder replace each other | It looks like a changed setting | `known_issue_two_prefixes_in_one_folder_replace_each_other` |
| `kedge login` drops a renewal that it can't save, with a warning | Handing it out would only put the end off by one term | `known_issue_login_drops_a_renewal_that_it_cannot_save` |
