# A rendered folder lacked its new names for a moment

**Found by** a model tester of the clients.

**How it showed.** A rotation stored `key-N`, and then pointed `current` at it. A reader saw the new `current` and no `key-N`. A
file that was removed from a subfolder never came back. An agent whose links went silent stayed ready for 8 s.

**Cause.** New names were linked after the rename. Only the two top folders were looked at for changes. Only a slow render counted
as late, and not a silent watch.

**Fix.** The links come first, and lead nowhere until the rename. Every folder is looked at. A watch that is silent for 3 s makes
its folder not current.

**Cost.** One `stat` a second for each subfolder. The agent can be not ready for a moment when its node hangs.

**Test.** `a_new_name_is_there_as_soon_as_a_file_points_to_it` in `crates/agent/src/volume.rs`, and
`a_folder_follows_a_certificate_into_another_app_and_a_subfolders_file_comes_back` and
`an_agent_is_not_ready_while_its_watch_is_silent` in `crates/kedge/tests/truth.rs`.
