# Five small oversights in the clients

**Found by** a model tester of the clients, as leads.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `publish --follow` let a keeper's renewable certificate end | It used the certificate only when there was news | It keeps a client running, which renews | `a_keeper_that_has_no_news_renews_its_certificate` |
| `transit/keys/NAME/soft-delete` made a key, and said 200 | A key's name may have slashes | That action is refused, like Vault's others | `the_agent_makes_no_key_for_a_refused_encryption` |
| Labels that were written during a destroy dropped the mark of a plain secret | The agent read the mark, and wrote with no condition | It writes on condition, but for its last try | `test_labels_that_are_written_during_a_destroy_leave_a_secret_plain` |
| Python's login failed after a `chdir` | The executable's path was relative | It is made absolute | `test_a_login_finds_its_executable_after_a_change_of_folder` |
| A name of over 16 KiB gave Python `OutcomeUnknown` | A server hangs up on such a head | It is `Invalid`, and not sent | `test_a_name_that_is_too_long_to_send_is_invalid` |

**Cost.** A keeper with such a certificate holds a lease.

**The fix of the labels' race made writes of settings queue in an outage,** for up to 35 s, as a model tester showed. They read nothing, so they could not share the outage's error.
They now take no turn. `writes_of_a_secrets_settings_do_not_wait_for_each_other` shows it.
