# A folder kept the secrets of an app that came and went

**Found by** a model tester of the clients.

**How it showed.** A deploy put another app's certificate in place during a slow render, and took it back. The folder kept that app's password, and the agent was ready.

**Cause.** Only a watch that resumed as another app noticed, and no watch is polled during a render.

**Fix.** The folder is rendered again whenever the library has counted a change of app since the last render began.

**Cost.** At nodes before 0.4.0, one more read of the prefix at each renewal.

**Test.** `a_folder_keeps_nothing_of_an_app_that_came_and_went_during_a_render` in `crates/kedge/tests/truth.rs`.
