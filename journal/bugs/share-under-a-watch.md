# A watch stayed silent when its prefix became a share

**Found by** a model tester of the clients.

**How it showed.** An agent rendered `@billing/rates/` from before the share was signed. The folder stayed empty, and the agent
was ready.

**Cause.** The node ends such a watch with `too_old`. The library and Python dropped every error of a running watch and resumed,
trusting the next node to give it again. A new watch can't, since a share has no version.

**Fix.** `too_old` on a running watch now ends it, in both. A share can also begin while no node holds the watch, so the agent
reads a folder whose prefix starts with `@` again after each start of its watch. Other watchers were [mended later](watch-from-before-a-share.md).

**Not taken.** Having the node refuse a watch from before the share. In a quiet cluster a listing has the same version before and
after it, so the watch would be refused for ever.

**Cost.** One more read of such a folder at each start of its watch.

**Test.** `a_folder_is_open_to_its_group_comes_back_and_follows_a_new_share` in `crates/kedge/tests/truth.rs`, and
`test_a_watch_that_the_node_ends_as_too_old_is_not_resumed`.
