# Older nodes name no app

**Found by** model testers of the clients, after [the fix for watches](watch-went-on-in-another-app.md) had begun to ask such nodes for their status.

| At nodes of | How it showed | Cause | Fix |
|---|---|---|---|
| 0.1.0, 0.2.0 | Every Python watch raised `KeyError` | Their status has no `app` | It may be missing |
| 0.1.0, 0.2.0 | With another app's certificate, a folder kept the old password, and a watch crossed over | The same | The client goes by its certificate's `kedge://` URI |
| 0.3.0 | A new mapping ended Python's watch with `Forbidden` | It asked on a pooled connection of the former app | It asks the stream's server, on a new connection |
| Before 0.4.0 | An agent's caches kept the former app's keys and secrets | Only a newer node's hint emptied them | An agent with a cache asks every 5 s |

The certificate comes last, since a mapping can give even a `kedge://` URI to another app.

**Asking alone was not enough,** as the next model tester showed. A wrong certificate that came and went between two requests left its app's keys in the caches. And at 0.2.0 a refused
certificate counted as the change, so the true one later did not. Now the caches are also emptied whenever an older node answers under another credential than the last answer's.
A watch, and so a folder, had that second fault too, and now goes by the certificate of its own connection: `a_watch_at_older_nodes_is_not_of_the_app_of_a_refused_certificate`.

**Cost.** An agent with a cache sends a status request every 5 s. At older nodes each renewal empties its caches, and a mapping that is undone within 5 s can go unnoticed.

**Open: a client of your own CA, at nodes before 0.3.0.** Neither its certificate nor any answer names its app. An agent follows a new certificate all the same, but not a new mapping, and a watch neither. A derived key would tell two apps apart, but a role may forbid
derives, and a key can't be compared with the name that a newer node gives. Ending the watch at each new connection would end it at every fail-over. Neither was built.

**Tests.** `a_new_agent_follows_its_certificate_into_another_app_at_older_nodes`, `a_certificate_that_comes_and_goes_at_older_nodes_leaves_nothing_in_the_caches` and `known_issue_before_0_3_0_nothing_names_the_app_of_your_own_cas_client` in `crates/kedge/tests/upgrade.rs`.
`test_a_watch_works_at_a_server_that_names_no_app_at_all`, `test_a_watch_asks_for_its_app_on_no_connection_of_the_former_apps` and `test_it_takes_up_a_replaced_file_but_no_broken_one`.

**Since then,** release 0.5.0 has deleted this workaround and its tests, as its clients need nodes of 0.4.0 or later.
