# Small ways in which clients stuck

**Found by** a model tester of the clients, in part by reading.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A tool put the first PEM file back, and a running agent was locked out | Any changed file was taken up | An earlier issue of the present certificate is passed over | `a_running_client_keeps_its_renewal_when_the_first_certificate_is_put_back` |
| A Rust watch that was polled only briefly never got to another node | Each dropped call dropped its restart | The watch keeps the restart | `a_watch_that_is_polled_only_briefly_gets_to_another_node` |
| What a killed render left could fill a small volume for good | It was removed only after a render | It goes before, too | `what_a_killed_render_left_goes_before_the_next_needs_its_room` |
| Python's `Client.login` raised `IndexError` with no node to ask | It took the first of none | It raises `Unavailable` | `test_a_login_that_finds_no_node_is_unavailable` |
| `delete_version_after: "never"` got 204 | Any text without a digit passed for zero | Only a zero does | `python/tests/test_vault.py` |

**Cost.** None.
