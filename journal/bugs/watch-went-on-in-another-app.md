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
