# A watch went on in another app

**Found by** a model tester of the clients.

**How it showed.** A running agent's certificate was replaced by another app's, or the admins moved its issuer's mapping. Reads
gave the new app's secrets. Its folder kept the old app's, and it stayed ready. A library's or Python's watch went on with no
error, so its copy kept the old password.

**Cause.** Versions are positions in the one log, so the old version was good in the new app. A watch names no app.

**Fix.** A watch asks the node for its app at each start, and ends with `TooOld` if that has changed. The agent starts its watch
before its first read, so no change of app falls between the two.

**Not taken.** Comparing certificates' URIs, which a new mapping leaves the same. Naming the app in the watch's reply, which older
clients could not read.

**Cost.** One status request at each start of a watch, except for a Rust client with a fixed certificate of Kedge's own. A plain
HTTP client that changes its app must list again by itself.

**Test.** `a_folder_follows_a_certificate_into_another_app_and_a_subfolders_file_comes_back` in `crates/kedge/tests/truth.rs`, and
`test_a_watch_does_not_go_on_in_another_app`.

**The first fix asked the wrong node,** as a model tester showed. The status request went to the client's home, which needs no confirm and may be cut off
with its old mappings, while the watch went on abroad in the new app. For an app that was new, that node's 403 ended a good watch. Now the connection that
serves a watch names its app: over HTTP in `Kedge-App`, and to the library in a hint ahead of a stream's first reply, which only clients of this release ask for.
`test_a_watch_goes_by_the_app_of_the_server_that_streams_it` and
`a_watch_is_told_its_app_by_the_node_that_serves_it` show it.

**That fix forgot older nodes,** as the next model tester showed. They name no app, so a new client's watch crossed over again during an upgrade. For them the
status request is back, with its weakness in a cut. It had [faults of its own](older-nodes-name-no-app.md).
`a_new_agent_follows_its_certificate_into_another_app_at_older_nodes` and `test_a_watch_asks_for_its_app_if_its_server_names_none` show it.

**The agent's caches had the same fault,** as that tester showed: they gave the former app's key beside a batch's from the new one. The library now counts each
answer that is for another app than the last, leases included, and the caches' keys begin with that count. `an_agents_caches_and_watches_follow_its_certificate_into_another_app` shows it.

**What no node can do** is end the watch of a plain client that ignores the header. Its request is byte for byte that of a rightful watcher of the new app, and gets
every change of that app after its version, as promised. An app in the event's `id` would break programs that read that as a number, as the manual tells them to.

**After a new mapping, a Rust watch often ended with `Forbidden`,** since it resumed on a spare connection that still stood for the former app. It now waits out that refusal
as it does a lapsed login, and then ends with `TooOld`. `a_watch_waits_out_the_refusal_of_a_connection_from_before_a_new_mapping` shows it.
